// The units that are registered for trips.

import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatIdentifier, formatMw, formatName, formatTime } from "../format.js";
import {
  createButton,
  createCell,
  createLivePage,
  createParagraph,
  createTable,
} from "../widgets.js";
import { previewSettingsChange } from "./settings_preview.js";

/** @type {Record<string, string | false | undefined>} */
const stateSeverities = {
  available: false,
  not_generating: false,
  tripped: "critical",
  breaker_failed: "critical",
};

/** @param {Context} context @param {Unit} unit */
async function toggleInhibit(context, unit) {
  /** @type {Revision} */
  const { revision, settings } = await readApi("/settings");
  /** @type {number[]} */
  const others = (settings.inhibited_units ?? []).filter((/** @type {number} */ id) => id !== unit.unit);
  await previewSettingsChange(context, {
    title: `${unit.is_inhibited ? "Lift the inhibit of" : "Inhibit"} ${unit.name}`,
    request: { changes: { inhibited_units: unit.is_inhibited ? others : [...others, unit.unit] } },
    method: "PATCH",
    path: "/settings",
    expectedRevision: revision,
    onCommit: context.refresh,
  });
}

/** @param {Context} context @param {Unit} unit */
function createUnitRow(context, unit) {
  const { trip } = unit;
  return [
    unit.name,
    createCell(formatIdentifier(unit.state), stateSeverities[unit.state] ?? "warning"),
    unit.output_mw === null ? "unknown" : formatMw(unit.output_mw),
    unit.cost,
    unit.contingencies.map((id) => formatName(context.grid.contingencies, id)).join(", "),
    trip &&
      createElement(
        "a",
        { href: `#/event/${trip.event_id}` },
        `${formatMw(trip.output_mw)} at ${formatTime(trip.commanded_at_us)}`,
      ),
    createButton(
      unit.is_inhibited ? "Lift inhibit" : "Inhibit",
      () => toggleInhibit(context, unit),
      context.hasRole("operator"),
    ),
  ];
}

/** @param {Context} context */
export function createUnitsPage(context) {
  return createLivePage("Units", async () => {
    /** @type {List<Unit> & {max_generation_trip_mw: number | null}} */
    const { items, max_generation_trip_mw: capMw } = await readApi("/units");
    return [
      capMw !== null &&
        createParagraph(
          `An episode may trip ${formatMw(capMw)} of generation. The scheme never closes a unit's breaker.`,
          "muted",
        ),
      createTable(
        ["Unit", "State", "Output", "Cost", "Armed for", "Tripped", ""],
        items.map((unit) => createUnitRow(context, unit)),
        "No unit is registered.",
      ),
    ];
  });
}
