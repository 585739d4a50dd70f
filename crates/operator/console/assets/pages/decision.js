// The page of one decision.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, getOverview } from "../api.js";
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
import { formatAuthor } from "./audit.js";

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
    });
    if (!decision) return [statistics];
    const table = createPagedTable(decision.entries, {
      Action: (entry) => formatState(entry.action),
      Target: (entry) => entry.target,
      Result: (entry) => createBadge(entry.result),
      Details: (entry) => entry.error ?? (entry.details || null),
    });
    return [
      statistics,
      createSection(
        "Reason",
        createElement("p", {}, decision.reason),
        createElement(
          "p",
          { className: "note" },
          `By ${formatAuthor(decision)} at `,
          createTime(decision.created_at),
        ),
        createNote(`Digest ${decision.digest}`),
        await createLiftControl(decision),
      ),
      createSection("Entries", table),
    ];
  },
});

/** @param {Schemas["Decision"]} decision */
async function createLiftControl({ digest, entries }) {
  if (!entries.some(({ action, result }) => ["revoke", "block"].includes(action) && result === "applied"))
    return "";
  const previewLift = () => openPreview({ action: "reinstate", revoked_by: digest });
  return (
    createPermissionNote(await getOverview(), { addition: "lift the revocation" }) ||
    createRow(createForm([], createElement("button", {}, "Lift this revocation…"), previewLift))
  );
}
