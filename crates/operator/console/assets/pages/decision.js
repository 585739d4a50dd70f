// The page of one decision.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, getOverview } from "../api.js";
import { addCell } from "../cells.js";
import {
  createAlert,
  createBadge,
  createElement,
  createNote,
  createRow,
  createSection,
  createStatistics,
  createTime,
  formatState,
} from "../dom.js";
import { openPreview } from "../draft.js";
import { createForm } from "../form.js";
import { createPagedTable } from "../paging.js";
import { createPermissionNote } from "../permissions.js";
import { describeUndoneIds } from "../progress.js";
import { formatAuthor } from "./audit.js";

/** @type {PageFactory} */
export const createDecisionPage = ({ key: digest, parameters }) => ({
  title: `Decision ${digest.slice(0, 12)}`,
  async loadContent() {
    /** @type {Schemas["DecisionStatus"]} */
    const status = await callApi(addCell(`/decisions/${encodeURIComponent(digest)}`, parameters.cell));
    const { decision, undone = [] } = status;
    if (!decision) return describeStatus(status);
    const table = createPagedTable(decision.entries, {
      Action: (entry) => formatState(entry.action),
      Target: (entry) => entry.target,
      Result: (entry) => createBadge(entry.result),
      Details: (entry) => entry.error ?? (entry.details || null),
    });
    return [
      ...describeStatus(status),
      createSection(
        "Reason",
        createElement("p", {}, decision.reason),
        createElement(
          "p",
          { className: "note" },
          `By ${formatAuthor(decision)}${decision.cell ? ` in cell ${decision.cell}` : ""} at `,
          createTime(decision.created_at),
        ),
        createNote(`Digest ${decision.digest}`),
        await createLiftControl(decision, undone),
      ),
      createSection("Entries", table),
    ];
  },
});

/** @param {Schemas["DecisionStatus"]} status */
export function describeStatus({ state, results, message, undone = [] }) {
  if (message) return [createAlert("warning", message)];
  const appliedCount = results.filter((entry) => entry.result === "applied").length;
  return [
    createStatistics({ State: state, Applied: appliedCount, Rejected: results.length - appliedCount }),
    ...describeUndoneIds(undone),
  ];
}

/**
 * @param {Schemas["Decision"]} decision
 * @param {Schemas["UnappliedIds"]} undone
 */
async function createLiftControl({ digest, entries, cell }, undone) {
  const undoneIds = new Set(undone.map(({ id }) => id));
  const isInForce = entries.some(
    ({ action, result, target }) =>
      ["revoke", "block"].includes(action) && result === "applied" && !undoneIds.has(target),
  );
  if (!isInForce) return "";
  const overview = await getOverview();
  // A lift covers the decisions of the same change in all cells, which must all answer for that.
  const scope = cell && overview.read_error ? cell : "";
  const previewLift = () => openPreview({ action: "reinstate", revoked_by: digest, cell: scope });
  return (
    createPermissionNote(overview, { addition: "lift the revocation" }, null, cell) ||
    createRow(createForm([], createElement("button", {}, "Lift this revocation…"), previewLift))
  );
}
