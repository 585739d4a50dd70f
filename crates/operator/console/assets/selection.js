// A paged table in which the operator selects the rows for one action. No row is selected unseen.

/** @import { Content } from "./dom.js" */
import { createButton, createElement, createRow, formatCount } from "./dom.js";
import { createForm } from "./form.js";
import { createPagedTable } from "./paging.js";

/** The operator's choices and page, which outlast a refresh of the table. */
export class SelectionState {
  /** @type {Map<string, boolean>} */
  choices = new Map();
  offset = 0;
}

/**
 * @template {{ id: string, key_hash?: string }} Robot
 * @param {Robot[]} robots
 * @param {Record<string, (robot: Robot) => Content | null>} columns
 * @param {SelectionState} state
 * @param {object} action
 * @param {(robotCount: string) => string} action.formatLabel
 * @param {(robot: Robot) => boolean} [action.isSelectable]
 * @param {(robot: Robot) => boolean} [action.isBusy] Disables the action while such a robot is selected.
 * @param {(robots: Robot[]) => Promise<void>} action.submitSelection
 */
export function createSelectionTable(
  robots,
  columns,
  state,
  { formatLabel, isSelectable = () => true, isBusy = () => false, submitSelection },
) {
  /** @type {(robot: Robot) => string} A choice does not pass to another key that claims the ID. */
  const getChoiceKey = ({ id, key_hash }) => (key_hash ? `${id}=${key_hash}` : id);
  /** @type {(robot: Robot) => boolean} */
  const isSelected = (robot) => isSelectable(robot) && state.choices.get(getChoiceKey(robot)) === true;
  const button = createElement("button", {});
  const updateButton = () => {
    const selection = robots.filter(isSelected);
    button.textContent = formatLabel(formatCount(selection.length, "robot"));
    button.disabled = selection.length === 0 || selection.some(isBusy);
  };
  /** @param {Robot} robot */
  const createCheckbox = (robot) => {
    if (!isSelectable(robot)) return null;
    const input = createElement("input", {
      type: "checkbox",
      checked: isSelected(robot),
      ariaLabel: `Select ${robot.id}`,
    });
    input.addEventListener("change", () => {
      state.choices.set(getChoiceKey(robot), input.checked);
      updateButton();
    });
    return createElement("label", {}, input);
  };
  const table = createPagedTable(robots, { Selected: createCheckbox, ...columns }, state);
  /** @param {boolean} isChecked */
  const setAllChoices = (isChecked) => {
    robots.forEach((robot) => state.choices.set(getChoiceKey(robot), isChecked));
    table.querySelectorAll("input").forEach((input) => (input.checked = isChecked));
    updateButton();
  };
  updateButton();
  const controls = createRow(
    createButton("Select all", () => setAllChoices(true)),
    createButton("Select none", () => setAllChoices(false)),
    createForm([], button, () => submitSelection(robots.filter(isSelected))),
  );
  const element = createElement("div", { className: "stack" }, controls, table);
  // A refresh must replace the table even if only the rows of other pages have changed.
  element.dataset.rows = robots.map((robot) => [robot.id, robot.key_hash]).join();
  return element;
}
