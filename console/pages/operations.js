import { callApi, describeError, readApi, readPage } from "../api.js";
import { createElement } from "../dom.js";
import { formatFeeder, formatIdentifier, formatMw, formatName, formatTime } from "../format.js";
import {
  confirmAction,
  createButton,
  createCell,
  createField,
  createLivePage,
  createPageLinks,
  createParagraph,
  createRow,
  createSection,
  createSelect,
  createTable,
} from "../widgets.js";
import { createFeederSection, createRestorationSection } from "./restoration.js";
import { createRestoreControls } from "./shed_feeders.js";
import { createContingencySelect } from "./what_if.js";

/** @param {Context} context */
function createTestControls(context) {
  const select = createContingencySelect(context.grid);
  function startTest() {
    const contingency = Number(select.value);
    const text = `Send a test event for ${formatName(context.grid.contingencies, contingency)} and time every target. No breaker opens, and real events still trip.`;
    confirmAction("Functional test", [createParagraph(text)], (comment, key) =>
      callApi("POST", "/functional-tests", { contingency, comment }, key),
    );
  }
  return createSection(
    "Functional test",
    createRow(
      createField("Contingency", select),
      createButton("Run test", startTest, context.hasRole("operator")),
    ),
  );
}

/** @param {Context} context */
function createShedControls(context) {
  const load = createElement("input", {
    name: "load_mw",
    type: "number",
    min: 0.1,
    step: "any",
    required: true,
  });
  const zones = createSelect("zone", [
    ["", "the whole grid"],
    ...context.grid.zones.map((zone, id) => [String(id), zone.name]),
  ]);
  async function startShed() {
    const request = {
      load_mw: load.valueAsNumber,
      zone: zones.value === "" ? null : Number(zones.value),
    };
    if (!load.reportValidity()) {
      return;
    }
    const area = zones.selectedOptions[0].text;
    try {
      /** @type {ShedPreview} */
      const preview = await callApi("POST", "/manual-sheds/preview", request);
      const { feeders } = preview;
      const text = `This cuts off ${preview.load_mw.toFixed(1)} MW of customers on ${feeders.length} feeders in ${area}, for the ${request.load_mw} MW requested.`;
      const rows = feeders.map((feeder, index) => [
        formatFeeder(context.grid, feeder),
        formatMw(preview.feeder_loads_mw[index]),
      ]);
      const list = createElement("div", { class: "scroll" }, createTable(["Feeder", "Load"], rows));
      confirmAction("Manual shed", [createParagraph(text, "warning"), list], (comment, key) =>
        callApi("POST", "/manual-sheds", { ...request, feeders, comment }, key),
      );
    } catch (error) {
      confirmAction("Manual shed", [createParagraph(describeError(error), "critical")], null);
    }
  }
  return createSection(
    "Manual shed",
    createRow(
      createField("MW", load),
      createField("in", zones),
      createButton("Shed load", startShed, context.hasRole("operator")),
    ),
  );
}

const maxNamedFeederCount = 8;

/** @param {Context} context @param {string} label @param {number[]} feeders */
function createFeederList(context, label, feeders) {
  const names = feeders.map((feeder) => formatFeeder(context.grid, feeder)).join(", ");
  const summary = createElement("summary", {}, `${feeders.length} ${label}`);
  const open = feeders.length <= maxNamedFeederCount;
  return feeders.length > 0 && createElement("details", { open }, summary, names);
}

/** @param {Context} context @param {Command} command */
function createCancelButton(context, { command_id: commandId }) {
  const text = `Command ${commandId} gives no more orders. The breakers that it has operated stay as they are.`;
  const cancel = () =>
    confirmAction("Cancel command", [createParagraph(text)], (comment, key) =>
      callApi("POST", "/cancellations", { command_id: commandId, comment }, key),
    );
  return createButton("Cancel command", cancel, context.hasRole("operator"));
}

/** @param {Context} context @param {Command | null} command */
function createResultCell(context, command) {
  if (command === null) {
    return "";
  }
  const { state, event_id: eventId, operated_feeders: operated } = command;
  const hasReport = state === "completed" || operated.length + command.failed_feeders.length + command.operated_units.length + command.failed_units.length > 0;
  const unitCount = command.operated_units.length;
  /** @param {string} label @param {number[]} units */
  const createUnitLines = (label, units) =>
    units.map((unit) => createElement("div", {}, `${label}: ${context.grid.generators[unit].name}`));
  const isStanding = state === "in_progress" || state === "waiting";
  const canCancel =
    isStanding && command.kind !== "functional_test" && command.cancelled_at_us === null;
  return createCell(
    createElement(
      "div",
      {},
      createElement("strong", {}, formatIdentifier(state)),
      state === "waiting" && ` until ${formatTime(command.expires_at_us ?? 0)}`,
      `: ${operated.length} feeders ${unitCount > 0 ? `and ${unitCount} units ` : ""}${eventId ? "on time" : `operated, ${formatMw(command.actual_mw)}`} `,
      eventId && hasReport && createElement("a", { href: `#/event/${eventId}` }, "Test report"),
      command.message && createElement("div", {}, command.message),
      createFeederList(context, "failed", command.failed_feeders),
      createFeederList(context, isStanding ? "pending" : "unconfirmed", command.unconfirmed_feeders),
      createUnitLines("failed", command.failed_units),
      createUnitLines("unconfirmed", command.unconfirmed_units),
      canCancel && createCancelButton(context, command),
    ),
    state !== "completed" && (isStanding || state === "cancelled" ? "warning" : "critical"),
  );
}

/** @param {Context} context @param {string} cursor Empty for the newest actions. */
export function createOperationsPage(context, cursor) {
  async function renderState() {
    /** @type {[Zones, List<Action>, Reserve]} */
    const [zones, actions, reserve] = await Promise.all([
      readApi("/zones"),
      readPage("/actions", cursor),
      readApi("/shed-feeders"),
    ]);
    const rows = actions.items.map((action) => [
      formatTime(action.time_us),
      action.user,
      action.description,
      createResultCell(context, action.command),
      action.comment,
    ]);
    return [
      ...createFeederSection(context, zones, actions.items),
      createElement(
        "div",
        { class: "columns" },
        createRestorationSection(context, zones, reserve),
        createSection(
          "Operator actions",
          createTable(["Time", "User", "Action", "Result", "Comment"], rows),
          createPageLinks("operations", cursor, actions),
        ),
      ),
    ];
  }
  return createLivePage("Operations", renderState, [
    createElement(
      "div",
      { class: "columns" },
      createTestControls(context),
      createShedControls(context),
      createRestoreControls(context),
    ),
  ]);
}
