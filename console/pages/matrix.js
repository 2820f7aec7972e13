import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatIdentifier, formatInteger, formatMw, formatName, formatVerification } from "../format.js";
import {
  createCell,
  createField,
  createLivePage,
  createParagraph,
  createRow,
  createSection,
  createTable,
} from "../widgets.js";

const headings = [
  "Contingency",
  "State",
  "Flow",
  "Required",
  "Armed",
  "Shortfall",
  "Feeders",
  "Unit MW",
  "UF plan %",
  "Verified by",
];

/** @typedef {RowAmounts & {name: string, contingencies: number[], state: string}} Row */

/**
 * The contingencies, and then the named groups.
 * @param {Grid} grid @param {Matrix} matrix
 */
function listRows(grid, matrix) {
  /** @param {Protection} row */
  const formatState = (row) => [row.protection, row.protection_reason].filter(Boolean).join(": ");
  return [
    ...matrix.contingencies.map((row) => ({
      ...row,
      name: formatName(grid.contingencies, row.contingency),
      contingencies: [row.contingency],
      state: formatState(row),
    })),
    ...matrix.groups.map((row) => ({ ...row, name: `Group ${row.name}`, state: formatState(row) })),
  ];
}

/** @param {Row} row */
const hasNormalState = (row) => row.state === "protected";

/** @param {Row} row */
function createMatrixRow(row) {
  const peakMw = Math.max(...row.zone_mw);
  const link = createElement("a", { href: `#/what-if/${row.contingencies.join(",")}` }, row.name);
  return createElement(
    "tr",
    {},
    createCell(link, false),
    createCell(
      formatIdentifier(row.state),
      row.state.startsWith("unprotected") ? "critical" : !hasNormalState(row) && "warning",
    ),
    [row.flow_mw, row.required_mw, row.armed_mw].map((value) =>
      createCell(formatInteger(value), "number"),
    ),
    createCell(
      (row.shortfall_mw > 0
        ? formatInteger(Math.ceil(row.shortfall_mw))
        : row.insecurity.replace("none", "")) +
        (row.blocked_relief_mw > 0
          ? ` (${formatInteger(row.blocked_relief_mw)} MW of relief not allowed)`
          : ""),
      row.insecurity !== "none" && "number critical",
    ),
    createCell(row.feeder_count, "number"),
    createCell(row.units.length > 0 && formatInteger(Math.ceil(row.unit_mw)), "number"),
    createCell(row.underfrequency_mw > 0 && row.underfrequency_percent.toFixed(1), "number"),
    createCell(formatVerification(row), row.verified_by === "none" && "warning"),
    row.zone_mw.map((loadMw) =>
      loadMw > 0
        ? createCell(Math.ceil(loadMw), `number level-${Math.ceil(3 * (loadMw / peakMw))}`)
        : createElement("td"),
    ),
  );
}

/** @param {Matrix} matrix */
function describeUnderfrequencyPlan({ underfrequency_stages: stages, contingencies, groups }) {
  /** @param {"load_mw" | "reserved_mw"} member */
  const formatTotal = (member) => formatMw(stages.reduce((sum, stage) => sum + stage[member], 0));
  const maxPercent = Math.max(0, ...[...contingencies, ...groups].map((row) => row.underfrequency_percent));
  return (
    `The under-frequency (UF) plan has ${formatTotal("load_mw")} in ${stages.length} stages, of which ` +
    `${formatTotal("reserved_mw")} are reserved. An entry uses up to ${maxPercent.toFixed(1)}% of it.`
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
  /** @param {Row} row */
  const isShown = (row) =>
    row.name.toLowerCase().includes(filter.value.toLowerCase()) &&
    (!abnormalOnly.checked || !hasNormalState(row) || row.verified_by === "none");

  async function renderMatrix() {
    /** @type {Matrix} */
    const matrix = await readApi("/matrix");
    const rows = listRows(grid, matrix).filter(isShown);
    const advice = rows.filter((row) => row.advice).map((row) => [row.name, row.advice]);
    const header = createElement(
      "tr",
      {},
      headings.map((heading) => createElement("th", {}, heading)),
      grid.zones.map((zone) => createElement("th", {}, createElement("span", {}, zone.name))),
    );
    return [
      createParagraph(
        `Version ${matrix.table.version}, settings revision ${matrix.table.settings_revision}. Values are MW. ` +
          `${formatInteger(matrix.verified_case_count)} cases verified; ${formatInteger(matrix.alarmed_case_count)} are not secured. ` +
          `Sets of more than ${matrix.max_verified_size} are unverified.`,
        "muted",
      ),
      createParagraph(describeUnderfrequencyPlan(matrix), "muted"),
      createElement(
        "table",
        { class: "matrix" },
        createElement("thead", {}, header),
        createElement("tbody", {}, rows.map(createMatrixRow)),
      ),
      createSection(
        "Where load shedding is not enough",
        createTable(["Outage", "What the shed leaves, and the cure"], advice),
      ),
    ];
  }
  return createLivePage("Arming matrix", renderMatrix, [
    createRow(createField("Filter", filter), createField("Abnormal only", abnormalOnly)),
  ]);
}
