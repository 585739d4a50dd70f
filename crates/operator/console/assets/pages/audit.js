// The audit log with its filters.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, downloadFile, formatQuery, getOverview } from "../api.js";
import {
  addCell,
  createCellColumn,
  createCellFields,
  createCellWarnings,
  createDatedCellLink,
  joinCellNames,
  splitCells,
} from "../cells.js";
import {
  createBadge,
  createElement,
  createLink,
  createNote,
  createSection,
  createTable,
  createTime,
  formatCount,
  formatState,
} from "../dom.js";
import { createField, createForm, createNameInput, readValues } from "../form.js";
import { createPageLinks } from "../paging.js";
import { createPeriodFields, parsePeriod } from "../period.js";
import { createPruningForms } from "../pruning.js";

const PAGE_SIZE = 25;
const RECENT_DECISION_COUNT = 5;

/** @type {PageFactory} `cursors` holds the bounds that each page after the first adds to `before`. */
export function createAuditPage({ parameters: { cursors: cursorList, ...filter } }) {
  const cursors = cursorList ? cursorList.split(",") : [];
  // A cell's last bound is its lowest.
  const bounds = new Map(
    cursors.flatMap((cursor) => cursor.split(" ")).map((bound) => [bound.replace(/\d+$/, ""), bound]),
  );
  const loadMatches = createDecisionLoader({ before: [...bounds.values()].join(), ...filter }, PAGE_SIZE + 1);
  /** @param {string[]} pageCursors */
  const formatRoute = (pageCursors) => `decisions?${formatQuery({ ...filter, cursors: pageCursors.join() })}`;
  return {
    title: "Audit log",
    loadControls: async () => createFilterForm(filter, await getOverview()),
    async loadContent() {
      const { matches, decisionCount, archivedCount, alerts } = await loadMatches();
      const decisions = matches.slice(0, PAGE_SIZE);
      const lastSequences = new Map(decisions.map(({ cell, sequence }) => [cell, sequence]));
      const cursor = [...lastSequences].map(([cell, sequence]) => formatBound(cell, sequence)).join(" ");
      const links = createPageLinks(
        `Page ${cursors.length + 1}. The whole log has ${formatCount(decisionCount, "decision")}.`,
        cursors.length > 0 ? formatRoute(cursors.slice(0, -1)) : null,
        matches.length > PAGE_SIZE ? formatRoute([...cursors, cursor]) : null,
      );
      const emptyText =
        alerts.length + archivedCount > 0 ? "No decision is known to match." : "No decision matches.";
      const note =
        archivedCount > 0
          ? createNote(
              `Only archives hold the first ${formatCount(archivedCount, "decision")}, so this page and its download omit them.`,
            )
          : "";
      return [
        createElement("section", {}, ...alerts, createDecisionTable(decisions, emptyText), note, links),
      ];
    },
  };
}

export function createRecentChangeLoader() {
  const loadMatches = createDecisionLoader({}, RECENT_DECISION_COUNT);
  return async () => {
    const { matches, alerts } = await loadMatches();
    return [
      createSection("Recent changes", ...alerts, createDecisionTable(matches, "There are no decisions.")),
    ];
  };
}

/** @param {{ author: string, person?: string | null }} decision */
export const formatAuthor = ({ author, person }) => (person ? `${person} through ${author}` : author);

/**
 * Creates a function that returns the newest matches. Each call searches only the new part of the log.
 * @param {Record<string, string>} filter
 * @param {number} limit
 */
function createDecisionLoader(filter, limit) {
  /** @type {Schemas["Decision"][]} */
  let matches = [];
  /** @type {Map<string | null, { clusterId: string | null, sequence: number }>} How far each cell's log is searched. */
  const positions = new Map();
  return async () => {
    const { answering, silent } = splitCells(await getOverview(), filter.cell);
    // A recovery changes the cluster ID and starts a new log.
    if (answering.some(({ name, cluster_id: id }) => (positions.get(name)?.clusterId ?? id) !== id)) {
      matches = [];
      positions.clear();
    }
    /** @param {Schemas["Cell"]} cell */
    const getSequence = ({ name }) => positions.get(name)?.sequence ?? 0;
    // Of several cells, those without a new decision are not asked.
    const cells = answering.filter(
      (cell) => answering.length === 1 || cell.read_error || cell.decision_count > getSequence(cell),
    );
    const after = cells.map((cell) => formatBound(cell.name, getSequence(cell))).join();
    const query = formatQuery({ ...filter, cell: joinCellNames(cells), after, limit: String(limit) });
    /** @type {Schemas["Decision"][]} */
    const newMatches = cells.length > 0 ? await callApi(`/decisions?${query}`) : [];
    for (const cell of cells) {
      const newest = newMatches.find((decision) => (decision.cell ?? null) === cell.name);
      const sequence = Math.max(getSequence(cell), cell.decision_count, newest?.sequence ?? 0);
      positions.set(cell.name, { clusterId: cell.cluster_id, sequence });
    }
    matches = mergeDecisions(newMatches, matches).slice(0, limit);
    const counts = [...answering, ...silent].map((cell) => Math.max(getSequence(cell), cell.decision_count));
    return {
      matches,
      archivedCount: [...answering, ...silent].reduce((sum, cell) => sum + cell.archived_decision_count, 0),
      decisionCount: counts.reduce((sum, count) => sum + count),
      alerts: createCellWarnings("Decisions of these cells may be missing", silent.map(createDatedCellLink)),
    };
  };
}

/** @type {(cell: string | null | undefined, sequence: number) => string} */
const formatBound = (cell, sequence) => (cell ? `${cell}:${sequence}` : String(sequence));

/**
 * Merges two lists by time, and keeps each cell's decisions in order of sequence.
 * @param {Schemas["Decision"][]} newDecisions
 * @param {Schemas["Decision"][]} oldDecisions
 */
function mergeDecisions(newDecisions, oldDecisions) {
  const merged = [];
  const remaining = [...newDecisions];
  for (const old of oldDecisions) {
    const count =
      remaining
        .map(({ cell, created_at: time }) => cell === old.cell || time > old.created_at)
        .lastIndexOf(true) + 1;
    merged.push(...remaining.splice(0, count), old);
  }
  return [...merged, ...remaining];
}

/** @type {(decisions: Schemas["Decision"][], emptyText: string) => HTMLElement} */
const createDecisionTable = (decisions, emptyText) =>
  createTable(
    decisions,
    {
      ...createCellColumn(decisions),
      "No.": (decision) => decision.sequence,
      Time: (decision) => createTime(decision.created_at),
      Operator: formatAuthor,
      Change: ({ digest, cell, entries: [first], entry_count: count = 1 }) =>
        createLink(
          addCell(`decisions/${digest}`, cell),
          `${formatState(first.action)} ${first.target}${count > 1 ? ` and ${count - 1} more` : ""}`,
        ),
      Result: (decision) => createBadge(decision.result),
      Reason: (decision) => decision.reason,
    },
    emptyText,
  );

/**
 * @param {Record<string, string>} filter
 * @param {Schemas["Overview"]} overview
 */
function createFilterForm(filter, overview) {
  const fields = [
    createField("Robot ID", createNameInput("robot", filter)),
    createField("Operator or person", createNameInput("operator", filter)),
    createField("Reason contains", createNameInput("reason", filter)),
    ...createPeriodFields(filter),
    ...createCellFields(overview, filter),
  ];
  /** @param {Record<string, string>} values */
  const formatFilter = (values) => formatQuery({ ...values, ...parsePeriod(values) });
  const filterForm = createForm(fields, createElement("button", {}, "Filter"), (values) => {
    location.hash = `/decisions?${formatFilter(values)}`;
  });
  let isEdited = false;
  filterForm.addEventListener("input", () => (isEdited = true));
  const downloadMatches = async () => {
    const query = isEdited ? formatFilter(readValues(filterForm)) : formatQuery(filter);
    await downloadFile(`/decisions.csv?${query}`, "qlease-audit.csv");
    if (isEdited && filterForm.isConnected) location.hash = `/decisions?${query}`;
  };
  const { timeZone } = Intl.DateTimeFormat().resolvedOptions();
  const downloadForm = createForm(
    [
      createNote(
        `Times are in ${timeZone}. The file has every entry that matches these fields, with times in UTC.`,
      ),
    ],
    createElement("button", { className: "secondary" }, "Download CSV"),
    downloadMatches,
  );
  return createElement(
    "section",
    { className: "stack" },
    filterForm,
    downloadForm,
    createPruningForms(overview),
  );
}
