import { createElement } from "./dom.js";
import { formatAbnormalCounts, formatHz, formatTime } from "./format.js";

/** Normally a table is at most 3.4 s old. */
const lateTableAgeS = 5;
const maxNormalDeviationHz = 0.2;

/** @param {Status} status @param {ProtectionCounts | null} protection Null if it is unknown. */
export function renderStatusBar(status, protection) {
  /** @param {string} page @param {string} text @param {string | false} severity */
  const createItem = (page, text, severity) =>
    createElement("a", { href: `#/${page}`, class: severity }, text);
  const table = status.active_table;
  const ageS = table ? (status.time_us - table.snapshot_time_us) / 1e6 : 0;
  const abnormalSubstations = formatAbnormalCounts(status.substations);
  const abnormalDetectors = formatAbnormalCounts(status.detectors);
  const unacknowledged = status.unacknowledged_alarm_count;
  const frequencyHz = status.frequency_hz;
  const deviationHz = (frequencyHz ?? status.nominal_hz) - status.nominal_hz;
  const isAbnormal = Math.abs(deviationHz) > maxNormalDeviationHz;
  return [
    !!status.is_monitor_only && createItem("health", "MONITOR-ONLY: outputs blocked", "warning"),
    !!status.monitor_only_unconfirmed_count &&
      createItem(
        "health",
        `${status.monitor_only_unconfirmed_count} substations may still ${status.is_monitor_only ? "trip" : "be blocked"}`,
        "critical",
      ),
    !(status.is_monitor_only && status.is_armed) &&
      createItem(
        "matrix",
        status.is_armed ? "Armed" : "NO CURRENT TABLE",
        !status.is_armed && "critical",
      ),
    createItem(
      "grid",
      frequencyHz === null
        ? "No frequency"
        : formatHz(frequencyHz) + (isAbnormal ? (deviationHz < 0 ? ", low" : ", high") : ""),
      (frequencyHz === null || isAbnormal) && "warning",
    ),
    !!protection?.unprotected &&
      createItem("matrix", `${protection.unprotected} unprotected`, "critical"),
    !!protection?.on_default &&
      createItem("matrix", `${protection.on_default} on the default`, "warning"),
    createItem(
      "health",
      table ? `Version ${table.version}, ${ageS.toFixed(0)} s old` : "No version",
      ageS > lateTableAgeS && "warning",
    ),
    createItem(
      "health",
      `Controller ${status.controller}, ${status.role}${status.leader === null ? ", no leader" : ""}`,
      status.leader === null && "warning",
    ),
    createItem(
      "health",
      `Substations: ${abnormalSubstations || "normal"}`,
      !!abnormalSubstations && "warning",
    ),
    createItem(
      "health",
      `Detectors: ${abnormalDetectors || "normal"}`,
      !!abnormalDetectors && "warning",
    ),
    createItem(
      "alarms",
      `Alarms: ${status.alarm_count}${unacknowledged > 0 ? `, ${unacknowledged} unacknowledged` : ""}`,
      unacknowledged > 0 && "warning",
    ),
    status.critical_alarm_count > 0 &&
      createItem("alarms", `${status.critical_alarm_count} critical`, "critical"),
    status.is_episode_open && createItem("events", "Episode open", "critical"),
    status.shed_feeder_count > 0 &&
      createItem("operations", `${status.shed_feeder_count} feeders shed`, "critical"),
    status.tripped_unit_count > 0 &&
      createItem("units", `Units tripped: ${status.tripped_unit_count}`, "critical"),
    createElement("span", { class: "muted" }, formatTime(status.time_us).replace(/\.\d+/, "")),
  ];
}
