// The choice of a column, or of IDs, from pasted text that is not only a list of IDs.

/** @import { Schemas } from "./api.js" */
/** @import { Draft } from "./draft.js" */
import {
  createAlert,
  createButton,
  createElement,
  createNote,
  createRow,
  createSection,
  formatCount,
} from "./dom.js";
import { formatLiteralIds } from "./draft.js";
import { createForm } from "./form.js";
import { createPagedTable } from "./paging.js";

/** @typedef {(fields: Draft) => Promise<void>} PreviewChoice */

const QUOTED_ROW_COUNT_MAX = 5;

/**
 * Nothing is preselected, because the text may say which robots to leave out.
 * @param {Schemas["AmbiguousList"]} list
 * @param {PreviewChoice} previewChoice
 */
export function createListChoice(list, previewChoice) {
  const hasIds = list.rows.some((row) => row.ids.length > 0);
  const section = createSection(
    "Which robots do you mean?",
    createAlert("warning", describeAmbiguity(list)),
    list.is_verified
      ? ""
      : createAlert("warning", "No quorum answered, so every word that can be an ID is offered."),
    list.columns.length > 0
      ? createRow(...list.columns.map((column) => createColumnButton(column, previewChoice)))
      : "",
    hasIds ? createIdChoice(list, previewChoice) : createNote("The text has no enrolled ID."),
    ...list.unknown_ids
      .slice(0, QUOTED_ROW_COUNT_MAX)
      .map(({ id, suggestions }) =>
        createNote(`${id} is not enrolled. Closest matches: ${suggestions.join(", ") || "none"}.`),
      ),
  );
  return Object.assign(section, { tabIndex: -1, className: "choice" });
}

/** @param {Schemas["AmbiguousList"]} list */
function describeAmbiguity({ rows, columns }) {
  if (columns.length > 0)
    return "Nothing is selected yet. If this is a table, choose the column of the robots. Otherwise read the text, and choose IDs.";
  const textRows = rows.filter((row) => row.is_text);
  const quotes = textRows.slice(0, QUOTED_ROW_COUNT_MAX).map((row) => `\nLine ${row.number}: ${row.text}`);
  const remainder = textRows.length > quotes.length ? `\nand ${textRows.length - quotes.length} more` : "";
  return `Nothing is selected yet, because this text is not only enrolled IDs, and may exclude robots:${quotes.join("")}${remainder}`;
}

/**
 * @param {Schemas["AmbiguousList"]["columns"][number]} column
 * @param {PreviewChoice} previewChoice
 */
function createColumnButton({ name, robot_count: count }, previewChoice) {
  const label = `Column “${name}”${count > 0 ? `: ${formatCount(count, "robot")}` : ""}`;
  const button = createElement("button", { className: count > 0 ? "" : "secondary" }, label);
  return createForm([], button, () => previewChoice({ column: name }));
}

/**
 * @param {Schemas["AmbiguousList"]} list
 * @param {PreviewChoice} previewChoice
 */
function createIdChoice({ rows, unknown_ids: unknownIds }, previewChoice) {
  /** @type {Set<string>} */
  let chosenIds = new Set();
  const button = createElement("button", {});
  /** @param {string} id */
  const createCheckbox = (id) => {
    const input = createElement("input", { type: "checkbox", value: id, checked: chosenIds.has(id) });
    input.addEventListener("change", () => {
      chosenIds[input.checked ? "add" : "delete"](id);
      showChoice(chosenIds);
    });
    return createElement("label", {}, input, id);
  };
  const table = createPagedTable(rows, {
    Line: (row) => String(row.number),
    Text: (row) => createElement("span", { className: row.is_text ? "verdict warning" : "" }, row.text),
    IDs: (row) => (row.ids.length > 0 ? createRow(...row.ids.map(createCheckbox)) : null),
  });
  /** @param {Set<string>} ids */
  const showChoice = (ids) => {
    chosenIds = ids;
    table.querySelectorAll("input").forEach((input) => (input.checked = ids.has(input.value)));
    button.textContent = `Continue with ${formatCount(ids.size, "ID")}`;
    button.disabled = ids.size === 0;
  };
  showChoice(chosenIds);
  // The mistyped IDs stay in the selection, so that the preview and the result name them.
  const submitChoice = () =>
    previewChoice(formatLiteralIds([...chosenIds, ...unknownIds.map(({ id }) => id)]));
  const controls = createRow(
    createButton("Select all", () => showChoice(new Set(rows.flatMap((row) => row.ids)))),
    createButton("Select none", () => showChoice(new Set())),
    createForm([], button, submitChoice),
  );
  return createElement("div", {}, table, controls);
}
