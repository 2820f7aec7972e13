import { ApiError, describeError } from "./api.js";
import { createElement, updateChildren } from "./dom.js";

/** @param {string} label @param {Child} value @param {string | false} [severity] */
export function createFigure(label, value, severity) {
  return createElement(
    "div",
    { class: `figure ${severity || ""}` },
    label,
    createElement("strong", {}, value),
  );
}

/** @param {Child[]} figures */
export function createFigures(...figures) {
  return createElement("div", { class: "figures" }, figures);
}

/** @param {Child[]} controls */
export function createRow(...controls) {
  return createElement("div", { class: "row" }, controls);
}

/** @param {string} label @param {Element} control */
export function createField(label, control) {
  return createElement("label", {}, `${label} `, control);
}

/** @param {string} label @param {() => unknown} onclick */
export function createButton(label, onclick, isEnabled = true) {
  const title = !isEnabled && "Your role does not allow this.";
  return createElement("button", { type: "button", onclick, disabled: !isEnabled, title }, label);
}

/** @param {Child} content @param {string | false} severity */
export function createCell(content, severity) {
  return createElement("td", { class: severity }, content);
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows A value that is not a td element is wrapped in one.
 * @param {string} emptyText Shown instead of a table without rows.
 */
export function createTable(headings, rows, emptyText = "None.") {
  if (rows.length === 0) {
    return createElement("p", { class: "muted" }, emptyText);
  }
  /** @param {Child} value */
  const wrapValue = (value) =>
    value instanceof HTMLTableCellElement ? value : createCell(value, false);
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createElement(
        "tr",
        {},
        headings.map((heading) => createElement("th", {}, heading)),
      ),
    ),
    createElement(
      "tbody",
      {},
      rows.map((row) => createElement("tr", {}, row.map(wrapValue))),
    ),
  );
}

/** @param {string} title @param {Child[]} content */
export function createSection(title, ...content) {
  return createElement("section", {}, createElement("h2", {}, title), content);
}

/**
 * @param {string} name
 * @param {string[][]} options Pairs of value and label.
 * @returns {HTMLSelectElement}
 */
export function createSelect(name, options, selected = "") {
  return createElement(
    "select",
    { name },
    options.map(([value, label]) =>
      createElement("option", { value, selected: value === selected }, label),
    ),
  );
}

/**
 * A page whose one region is redrawn on each refresh.
 * @param {string} title
 * @param {() => Promise<Child[]>} renderRegion
 * @param {Child[]} controls Shown above the region, and never redrawn.
 * @param {number} minIntervalMs For a costly region: a refresh within this time does nothing.
 * @returns {Page & {redraw(): Promise<void>}}
 */
export function createLivePage(title, renderRegion, controls = [], minIntervalMs = 0) {
  const region = createElement("div");
  let drawnAt = -Infinity;
  async function redraw() {
    updateChildren(region, await renderRegion());
    drawnAt = performance.now();
  }
  return {
    content: [createElement("h1", {}, title), ...controls, region],
    refresh: async () => (performance.now() - drawnAt >= minIntervalMs ? redraw() : undefined),
    redraw,
  };
}

/**
 * Select before operate: shows what will happen, and executes only on a second click. An error
 * stays in the dialog. However often it is confirmed, it is one command.
 * @param {string} title
 * @param {Child[]} description
 * @param {((comment: string, idempotencyKey: string) => Promise<unknown>) | null} execute
 *   null offers no confirmation.
 */
export function confirmAction(title, description, execute) {
  const comment = createElement("input", { name: "comment", size: 40, maxlength: 500 });
  const errorText = createElement("p", { class: "critical", role: "alert", hidden: true });
  const sentText = createElement(
    "p",
    { class: "warning", role: "status", hidden: true },
    "The command has been sent, and closing this does not cancel it. The Operations page shows its result.",
  );
  const cancelButton = createButton("Cancel", () => dialog.close());
  let idempotencyKey = crypto.randomUUID();
  /** @param {boolean} isSent */
  function setSent(isSent) {
    // With another comment, a repeat would be another command.
    comment.readOnly = isSent;
    sentText.hidden = !isSent;
    dialog.toggleAttribute("data-sent", isSent);
    cancelButton.textContent = isSent ? "Close" : "Cancel";
  }
  const confirmButton = createButton("Confirm", async () => {
    const wasSent = comment.readOnly;
    errorText.hidden = confirmButton.disabled = true;
    setSent(true);
    try {
      await execute?.(comment.value, idempotencyKey);
      dialog.close();
    } catch (error) {
      const isRefused =
        error instanceof ApiError && (wasSent ? error.status === 409 : error.status < 500);
      // A refusal is final for its key, so another attempt is another command.
      idempotencyKey = isRefused ? crypto.randomUUID() : idempotencyKey;
      setSent(!isRefused);
      errorText.textContent = describeError(error);
      errorText.hidden = confirmButton.disabled = false;
    }
  });
  const dialog = createElement(
    "dialog",
    { onclose: () => dialog.remove() },
    createElement("h1", {}, title),
    description,
    sentText,
    errorText,
    createRow(
      execute && createField("Comment", comment),
      execute && confirmButton,
      cancelButton,
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
}

/** Whether a dialog has a sent command with no result. Loading a page would close the dialog,
 * which looks like success. */
export function hasPendingCommand() {
  return document.querySelector("dialog[data-sent]") !== null;
}

/** @param {string} page @param {string} cursor @param {List<unknown>} list */
export function createPageLinks(page, cursor, { next_cursor: nextCursor }) {
  return createRow(
    !!cursor && createElement("a", { href: `#/${page}` }, "Newest"),
    !!nextCursor &&
      createElement("a", { href: `#/${page}/${encodeURIComponent(nextCursor)}` }, "Older"),
  );
}

/** @param {string} text @param {string | false} [severity] */
export function createParagraph(text, severity) {
  return createElement("p", { class: severity }, text);
}
