import { readApi } from "../api.js";
import { formatMw, formatName } from "../format.js";
import {
  createButton,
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

/** @param {Grid} grid @param {Entry} entry */
function renderEntry(grid, entry) {
  const feederRows = entry.zones.flatMap((zone) =>
    zone.feeders.map((feeder) => [
      grid.zones[zone.zone].name,
      formatName(grid.feeders, feeder.feeder),
      formatMw(feeder.load_mw),
      feeder.constraint,
    ]),
  );
  return [
    createFigures(
      createFigure("Would shed", formatMw(entry.load_mw)),
      createFigure("Feeders", entry.feeders.length),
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
        "Assurance of the table",
        entry.assurance,
        entry.assurance !== "verified" && "warning",
      ),
      createFigure("Version", entry.version),
    ),
    createElement(
      "div",
      { class: "columns" },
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
