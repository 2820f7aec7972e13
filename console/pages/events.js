import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatMs, formatMw, formatName, formatTime } from "../format.js";
import { createCell, createLivePage, createRow, createTable } from "../widgets.js";

export const deadlineMs = 100;

/** @param {EventTotals} event */
export function countUntripped(event) {
  return event.target_count - (event.status_counts.tripped ?? 0);
}

/** @param {EventTotals} event */
export function formatVersion(event) {
  return event.version === 0 ? "local default" : (event.version ?? "pending");
}

/** @param {Grid} grid @param {EventTotals[]} events */
export function createEventTable(grid, events) {
  const rows = events.map((event) => [
    createElement("a", { href: `#/event/${event.event_id}` }, event.event_id),
    formatTime(event.detected_at_us),
    formatName(grid.contingencies, event.contingency),
    event.is_test ? "test" : "real",
    createCell(formatVersion(event), event.version === 0 && "warning"),
    formatMw(event.tripped_mw),
    event.target_count,
    createCell(countUntripped(event), countUntripped(event) > 0 && "critical"),
    createCell(formatMs(event.latency_ms), (event.latency_ms ?? 0) > deadlineMs && "critical"),
  ]);
  return createTable(
    [
      "Event",
      "Detected",
      "Contingency",
      "Kind",
      "Version",
      "Load",
      "Targets",
      "Not tripped",
      "Last command",
    ],
    rows,
    "No event is recorded.",
  );
}

/** @param {Context} context @param {string} cursor Empty for the newest events. */
export function createEventsPage({ grid }, cursor) {
  return createLivePage("Events", async () => {
    /** @type {List<EventTotals>} */
    const events = await readApi(
      cursor ? `/events?cursor=${encodeURIComponent(cursor)}` : "/events",
    );
    return [
      createEventTable(grid, events.items),
      createRow(
        !!cursor && createElement("a", { href: "#/events" }, "Newest"),
        !!events.next_cursor &&
          createElement(
            "a",
            { href: `#/events/${encodeURIComponent(events.next_cursor)}` },
            "Older",
          ),
      ),
    ];
  });
}
