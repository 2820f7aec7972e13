import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatIdentifier, formatInteger, formatName } from "../format.js";
import { createCell, createField, createLivePage, createParagraph, createRow } from "../widgets.js";

const headings = ["Contingency", "State", "Flow", "Required", "Armed", "Shortfall", "Feeders"];

/** @param {Grid} grid @param {MatrixRow} row */
function createMatrixRow(grid, row) {
  const peakMw = Math.max(...row.zone_mw);
  const link = createElement(
    "a",
    { href: `#/what-if/${row.contingency}` },
    formatName(grid.contingencies, row.contingency),
  );
  return createElement(
    "tr",
    {},
    createCell(link, false),
    createCell(formatIdentifier(row.state), row.state !== "armed" && "warning"),
    [row.flow_mw, row.required_mw, row.armed_mw].map((value) =>
      createCell(formatInteger(value), "number"),
    ),
    createCell(
      row.shortfall_mw > 0 ? formatInteger(Math.ceil(row.shortfall_mw)) : "",
      row.shortfall_mw > 0 && "number critical",
    ),
    createCell(row.feeder_count, "number"),
    row.zone_mw.map((loadMw) =>
      loadMw > 0
        ? createCell(Math.ceil(loadMw), `number level-${Math.ceil(3 * (loadMw / peakMw))}`)
        : createElement("td"),
    ),
  );
}

/** @param {Context} context */
export function createMatrixPage(context) {
  const { grid } = context;
  const filter = createElement("input", { type: "search", oninput: () => context.refresh() });
  const abnormalOnly = createElement("input", {
    type: "checkbox",
    oninput: () => context.refresh(),
  });
  /** @param {MatrixRow} row */
  const isShown = (row) =>
    formatName(grid.contingencies, row.contingency)
      .toLowerCase()
      .includes(filter.value.toLowerCase()) &&
    (!abnormalOnly.checked || row.state !== "armed" || row.shortfall_mw > 0);

  async function renderMatrix() {
    /** @type {Matrix} */
    const matrix = await readApi("/matrix");
    const header = createElement(
      "tr",
      {},
      headings.map((heading) => createElement("th", {}, heading)),
      grid.zones.map((zone) => createElement("th", {}, createElement("span", {}, zone.name))),
    );
    return [
      createParagraph(
        `Version ${matrix.table.version}, settings revision ${matrix.table.settings_revision}. All values are MW. ` +
          `${formatInteger(matrix.verified_case_count)} cases verified; ${formatInteger(matrix.alarmed_case_count)} are not secured. ` +
          `Sets of more than ${matrix.max_verified_size} are unverified.`,
        "muted",
      ),
      createElement(
        "table",
        { class: "matrix" },
        createElement("thead", {}, header),
        createElement(
          "tbody",
          {},
          matrix.contingencies.filter(isShown).map((row) => createMatrixRow(grid, row)),
        ),
      ),
    ];
  }
  return createLivePage("Arming matrix", renderMatrix, [
    createRow(createField("Filter", filter), createField("Abnormal only", abnormalOnly)),
  ]);
}
