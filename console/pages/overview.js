import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatAbnormalCounts, formatInteger, formatMw } from "../format.js";
import { createFigure, createFigures, createLivePage, createSection } from "../widgets.js";
import { createEventTable } from "./events.js";

/** @param {Grid} grid @param {Zone} zone */
function createZoneTile(grid, zone) {
  /** @param {string} name @param {number} loadMw */
  const createBar = (name, loadMw) =>
    createElement("rect", {
      class: name,
      height: "100%",
      width: `${Math.min(100, (100 * loadMw) / Math.max(1, zone.load_mw))}%`,
    });
  const abnormal = formatAbnormalCounts(zone.substations);
  return createElement(
    "div",
    { class: "tile", "data-zone": zone.zone },
    createElement(
      "div",
      {},
      createElement("strong", {}, grid.zones[zone.zone].name),
      createElement("span", { class: "muted" }, `priority ${zone.priority}`),
    ),
    createElement("div", {}, `${formatInteger(zone.armed_mw)} of ${formatMw(zone.load_mw)} armed`),
    createElement(
      "svg",
      { "aria-hidden": "true" },
      createBar("sheddable-bar", zone.sheddable_mw),
      createBar("armed-bar", zone.armed_mw),
    ),
    createElement(
      "div",
      { class: abnormal ? "warning" : "muted" },
      abnormal || `${zone.substations.current} substations`,
    ),
    zone.shed_feeders.length > 0 &&
      createElement("div", { class: "critical" }, `${zone.shed_feeders.length} feeders shed`),
    zone.unconfirmed_feeders.length > 0 &&
      createElement("div", { class: "warning" }, `${zone.unconfirmed_feeders.length} may be shed`),
  );
}

/** @param {Context} context */
export function createOverviewPage(context) {
  return createLivePage("Overview", async () => {
    /** @type {[Zones, List<EventTotals>]} */
    const [zones, events] = await Promise.all([readApi("/zones"), readApi("/events?limit=5")]);
    /** @param {"load_mw" | "sheddable_mw" | "armed_mw"} member */
    const formatTotal = (member) =>
      formatMw(zones.zones.reduce((sum, zone) => sum + zone[member], 0));
    const limit = zones.import_limit;
    const isLimitUnknown = limit.constraint === "pending" && !limit.is_secure;
    const isOverLimit = !isLimitUnknown && zones.import_mw > zones.safe_import_limit_mw;
    const limitAge = limit.age_s === null ? "" : ` (${formatInteger(limit.age_s)} s old)`;
    return [
      createFigures(
        createFigure("Load", formatTotal("load_mw")),
        createFigure("Sheddable", formatTotal("sheddable_mw")),
        createFigure("Armed", formatTotal("armed_mw")),
        createFigure(
          isOverLimit ? "Import, over the limit" : "Import",
          formatMw(zones.import_mw),
          isOverLimit && "critical",
        ),
        createFigure(
          "Safe import limit",
          isLimitUnknown ? "unknown" : formatMw(zones.safe_import_limit_mw),
        ),
        createFigure("Telemetry", `${formatInteger(context.status.telemetry_received_per_s)}/s`),
      ),
      createElement("p", {}, `Import limited by: ${limit.description}${limitAge}`),
      createSection(
        "Zones (dark bar: armed; light bar: sheddable)",
        createElement(
          "div",
          { class: "tiles" },
          zones.zones.map((zone) => createZoneTile(context.grid, zone)),
        ),
      ),
      createSection("Latest events", createEventTable(events.items)),
    ];
  });
}
