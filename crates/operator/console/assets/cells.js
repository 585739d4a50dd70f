// The cells of the fleet. A single cluster is one cell without a name, which no page mentions.

/** @import { Schemas } from "./api.js" */
/** @import { Content } from "./dom.js" */
import { formatQuery } from "./api.js";
import { createAlert, createElement, createLink, createTime, joinLinks } from "./dom.js";
import { createField, createSelect } from "./form.js";

const NAMED_CELL_COUNT_MAX = 3;

/** @param {Schemas["Overview"]} overview */
export const hasCellNames = (overview) => overview.cells[0].name !== null;

/**
 * Returns the state of the cell `name`, or else that of the fleet.
 * @param {Schemas["Overview"]} overview
 * @param {string | null} [name]
 */
export const getCellState = (overview, name) => overview.cells.find((cell) => cell.name === name) ?? overview;

/** @type {(overview: Schemas["Overview"], name: string | null | undefined, cell?: string) => Schemas["Site"] | undefined} */
export const findSite = (overview, name, cell) =>
  overview.sites.find((site) => site.name === name && (!cell || site.cell === cell));

/** @type {(path: string, cell: string | null | undefined) => string} Limits a route or a request to `cell`. */
export const addCell = (path, cell) =>
  cell ? `${path}${path.includes("?") ? "&" : "?"}${formatQuery({ cell })}` : path;

/** @type {(site: Schemas["Site"], text?: string) => HTMLElement} */
export const createSiteLink = ({ name, cell }, text = name) =>
  createLink(addCell(`fleet/${encodeURIComponent(name)}`, cell), text);

/** @type {(name: string | null | undefined) => HTMLElement} */
export const createCellLink = (name) => createLink(addCell("replicas", name), name ?? "–");

/**
 * Returns the column "Cell" if any of `rows` names a cell.
 * @param {{ cell?: string }[]} rows
 * @returns {Record<string, (row: { cell?: string }) => string | null>}
 */
export const createCellColumn = (rows) =>
  rows.some((row) => row.cell) ? { Cell: (row) => row.cell ?? null } : {};

/** @type {(overview: Schemas["Overview"], values: Record<string, string>) => HTMLElement[]} */
export function createCellFields(overview, values) {
  const options = [["", "All"], ...overview.cells.map(({ name }) => [name ?? "", name ?? ""])];
  return hasCellNames(overview) ? [createField("Cell", createSelect("cell", options, values.cell))] : [];
}

/**
 * Splits the cells that a page covers. A request for one cell is sent even during its outage.
 * @param {Schemas["Overview"]} overview
 * @param {string} [name] The only cell that the page covers.
 */
export function splitCells(overview, name) {
  const cells = overview.cells.filter((cell) => !name || cell.name === name);
  if (cells.length === 0) throw new Error(`The configuration has no cell ${name}.`);
  const answering = cells.filter((cell) => cell.read_error === null);
  if (answering.length === 0) return { answering: cells, silent: [] };
  return { answering, silent: cells.filter((cell) => cell.read_error !== null) };
}

/** @type {(cells: { name: string | null }[]) => string} The value of a request's parameter `cell`. */
export const joinCellNames = (cells) => cells.flatMap(({ name }) => name ?? []).join();

/** @type {(timeMs: number | null) => Content[]} */
const describeDataAge = (timeMs) =>
  timeMs === null ? ["no data"] : ["data from ", createTime(new Date(timeMs).toISOString())];

/** @type {(cell: { name: string | null, sites_time_ms: number | null }) => HTMLElement} */
export const createDatedCellLink = ({ name, sites_time_ms: timeMs }) =>
  createElement("span", {}, createCellLink(name), " (", ...describeDataAge(timeMs), ")");

/** @type {(message: string, links: HTMLElement[]) => HTMLElement[]} Empty without `links`. */
export const createCellWarnings = (message, links) =>
  links.length > 0 ? [createAlert("warning", message, ...joinLinks(links))] : [];

/** @type {(names: string[]) => string} */
export const formatCells = (names) =>
  names.length > NAMED_CELL_COUNT_MAX
    ? `${names.length} cells`
    : `cell${names.length > 1 ? "s" : ""} ${names.join(", ")}`;
