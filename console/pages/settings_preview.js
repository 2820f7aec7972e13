import { callApi, describeError } from "../api.js";
import { createElement } from "../dom.js";
import { formatFeeder, formatIdentifier, formatMw, formatName } from "../format.js";
import { confirmAction, createCell, createParagraph, createSection, createTable } from "../widgets.js";

/** @param {Grid} grid @param {string} field @param {number} index */
function formatElement(grid, field, index) {
  if (field.endsWith("_units")) {
    return grid.generators[index].name;
  }
  return field.endsWith("_feeders")
    ? formatFeeder(grid, index)
    : formatName(field.startsWith("zone_") ? grid.zones : grid.contingencies, index);
}

/** @param {Grid} grid @param {Change} change */
export function formatChange(grid, { field, index, before, after }) {
  const element = index === null ? "" : `, ${formatElement(grid, field, index)}`;
  return `${formatIdentifier(field)}${element}: ${before ?? "none"} → ${after ?? "none"}`;
}

/** @param {number} beforeMw @param {number} afterMw */
function formatLoadChange(beforeMw, afterMw) {
  return `${formatMw(beforeMw)} → ${formatMw(afterMw)}`;
}

/** @param {Grid} grid @param {Preview} preview */
function renderPreview(grid, preview) {
  /** @param {string} title @param {string[]} headings @param {Child[][]} rows */
  const createList = (title, headings, rows) =>
    createSection(
      `${title} (${rows.length})`,
      createElement("div", { class: "scroll" }, createTable(headings, rows)),
    );
  /** @param {BeforeAfter<SingleEntry>} entry */
  const isWorse = ({ before, after }) =>
    after.shortfall_mw > before.shortfall_mw ||
    (before.insecurity === "none" && after.insecurity !== "none");
  const worseCount = preview.contingencies.filter(isWorse).length;
  const contingencyRows = preview.contingencies.map((entry) => [
    formatName(grid.contingencies, entry.contingency),
    createCell(formatIdentifier(entry.after.state), entry.after.state !== "armed" && "warning"),
    formatLoadChange(entry.before.armed_mw, entry.after.armed_mw),
    formatLoadChange(entry.before.unit_mw, entry.after.unit_mw),
    createCell(
      formatLoadChange(entry.before.shortfall_mw, entry.after.shortfall_mw),
      isWorse(entry) && "critical",
    ),
    `+${entry.added_feeder_count} −${entry.removed_feeder_count}`,
  ]);
  const zoneRows = preview.zones
    .filter(({ armed_mw }) => armed_mw.before !== armed_mw.after)
    .map(({ zone, armed_mw }) => [
      grid.zones[zone].name,
      formatLoadChange(armed_mw.before, armed_mw.after),
    ]);
  return [
    ...preview.removed_protections.map(({ contingency, reason }) =>
      createParagraph(
        `This removes the protection of ${formatName(grid.contingencies, contingency)}: ${reason}.`,
        "critical",
      ),
    ),
    worseCount > 0 &&
      createParagraph(`The shortfall would grow for ${worseCount} contingencies.`, "critical"),
    createParagraph(
      `Safe import limit: ${formatLoadChange(preview.safe_import_limit_mw.before, preview.safe_import_limit_mw.after)}`,
    ),
    createParagraph(`Import then limited by: ${preview.import_limit.after.description}`),
    createElement(
      "div",
      { class: "columns" },
      createList(
        "Changes",
        ["Setting"],
        preview.changes.map((change) => [formatChange(grid, change)]),
      ),
      createList("Zones", ["Zone", "Armed"], zoneRows),
      createList(
        "Contingencies",
        ["Contingency", "State", "Armed", "Units", "Shortfall", "Feeders"],
        contingencyRows,
      ),
    ),
  ];
}

/**
 * Shows the effect of a change and, on confirmation, commits it against expectedRevision.
 * @param {Context} context
 * @param {{title: string, request: object, method: string, path: string, expectedRevision?: number, onCommit(): void}} change
 */
export async function previewSettingsChange(context, change) {
  const { title, request, method, path, expectedRevision, onCommit } = change;
  /** @param {string} comment @param {string} key */
  const commit = (comment, key) =>
    callApi(method, path, { ...request, comment, expected_revision: expectedRevision }, key).then(
      onCommit,
    );
  try {
    const preview = await callApi("POST", "/settings/preview", request);
    confirmAction(
      title,
      renderPreview(context.grid, preview),
      context.hasRole("engineer") ? commit : null,
    );
  } catch (error) {
    confirmAction(title, [createParagraph(describeError(error), "critical")], null);
  }
}
