import { callApi } from "../api.js";
import { formatTime } from "../format.js";
import {
  confirmAction,
  createButton,
  createParagraph,
  createRow,
  createSection,
  createTable,
} from "../widgets.js";

/** @param {Context} context @param {MonitorOnly} state */
export function createMonitorOnlySection(context, state) {
  const { is_monitor_only: isOn, changed_by: author, unconfirmed_substations: unconfirmed } = state;
  const label = isOn ? "Release the outputs" : "Block the outputs";
  function startChange() {
    const text = isOn
      ? "From now on, the scheme opens breakers."
      : "The scheme will no longer protect the grid, not even by its under-frequency stages.";
    confirmAction(label, [createParagraph(text, "warning")], (comment, key) =>
      callApi("PUT", "/monitor-only", { is_monitor_only: !isOn, comment }, key),
    );
  }
  return createSection(
    "Monitor-only switch",
    isOn
      ? createParagraph("On: every output is blocked, and recorded.", "warning")
      : createParagraph("Off: the scheme operates breakers."),
    author !== null &&
      createParagraph(
        `Set by ${author.user} at ${formatTime(author.time_us)}${author.comment && `: ${author.comment}`}`,
      ),
    createTable(
      ["Unconfirmed substation", "Heard"],
      unconfirmed.map((node) => [`${node.name} (${node.substation})`, node.is_silent ? "no" : "yes"]),
      "Every substation has confirmed it.",
    ),
    createRow(createButton(label, startChange, context.hasRole("engineer"))),
  );
}
