import { readPage } from "../api.js";
import { createElement } from "../dom.js";
import { formatFeeder, formatMs, formatMw, formatTime } from "../format.js";
import { createCell, createLivePage, createPageLinks, createRow, createTable } from "../widgets.js";

export const deadlineMs = 100;

/** @type {Record<string, string | undefined>} */
const stepNames = { partial_loss: "partial loss", recovery: "recovery" };

/** @param {EventTotals} event */
export function countUntripped(event) {
  const counts = event.status_counts;
  const blockedCount = event.is_monitor_only ? (counts["blocked"] ?? 0) : 0;
  return event.target_count - (counts[event.is_test ? "confirmed" : "tripped"] ?? 0) - blockedCount;
}

/** @param {EventTotals} event */
export function formatVersion(event) {
  return event.version === 0 ? "local default" : (event.version ?? "pending");
}

/** @param {EventTotals} event */
function describeKind(event) {
  return event.commanded_by ? `tripped for ${event.commanded_by}` : (stepNames[event.kind] ?? "real");
}

/** @param {EventTotals} event */
function describeLoad({ tripped_mw: trippedMw, blocked_mw: blockedMw }) {
  return `${formatMw(trippedMw)}${blockedMw > 0 ? ` (${formatMw(blockedMw)} blocked)` : ""}`;
}

/** @param {EventTotals[]} events */
export function createEventTable(events) {
  const rows = events.map((event) => [
    createElement("a", { href: `#/event/${event.event_id}` }, event.event_id),
    formatTime(event.detected_at_us),
    `${event.contingency_name} (${event.contingency})`,
    event.is_test ? "test" : describeKind(event),
    createCell(formatVersion(event), event.version === 0 && "warning"),
    event.is_test ? "none" : describeLoad(event),
    event.tripped_unit_mw > 0 && formatMw(event.tripped_unit_mw),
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
      "Unit MW",
      "Targets",
      "Missing",
      "Last command",
    ],
    rows,
    "No event is recorded.",
  );
}

/** @param {Context} context @param {string} cursor Empty for the newest events. */
export function createEventsPage(context, cursor) {
  return createLivePage("Events", async () => {
    /** @type {List<EventTotals>} */
    const events = await readPage("/events", cursor);
    return [
      createRow(
        createElement("a", { href: "#/underfrequency" }, "Under-frequency sheds"),
        createElement("a", { href: "#/loop-actions" }, "Replacements and relief"),
      ),
      createEventTable(events.items),
      createPageLinks("events", cursor, events),
    ];
  });
}

/** @param {Context} context @param {string} cursor Empty for the newest sheds. */
export function createUnderfrequencyPage({ grid }, cursor) {
  return createLivePage("Under-frequency sheds", async () => {
    /** @type {List<UnderfrequencyShed>} */
    const sheds = await readPage("/underfrequency-sheds", cursor);
    const rows = sheds.items.map((shed) => [
      formatTime(shed.started_at_us),
      shed.cause === "frequency_loop" ? "Frequency loop" : "Stages",
      formatMw(shed.load_mw),
      shed.feeders.length,
      createElement(
        "div",
        { class: "lines" },
        shed.feeders.map((id) => formatFeeder(grid, id)).join("\n"),
      ),
    ]);
    return [
      createTable(["Started", "By", "Load", "Count", "Feeders"], rows, "None is recorded."),
      createPageLinks("underfrequency", cursor, sheds),
    ];
  });
}
