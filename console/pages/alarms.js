import { callApi, describeError, readApi } from "../api.js";
import { formatIdentifier, formatTime } from "../format.js";
import {
  confirmAction,
  createButton,
  createCell,
  createLivePage,
  createParagraph,
  createTable,
} from "../widgets.js";

const maxRowCount = 500;

/** @param {Context} context */
export function createAlarmsPage(context) {
  /** @param {Alarm} alarm */
  function acknowledgeAlarm(alarm) {
    callApi("POST", "/alarm-acknowledgements", { key: alarm.key }).then(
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
    items.sort(
      (first, second) =>
        Number(!!first.acknowledgement) - Number(!!second.acknowledgement) ||
        second.raised_at_us - first.raised_at_us,
    );
    const rows = items
      .slice(0, maxRowCount)
      .map((alarm) => [
        formatTime(alarm.raised_at_us),
        createCell(formatIdentifier(alarm.name), !alarm.acknowledgement && "warning"),
        alarm.subject,
        alarm.detail,
        alarm.acknowledgement
          ? `by ${alarm.acknowledgement.user}, ${formatTime(alarm.acknowledgement.time_us)}`
          : createButton("Acknowledge", () => acknowledgeAlarm(alarm), context.hasRole("operator")),
      ]);
    return [
      items.length > maxRowCount &&
        createParagraph(
          `Showing ${maxRowCount} of ${items.length} alarms, unacknowledged and newest first.`,
          "warning",
        ),
      createTable(
        ["Raised", "Alarm", "Subject", "Detail", "Acknowledged"],
        rows,
        "No alarm is active.",
      ),
    ];
  });
}
