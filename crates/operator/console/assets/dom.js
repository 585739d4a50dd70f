// Element constructors. Strings become text nodes, so that user text is never parsed as markup.

/** @typedef {Node | string | number} Content */
/** @typedef {"success" | "warning" | "error" | "neutral"} Tone */

/** A cell with more characters may break inside a word. */
const UNBROKEN_CELL_LENGTH_MAX = 30;

const LISTED_LINK_COUNT_MAX = 10;

const TONE_STATES = {
  success: ["normal", "active", "ready", "applied", "acknowledged"],
  warning: ["conservative", "recovering", "committed", "unenrolled", "expired", "partly_applied"],
  error: ["revoked", "rejected", "stopped", "disconnected", "unreachable", "not_enforcing"],
  unknown: ["unknown"],
};

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number | boolean>} properties
 * @param {Content[]} children
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map((child) => (typeof child === "number" ? child.toLocaleString() : child)));
  return element;
}

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

/** @param {string} state */
export const formatState = (state) => (state === "conservative" ? "slowed" : state.replaceAll("_", " "));

/** @param {string} state */
export function getTone(state) {
  return Object.entries(TONE_STATES).find(([, states]) => states.includes(state))?.[0] ?? "neutral";
}

/** @param {string} state */
export function createBadge(state, tone = getTone(state)) {
  return createElement("span", { className: `badge ${tone}` }, formatState(state));
}

/** @type {(tone: Tone, ...children: Content[]) => HTMLElement} */
export const createAlert = (tone, ...children) =>
  createElement("p", { className: `alert ${tone}` }, ...children);

/** @type {(error: unknown) => HTMLElement} */
export const createErrorAlert = (error) =>
  createAlert("error", ...localizeTimes(error instanceof Error ? error.message : String(error)));

/** @type {(text: string) => HTMLElement} */
export const createNote = (text) => createElement("p", { className: "note" }, text);

/** @type {(...children: Content[]) => HTMLElement} */
export const createRow = (...children) => createElement("div", { className: "row" }, ...children);

/** @type {(route: string, text: Content) => HTMLElement} */
export const createLink = (route, text) => createElement("a", { href: `#/${route}` }, text);

/** @param {HTMLElement[]} links Listed after a colon, as the end of a sentence. */
export const joinLinks = (links) => [
  ...links.slice(0, LISTED_LINK_COUNT_MAX).flatMap((link, index) => [index === 0 ? ": " : ", ", link]),
  links.length > LISTED_LINK_COUNT_MAX ? ` and ${links.length - LISTED_LINK_COUNT_MAX} more.` : ".",
];

/** @type {(dateTime: string) => HTMLElement} */
export const createTime = (dateTime) =>
  createElement(
    "time",
    { dateTime },
    new Date(dateTime).toLocaleString(undefined, { timeZoneName: "short" }),
  );

/**
 * Shows the UTC times in a message of the API in the browser's zone, like all other times.
 * @param {string} message
 */
export const localizeTimes = (message) =>
  message.split(/(\d{4}-\d\d-\d\dT[\d:.]+Z)/).map((part, index) => (index % 2 ? createTime(part) : part));

/** @type {(text: string, handleClick: () => void, ariaLabel?: string) => HTMLButtonElement} */
export function createButton(text, handleClick, ariaLabel = text) {
  const button = createElement("button", { type: "button", className: "secondary", ariaLabel }, text);
  button.addEventListener("click", handleClick);
  return button;
}

/** @type {(route: string, text: string) => HTMLElement} */
export const createButtonLink = (route, text) =>
  Object.assign(createLink(route, text), { className: "button" });

/** @type {(title: string, ...children: Content[]) => HTMLElement} */
export const createSection = (title, ...children) =>
  createElement("section", {}, createElement("h2", {}, title), ...children);

/** @param {Record<string, Content>} values */
export function createStatistics(values) {
  const items = Object.entries(values).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
  return createElement("dl", { className: "statistics" }, ...items);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Content | null>} columns Cell constructors by heading.
 * @param {string} emptyText
 */
export function createTable(rows, columns, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const headings = Object.keys(columns).map((heading) => createElement("th", {}, heading));
  const bodyRows = rows.map((row) =>
    createElement(
      "tr",
      {},
      ...Object.entries(columns).map(([heading, getCell]) => createCell(heading, getCell(row) ?? "–")),
    ),
  );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...bodyRows),
  );
}

/**
 * @param {string} heading Shown beside the content on a narrow screen.
 * @param {Content} content
 */
function createCell(heading, content) {
  const cell = createElement("td", {}, content);
  cell.dataset.heading = heading;
  cell.classList.toggle("long", cell.textContent.length > UNBROKEN_CELL_LENGTH_MAX);
  return cell;
}
