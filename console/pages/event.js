// The report of one event. The print style sheet makes it the printed report too.

import { ApiError, readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatFeeder, formatIdentifier, formatMs, formatMw, formatTime } from "../format.js";
import {
  createButton,
  createCell,
  createFigure,
  createFigures,
  createLivePage,
  createParagraph,
  createRow,
  createSection,
  createTable,
} from "../widgets.js";
import { countUntripped, deadlineMs, formatVersion } from "./events.js";
import { createTimeline } from "./timeline.js";

const loadTolerance = 0.05;

/** @param {EventTotals} event */
function describeChange(event) {
  if (event.kind === "recovery" || event.kind === "partial_loss") {
    const name = event.kind === "recovery" ? "Recovery" : "Partial loss";
    return `${name}, from ${formatMw(event.power_mw ?? 0)} to ${formatMw(event.remaining_mw ?? 0)}, of`;
  }
  return event.commanded_by ? `The scheme's own trip, for event ${event.commanded_by}, of` : "Loss of";
}

/** @param {{status: string}} target */
const hasSucceeded = (target) => target.status === "tripped" || target.status === "confirmed";

/** @param {{status: string}} target */
function createStatusCell(target) {
  const severity = target.status === "blocked" ? "warning" : "critical";
  return createCell(formatIdentifier(target.status), !hasSucceeded(target) && severity);
}

/** @param {Target[]} targets */
function createTargetTable(targets) {
  const rows = targets.map((target) => [
    `${target.feeder_name} (${target.feeder})`,
    target.substation_name,
    target.zone_name,
    createStatusCell(target),
    target.trip?.cause,
    target.trip && formatMw(target.trip.load_mw),
    createCell(
      formatMs(target.command_delay_ms),
      target.is_in_entry && (target.command_delay_ms ?? 0) > deadlineMs && "critical",
    ),
  ]);
  return createTable(
    ["Feeder", "Substation", "Zone", "Status", "Cause", "Load", "Commanded after"],
    rows,
  );
}

/** @param {EventReport} event */
function renderUnits({ unit_targets: targets, episode }) {
  const rows = targets.map((target) => [
    target.unit_name,
    createStatusCell(target),
    target.trip?.cause,
    target.trip && formatMw(target.trip.output_mw),
    createCell(
      formatMs(target.command_delay_ms),
      target.is_in_entry && (target.command_delay_ms ?? 0) > deadlineMs && "critical",
    ),
  ]);
  return (
    rows.length > 0 &&
    createSection(
      "Units",
      episode && createFigures(...createLoadFigures(episode.entry_unit_mw, episode.tripped_unit_mw)),
      createTable(["Unit", "Status", "Cause", "Output", "Commanded after"], rows),
    )
  );
}

/** @param {number | null} entryMw @param {number} trippedMw */
function createLoadFigures(entryMw, trippedMw) {
  const isAbnormal = entryMw !== null && Math.abs(trippedMw - entryMw) > loadTolerance * entryMw;
  return [
    createFigure("Entry", entryMw === null ? "unknown" : formatMw(entryMw)),
    createFigure("Actual", formatMw(trippedMw), isAbnormal && "warning"),
  ];
}

/** @param {EventReport} event */
function renderEpisode({ episode }) {
  /** @param {string} id */
  const createLink = (id) => createElement("a", { href: `#/event/${id}` }, id);
  return (
    !!episode &&
    episode.event_ids.length > 1 &&
    createSection(
      `Whole episode of ${episode.event_ids.length} events`,
      createRow(...episode.event_ids.map(createLink)),
      createFigures(...createLoadFigures(episode.entry_mw, episode.tripped_mw)),
    )
  );
}

/** @param {Grid} grid @param {EventReport} event */
function renderOpenings(grid, { openings }) {
  const totalMw = openings.reduce((sum, opening) => sum + opening.load_mw, 0);
  const rows = openings.map(({ cause, feeders, load_mw: loadMw }) => [
    createCell(cause, ["underfrequency", "frequency_loop"].includes(cause) && "critical"),
    formatMw(loadMw),
    createElement(
      "details",
      {},
      createElement("summary", {}, `${feeders.length} feeders`),
      feeders.map((feeder) => formatFeeder(grid, feeder)).join(", "),
    ),
  ]);
  return createSection(
    `Opened in the episode: ${formatMw(totalMw)}`,
    createTable(["Cause", "Load", "Feeders"], rows),
  );
}

/** @param {Grid} grid @param {EventReport} event */
function renderReport(grid, event) {
  const missingLabel = event.is_test || event.is_monitor_only ? "Not confirmed" : "Not tripped";
  const stages = event.openings.find((opening) => opening.cause === "underfrequency");
  const loop = event.openings.find((opening) => opening.cause === "frequency_loop");
  const makeup = event.openings.find((opening) => opening.cause === "makeup");
  // Only the local default, and release 0.2, store a make-up under an event.
  const makeupMw = event.targets
    .filter((target) => target.status === "tripped" && target.trip?.cause === "makeup")
    .reduce((sum, target) => sum + (target.trip?.load_mw ?? 0), 0);
  /** @param {Target} target */
  const isBlocked = (target) => target.status === "blocked";
  return [
    event.is_monitor_only &&
      createParagraph("The scheme was monitor-only. A blocked target would have opened.", "warning"),
    createParagraph(
      `${event.is_test ? "Functional test (no breaker was opened) of" : describeChange(event)} ${event.contingency_name} (${event.contingency}), ` +
        `detected ${formatTime(event.detected_at_us)}. ${event.is_acknowledged ? "The record is committed." : "The record is not yet committed."}`,
    ),
    !event.is_test &&
      createRow(createElement("a", { href: `#/incident/${event.event_id}` }, "Incident report")),
    createFigures(
      createFigure(
        "Last command",
        formatMs(event.latency_ms),
        (event.latency_ms ?? 0) > deadlineMs && "critical",
      ),
      createFigure("Targets", event.target_count),
      createFigure(missingLabel, countUntripped(event), countUntripped(event) > 0 && "critical"),
      ...(event.is_test
        ? []
        : createLoadFigures(event.added_entry_mw, Math.max(0, event.tripped_mw - makeupMw))),
      event.blocked_mw > 0 && createFigure("Blocked", formatMw(event.blocked_mw)),
      event.blocked_unit_mw > 0 && createFigure("Blocked units", formatMw(event.blocked_unit_mw)),
      loop && createFigure("Frequency loop", formatMw(loop.load_mw), "critical"),
      stages && createFigure("Under-frequency stages", formatMw(stages.load_mw), "critical"),
      makeup && createFigure("Make-up for the episode", formatMw(makeup.load_mw)),
      event.withheld_mw > 0 && createFigure("Relief withheld", formatMw(event.withheld_mw)),
      event.deferred_mw > 0 &&
        createFigure("Waiting for the frequency", formatMw(event.deferred_mw), "critical"),
      createFigure("Version", formatVersion(event), event.version === 0 && "warning"),
    ),
    renderUnits(event),
    !event.is_test && renderOpenings(grid, event),
    renderEpisode(event),
    createSection(`Feeders ${event.is_test ? "confirmed" : "commanded"}, by time since detection`, createTimeline(event)),
    createSection(
      event.unit_targets.length > 0 ? `${missingLabel}: feeders` : missingLabel,
      createTargetTable(event.targets.filter((target) => !hasSucceeded(target) && !isBlocked(target))),
    ),
    event.targets.some(isBlocked) &&
      createSection("Would have opened", createTargetTable(event.targets.filter(isBlocked))),
    createSection(
      `${event.is_test ? "Confirmed" : "Tripped"}${event.unit_targets.length > 0 ? ": feeders" : ""}`,
      createTargetTable(event.targets.filter(hasSucceeded)),
    ),
  ];
}

/** @param {Context} context @param {string} eventId */
export function createEventPage(context, eventId) {
  const path = `/events/${encodeURIComponent(eventId)}`;
  async function loadReport() {
    try {
      return renderReport(context.grid, await readApi(path));
    } catch (error) {
      if (error instanceof ApiError && error.status === 404) {
        return [createParagraph("This controller has no record of the event yet.", "muted")];
      }
      throw error;
    }
  }
  const download = createElement(
    "a",
    { class: "button", href: `/api/v1${path}/sequence.csv`, download: `event-${eventId}.csv` },
    "Sequence of events (CSV)",
  );
  return createLivePage(`Event ${eventId}`, loadReport, [
    createRow(
      createButton("Print", () => print()),
      download,
    ),
  ]);
}
