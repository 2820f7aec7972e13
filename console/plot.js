// Line plots, drawn by Chart.js. A plot is a custom element that follows its data-plot attribute, so
// updateChildren refreshes it like any other node.

import { createElement } from "./dom.js";

/** They differ in their dashes too, for a monochrome print. */
const lineStyles = {
  measured: { borderColor: "#1d1f22", borderWidth: 2 },
  predicted: { borderColor: "#1f5fa8", borderWidth: 2, borderDash: [8, 4] },
  unprotected: { borderColor: "#85888e", borderWidth: 2, borderDash: [2, 3] },
  limit: { borderColor: "#c21f1f", borderWidth: 1 },
};
const seriesColors = ["#1d1f22", "#1f5fa8", "#1b7a5a", "#7a4fa2", "#8a5a1f", "#5d8f9e"];

/**
 * @typedef {{label: string, points: [number, number | null][], style?: keyof lineStyles}} Line
 * @typedef {{title: string, min?: number, max?: number, suggestedMin?: number, suggestedMax?: number}} Axis
 * @typedef {{lines: Line[], x: Axis, y: Axis}} Plot
 */

/** @param {Axis} axis */
const makeScale = ({ title, ...range }) => ({
  type: "linear",
  title: { display: true, text: title },
  ...range,
});

class LinePlot extends HTMLElement {
  static observedAttributes = ["data-plot"];
  /** @type {any} */
  #chart = null;

  connectedCallback() {
    const canvas = createElement("canvas");
    canvas.style.maxWidth = "100%";
    const container = createElement("div", {}, canvas);
    Object.assign(container.style, { position: "relative", height: "100%" });
    (this.shadowRoot ?? this.attachShadow({ mode: "open" })).replaceChildren(container);
    this.#chart = new Chart(canvas, {
      type: "line",
      options: {
        animation: false,
        maintainAspectRatio: false,
        devicePixelRatio: 2,
        locale: "en",
        interaction: { mode: "nearest", intersect: false },
        elements: { point: { radius: 0 } },
        plugins: {
          legend: { labels: { boxHeight: 0, boxWidth: 24, padding: 5, font: { size: 10 } } },
        },
      },
    });
    this.attributeChangedCallback();
  }

  disconnectedCallback() {
    this.#chart.destroy();
    this.#chart = null;
  }

  attributeChangedCallback() {
    if (this.#chart === null) {
      return;
    }
    /** @type {Plot} */
    const { lines, x, y } = JSON.parse(this.dataset.plot ?? "");
    this.#chart.data.datasets = lines.map(({ label, points, style }, index) => ({
      label,
      data: points,
      ...(style
        ? lineStyles[style]
        : { borderColor: seriesColors[index % seriesColors.length], borderWidth: 2 }),
    }));
    this.#chart.options.scales = { x: makeScale(x), y: makeScale(y) };
    this.#chart.update();
  }

  fitToPage() {
    this.#chart?.resize();
  }
}
customElements.define("line-plot", LinePlot);

// The print layout has another width, and no resize is observed before the page is rendered.
matchMedia("print").addEventListener("change", () =>
  document
    .querySelectorAll("line-plot")
    .forEach((plot) => /** @type {LinePlot} */ (plot).fitToPage()),
);

/** @param {string} description @param {Plot} plot */
export function createPlot(description, plot) {
  return createElement("line-plot", {
    role: "img",
    "aria-label": description,
    "data-plot": JSON.stringify(plot),
  });
}

/** @param {string} label @param {number} value @param {number} from @param {number} to @returns {Line} */
export function makeLimitLine(label, value, from, to) {
  return {
    label,
    style: "limit",
    points: [
      [from, value],
      [to, value],
    ],
  };
}
