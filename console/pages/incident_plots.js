// The measured and the predicted values of an incident's report.

import { formatHz, formatInteger } from "../format.js";
import { createPlot, makeLimitLine } from "../plot.js";
import { createCell, createParagraph, createSection, createTable } from "../widgets.js";

const maxPlottedBranchCount = 6;

/**
 * The channel as one line, or as none if the trace lacks it.
 * @param {Incident} incident @param {string} key @param {string} label
 * @param {import("../plot.js").Line["style"]} [style] @param {(value: number) => number} convert
 * @returns {import("../plot.js").Line[]}
 */
function listLines(
  { trace, started_at_us: startUs },
  key,
  label,
  style,
  convert = (value) => value,
) {
  const offsetS = (trace.started_at_us - startUs) / 1e6;
  return trace.channels
    .filter((channel) => channel.key === key)
    .map(({ values, step_ms: stepMs }) => ({
      label,
      style,
      points: values.map((value, index) => [
        offsetS + (index * stepMs) / 1000,
        value === null ? null : convert(value),
      ]),
    }));
}

/** @param {Incident} incident */
function makeTimeAxis({ trace, started_at_us: startUs }) {
  const { values, step_ms: stepMs } = trace.channels[0];
  const endS = (trace.started_at_us - startUs) / 1e6 + (values.length * stepMs) / 1000;
  return { title: "Seconds from the start", min: -5, max: 5 * Math.floor(endS / 5) };
}

/** @param {Incident} incident */
function describeBasis({ predicted_version: version, losses, trace, is_recording: isRecording }) {
  const state =
    version === 0 ? "the local default's nominal state" : `the state of version ${version}`;
  return [
    version !== null && `The prediction is for ${state} and the entries, with no stage or loop.`,
    version === null &&
      losses.length > 0 &&
      "The table is no longer stored, so nothing is predicted.",
    isRecording && "The trace is still being recorded.",
    !isRecording && !trace.is_measured && "No trace is stored.",
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {Incident} incident */
export function renderFrequency(incident) {
  const {
    measured,
    predicted,
    unprotected,
    first_stage_hz: stageHz,
    nominal_hz: nominalHz,
  } = incident.frequency;
  /** @type {[string, FrequencyExtremes | null, string, "measured" | "predicted" | "unprotected"][]} */
  const courses = [
    ["Measured", measured, "frequency", "measured"],
    ["Predicted with the scheme", predicted, "predicted_frequency", "predicted"],
    ["Predicted with no shed", unprotected, "unprotected_frequency", "unprotected"],
  ];
  const rows = courses.flatMap(([label, extremes]) =>
    extremes
      ? [
          [
            label,
            createCell(
              formatHz(extremes.min_hz),
              extremes === measured && extremes.min_hz <= stageHz && "critical",
            ),
            `${((extremes.min_at_us - incident.started_at_us) / 1e6).toFixed(1)} s`,
            formatHz(extremes.max_hz),
          ],
        ]
      : [],
  );
  const x = makeTimeAxis(incident);
  const lines = courses.flatMap(([label, , key, style]) => listLines(incident, key, label, style));
  // With no shed the model can fall by many hertz, which would flatten the other lines.
  const floorHz =
    Math.min(stageHz, measured?.min_hz ?? stageHz, predicted?.min_hz ?? stageHz) - 0.5;
  const min =
    unprotected && unprotected.min_hz < floorHz ? Math.floor(10 * floorHz) / 10 : undefined;
  return createSection(
    "Frequency",
    createParagraph(describeBasis(incident), "muted"),
    rows.length > 0 &&
      createPlot("Frequency against time", {
        lines: [...lines, makeLimitLine("First stage", stageHz, x.min, x.max)],
        x,
        y: { title: "Hz", min, suggestedMax: nominalHz + 0.1 },
      }),
    rows.length > 0 && createTable(["", "Lowest", "After", "Highest"], rows),
  );
}

/** @param {Incident} incident */
export function renderFlows(incident) {
  const rows = incident.flows.map((flow) => [
    flow.name,
    createCell(formatInteger(flow.rating_mw), "number"),
    ...[
      flow.measured_before_mw,
      flow.measured_peak_mw,
      flow.measured_mw,
      flow.predicted_mw,
      flow.unprotected_mw,
    ].map((flowMw) => {
      const percent = (100 * Math.abs(flowMw ?? 0)) / flow.rating_mw;
      const text = flowMw !== null && `${formatInteger(flowMw)} (${formatInteger(percent)}%)`;
      return createCell(text, percent > 100 ? "number warning" : "number");
    }),
  ]);
  const x = makeTimeAxis(incident);
  const lines = incident.flows
    .flatMap(({ branch, name, rating_mw: ratingMw }) =>
      listLines(
        incident,
        `branch:${branch}`,
        name,
        undefined,
        (mw) => (100 * Math.abs(mw)) / ratingMw,
      ),
    )
    .slice(0, maxPlottedBranchCount);
  return createSection(
    "Flows",
    lines.length > 0 &&
      createPlot("Measured branch loading against time", {
        lines: [...lines, makeLimitLine("Emergency rating", 100, x.min, x.max)],
        x,
        y: { title: "% of the emergency rating" },
      }),
    createTable(
      [
        "Branch",
        "Rating (MW)",
        "Before",
        "Peak",
        "After",
        "Predicted with the scheme",
        "Predicted with no shed",
      ],
      rows,
      "No flow is known to have changed.",
    ),
  );
}
