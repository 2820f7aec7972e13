import { createElement } from "../dom.js";
import { formatFeeder } from "../format.js";
import { createField, createParagraph, createSection, createTable } from "../widgets.js";

const fields = ["protected_feeders", "inhibited_feeders", "unclassified_feeders"];
const maxRowCount = 200;

/**
 * A searchable list in which feeders are protected and inhibited. getChanges returns the edited
 * settings alone.
 * @param {Grid} grid
 * @param {Settings} settings
 */
export function createFeederPicker(grid, settings) {
  /** @type {Record<string, Set<number>>} */
  const members = Object.fromEntries(fields.map((field) => [field, new Set(settings[field])]));
  const search = createElement("input", { type: "search", name: "feeder", oninput: renderRows });
  const region = createElement("div", { class: "scroll" });

  /** @param {string} field @param {number} id */
  function createCheckbox(field, id) {
    const checkbox = createElement("input", {
      type: "checkbox",
      name: `${field}.${id}`,
      "aria-label": `${formatFeeder(grid, id)} is ${field.split("_")[0]}`,
      checked: members[field].has(id),
      onchange: () => (checkbox.checked ? members[field].add(id) : members[field].delete(id)),
    });
    return checkbox;
  }

  function renderRows() {
    /** @type {string[]} */
    const words = search.value.toLowerCase().split(/\s+/).filter(Boolean);
    /** @param {number} id */
    const getZoneName = (id) => grid.zones[grid.feeders[id].zone].name;
    const ids = [...grid.feeders.keys()].filter((id) => {
      if (grid.feeders[id].is_retired) {
        return false;
      }
      const text = `${formatFeeder(grid, id)} ${grid.feeders[id].asset_key} ${getZoneName(id)}`.toLowerCase();
      return words.length > 0
        ? words.every((word) => text.includes(word))
        : fields.some((field) => members[field].has(id));
    });
    const rows = ids
      .slice(0, maxRowCount)
      .map((id) => [
        formatFeeder(grid, id),
        grid.feeders[id].asset_key,
        getZoneName(id),
        createCheckbox("protected_feeders", id),
        createCheckbox("inhibited_feeders", id),
        settings.unclassified_feeders?.includes(id) && createCheckbox("unclassified_feeders", id),
      ]);
    const scope = words.length > 0 ? "matching" : "protected or inhibited";
    region.replaceChildren(
      createParagraph(`Showing ${rows.length} of ${ids.length} ${scope} feeders.`, "muted"),
      createTable(["Feeder", "Asset key", "Zone", "Protected", "Inhibited", "Unclassified"], rows, ""),
    );
  }

  function getChanges() {
    const lists = fields.map((field) => ({
      field,
      ids: [...members[field]].sort((first, second) => first - second),
    }));
    const edited = lists.filter(({ field, ids }) => ids.join() !== (settings[field] ?? []).join());
    return Object.fromEntries(edited.map(({ field, ids }) => [field, ids]));
  }

  renderRows();
  const searchField = createField("Find by feeder, asset key, substation or zone", search);
  const hasUnclassifiedFeeder = [...members.unclassified_feeders].some(
    (id) => !grid.feeders[id]?.is_retired,
  );
  const warning =
    hasUnclassifiedFeeder &&
    createParagraph(
      "An unclassified feeder is not shed. Clear Protected to arm it, or Unclassified to keep it protected.",
      "warning",
    );
  return { element: createSection("Feeders", warning, searchField, region), getChanges };
}
