import { callApi, readPage } from "../api.js";
import { createElement } from "../dom.js";
import { formatFeeder, formatMw, formatTime } from "../format.js";
import {
  confirmAction,
  createButton,
  createLivePage,
  createPageLinks,
  createParagraph,
  createSection,
  createTable,
} from "../widgets.js";

/** @param {Overload[]} overloads */
function formatOverloads(overloads) {
  return overloads.map((item) => `${item.name} at ${item.loading_percent}%`).join(", ");
}

/** @param {Context} context @param {ReliefProposal} proposal */
export function createProposalSection(context, proposal) {
  const { feeders, load_mw: loadMw } = proposal;
  const names = feeders.map((feeder) => formatFeeder(context.grid, feeder)).join(", ");
  const selection = `${formatMw(loadMw)} on ${names}`;
  function shedProposal() {
    const text = createParagraph(`This cuts off customers: ${selection}.`, "warning");
    confirmAction("Shed the proposed relief", [text], (comment, key) =>
      callApi("POST", "/manual-sheds", { load_mw: loadMw, feeders, is_relief: true, comment }, key),
    );
  }
  return createSection(
    "Proposed relief",
    createParagraph(`Overloaded: ${formatOverloads(proposal.overloads)}.`, "critical"),
    createParagraph(feeders.length > 0 ? `${selection}.` : "No feeder can relieve that now."),
    !proposal.is_sufficient && createParagraph("An overload will remain.", "warning"),
    feeders.length > 0 && createButton("Shed relief", shedProposal, context.hasRole("operator")),
  );
}

/** @param {Context} context @param {string} cursor Empty for the newest actions. */
export function createLoopActionsPage({ grid }, cursor) {
  return createLivePage("Replacements and relief", async () => {
    /** @type {List<LoopAction>} */
    const actions = await readPage("/loop-actions", cursor);
    const rows = actions.items.map((action) => [
      action.action_id,
      formatTime(action.issued_at_us),
      action.replaced_event_id === null
        ? `Relief of ${formatOverloads(action.overloads)}`
        : createElement(
            "a",
            { href: `#/event/${action.replaced_event_id}` },
            `Make-up for ${action.replaced_event_id}, with ${action.failed_feeders.length + action.failed_units.length} failed targets`,
          ),
      formatMw(action.planned_mw),
      formatMw(action.tripped_mw),
      createElement(
        "div",
        { class: "lines" },
        action.targets.map((item) => `${formatFeeder(grid, item.feeder)}: ${item.status}`).join("\n"),
      ),
      createElement(
        "div",
        { class: "lines" },
        action.unit_targets
          .map((item) => `${item.unit_name}, ${formatMw(item.planned_mw)}: ${item.status}`)
          .join("\n"),
      ),
    ]);
    const headings = ["ID", "Issued", "Cause", "Planned", "Tripped", "Feeders", "Units"];
    return [
      createTable(headings, rows, "None is recorded."),
      createPageLinks("loop-actions", cursor, actions),
    ];
  });
}
