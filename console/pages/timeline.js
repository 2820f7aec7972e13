import { createElement } from "../dom.js";
import { deadlineMs } from "./events.js";

const plot = { left: 56, right: 970, top: 28, bottom: 230 };

/**
 * Plots the number of commanded feeders against the time since detection.
 * @param {EventReport} event
 */
export function createTimeline(event) {
  const delaysMs = event.targets
    .flatMap((target) =>
      target.is_in_entry && target.command_delay_ms !== null ? [target.command_delay_ms] : [],
    )
    .sort((first, second) => first - second);
  const tickMs = 20 * Math.ceil(Math.max(deadlineMs + 1, ...delaysMs) / 120);
  const targetCount = Math.max(1, event.targets.filter((target) => target.is_in_entry).length);
  /** @param {number} delayMs */
  const getX = (delayMs) =>
    plot.left + ((plot.right - plot.left) * Math.max(0, delayMs)) / (6 * tickMs);
  /** @param {number} count */
  const getY = (count) => plot.bottom - ((plot.bottom - plot.top) * count) / targetCount;
  /** @param {number} delayMs @param {string} lineClass @param {string} label @param {number} labelY */
  const createMarker = (delayMs, lineClass, label, labelY) => [
    createElement("line", {
      class: lineClass,
      x1: getX(delayMs),
      x2: getX(delayMs),
      y1: plot.top,
      y2: plot.bottom,
    }),
    createElement("text", { x: getX(delayMs), y: labelY, "text-anchor": "middle" }, label),
  ];
  const steps = delaysMs.map((delayMs, index) => `H${getX(delayMs)}V${getY(index + 1)}`).join("");
  return createElement(
    "svg",
    {
      class: "timeline",
      viewBox: "0 0 1000 260",
      role: "img",
      "aria-label": "Feeders commanded against time since detection",
    },
    [0, 1, 2, 3, 4, 5, 6].flatMap((tick) =>
      createMarker(tick * tickMs, "axis", `${tick * tickMs} ms`, plot.bottom + 18),
    ),
    [0, targetCount].flatMap((count) => [
      createElement("line", {
        class: "axis",
        x1: plot.left,
        x2: plot.right,
        y1: getY(count),
        y2: getY(count),
      }),
      createElement("text", { x: plot.left - 8, y: getY(count) + 4, "text-anchor": "end" }, count),
    ]),
    createMarker(deadlineMs, "deadline", "deadline", plot.top - 8),
    event.hold_ms > 0 && createMarker(event.hold_ms, "axis", "end of hold", plot.top - 8),
    createElement("path", {
      class: "curve",
      d: `M${plot.left} ${plot.bottom}${steps}H${plot.right}`,
    }),
    delaysMs.map(
      (delayMs, index) =>
        delayMs > deadlineMs &&
        createElement("circle", { class: "late", r: 4, cx: getX(delayMs), cy: getY(index + 1) }),
    ),
  );
}
