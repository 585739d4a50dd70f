// Form constructors.

/** @import { Schemas } from "./api.js" */
import { createButton, createElement, createErrorAlert } from "./dom.js";

/** Keeps an on-screen keyboard from altering IDs and names. */
export const VERBATIM_INPUT = { autocapitalize: "none", autocorrect: false, spellcheck: false };

/** @type {(name: string, values: Record<string, string>, placeholder?: string) => HTMLInputElement} */
export const createNameInput = (name, values, placeholder = "") =>
  createElement("input", { name, value: values[name] ?? "", placeholder, ...VERBATIM_INPUT });

/** @type {(label: string, control: HTMLElement) => HTMLElement} */
export const createField = (label, control) => createElement("label", {}, label, control);

/**
 * @param {string} name
 * @param {string[][]} options Pairs of value and text.
 * @param {string} [selectedValue]
 */
export function createSelect(name, options, selectedValue) {
  return createElement("select", { name }, ...createOptionElements(options, selectedValue));
}

/**
 * A `selectedValue` that is not among `options` is added, so that no condition is silently dropped.
 * @param {string[][]} options
 * @param {string} [selectedValue]
 */
function createOptionElements(options, selectedValue) {
  const isMissing = selectedValue && !options.some(([value]) => value === selectedValue);
  return [...options, ...(isMissing ? [[selectedValue, selectedValue]] : [])].map(
    ([value, text]) => new Option(text, value, false, value === selectedValue),
  );
}

/**
 * Creates a form that is disabled while `handleSubmit` runs, and shows its error.
 * @param {HTMLElement[]} fields
 * @param {HTMLButtonElement} button
 * @param {(values: Record<string, string>) => void | Promise<void>} handleSubmit
 */
export function createForm(fields, button, handleSubmit) {
  const alert = createElement("div", { role: "alert" });
  const form = createElement("form", {}, ...fields, button);
  const container = createElement("div", { tabIndex: -1 }, form, alert);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    // A disabled button would lose the focus to the start of the page.
    if (document.activeElement === button) container.focus({ preventScroll: true });
    button.disabled = true;
    alert.replaceChildren();
    try {
      await handleSubmit(readValues(container));
    } catch (error) {
      alert.replaceChildren(createErrorAlert(error));
    }
    button.disabled = false;
    if (document.activeElement === container) button.focus({ preventScroll: true });
  });
  return container;
}

/** @param {HTMLElement} container A result of `createForm`. */
export const readValues = (container) =>
  Object.fromEntries(
    [...new FormData(container.querySelector("form") ?? undefined)].map(([name, value]) => [
      name,
      String(value).trim(),
    ]),
  );

/** @type {(question: string, buttonText: string, runAction: () => Promise<void>) => void} */
export function showConfirmation(question, buttonText, runAction) {
  const dialog = createElement("dialog", {}, createElement("p", {}, question));
  const button = createElement("button", { className: "error" }, buttonText);
  const closeDialog = () => dialog.close();
  dialog.append(
    createForm([createButton("Cancel", closeDialog)], button, () => runAction().then(closeDialog)),
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.querySelector("main")?.append(dialog);
  dialog.showModal();
}

/**
 * Creates the fields that select robots. The zone options follow the chosen site.
 * @param {Schemas["Site"][]} sites
 * @param {Record<string, string>} values
 */
export function createSelectorFields(sites, values) {
  /** @param {string[]} names */
  const createOptions = (names) => [["", "Any"], ...names.map((name) => [name, name])];
  const siteSelect = createSelect("site", createOptions(sites.map((site) => site.name)), values.site);
  const getZoneOptions = () =>
    createOptions(sites.find((site) => site.name === siteSelect.value)?.zone_names ?? []);
  const zoneSelect = createSelect("zone", getZoneOptions(), values.zone);
  siteSelect.addEventListener("change", () =>
    zoneSelect.replaceChildren(...createOptionElements(getZoneOptions(), "")),
  );
  return [
    createField("ID contains", createNameInput("search", values)),
    createField("Site", siteSelect),
    createField("Zone", zoneSelect),
    createField("Labels", createNameInput("labels", values, "key=value;…")),
    createField(
      "Status",
      createSelect("status", createOptions(["active", "expired", "revoked", "retired"]), values.status),
    ),
  ];
}

/** @type {(label: string, name: string, values: Record<string, string>) => HTMLElement} */
export const createEndField = (label, name, values) =>
  createField(label, createNameInput(name, values, "90d, 2027-03-31 (UTC) or RFC 3339"));
