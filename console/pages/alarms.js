import { callApi, describeError, readApi } from "../api.js";
import { createElement } from "../dom.js";
import { formatIdentifier, formatTime } from "../format.js";
import {
  confirmAction,
  createButton,
  createCell,
  createLivePage,
  createParagraph,
  createSection,
  createTable,
} from "../widgets.js";
import { createProposalSection } from "./relief.js";

const maxRowCount = 500;
const doubleClickMs = 700;
const severityClasses = { critical: "critical", major: "warning", minor: "", notice: "muted" };

/** @param {Alarm} alarm */
function showRunbook(alarm) {
  const paragraphs = alarm.runbook.replace(/\[(.*?)\]\(.*?\)|`/gs, "$1").split("\n\n");
  const names = alarm.elements.map((element) => element.name);
  const content = [
    ...paragraphs.map((text) => createElement(text.startsWith("|") ? "pre" : "p", {}, text)),
    names.length > 0 &&
      createSection(
        `Elements (${names.length} of ${alarm.element_count})`,
        createElement("div", { class: "lines" }, names.join("\n")),
      ),
  ];
  confirmAction(formatIdentifier(alarm.name), content, null);
}

/**
 * @param {Context} context
 * @param {BreakerFailure[]} failures
 */
function createFailureSection(context, failures) {
  /** @param {BreakerFailure} failure */
  function clearFailure({ feeder, unit, name }) {
    const ids = unit === undefined ? { feeders: [feeder] } : { units: [unit] };
    const text = `The scheme will rely on the breaker of ${name} again. Clear it only after its repair.`;
    confirmAction("Clear breaker failure", [createParagraph(text)], (comment, key) =>
      callApi("POST", "/breaker-clearances", { ...ids, comment }, key),
    );
  }
  const rows = failures.map((failure) => [
    failure.name,
    formatTime(failure.failed_at_us),
    createButton("Clear", () => clearFailure(failure), context.hasRole("operator")),
  ]);
  return createSection("Failed breakers", createTable(["Breaker", "Failed", ""], rows));
}

/** @param {Context} context */
export function createAlarmsPage(context) {
  let clickedAt = -Infinity;

  /** @param {Alarm} alarm */
  function acknowledgeAlarm({ key, raised_at_us }) {
    // The first click can remove its row, which moves another alarm under the second click.
    if (performance.now() - clickedAt < doubleClickMs) {
      return;
    }
    clickedAt = performance.now();
    callApi("POST", "/alarm-acknowledgements", { key, raised_at_us }).then(
      () => context.refresh(),
      (error) =>
        confirmAction(
          "Not acknowledged",
          [createParagraph(describeError(error), "critical")],
          null,
        ),
    );
  }

  return createLivePage("Alarms", async () => {
    /** @type {List<Alarm>} */
    const { items } = await readApi("/alarms");
    /** @type {List<BreakerFailure> & {unit_items: BreakerFailure[]}} */
    const failures = items.some((alarm) => alarm.name === "breaker_defective")
      ? await readApi("/breaker-failures")
      : { items: [], unit_items: [] };
    failures.items.push(...failures.unit_items);
    /** @type {ReliefProposal | null} */
    const proposal = items.some((alarm) => alarm.name === "overload_unrelieved")
      ? await readApi("/relief-proposal")
      : null;
    const rows = items
      .slice(0, maxRowCount)
      .map((alarm) => [
        createCell(alarm.severity, severityClasses[alarm.severity]),
        formatTime(alarm.raised_at_us),
        createCell(
          `${formatIdentifier(alarm.name)}${alarm.is_intermittent ? " (intermittent)" : ""}`,
          !alarm.acknowledgement && alarm.severity !== "notice" && "warning",
        ),
        alarm.subject,
        alarm.detail,
        createButton("Runbook", () => showRunbook(alarm)),
        alarm.acknowledgement
          ? `by ${alarm.acknowledgement.user}, ${formatTime(alarm.acknowledgement.time_us)}`
          : alarm.severity !== "notice" &&
            createButton("Acknowledge", () => acknowledgeAlarm(alarm), context.hasRole("operator")),
      ]);
    return [
      proposal !== null &&
        proposal.overloads.length > 0 &&
        createProposalSection(context, proposal),
      items.length > maxRowCount &&
        createParagraph(`Showing the ${maxRowCount} most severe of ${items.length}.`, "warning"),
      createTable(
        ["Severity", "Raised", "Alarm", "Subject", "Detail", "", "Acknowledged"],
        rows,
        "No alarm is active.",
      ),
      failures.items.length > 0 && createFailureSection(context, failures.items),
    ];
  });
}
