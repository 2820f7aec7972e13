import { readApi, readPage } from "../api.js";
import { createElement } from "../dom.js";
import { formatTime } from "../format.js";
import {
  createButton,
  createLivePage,
  createPageLinks,
  createParagraph,
  createRow,
  createSection,
  createTable,
} from "../widgets.js";
import { createSettingsForm } from "./settings_form.js";
import { formatChange, previewSettingsChange } from "./settings_preview.js";

/** @param {Revision} revision */
function describeRollout(revision) {
  return revision.state === "partial" && revision.pending_substation_count > 0
    ? `pending at ${revision.pending_substation_count} substations`
    : revision.state.replace("_", " ");
}

/** @param {Grid} grid @param {Revision} revision */
function renderChanges(grid, { changes }) {
  const lines = (changes ?? []).map((change) => formatChange(grid, change));
  return createElement("div", { class: "lines" }, lines.join("\n"));
}

/** @param {Context} context @param {string} cursor Empty for the newest revisions. */
export function createSettingsPage(context, cursor) {
  const formRegion = createElement("div");
  /** The form, and the revision that it was filled from.
   * @type {(ReturnType<typeof createSettingsForm> & {revision: number}) | null} */
  let form = null;

  function discardEdits() {
    form = null;
    context.refresh();
  }

  /**
   * Shows the effect of a change and, on confirmation, commits it against the form's revision.
   * @param {string} title
   * @param {object} request
   * @param {string} method
   * @param {string} path
   */
  function previewChange(title, request, method, path) {
    const change = { title, request, method, path, onCommit: discardEdits };
    return previewSettingsChange(context, { ...change, expectedRevision: form?.revision });
  }

  async function renderHistory() {
    /** @type {[Revision, List<Revision>]} */
    const [current, history] = await Promise.all([
      readApi("/settings"),
      readPage("/settings/history", cursor),
    ]);
    if (!form || (form.revision !== current.revision && !form.hasEdits())) {
      form = { ...createSettingsForm(context.grid, current.settings), revision: current.revision };
      formRegion.replaceChildren(form.element);
    }
    /** @param {number} revision */
    const previewRollback = (revision) =>
      previewChange(
        `Roll back to revision ${revision}`,
        { target_revision: revision },
        "POST",
        "/settings/rollback",
      );
    const rows = history.items.map((revision) => [
      revision.revision,
      revision.revision === 0 ? "provisioned" : formatTime(revision.time_us),
      revision.user,
      renderChanges(context.grid, revision),
      revision.comment,
      revision.revision === current.revision
        ? describeRollout(revision)
        : createButton(
            "Roll back",
            () => previewRollback(revision.revision),
            context.hasRole("operator"),
          ),
    ]);
    return [
      form.revision !== current.revision &&
        createParagraph(
          `${current.user} committed revision ${current.revision} while you were editing. Discard your edits to load it.`,
          "warning",
        ),
      createSection(
        "History",
        createTable(["Revision", "Time", "User", "Changes", "Comment", ""], rows),
        createPageLinks("settings", cursor, history),
      ),
    ];
  }

  const previewEdits = () =>
    previewChange("Change settings", { changes: form?.getChanges() }, "PATCH", "/settings");
  const buttons = createRow(
    createButton("Preview changes", previewEdits, context.hasRole("operator")),
    createButton("Discard edits", discardEdits),
  );
  return createLivePage("Settings", renderHistory, [buttons, formRegion]);
}
