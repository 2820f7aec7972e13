import { callApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatFeeder } from "../format.js";
import {
  confirmAction,
  createButton,
  createParagraph,
  createRow,
  createSection,
  createTable,
} from "../widgets.js";
import { createReserveFigures, previewRestoration } from "./shed_feeders.js";

/** @param {Context} context @param {Zones} state @param {Reserve} reserve */
export function createRestorationSection(context, { zones, shed_revision: shedRevision }, reserve) {
  /** @param {string} label @param {number | null} zone */
  const createRestoreButton = (label, zone) =>
    createButton(
      label,
      () => previewRestoration(context, { zone }, shedRevision),
      context.hasRole("operator"),
    );
  const shedZones = zones
    .filter((zone) => zone.shed_feeders.length > 0)
    .sort((first, second) => second.priority - first.priority);
  const rows = shedZones.map((zone) => [
    context.grid.zones[zone.zone].name,
    zone.priority,
    zone.shed_feeders.length,
    createRestoreButton("Restore zone", zone.zone),
  ]);
  const unconfirmedCount = zones.flatMap((zone) => zone.unconfirmed_feeders).length;
  const emptyText = unconfirmedCount > 0 ? "No shed is confirmed." : "No feeder is shed.";
  return createSection(
    "Restoration",
    shedZones.length > 0 && createReserveFigures(reserve),
    createTable(["Zone", "Priority", "Feeders shed", ""], rows, emptyText),
    unconfirmedCount > 0 &&
      createParagraph(`${unconfirmedCount} feeders at silent substations may be shed.`, "warning"),
    createRow(
      shedZones.length > 0 && createRestoreButton("Restore all", null),
      shedZones.length > 0 && createElement("a", { href: "#/shed-feeders" }, "Restore by feeder"),
    ),
    context.status.is_episode_open &&
      createParagraph(
        "An episode is open. No feeder closes until a table covers it.",
        "warning",
      ),
  );
}

/**
 * @param {Context} context @param {number} shedRevision @param {number} feeder
 * @param {UnprovenOpening | undefined} opening @param {boolean} isOversized
 */
function createFeederRow(context, shedRevision, feeder, opening, isOversized) {
  const name = formatFeeder(context.grid, feeder);
  const reasons = [
    ...(opening ? [`A crew may have opened ${name}, and may be working on it.`] : []),
    ...(isOversized ? [`The pickup of ${name} can trip an under-frequency stage.`] : []),
  ];
  const request = {
    expected_shed_revision: shedRevision,
    confirmed_openings: opening && [opening],
    forced_feeders: isOversized ? [feeder] : undefined,
  };
  const close = () =>
    confirmAction(
      `Close ${name}`,
      [createParagraph(`${reasons.join(" ")} Confirm only if it is safe to close.`, "critical")],
      (comment, key) => callApi("POST", "/restorations", { ...request, comment }, key),
    );
  const action =
    opening?.opening_id === null
      ? "Cannot be confirmed now"
      : createButton("Close feeder", close, context.hasRole("operator"));
  return [name, reasons.join(" "), action];
}

/**
 * The shed feeders that close only by name, as one section or none.
 * @param {Context} context @param {Zones} state @param {Action[]} actions
 */
export function createFeederSection(context, { zones, shed_revision: shedRevision }, actions) {
  const openings = new Map(
    zones.flatMap((zone) => zone.unproven_openings).map((opening) => [opening.feeder, opening]),
  );
  // The actions are newest first, and a close ends the refusals before it.
  const commands = actions.flatMap(({ command }) => command ?? []);
  /** @param {number} feeder */
  const isOversized = (feeder) =>
    commands
      .find((command) =>
        [command.oversized_feeders, command.operated_feeders].some((ids) => ids.includes(feeder)),
      )
      ?.oversized_feeders.includes(feeder) ?? false;
  const refused = new Set(commands.flatMap((command) => command.oversized_feeders));
  const rows = zones
    .flatMap((zone) => zone.shed_feeders)
    .map((feeder) => ({ feeder, needsForce: refused.has(feeder) && isOversized(feeder) }))
    .filter(({ feeder, needsForce }) => needsForce || openings.has(feeder))
    .map(({ feeder, needsForce }) =>
      createFeederRow(context, shedRevision, feeder, openings.get(feeder), needsForce),
    );
  const title = "Feeders that need a confirmation";
  return rows.length > 0 ? [createSection(title, createTable(["Feeder", "Why", ""], rows))] : [];
}
