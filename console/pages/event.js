// The report of one event. The print style sheet makes it the printed report too.

import { ApiError, readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatIdentifier, formatMs, formatMw, formatName, formatTime } from "../format.js";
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

/** @param {Grid} grid @param {Target[]} targets */
function createTargetTable(grid, targets) {
  const rows = targets.map((target) => {
    const feeder = grid.feeders[target.feeder];
    return [
      formatName(grid.feeders, target.feeder),
      formatName(grid.substations, feeder.substation),
      grid.zones[feeder.zone].name,
      createCell(formatIdentifier(target.status), target.status !== "tripped" && "critical"),
      target.trip?.cause,
      target.trip && formatMw(target.trip.load_mw),
      createCell(
        formatMs(target.command_delay_ms),
        target.is_in_entry && (target.command_delay_ms ?? 0) > deadlineMs && "critical",
      ),
    ];
  });
  return createTable(
    ["Feeder", "Substation", "Zone", "Status", "Cause", "Load", "Commanded after"],
    rows,
  );
}

/** @param {Grid} grid @param {EventReport} event */
function renderReport(grid, event) {
  const { entry_mw: entryMw, tripped_mw: trippedMw } = event.episode ?? event;
  const episodeIds = event.episode?.event_ids ?? [];
  const scope = episodeIds.length > 1 ? ", whole episode" : "";
  return [
    createParagraph(
      `${event.is_test ? "Functional test (no breaker was opened) of" : "Loss of"} ${formatName(grid.contingencies, event.contingency)}, ` +
        `detected ${formatTime(event.detected_at_us)}. ${event.is_acknowledged ? "The record is committed." : "The record is not yet committed."}`,
    ),
    episodeIds.length > 1 &&
      createRow(
        "Episode:",
        ...episodeIds.map((id) => createElement("a", { href: `#/event/${id}` }, id)),
      ),
    createFigures(
      createFigure(
        "Last command",
        formatMs(event.latency_ms),
        (event.latency_ms ?? 0) > deadlineMs && "critical",
      ),
      createFigure("Targets", event.target_count),
      createFigure("Not tripped", countUntripped(event), countUntripped(event) > 0 && "critical"),
      createFigure(`Entry${scope}`, formatMw(entryMw)),
      createFigure(
        `Actual${scope}`,
        formatMw(trippedMw),
        Math.abs(trippedMw - entryMw) > loadTolerance * entryMw && "warning",
      ),
      createFigure("Version", formatVersion(event), event.version === 0 && "warning"),
    ),
    createSection("Feeders commanded, by time since detection", createTimeline(event)),
    createSection(
      "Not tripped",
      createTargetTable(
        grid,
        event.targets.filter((target) => target.status !== "tripped"),
      ),
    ),
    createSection(
      "Tripped",
      createTargetTable(
        grid,
        event.targets.filter((target) => target.status === "tripped"),
      ),
    ),
  ];
}

/** @param {Context} context @param {string} eventId */
export function createEventPage({ grid }, eventId) {
  const path = `/events/${encodeURIComponent(eventId)}`;
  async function loadReport() {
    try {
      return renderReport(grid, await readApi(path));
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
