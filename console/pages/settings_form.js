import { createElement } from "../dom.js";
import { formatIdentifier, formatName } from "../format.js";
import { createSection, createSelect, createTable } from "../widgets.js";
import { createFeederPicker } from "./feeder_picker.js";

const modes = ["armed", "disarmed", "test"];

/** Text that is not a number is sent as typed, so that the controller refuses it by name.
 * @param {string} text */
function parseNumber(text) {
  return text.trim() === "" || Number.isNaN(Number(text)) ? text : Number(text);
}

/**
 * The editable settings. getChanges returns a patch of the edited values alone.
 * @param {Grid} grid
 * @param {Settings} settings
 */
export function createSettingsForm(grid, settings) {
  /** @type {Map<Element, (changes: Settings) => void>} */
  const edits = new Map();
  const feederPicker = createFeederPicker(grid, settings);

  /**
   * @param {HTMLInputElement | HTMLSelectElement} control
   * @param {(changes: Settings) => void} applyEdit
   */
  function trackEdits(control, applyEdit) {
    const initialValue = control.value;
    control.setAttribute("aria-label", formatIdentifier(control.name));
    control.oninput = control.onchange = () => {
      const isEdited = control.classList.toggle("is-edited", control.value !== initialValue);
      isEdited ? edits.set(control, applyEdit) : edits.delete(control);
    };
    return control;
  }

  /** @param {string} field @param {number} [index] */
  function createControl(field, index) {
    const name = index === undefined ? field : `${field}.${index}`;
    const value = index === undefined ? settings[field] : settings[field][index];
    const isCap = field.endsWith("_caps_mw");
    const attributes = isCap
      ? { placeholder: "no cap", inputmode: "decimal", size: 8 }
      : { type: "number", step: "any" };
    const control =
      field === "modes"
        ? createSelect(
            name,
            modes.map((mode) => [mode, mode]),
            value,
          )
        : createElement("input", { name, ...attributes, value: value ?? "" });
    return trackEdits(control, (changes) => {
      const edited = isCap && control.value.trim() === "" ? null : parseNumber(control.value);
      changes[field] = index === undefined ? edited : { ...changes[field], [index]: edited };
    });
  }

  /** @param {string} field A boolean, or an array of them. @param {number} [index] */
  function createFlagControl(field, index) {
    const control = createSelect(
      index === undefined ? field : `${field}.${index}`,
      ["no", "yes"].map((answer) => [answer, answer]),
      (index === undefined ? settings[field] : settings[field][index]) ? "yes" : "no",
    );
    return trackEdits(control, (changes) => {
      const edited = control.value === "yes";
      changes[field] = index === undefined ? edited : { ...changes[field], [index]: edited };
    });
  }

  /** @param {string} title @param {string[]} headings @param {Child[][]} rows */
  const createList = (title, headings, rows) =>
    createSection(title, createElement("div", { class: "scroll" }, createTable(headings, rows)));
  const scalarFields = Object.keys(settings).filter(
    (field) => ["number", "boolean"].includes(typeof settings[field]) && field !== "format_version",
  );
  const element = createElement(
    "div",
    { class: "columns" },
    createList(
      "Zone priorities (lowest is shed first)",
      ["Zone", "Priority", "Cap (MW)"],
      grid.zones.map((zone, id) => [
        zone.name,
        createControl("zone_priorities", id),
        createControl("zone_caps_mw", id),
      ]),
    ),
    createList(
      "Contingencies",
      ["Contingency", "Gain", "Mode", "Cap (MW)", "Allow large relief"],
      grid.contingencies.map((_, id) => [
        formatName(grid.contingencies, id),
        createControl("gains", id),
        createControl("modes", id),
        createControl("contingency_caps_mw", id),
        createFlagControl("allows_large_relief", id),
      ]),
    ),
    createElement(
      "div",
      {},
      createList(
        "Thresholds",
        ["Setting", "Value"],
        scalarFields.map((field) => [
          formatIdentifier(field),
          typeof settings[field] === "boolean" ? createFlagControl(field) : createControl(field),
        ]),
      ),
      feederPicker.element,
    ),
  );
  function getChanges() {
    const changes = feederPicker.getChanges();
    edits.forEach((applyEdit) => applyEdit(changes));
    return changes;
  }
  return { element, getChanges, hasEdits: () => Object.keys(getChanges()).length > 0 };
}
