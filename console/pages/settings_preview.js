import { createElement } from "../dom.js";
import { formatFeeder, formatIdentifier, formatMw, formatName } from "../format.js";
import { createCell, createParagraph, createSection, createTable } from "../widgets.js";

/** @param {Grid} grid @param {string} field @param {number} index */
function formatElement(grid, field, index) {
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
export function renderPreview(grid, preview) {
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
        ["Contingency", "State", "Armed", "Shortfall", "Feeders"],
        contingencyRows,
      ),
    ),
  ];
}
