// Lists of several pages.

/** @import { Content } from "./dom.js" */
import { createButton, createButtonLink, createElement, createRow, createTable } from "./dom.js";

const PAGE_ROW_COUNT = 50;

/** @type {(offset: number, rowCount: number, totalCount: number) => string} */
export const formatRange = (offset, rowCount, totalCount) =>
  `${(offset + 1).toLocaleString()} to ${(offset + rowCount).toLocaleString()} of ${totalCount.toLocaleString()}`;

/** @type {(text: string, previousRoute: string | null, nextRoute: string | null) => HTMLElement} */
export const createPageLinks = (text, previousRoute, nextRoute) =>
  createRow(
    previousRoute ? createButtonLink(previousRoute, "Previous page") : "",
    nextRoute ? createButtonLink(nextRoute, "Next page") : "",
    text,
  );

/**
 * Creates a table of `rows` that never change, and shows one page at a time.
 * @template Row
 * @param {Row[]} rows
 * @param {Record<string, (row: Row) => Content | null>} columns
 * @param {{ offset: number }} position Lets a table that replaces this one show the same page.
 */
export function createPagedTable(rows, columns, position = { offset: 0 }) {
  if (rows.length <= PAGE_ROW_COUNT) return createTable(rows, columns, "");
  const [container, range] = [createElement("div", {}), createElement("span", { role: "status" })];
  const lastOffset = Math.floor((rows.length - 1) / PAGE_ROW_COUNT) * PAGE_ROW_COUNT;
  /** @param {number} pageCount */
  const moveByPages = (pageCount) => {
    const offset = Math.min(position.offset + pageCount * PAGE_ROW_COUNT, lastOffset);
    position.offset = offset;
    const pageRows = rows.slice(offset, offset + PAGE_ROW_COUNT);
    container.replaceChildren(createTable(pageRows, columns, ""));
    range.textContent = formatRange(offset, pageRows.length, rows.length);
    previousButton.disabled = offset === 0;
    nextButton.disabled = offset + PAGE_ROW_COUNT >= rows.length;
  };
  const previousButton = createButton("Previous page", () => moveByPages(-1));
  const nextButton = createButton("Next page", () => moveByPages(1));
  moveByPages(0);
  return createElement("div", {}, container, createRow(previousButton, nextButton, range));
}
