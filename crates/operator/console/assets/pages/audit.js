// The audit log with its filters.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, downloadFile, formatQuery, getOverview } from "../api.js";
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

const PAGE_SIZE = 25;
const RECENT_DECISION_COUNT = 5;

/** @type {PageFactory} `cursors` holds the value of `before` for each page after the first. */
export function createAuditPage({ parameters: { cursors: cursorList, ...filter } }) {
  const cursors = cursorList ? cursorList.split(",") : [];
  const loadMatches = createDecisionLoader({ before: cursors.at(-1) ?? "", ...filter }, PAGE_SIZE + 1);
  /** @param {(string | number)[]} pageCursors */
  const formatRoute = (pageCursors) => `decisions?${formatQuery({ ...filter, cursors: pageCursors.join() })}`;
  return {
    title: "Audit log",
    loadControls: async () => createFilterForm(filter),
    async loadContent() {
      const { matches, decisionCount } = await loadMatches();
      const decisions = matches.slice(0, PAGE_SIZE);
      const links = createPageLinks(
        `Page ${cursors.length + 1}. The whole log has ${formatCount(decisionCount, "decision")}.`,
        cursors.length > 0 ? formatRoute(cursors.slice(0, -1)) : null,
        matches.length > PAGE_SIZE ? formatRoute([...cursors, decisions[PAGE_SIZE - 1].sequence]) : null,
      );
      return [createElement("section", {}, createDecisionTable(decisions, "No decision matches."), links)];
    },
  };
}

export function createRecentChangeLoader() {
  const loadMatches = createDecisionLoader({}, RECENT_DECISION_COUNT);
  return async () => [
    createSection(
      "Recent changes",
      createDecisionTable((await loadMatches()).matches, "There are no decisions."),
    ),
  ];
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
  let decisionCount = 0;
  let clusterId = "";
  return async () => {
    const overview = await getOverview();
    // A recovery changes the cluster ID and starts a new log.
    if (overview.health.cluster_id !== clusterId)
      [clusterId, matches, decisionCount] = [overview.health.cluster_id, [], 0];
    /** @type {Schemas["Decision"][]} */
    const newMatches = await callApi(
      `/decisions?${formatQuery({ ...filter, after: String(decisionCount), limit: String(limit) })}`,
    );
    matches = [...newMatches, ...matches].slice(0, limit);
    decisionCount = Math.max(decisionCount, overview.decision_count, matches[0]?.sequence ?? 0);
    return { matches, decisionCount };
  };
}

/** @type {(decisions: Schemas["Decision"][], emptyText: string) => HTMLElement} */
const createDecisionTable = (decisions, emptyText) =>
  createTable(
    decisions,
    {
      "No.": (decision) => decision.sequence,
      Time: (decision) => createTime(decision.created_at),
      Operator: formatAuthor,
      Change: ({ digest, entries: [first], entry_count: count = 1 }) =>
        createLink(
          `decisions/${digest}`,
          `${formatState(first.action)} ${first.target}${count > 1 ? ` and ${count - 1} more` : ""}`,
        ),
      Result: (decision) => createBadge(decision.result),
      Reason: (decision) => decision.reason,
    },
    emptyText,
  );

/** @param {Record<string, string>} filter */
function createFilterForm(filter) {
  const fields = [
    createField("Robot ID", createNameInput("robot", filter)),
    createField("Operator or person", createNameInput("operator", filter)),
    createField("Reason contains", createNameInput("reason", filter)),
    ...createPeriodFields(filter),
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
  return createElement("section", { className: "stack" }, filterForm, downloadForm);
}
