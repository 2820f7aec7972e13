const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** @param {number} value */
export function formatInteger(value) {
  return integerFormat.format(value);
}

/** @param {number} loadMw */
export function formatMw(loadMw) {
  return `${Math.abs(loadMw) < 100 && loadMw !== 0 ? loadMw.toFixed(1) : formatInteger(loadMw)} MW`;
}

/** @param {number} count */
export function formatFeederCount(count) {
  return `${count} ${count === 1 ? "feeder" : "feeders"}`;
}

/** @param {number} energyMwh */
export function formatMwh(energyMwh) {
  return `${energyMwh < 100 ? energyMwh.toFixed(energyMwh < 1 ? 3 : 2) : formatInteger(energyMwh)} MWh`;
}

/** @param {number} frequencyHz */
export function formatHz(frequencyHz) {
  return `${frequencyHz.toFixed(3)} Hz`;
}

/** @param {number | null} durationMs */
export function formatMs(durationMs) {
  return durationMs === null ? "none" : `${durationMs.toFixed(1)} ms`;
}

/** @param {number} timeUs */
export function formatTime(timeUs) {
  return new Date(timeUs / 1000).toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {string} identifier Such as "breaker_failed". */
export function formatIdentifier(identifier) {
  return identifier.replaceAll("_", " ");
}

/** @param {{name: string}[]} items @param {number} id */
export function formatName(items, id) {
  return `${items[id]?.name ?? "unknown"} (${id})`;
}

/** A bay's name can repeat between substations.
 * @param {Grid} grid @param {number} id */
export function formatFeeder(grid, id) {
  return `${grid.substations[grid.feeders[id].substation].name}/${formatName(grid.feeders, id)}`;
}

/**
 * Such as "2 silent, 1 degraded"; empty if every node that exists is current.
 * @param {NodeCounts} counts
 */
export function formatAbnormalCounts(counts) {
  return Object.entries(counts)
    .filter(([state, count]) => !["current", "retired", "ems_only"].includes(state) && count > 0)
    .map(([state, count]) => `${count} ${state}`)
    .join(", ");
}

/** @param {AcResult} result */
export function hasFailedInAc({ verdict }) {
  return verdict !== "secure" && verdict !== "unchecked";
}

/** @param {Verification} entry */
export function formatVerification({ verified_by, ac }) {
  const model = { ac: "AC and DC", dc: "DC", none: "None" }[verified_by];
  return hasFailedInAc(ac) ? `${model} (AC: ${formatIdentifier(ac.verdict)})` : model;
}
