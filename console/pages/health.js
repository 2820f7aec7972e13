import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatIdentifier, formatName, formatTime } from "../format.js";
import { createCell, createLivePage, createSection, createTable } from "../widgets.js";
import { createMonitorOnlySection } from "./monitor_only.js";
import { createUpgradeSection } from "./upgrade.js";

/** @param {NodeHealth} node */
function isNormal(node) {
  const hasNoNode = node.state === "retired" || node.state === "ems_only";
  return hasNoNode || (node.state === "current" && node.alarms.length === 0);
}

/** @param {NodeHealth} node */
function createStateCell(node) {
  const text = [...new Set([node.state, ...node.alarms])].map(formatIdentifier).join(", ");
  return createCell(text, !isNormal(node) && (node.state === "silent" ? "critical" : "warning"));
}

/** @param {Status} status */
function createControllerTable(status) {
  return createTable(
    ["Controller", "Role", "Link"],
    status.controllers.map((peer) => [
      createElement(
        "a",
        { href: `${peer.url}/#/health` },
        `${peer.controller}${peer.controller === status.controller ? " (this one)" : ""}`,
      ),
      peer.controller === status.leader ? "leader" : "",
      createCell(peer.is_reachable ? "reachable" : "unreachable", !peer.is_reachable && "critical"),
    ]),
  );
}

/** @param {Health} health */
function listEmsSections({ ems }) {
  const rows = ems.servers.map(({ address, state, fault }) => [
    address,
    createCell(state, fault !== "" && "warning"),
    fault,
  ]);
  const title = `EMS: ${ems.good_count} of ${ems.point_count} points good`;
  return rows.length > 0 ? [createSection(title, createTable(["Server", "State", "Fault"], rows))] : [];
}

/** @param {Grid} grid @param {Health} health */
function createSubstationTable(grid, health) {
  const rows = [...health.substations.entries()]
    .filter(([, node]) => !isNormal(node))
    .map(([id, node]) => [
      formatName(grid.substations, id),
      grid.zones[grid.substations[id].zone].name,
      createStateCell(node),
      node.newest_version,
      ...node.heard_at_us.map((timeUs) => (timeUs === 0 ? "never" : formatTime(timeUs))),
    ]);
  return createTable(
    ["Substation", "Zone", "State", "Version", "Heard on plane A", "Heard on plane B"],
    rows,
    `None of ${health.substations.length}.`,
  );
}

/**
 * What the site tolerates, for its element with the fewest working relays.
 * @param {Health} health
 * @param {number} site
 */
function createToleranceCell(health, site) {
  const [weakest] = health.detection
    .flatMap((detection) => detection.sites.filter((entry) => entry.site === site))
    .sort((first, second) => first.ready_relay_count - second.ready_relay_count);
  if (weakest === undefined) {
    return "";
  }
  const count = weakest.ready_relay_count;
  return createCell(weakest.tolerance, count < 3 && (count === 0 ? "critical" : "warning"));
}

/** @param {Grid} grid @param {Health} health */
function createDetectionTable(grid, health) {
  const rows = [...health.detection.entries()]
    .filter(([id, detection]) => detection.state !== "normal" && !grid.contingencies[id].is_retired)
    .map(([id, { state, input_faults }]) => [
      formatName(grid.contingencies, id),
      createCell(state, state === "degraded" ? "warning" : "critical"),
      input_faults.join("; ") || "A detector is not heard.",
    ]);
  return createTable(
    ["Contingency", "Detection", "Cause"],
    rows,
    `None of ${health.detection.length}.`,
  );
}

/**
 * Abnormal sites come first.
 * @param {Grid} grid
 * @param {Health} health
 */
function createDetectorTable(grid, health) {
  const rows = grid.detector_sites
    .map((substation, site) => ({
      substation,
      site,
      sides: health.detectors.slice(2 * site, 2 * site + 2),
    }))
    .sort(
      (first, second) => Number(first.sides.every(isNormal)) - Number(second.sides.every(isNormal)),
    )
    .map(({ substation, site, sides }) => [
      site,
      formatName(grid.substations, substation),
      ...sides.map(createStateCell),
      createToleranceCell(health, site),
    ]);
  return createTable(["Site", "Substation", "Side A", "Side B", "Relays"], rows);
}

/** @param {Context} context */
export function createHealthPage(context) {
  return createLivePage("Health", async () => {
    /** @type {[Health, Upgrade, MonitorOnly]} */
    const [health, upgrade, monitorOnly] = await Promise.all([
      readApi("/health"),
      readApi("/upgrade"),
      readApi("/monitor-only"),
    ]);
    const rolloutRows = health.rollout.map((step) => [
      `${step.version}${step.version === health.active_version ? " (active)" : step.version > health.active_version ? " (next)" : ""}`,
      step.substation_count,
      step.detector_count,
    ]);
    return [
      createElement(
        "div",
        { class: "columns" },
        createElement(
          "div",
          {},
          createSection("Controllers", createControllerTable(context.status)),
          ...listEmsSections(health),
          createSection("Abnormal detection", createDetectionTable(context.grid, health)),
          createSection("Abnormal substations", createSubstationTable(context.grid, health)),
          createMonitorOnlySection(context, monitorOnly),
          createUpgradeSection(context, upgrade),
        ),
        createSection("Detectors", createDetectorTable(context.grid, health)),
        createSection(
          "Version rollout",
          createTable(["Newest version held", "Substations", "Detectors"], rolloutRows),
        ),
      ),
    ];
  });
}
