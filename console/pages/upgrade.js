import { callApi } from "../api.js";
import { formatIdentifier, formatTime } from "../format.js";
import {
  confirmAction,
  createButton,
  createParagraph,
  createRow,
  createSection,
} from "../widgets.js";

const maxNamedNodeCount = 8;

/** @param {string} label @param {string[]} nodes */
function createNodeList(label, nodes) {
  const names = nodes.slice(0, maxNamedNodeCount).join(", ");
  const suffix = nodes.length > maxNamedNodeCount ? ` (${nodes.length} in all)` : "";
  return nodes.length > 0 && createParagraph(`${label}: ${names}${suffix}`, "warning");
}

/** @param {Context} context @param {Upgrade} upgrade */
function createUpgradeControls(context, upgrade) {
  const silentNodes = createNodeList("Upgrade these before they return", upgrade.silent_nodes);
  function startHold() {
    const text = "Keep a rollback possible until an engineer finishes the upgrade.";
    confirmAction("Hold upgrade", [createParagraph(text)], (comment, key) =>
      callApi("POST", "/upgrade/hold", { comment }, key),
    );
  }
  function startFinish() {
    const text = "After this, no node can be rolled back to the previous release.";
    const request = { ignore_silent_nodes: upgrade.silent_nodes.length > 0 };
    confirmAction("Finish upgrade", [createParagraph(text, "warning"), silentNodes], (comment, key) =>
      callApi("POST", "/upgrade/finish", { ...request, comment }, key),
    );
  }
  return createRow(
    upgrade.hold === null && createButton("Hold upgrade", startHold, context.hasRole("engineer")),
    createButton("Finish upgrade", startFinish, context.hasRole("engineer")),
  );
}

/** @param {Context} context @param {Upgrade} upgrade */
export function createUpgradeSection(context, upgrade) {
  const { state, hold, finishes_at_us: finishesAtUs } = upgrade;
  const isPending = state !== "finished";
  return createSection(
    "Software upgrade",
    createParagraph(
      `Format level ${upgrade.format_level} of ${upgrade.supported_format_level}: ${formatIdentifier(state)}.`,
    ),
    hold !== null && createParagraph(`Held by ${hold.user}: ${hold.comment}`),
    finishesAtUs !== null && createParagraph(`Rollback ends at ${formatTime(finishesAtUs)}.`),
    createNodeList("On the previous release", upgrade.outdated_nodes),
    isPending && createNodeList("Silent", upgrade.silent_nodes),
    isPending && createUpgradeControls(context, upgrade),
  );
}
