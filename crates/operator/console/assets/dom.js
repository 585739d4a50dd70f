// Element constructors. Strings become text nodes, so that user text is never parsed as markup.

/** @typedef {Node | string | number} Content */
/** @typedef {"success" | "warning" | "error" | "neutral"} Tone */

const TONE_STATES = {
  success: ["normal", "active", "ready", "applied", "acknowledged"],
  warning: ["conservative", "recovering", "committed", "unenrolled", "partly_applied"],
  error: ["revoked", "rejected", "stopped", "unreachable", "not_enforcing"],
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
export function getTone(state) {
  return Object.entries(TONE_STATES).find(([, states]) => states.includes(state))?.[0] ?? "neutral";
}

/** @param {string} state */
export function createBadge(state, tone = getTone(state)) {
  return createElement("span", { className: `badge ${tone}` }, state.replaceAll("_", " "));
}

/** @type {(tone: Tone, ...children: Content[]) => HTMLElement} */
export const createAlert = (tone, ...children) =>
  createElement("p", { className: `alert ${tone}` }, ...children);

/** @type {(error: unknown) => HTMLElement} */
export const createErrorAlert = (error) =>
  createAlert("error", error instanceof Error ? error.message : String(error));

/** @type {(text: string) => HTMLElement} */
export const createNote = (text) => createElement("p", { className: "note" }, text);

/** @type {(...children: Content[]) => HTMLElement} */
export const createRow = (...children) => createElement("div", { className: "row" }, ...children);

/** @type {(route: string, text: Content) => HTMLElement} */
export const createLink = (route, text) => createElement("a", { href: `#/${route}` }, text);

/** @type {(dateTime: string) => HTMLElement} */
export const createTime = (dateTime) =>
  createElement(
    "time",
    { dateTime },
    new Date(dateTime).toLocaleString(undefined, { timeZoneName: "short" }),
  );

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
      ...Object.values(columns).map((getCell) => createElement("td", {}, getCell(row) ?? "–")),
    ),
  );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...bodyRows),
  );
}

/** @type {WeakMap<Element, Node[]>} Each parent's children as rendered, before user interaction. */
const renderedChildren = new WeakMap();

/**
 * Replaces only the children that changed, so that a refresh keeps focus and input elsewhere.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const previousChildren = renderedChildren.get(parent);
  renderedChildren.set(
    parent,
    children.map((child) => child.cloneNode(true)),
  );
  if (previousChildren?.length !== children.length) return parent.replaceChildren(...children);
  children.forEach((child, index) => {
    if (!previousChildren[index].isEqualNode(child)) parent.childNodes[index].replaceWith(child);
  });
}
