// The audit log and the page of one decision.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, formatQuery } from "../api.js";
import {
  createAlert,
  createBadge,
  createElement,
  createLink,
  createNote,
  createRow,
  createSection,
  createStatistics,
  createTable,
  createTime,
} from "../dom.js";

const PAGE_SIZE = 25;
const LISTED_ENTRY_COUNT_MAX = 500;

/** @type {PageFactory} */
export const createDecisionListPage = ({ parameters }) => ({
  title: "Audit log",
  async loadContent() {
    /** @type {Schemas["Decision"][]} */
    const decisions = await callApi(`/decisions?${formatQuery({ ...parameters, limit: String(PAGE_SIZE) })}`);
    const table = createTable(
      decisions,
      {
        Decision: (decision) => createLink(`decisions/${decision.digest}`, decision.sequence),
        Time: (decision) => createTime(decision.created_at),
        Operator: (decision) => decision.author,
        Change: ({ entries: [first], entry_count: count = 1 }) =>
          `${first.action} ${first.target}${count > 1 ? ` and ${count - 1} more` : ""}`,
        Result: (decision) => createBadge(decision.result),
        Reason: (decision) => decision.reason,
      },
      "There are no decisions.",
    );
    const oldestSequence = decisions.at(-1)?.sequence ?? 1;
    const olderLink =
      oldestSequence > 1
        ? createRow(createLink(`decisions?before=${oldestSequence}`, "Older decisions"))
        : "";
    return [createElement("section", {}, table, olderLink)];
  },
});

/** @type {PageFactory} */
export const createDecisionPage = ({ key: digest }) => ({
  title: `Decision ${digest.slice(0, 12)}`,
  async loadContent() {
    /** @type {Schemas["DecisionStatus"]} */
    const { state, results, decision, message } = await callApi(`/decisions/${encodeURIComponent(digest)}`);
    if (message) return [createAlert("warning", message)];
    const appliedCount = results.filter((entry) => entry.result === "applied").length;
    const statistics = createStatistics({
      State: state,
      Applied: appliedCount,
      Rejected: results.length - appliedCount,
      Operator: decision?.author ?? "–",
    });
    if (!decision) return [statistics];
    const table = createTable(
      decision.entries.slice(0, LISTED_ENTRY_COUNT_MAX),
      {
        Action: (entry) => entry.action,
        Target: (entry) => entry.target,
        Result: (entry) => createBadge(entry.result),
        Details: (entry) => entry.error ?? (entry.details || null),
      },
      "",
    );
    const truncationNote =
      results.length > LISTED_ENTRY_COUNT_MAX
        ? createNote(`The first ${LISTED_ENTRY_COUNT_MAX} are listed.`)
        : "";
    const reinstateLink = decision.entries.some(
      ({ action, result }) => action === "revoke" && result === "applied",
    )
      ? createLink(
          `change?${formatQuery({ action: "reinstate", revoked_by: digest })}`,
          "Lift this revocation…",
        )
      : "";
    return [
      statistics,
      createSection("Reason", decision.reason, createRow(createTime(decision.created_at), reinstateLink)),
      createSection("Entries", table, truncationNote),
    ];
  },
});
