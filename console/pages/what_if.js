import { readApi } from "../api.js";
import {
  formatFeeder,
  formatMw,
  formatName,
  formatVerification,
  hasFailedInAc,
} from "../format.js";
import {
  createButton,
  createCell,
  createFigure,
  createFigures,
  createLivePage,
  createParagraph,
  createRow,
  createSection,
  createSelect,
  createTable,
} from "../widgets.js";
import { createElement } from "../dom.js";

/** @param {Grid} grid */
export function createContingencySelect(grid) {
  return createSelect(
    "contingency",
    grid.contingencies.map((_, id) => [String(id), formatName(grid.contingencies, id)]),
  );
}

/** @param {AcResult} result */
function createAcFigures({ verdict, loading_percent, voltage_pu }) {
  if (loading_percent === undefined || voltage_pu === undefined) {
    return [];
  }
  const [loading, voltage] = [`${loading_percent.toFixed(1)}%`, `${voltage_pu.toFixed(3)} pu`];
  return [
    createFigure("Critical MVA loading", loading, verdict === "overload" && "critical"),
    createFigure("Critical voltage", voltage, verdict === "low_voltage" && "critical"),
  ];
}

/** @param {Grid} grid @param {Entry} entry */
function renderEntry(grid, entry) {
  const feederRows = entry.zones.flatMap((zone) =>
    zone.feeders.map((feeder) => [
      grid.zones[zone.zone].name,
      entry.unreachable_feeders.includes(feeder.feeder)
        ? createCell(`${formatFeeder(grid, feeder.feeder)}, unreachable`, "critical")
        : formatFeeder(grid, feeder.feeder),
      formatMw(feeder.load_mw),
      feeder.constraint,
    ]),
  );
  const unitRows = entry.units.map(({ unit, name, output_mw: outputMw }) => [
    entry.unreachable_units.includes(unit) ? createCell(`${name}, unreachable`, "critical") : name,
    formatMw(outputMw),
  ]);
  return [
    ...entry.undetectable_contingencies.map((id) =>
      createParagraph(
        `The loss of ${formatName(grid.contingencies, id)} would not be detected, so it sheds nothing.`,
        "critical",
      ),
    ),
    ...entry.out_of_service_contingencies.map((id) =>
      createParagraph(
        `${formatName(grid.contingencies, id)} is out of service, so it sheds nothing.`,
        "warning",
      ),
    ),
    entry.unreachable_feeders.length > 0 &&
      createParagraph(
        `${entry.unreachable_feeders.length} of these feeders would not open: the event would not reach them, or their breakers have failed. The loading and the frequency allow for that.`,
        "critical",
      ),
    entry.has_withheld_units &&
      createParagraph("Units are withheld, for the frequency or for the cap on generation.", "warning"),
    createFigures(
      createFigure("Would shed", formatMw(entry.load_mw)),
      createFigure("Feeders", entry.feeders.length),
      entry.units.length > 0 && createFigure("Would trip", `${formatMw(entry.unit_mw)} of units`),
      createFigure(
        "Afterwards",
        entry.is_secure ? "Secure" : "NOT SECURE",
        !entry.is_secure && "critical",
      ),
      createFigure(
        "Highest branch loading",
        `${entry.max_loading_percent.toFixed(1)}%`,
        entry.max_loading_percent > 100 && "critical",
      ),
      createFigure(
        "Frequency",
        `${entry.min_frequency_hz.toFixed(2)} to ${entry.max_frequency_hz.toFixed(2)} Hz`,
      ),
      createFigure(
        "Relief withheld",
        formatMw(entry.withheld_mw),
        entry.withheld_mw > 0 && "warning",
      ),
      createFigure(
        "Assurance of the table",
        entry.assurance,
        entry.assurance !== "verified" && "warning",
      ),
      createFigure("Verified by", formatVerification(entry), hasFailedInAc(entry.ac) && "critical"),
      ...createAcFigures(entry.ac),
      createFigure("Version", entry.version),
    ),
    ...(entry.advice ? [createParagraph(`After the shed, ${entry.advice}.`, "warning")] : []),
    createElement(
      "div",
      { class: "columns" },
      unitRows.length > 0 && createSection("By unit", createTable(["Unit", "Output"], unitRows)),
      createSection(
        "By zone",
        createTable(
          ["Zone", "Load", "Feeders"],
          entry.zones.map((zone) => [
            grid.zones[zone.zone].name,
            formatMw(zone.load_mw),
            zone.feeders.length,
          ]),
        ),
      ),
      createSection(
        "By feeder",
        createTable(["Zone", "Feeder", "Load", "Called for by"], feederRows),
      ),
    ),
  ];
}

/** @param {Context} context @param {string} parameter Contingency IDs, separated by commas. */
export function createWhatIfPage({ grid }, parameter) {
  const contingencies = parameter.split(",").filter(Boolean);
  /** @param {string[]} ids */
  const showSet = (ids) => (location.hash = `#/what-if/${[...new Set(ids)].join(",")}`);
  const select = createContingencySelect(grid);
  select.setAttribute("aria-label", "Contingency to add");
  const controls = createRow(
    select,
    createButton("Add", () => showSet([...contingencies, select.value])),
    ...contingencies.map((id) =>
      createButton(`Remove ${formatName(grid.contingencies, Number(id))}`, () =>
        showSet(contingencies.filter((other) => other !== id)),
      ),
    ),
  );
  async function renderResult() {
    return contingencies.length === 0
      ? [
          createParagraph(
            "Add contingencies to see what the active table would shed if they tripped together.",
            "muted",
          ),
        ]
      : renderEntry(
          grid,
          await readApi(`/entry?contingencies=${encodeURIComponent(contingencies.join(","))}`),
        );
  }
  return createLivePage("What if", renderResult, [controls]);
}
