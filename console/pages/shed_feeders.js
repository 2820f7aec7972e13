// Restoration by MW or by feeder, and the reserve that an operator sees before any restoration.

import { callApi, describeError, readApi } from "../api.js";
import { createElement } from "../dom.js";
import {
  formatFeeder,
  formatFeederCount,
  formatIdentifier,
  formatMw,
  formatTime,
} from "../format.js";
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
  createSelect,
  createTable,
} from "../widgets.js";

const maxListedFeederCount = 200;

/** @param {Reserve} reserve @param {number} loadMw The load that the reserve is compared with. */
export function createReserveFigures(
  { reserve_mw: reserveMw, step_mw: stepMw, shed_mw: shedMw },
  loadMw = shedMw,
) {
  const isShort = reserveMw !== null && reserveMw < loadMw;
  return createFigures(
    createFigure("Shed", formatMw(shedMw)),
    createFigure(
      isShort ? "Reserve, too small" : "Reserve",
      reserveMw === null ? "not known yet" : formatMw(reserveMw),
      (isShort || reserveMw === null) && "warning",
    ),
    createFigure("Largest step", stepMw === null ? "not known yet" : formatMw(stepMw)),
  );
}

/**
 * Shows the reserve and the feeders, and then orders the restoration.
 * @param {Context} context
 * @param {{load_mw?: number, zone?: number | null, feeders?: number[]}} request
 * @param {number} [shedRevision] As the page shows it; by default that of the preview.
 */
export async function previewRestoration(context, request, shedRevision) {
  try {
    /** @type {RestorationPreview} */
    const preview = await callApi("POST", "/restorations/preview", request);
    const { feeders, load_mw: loadMw } = preview;
    const isSelection = request.load_mw !== undefined || request.feeders !== undefined;
    const body = {
      ...(isSelection ? { feeders } : { zone: request.zone }),
      expected_shed_revision: shedRevision ?? preview.shed_revision,
    };
    const area = request.zone == null ? "" : ` in ${context.grid.zones[request.zone].name}`;
    const rows = feeders.map((feeder, index) => [
      formatFeeder(context.grid, feeder),
      formatMw(preview.feeder_loads_mw[index]),
    ]);
    confirmAction(
      "Restore",
      [
        createReserveFigures(preview, loadMw),
        createParagraph(
          `Reclose ${formatFeederCount(feeders.length)}${area}, which carried ${formatMw(loadMw)}. Inhibited ones, and those that need a confirmation, stay open.`,
        ),
        preview.hold !== null && createParagraph(`They would wait: ${preview.hold}.`, "warning"),
        createElement("div", { class: "scroll" }, createTable(["Feeder", "Load"], rows)),
      ],
      (comment, key) => callApi("POST", "/restorations", { ...body, comment }, key),
    );
  } catch (error) {
    confirmAction("Restore", [createParagraph(describeError(error), "critical")], null);
  }
}

/** @param {Context} context */
export function createRestoreControls(context) {
  const load = createElement("input", {
    name: "restored_mw",
    type: "number",
    min: 0.001,
    step: "any",
    required: true,
  });
  const zones = createSelect("restored_zone", [
    ["", "the whole grid"],
    ...context.grid.zones.map((zone, id) => [String(id), zone.name]),
  ]);
  const startRestoration = () =>
    load.reportValidity() &&
    previewRestoration(context, {
      load_mw: load.valueAsNumber,
      zone: zones.value === "" ? null : Number(zones.value),
    });
  return createSection(
    "Restore by MW",
    createRow(
      createField("Up to MW", load),
      createField("in", zones),
      createButton("Restore load", startRestoration, context.hasRole("operator")),
    ),
  );
}

/** @param {Context} context */
export function createShedFeedersPage(context) {
  const { grid } = context;
  const filter = createElement("input", {
    type: "search",
    name: "filter",
    oninput: () => context.refresh(),
  });
  async function renderFeeders() {
    /** @type {ShedFeeders} */
    const state = await readApi("/shed-feeders");
    const matches = state.feeders
      .map((shed) => ({
        ...shed,
        name: formatFeeder(grid, shed.feeder),
        zone: grid.zones[grid.feeders[shed.feeder].zone].name,
      }))
      .filter(({ name, zone }) =>
        `${name} ${zone}`.toLowerCase().includes(filter.value.toLowerCase()),
      );
    const rows = matches
      .slice(0, maxListedFeederCount)
      .map((shed) => [
        shed.name,
        shed.zone,
        formatMw(shed.load_mw),
        formatIdentifier(shed.cause),
        formatTime(shed.opened_at_us),
        shed.obstacle === "none"
          ? createButton(
              "Restore feeder",
              () => previewRestoration(context, { feeders: [shed.feeder] }, state.shed_revision),
              context.hasRole("operator"),
            )
          : createCell(formatIdentifier(shed.obstacle), "warning"),
      ]);
    return [
      createReserveFigures(state),
      createTable(
        ["Feeder", "Zone", "Load", "Cause", "Opened", ""],
        rows,
        filter.value ? "No shed feeder matches." : "No feeder is shed.",
      ),
      matches.length > rows.length &&
        createParagraph(
          `${matches.length - rows.length} more are not listed. Use the filter.`,
          "muted",
        ),
    ];
  }
  return createLivePage("Shed feeders", renderFeeders, [
    createRow(
      createField("Filter", filter),
      createElement("a", { href: "#/operations" }, "Operations"),
    ),
  ]);
}
