// The report of one incident. The print style sheet makes it the printed report too.

import { ApiError, describeError, readApi } from "../api.js";
import { createElement } from "../dom.js";
import {
  formatFeederCount,
  formatIdentifier,
  formatMs,
  formatMw,
  formatMwh,
  formatTime,
} from "../format.js";
import { createGridMap, createMapLegend, readGridMap } from "../grid_map.js";
import {
  confirmAction,
  createButton,
  createCell,
  createField,
  createFigure,
  createFigures,
  createLivePage,
  createParagraph,
  createRow,
  createSection,
  createTable,
} from "../widgets.js";
import { deadlineMs } from "./events.js";
import { renderFlows, renderFrequency } from "./incident_plots.js";
import { describeLostElements } from "./incidents.js";

/** @type {Record<string, string | undefined>} */
const causeNames = {
  table: "Arming table",
  default: "Local default",
  makeup: "Make-up",
  underfrequency: "Under-frequency stage",
  manual: "Manual shed",
  frequency_loop: "Frequency loop",
  relief: "Relief",
  cause_unknown: "No known command",
};

/** @param {number | null} timeUs */
const formatTimeOfDay = (timeUs) => timeUs !== null && formatTime(timeUs).split(" ")[1];
/** @param {number | null} powerMw */
const formatOptionalMw = (powerMw) => powerMw !== null && formatMw(powerMw);
/** @param {string} status */
const formatStatus = (status) =>
  status === "blocked" ? "would have opened" : formatIdentifier(status);

/** @param {Incident} incident */
function renderTotals(incident) {
  const { opened, blocked, blocked_by_frequency: stages, restoration } = incident;
  const isMonitorOnly = blocked.feeder_count + blocked.unit_count + stages.feeder_count > 0;
  return [
    createParagraph(
      `Started ${formatTime(incident.started_at_us)}. Lost: ${describeLostElements(incident)}.`,
    ),
    isMonitorOnly &&
      createParagraph(
        "Monitor-only mode blocked the trips that are marked “would have opened”. Nothing was shed, so the stages and the frequency loop record more than they would have opened.",
        "warning",
      ),
    createFigures(
      createFigure("Supply lost", formatMw(incident.lost_supply_mw)),
      incident.lost_flow_mw > 0 && createFigure("Line flow lost", formatMw(incident.lost_flow_mw)),
      createFigure(`Feeders opened: ${opened.feeder_count}`, formatMw(opened.load_mw)),
      opened.unit_count > 0 &&
        createFigure(`Units opened: ${opened.unit_count}`, formatMw(opened.unit_mw)),
      blocked.feeder_count > 0 &&
        createFigure(
          `Feeders that would have opened: ${blocked.feeder_count}`,
          formatMw(blocked.load_mw),
          "warning",
        ),
      blocked.unit_count > 0 &&
        createFigure(
          `Units that would have opened: ${blocked.unit_count}`,
          formatMw(blocked.unit_mw),
          "warning",
        ),
      stages.feeder_count > 0 &&
        createFigure("Stages and loop, with nothing shed", formatMw(stages.load_mw), "warning"),
      createFigure(
        "Last command",
        formatMs(incident.latency_ms),
        (incident.latency_ms ?? 0) > deadlineMs && "critical",
      ),
      createFigure("Failures", incident.failure_count, incident.failure_count > 0 && "critical"),
      createFigure("Energy not supplied", formatMwh(restoration.energy_not_supplied_mwh)),
    ),
  ];
}

/** @param {Incident} incident */
function renderLosses({ losses }) {
  const rows = losses.map((loss) => [
    createElement("a", { href: `#/event/${loss.event_id}` }, loss.event_id),
    formatTimeOfDay(loss.detected_at_us),
    loss.contingency_name,
    (loss.commanded_by ? `tripped for ${loss.commanded_by}` : formatIdentifier(loss.kind)) +
      (loss.is_disarmed ? ", not armed" : ""),
    loss.power_mw === null
      ? "not measured"
      : formatMw(Math.abs(loss.power_mw - (loss.remaining_mw ?? 0))),
    formatOptionalMw(loss.table_power_mw),
    formatMw(loss.added_entry_mw),
    createCell(loss.version || "local default", loss.version === 0 && "warning"),
  ]);
  return createSection(
    "Losses",
    createTable(
      ["Event", "Detected", "Element", "Change", "Power", "In the table", "Entry", "Version"],
      rows,
      "No detector has reported a loss.",
    ),
  );
}

/** @param {string} title @param {OperationGroup[]} groups */
function renderGroups(title, groups) {
  const hasZones = groups.some((group) => group.zone_name !== undefined);
  const rows = groups.map((group) => [
    ...(hasZones ? [group.zone_name] : []),
    causeNames[group.cause] ?? group.cause,
    formatStatus(group.status),
    group.feeder_count,
    formatMw(group.load_mw),
    group.unit_count > 0 && `${group.unit_count}, ${formatMw(group.unit_mw)}`,
    formatMwh(group.energy_mwh),
  ]);
  const headings = ["Cause", "Status", "Feeders", "Load", "Units", "Not supplied"];
  return createSection(title, createTable(hasZones ? ["Zone", ...headings] : headings, rows));
}

/** @param {BreakerOperation} operation */
const hasFailed = ({ status, is_late: isLate }) =>
  isLate || status === "breaker_failed" || status === "unconfirmed";

/** @param {string} title @param {BreakerOperation[]} operations */
function renderOperations(title, operations) {
  const rows = operations.map((operation) => [
    operation.kind === "unit"
      ? operation.name
      : `${operation.substation_name}/${operation.name} (${operation.id})`,
    operation.zone_name,
    createCell(
      formatStatus(operation.status) + (operation.is_late ? ", late" : ""),
      hasFailed(operation) && "critical",
    ),
    causeNames[operation.cause] ?? operation.cause,
    (operation.commanded_at_us !== null || operation.power_mw !== 0) &&
      formatMw(operation.power_mw),
    formatTimeOfDay(operation.commanded_at_us),
    operation.command_delay_ms !== null && formatMs(operation.command_delay_ms),
    operation.opening_delay_ms === null
      ? formatTimeOfDay(operation.opened_at_us)
      : formatMs(operation.opening_delay_ms),
    operation.closed_at_us === null
      ? operation.outage
      : `${operation.outage === "closed" ? "" : "about "}${formatTimeOfDay(operation.closed_at_us)}`,
  ]);
  return createSection(
    title,
    createTable(
      [
        "Breaker",
        "Zone",
        "Status",
        "Cause",
        "Power",
        "Commanded",
        "After detection",
        "Opening",
        "Closed",
      ],
      rows,
    ),
  );
}

/** @param {Incident} incident */
function renderOpeningTimes({ times }) {
  /** @param {string} label @param {Incident["times"]["command"]} delays */
  const makeRows = (label, delays) =>
    delays
      ? [[label, delays.count, ...[delays.min_ms, delays.median_ms, delays.max_ms].map(formatMs)]]
      : [];
  return createSection(
    "Times",
    createTable(
      ["", "Breakers", "Shortest", "Median", "Longest"],
      [
        ...makeRows("Detection to command", times.command),
        ...makeRows("Command to opening", times.opening),
      ],
    ),
  );
}

/** @param {Incident} incident */
function renderRestoration({ restoration, commands }) {
  const counts = restoration.feeder_counts;
  const rows = commands.map(
    ({ time_us: timeUs, user, description, command, feeder_count: count, comment }) => [
      formatTime(timeUs),
      user,
      description,
      `${formatIdentifier(command?.state ?? "")}: ${formatFeederCount(count)}`,
      comment,
    ],
  );
  return createSection(
    "Restoration",
    restoration.last_closed_at_us !== null &&
      createParagraph(
        `${counts.closed + counts.closed_by_estimate} feeders are closed again, the last at ${formatTime(restoration.last_closed_at_us)}.`,
      ),
    restoration.counted_until_us !== null &&
      createParagraph(
        `${counts.open} feeders with ${formatMw(restoration.open_mw)} are still open. Their energy is counted until ${formatTime(restoration.counted_until_us)}.`,
        "critical",
      ),
    counts.unknown > 0 &&
      createParagraph(
        `The close of ${counts.unknown} feeders is not stored, so their energy is not counted.`,
        "warning",
      ),
    createTable(
      ["Time", "User", "Command", "Result", "Comment"],
      rows,
      "No operator has given a command.",
    ),
  );
}

/** @param {Grid} grid @param {GridMap} map @param {Incident} incident */
function renderMap(grid, map, { losses, flows, operations, substations }) {
  /** @type {import("../grid_map.js").Markers} */
  const markers = {
    losses: losses
      .filter((loss) => loss.kind !== "recovery" && !loss.commanded_by)
      .map(({ contingency, power_mw: powerMw, remaining_mw: remainingMw }) => ({
        contingency,
        lostMw: powerMw === null ? null : powerMw - (remainingMw ?? 0),
      })),
    branches: flows
      .map((flow) => ({
        ...flow,
        loadingPercent: (100 * Math.abs(flow.measured_peak_mw ?? 0)) / flow.rating_mw,
      }))
      .filter((flow) => flow.loadingPercent >= 90),
    sheds: [],
    units: operations
      .filter(({ kind, status }) => kind === "unit" && ["opened", "blocked"].includes(status))
      .map(({ id, status, power_mw: outputMw }) => ({
        unit: id,
        outputMw,
        isBlocked: status === "blocked",
      })),
  };
  /** @type {Map<string, typeof markers.sheds[0]>} */
  const sheds = new Map();
  for (const { substation, status, cause, feeder_count: count, load_mw: loadMw } of substations) {
    const isBlocked = status === "blocked";
    // With a loss, the map shows only what its entry would have opened.
    const isOmitted =
      isBlocked && losses.length > 0 && ["underfrequency", "frequency_loop"].includes(cause);
    if (count > 0 && !isOmitted) {
      const key = `${substation} ${status}`;
      sheds.set(key, { substation, loadMw: (sheds.get(key)?.loadMw ?? 0) + loadMw, isBlocked });
    }
  }
  markers.sheds = [...sheds.values()];
  return createSection("Where", createGridMap(grid, map, markers), createMapLegend());
}

/** @param {Grid} grid @param {GridMap} map @param {Incident} incident @param {boolean} listsAll */
function renderIncident(grid, map, incident, listsAll) {
  const units = incident.operations.filter((operation) => operation.kind === "unit");
  const switchings = incident.switchings.map((switching) => [
    formatTimeOfDay(switching.time_us),
    switching.name,
    switching.is_closed ? "closed" : "opened",
  ]);
  return [
    ...renderTotals(incident),
    renderLosses(incident),
    renderFrequency(incident),
    renderFlows(incident),
    renderMap(grid, map, incident),
    renderGroups("By cause", incident.causes),
    renderGroups("By zone", incident.zones),
    units.length > 0 && renderOperations("Units", units),
    renderOpeningTimes(incident),
    renderOperations("Failures", incident.operations.filter(hasFailed)),
    renderRestoration(incident),
    switchings.length > 0 &&
      createSection(
        "Switchings of branches and generators, as first measured",
        createTable(["Time", "Element", "Change"], switchings),
      ),
    listsAll && renderOperations("Every breaker", incident.operations),
  ];
}

/** @param {string} path */
async function downloadComtrade(path) {
  try {
    const files = await readApi(`${path}/comtrade`);
    for (const extension of ["cfg", "dat"]) {
      const href = URL.createObjectURL(new Blob([files[extension]]));
      createElement("a", { href, download: `${files.file_stem}.${extension}` }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60000);
    }
  } catch (error) {
    confirmAction("COMTRADE", [createParagraph(describeError(error), "critical")], null);
  }
}

/** @param {Context} context @param {string} incidentId Or the ID of any of its events. */
export function createIncidentPage(context, incidentId) {
  const path = `/incidents/${encodeURIComponent(incidentId)}`;
  const listsAll = createElement("input", {
    type: "checkbox",
    name: "lists_all",
    oninput: () => page.redraw(),
  });
  async function loadReport() {
    try {
      const isListed = listsAll.checked;
      const [map, incident] = await Promise.all([
        readGridMap(),
        readApi(isListed ? `${path}?operations=all` : path),
      ]);
      return renderIncident(context.grid, map, incident, isListed);
    } catch (error) {
      if (error instanceof ApiError && error.status === 404) {
        return [createParagraph("This controller has no record of the incident.", "muted")];
      }
      throw error;
    }
  }
  const controls = createRow(
    createButton("Print", () => print()),
    createButton("Download COMTRADE", () => downloadComtrade(path)),
    createField("List every breaker", listsAll),
  );
  controls.classList.add("screen-only");
  const page = createLivePage(`Incident ${incidentId}`, loadReport, [controls], 2000);
  return page;
}
