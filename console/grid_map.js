// The schematic map of the grid, with markers for losses, loaded branches and sheds.

import { readApi } from "./api.js";
import { createElement } from "./dom.js";
import { formatInteger, formatMw } from "./format.js";

const width = 1000;
const height = 680;
const margin = 45;
const maxLabelCount = 8;
/** With more substations in view, their dots would hide the markers. */
const maxDottedCount = 400;
const maxNamedCount = 40;

/**
 * @typedef {object} Markers
 * @property {{contingency: number, lostMw: number | null}[]} losses
 * @property {{branch: number, name: string, loadingPercent: number}[]} branches
 * @property {{substation: number, loadMw: number, isBlocked?: boolean}[]} sheds
 * @property {{unit: number, outputMw: number, isBlocked?: boolean}[]} units
 */

/** @type {GridMap | null} */
let cachedMap = null;

/** The console reloads when the grid model changes, so one read is enough.
 * @returns {Promise<GridMap>} */
export async function readGridMap() {
  return (cachedMap ??= await readApi("/grid/map"));
}

/**
 * Each substation's position in the drawing, such that the shown ones fill it.
 * @param {GridMap} map @param {number[]} shown
 */
function fitPositions({ substation_positions: positions }, shown) {
  const [xRange, yRange] = [0, 1].map((axis) => {
    const values = shown.map((id) => positions[id][axis]);
    const [min, max] = [Math.min(...values), Math.max(...values)];
    return { centre: (min + max) / 2, span: Math.max(1, max - min), axis };
  });
  const [long, short] = xRange.span >= yRange.span ? [xRange, yRange] : [yRange, xRange];
  return positions.map((position) => [
    Math.round(
      width / 2 + ((position[long.axis] - long.centre) / long.span) * (width - 2 * margin),
    ),
    Math.round(
      height / 2 + ((position[short.axis] - short.centre) / short.span) * (height - 2 * margin),
    ),
  ]);
}

/** Returns a function that creates a label, unless that would cover an earlier one. */
function makeLabelFactory() {
  /** @type {{x: number, y: number, halfWidth: number}[]} */
  const boxes = [];
  /** @param {number[]} position @param {string} text @param {string} className */
  return ([anchorX, anchorY], text, className) => {
    const halfWidth = 3.4 * text.length;
    const x = Math.min(Math.max(anchorX, halfWidth), width - halfWidth);
    const y = [anchorY - 12, anchorY + 21].find((candidate) =>
      boxes.every(
        (box) =>
          Math.abs(box.y - candidate) > 13 || Math.abs(box.x - x) > box.halfWidth + halfWidth,
      ),
    );
    if (y === undefined || anchorX < 0 || anchorX > width) {
      return false;
    }
    boxes.push({ x, y, halfWidth });
    return createElement("text", { class: className, x, y }, text);
  };
}

/**
 * @param {Grid} grid @param {GridMap} map @param {Markers} markers
 * @param {number | null} zone The zone that fills the drawing; null for the whole grid.
 */
export function createGridMap(grid, map, markers, zone = null) {
  /** @type {number[][]} */
  const zoneMembers = grid.zones.map(() => []);
  grid.substations.forEach(
    (substation, id) => substation.is_retired || zoneMembers[substation.zone].push(id),
  );
  const shown =
    zone === null || zoneMembers[zone].length === 0 ? zoneMembers.flat() : zoneMembers[zone];
  const positions = fitPositions(map, shown);
  const createLabel = makeLabelFactory();
  /** @param {number[] | null} ends */
  const formatSegment = (ends) => (ends ? `M${positions[ends[0]]}L${positions[ends[1]]}` : "");
  /** @param {number[]} ids */
  const findCentre = (ids) =>
    [0, 1].map((axis) => ids.reduce((sum, id) => sum + positions[id][axis], 0) / ids.length);
  /** @param {string} tag @param {Record<string, any>} attributes @param {string} text */
  const createMarker = (tag, attributes, text) =>
    createElement(tag, attributes, createElement("title", {}, text));

  const losses = markers.losses.map(({ contingency, lostMw }) => {
    const { name, kind } = grid.contingencies[contingency];
    const element = map.contingency_elements[contingency];
    const ends = kind === "line" ? map.branch_substations[element] : null;
    const centre = findCentre(
      ends ?? [kind === "line" ? shown[0] : map.generator_substations[element]],
    );
    return {
      centre,
      ends,
      text: lostMw === null ? name : `${name}: ${formatMw(Math.abs(lostMw))} lost`,
    };
  });
  const branches = markers.branches.flatMap(({ branch, name, loadingPercent }) => {
    const ends = map.branch_substations[branch];
    const text = `${name}: ${formatInteger(loadingPercent)}%`;
    return ends ? [{ ends, text, isOverloaded: loadingPercent > 100 }] : [];
  });
  const maxShedMw = markers.sheds.reduce((max, shed) => Math.max(max, shed.loadMw), 0.001);
  const maxRadius = shown.length > maxDottedCount ? 7 : 14;
  // On a dense map, the elements' names would hide the markers.
  /** @param {string} text */
  const shortenLabel = (text) => (shown.length > maxDottedCount ? text.replace(/.*: /, "") : text);
  const labels = [
    ...losses
      .slice(0, maxLabelCount)
      .map(({ centre, text }) => createLabel(centre, shortenLabel(text), "map-label")),
    ...branches
      .filter((branch) => branch.isOverloaded)
      .slice(0, maxLabelCount)
      .map(({ ends, text }) => createLabel(findCentre(ends), shortenLabel(text), "map-label")),
    ...(shown.length <= maxNamedCount
      ? shown.map((id) => createLabel(positions[id], grid.substations[id].name, "map-name"))
      : zoneMembers.map(
          (ids, id) =>
            ids.length > 0 && createLabel(findCentre(ids), grid.zones[id].name, "map-name"),
        )),
  ];
  return createElement(
    "svg",
    {
      class: "map",
      viewBox: `0 0 ${width} ${height}`,
      role: "img",
      "aria-label": "Schematic map of the grid",
    },
    createElement("path", {
      class: "map-branches",
      d: map.branch_substations.map(formatSegment).join(""),
    }),
    createElement("path", {
      class: "map-substations",
      d: shown.length > maxDottedCount ? "" : shown.map((id) => `M${positions[id]}h0`).join(""),
    }),
    markers.sheds.map(({ substation, loadMw, isBlocked }) =>
      createMarker(
        "circle",
        {
          class: isBlocked ? "map-shed is-blocked" : "map-shed",
          cx: positions[substation][0],
          cy: positions[substation][1],
          r: Math.max(2, maxRadius * Math.sqrt(Math.max(0, loadMw) / maxShedMw)).toFixed(1),
        },
        `${grid.substations[substation].name}: ${formatMw(loadMw)} ${isBlocked ? "would have been " : ""}shed`,
      ),
    ),
    [...branches]
      .reverse()
      .map(({ ends, text, isOverloaded }) =>
        createMarker(
          "path",
          { class: isOverloaded ? "map-overload" : "map-loaded", d: formatSegment(ends) },
          text,
        ),
      ),
    markers.units.map(({ unit, outputMw, isBlocked }) => {
      const [x, y] = positions[map.generator_substations[unit]];
      const attributes = {
        class: isBlocked ? "map-shed is-blocked" : "map-shed",
        x: x - 7,
        y: y - 7,
        width: 14,
        height: 14,
      };
      return createMarker(
        "rect",
        attributes,
        `${grid.generators[unit].name}: ${formatMw(outputMw)}`,
      );
    }),
    losses.flatMap(({ centre: [x, y], ends, text }) => [
      createElement("path", { class: "map-lost-line", d: formatSegment(ends) }),
      createMarker("path", { class: "map-loss", d: `M${x - 7} ${y - 7}l14 14m0 -14l-14 14` }, text),
    ]),
    labels,
  );
}

export function createMapLegend() {
  return createElement(
    "p",
    { class: "muted" },
    "Cross: a loss. Thick red line: over the emergency rating; amber: over 90% of it. Circle: shed load, by area. " +
      "Square: a tripped unit. A hollow one would have opened. Distances count branches, and are not geographic.",
  );
}
