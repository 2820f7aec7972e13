// The live frequency, and where the losses, overloads and sheds are.

import { readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatInteger, formatMw, formatTime } from "../format.js";
import { createGridMap, createMapLegend, readGridMap } from "../grid_map.js";
import { createPlot, makeLimitLine } from "../plot.js";
import {
  createCell,
  createField,
  createLivePage,
  createRow,
  createSection,
  createSelect,
  createTable,
} from "../widgets.js";

const plottedTimeS = 120;
/** A longer time between two samples is drawn as a gap. */
const maxSampleGapMs = 5000;

/** @param {Measurements} measurements */
export function createLiveFrequencyPlot({
  frequency_samples: samples,
  nominal_hz: nominalHz,
  first_stage_hz: stageHz,
}) {
  /** @type {[number, number | null][]} */
  const points = [];
  samples.forEach(([offsetMs, frequencyHz], index) => {
    if (index > 0 && offsetMs - samples[index - 1][0] > maxSampleGapMs) {
      points.push([offsetMs / 1000, null]);
    }
    points.push([offsetMs / 1000, frequencyHz]);
  });
  const isNearStage = samples.some(([, frequencyHz]) => frequencyHz < (nominalHz + stageHz) / 2);
  return createPlot("Frequency in the last two minutes", {
    lines: [
      { label: "Frequency", style: "measured", points },
      ...(isNearStage ? [makeLimitLine("First stage", stageHz, -plottedTimeS, 0)] : []),
    ],
    x: { title: "Seconds from now", min: -plottedTimeS, max: 0 },
    y: { title: "Hz", suggestedMin: nominalHz - 0.19, suggestedMax: nominalHz + 0.19 },
  });
}

/** @param {Grid} grid @param {Measurements} measurements */
function renderLists(grid, { losses, loaded_branches: branches, sheds, tripped_units: units }) {
  const zones = grid.zones.map(({ name }) => ({ name, feederCount: 0, loadMw: 0 }));
  for (const shed of sheds) {
    const zone = zones[grid.substations[shed.substation].zone];
    zone.feederCount += shed.feeder_count;
    zone.loadMw += shed.load_mw;
  }
  /** @param {string} title @param {string[]} headings @param {Child[][]} rows */
  const createList = (title, headings, rows) =>
    createSection(title, createElement("div", { class: "scroll" }, createTable(headings, rows)));
  return [
    createList(
      "Losses",
      ["Element", "Lost", "Since"],
      losses.map((loss) => [
        createElement(
          "a",
          { href: `#/incident/${loss.event_id}` },
          grid.contingencies[loss.contingency].name,
        ),
        loss.lost_mw === null ? "not measured" : formatMw(Math.abs(loss.lost_mw)),
        formatTime(loss.detected_at_us).replace(/\.\d+/, ""),
      ]),
    ),
    createList(
      "Branches over 90% of their emergency rating",
      ["Branch", "Flow", "Loading"],
      branches.map(({ name, flow_mw: flowMw, loading_percent: percent }) => [
        name,
        formatMw(Math.abs(flowMw)),
        createCell(
          `${formatInteger(percent)}%${percent > 100 ? ", overloaded" : ""}`,
          percent > 100 && "critical",
        ),
      ]),
    ),
    createList(
      "Opened",
      ["Zone or unit", "Feeders", "Power"],
      [
        ...zones
          .filter((zone) => zone.feederCount > 0)
          .sort((first, second) => second.loadMw - first.loadMw)
          .map((zone) => [zone.name, zone.feederCount, formatMw(zone.loadMw)]),
        ...units.map(({ unit, output_mw: outputMw }) => [
          grid.generators[unit].name,
          "",
          formatMw(outputMw),
        ]),
      ],
    ),
  ];
}

/** @param {Context} context */
export function createLiveGridPage({ grid }) {
  const zones = createSelect("zone", [
    ["", "the whole grid"],
    ...grid.zones.map((zone, id) => [String(id), zone.name]),
  ]);
  zones.onchange = () => page.redraw();
  async function renderGrid() {
    /** @type {[GridMap, Measurements]} */
    const [map, measurements] = await Promise.all([readGridMap(), readApi("/measurements")]);
    const markers = {
      losses: measurements.losses.map((loss) => ({
        contingency: loss.contingency,
        lostMw: loss.lost_mw,
      })),
      branches: measurements.loaded_branches.map((branch) => ({
        ...branch,
        loadingPercent: branch.loading_percent,
      })),
      sheds: measurements.sheds.map((shed) => ({
        substation: shed.substation,
        loadMw: shed.load_mw,
      })),
      units: measurements.tripped_units.map((unit) => ({
        unit: unit.unit,
        outputMw: unit.output_mw,
      })),
    };
    return [
      createElement(
        "div",
        { class: "map-columns" },
        createElement(
          "div",
          {},
          createGridMap(grid, map, markers, zones.value === "" ? null : Number(zones.value)),
          createMapLegend(),
        ),
        createElement(
          "div",
          {},
          createLiveFrequencyPlot(measurements),
          renderLists(grid, measurements),
        ),
      ),
    ];
  }
  const page = createLivePage("Grid", renderGrid, [createRow(createField("Show", zones))], 700);
  return page;
}
