import { readPage } from "../api.js";
import { createElement } from "../dom.js";
import { formatMw, formatMwh, formatTime } from "../format.js";
import { createCell, createLivePage, createPageLinks, createTable } from "../widgets.js";

/** @param {IncidentTotals} incident */
export function describeLostElements({ first_lost_names: names, lost_element_count: count }) {
  if (count === 0) {
    return "No monitored element";
  }
  return names.join(", ") + (count > names.length ? ` and ${count - names.length} more` : "");
}

/** @param {Context} context @param {string} cursor Empty for the newest incidents. */
export function createIncidentsPage(context, cursor) {
  async function renderIncidents() {
    /** @type {List<IncidentTotals>} */
    const incidents = await readPage("/incidents", cursor);
    const rows = incidents.items.map(({ opened, blocked, restoration, ...incident }, index) => [
      createElement("a", { href: `#/incident/${incident.incident_id}` }, incident.incident_id),
      formatTime(incident.started_at_us),
      describeLostElements(incidents.items[index]),
      formatMw(incident.lost_supply_mw),
      formatMw(opened.load_mw),
      opened.unit_count > 0 && formatMw(opened.unit_mw),
      blocked.feeder_count > 0 && formatMw(blocked.load_mw),
      createCell(incident.failure_count, incident.failure_count > 0 && "critical"),
      createCell(formatMw(restoration.open_mw), restoration.feeder_counts.open > 0 && "critical"),
      formatMwh(restoration.energy_not_supplied_mwh),
    ]);
    const headings = ["Incident", "Started", "Lost", "Supply lost", "Load opened", "Units opened"];
    return [
      createTable(
        [...headings, "Would have opened", "Failures", "Still open", "Not supplied"],
        rows,
        "No incident is recorded.",
      ),
      createPageLinks("incidents", cursor, incidents),
    ];
  }
  return createLivePage("Incidents", renderIncidents, [], 2000);
}
