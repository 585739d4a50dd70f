// What an operator checks and corrects before signing.

/** @import { Schemas } from "./api.js" */
import { createCellLink, createCellWarnings } from "./cells.js";
import {
  createAlert,
  createButton,
  createElement,
  createLink,
  createRow,
  createTime,
  formatCount,
} from "./dom.js";
import { createPagedTable } from "./paging.js";
import { formatAuthor } from "./pages/audit.js";
import { formatLabels } from "./pages/robots.js";
import { createStillRevokedTable, describeCorrections, UNAPPLIED_COLUMNS } from "./progress.js";

/** @typedef {(id: string, replacements: string[]) => void} ReplaceId */

/** @param {Schemas["Operation"]} operation */
export function describeSelector({ selector, cell }) {
  if (!selector) return createElement("p", {}, "This change was signed earlier and kept on disk.");
  const conditions = Object.entries({
    column: selector.column,
    cell,
    site: selector.site,
    zone: selector.zones?.join(" or "),
    labels: typeof selector.labels === "object" ? formatLabels(selector.labels) : selector.labels,
    status: selector.status,
    "ID contains": selector.search,
    "ends by": selector.ends_by,
    "revoked by": selector.revoked_by?.join(" or "),
  }).filter(([, value]) => value);
  return createElement(
    "p",
    {},
    `Filter: ${conditions.map((pair) => pair.join(" ")).join(", ") || "none, only the given IDs"}`,
  );
}

/**
 * @param {Schemas["Operation"]} operation
 * @param {ReplaceId | null} replaceId Null if the preview was made elsewhere and cannot be edited.
 */
export function createFindings(operation, replaceId) {
  const { corrected_ids: correctedIds, not_applied: notApplied, skipped_titles: titles } = operation;
  const table = createPagedTable(notApplied, {
    ...UNAPPLIED_COLUMNS,
    ...(replaceId && {
      "Closest matches": (unapplied) =>
        createRow(
          ...unapplied.suggestions.map((id) =>
            createButton(`Use ${id}`, () => replaceId(unapplied.id, [id])),
          ),
          createRemoveButton(unapplied.id, replaceId),
        ),
    }),
  });
  return [
    ...describeMissingCells(operation.missing_cells),
    operation.is_verified
      ? ""
      : createAlert(
          "warning",
          "No quorum answered, so the IDs are not checked. The result will name any that are unknown.",
        ),
    describeUnchangedRobots(operation),
    describeCorrections(correctedIds),
    ...titles.map((title) => createAlert("warning", `Title above the table: ${title}`)),
    ...describeRevocations("Lifts the revocation of", operation.revocations),
    createStillRevokedTable(operation.still_revoked),
    ...(notApplied.length > 0
      ? [createAlert("error", `${formatCount(notApplied.length, "ID")} will not be applied.`), table]
      : []),
  ];
}

/** @param {Schemas["MissingCells"]} cells */
function describeMissingCells(cells) {
  /** @type {(isMatch: (cell: Schemas["MissingCells"][number]) => boolean) => HTMLElement[]} */
  const listLinks = (isMatch) => cells.filter(isMatch).map(({ cell }) => createCellLink(cell));
  return [
    ...createCellWarnings(
      "These cells did not answer, and may have robots that match. The change will be saved and sent when they return",
      listLinks((cell) => cell.is_saved),
    ),
    ...createCellWarnings(
      "These cells did not answer, so their robots are not selected and nothing will be sent to them",
      listLinks((cell) => !cell.is_saved && !cell.is_refused),
    ),
    ...createCellWarnings(
      "These cells refuse this console's key, so nothing changes in them",
      listLinks((cell) => cell.is_refused),
    ),
  ];
}

/** @param {Schemas["Operation"]} operation */
export function describeUnchangedRobots({
  unchanged_ids: { length: count },
  robot_count: robotCount,
  change,
}) {
  if (count === 0) return "";
  /** @type {Record<string, string>} */
  const causes = { admit: "already admitted to these zones", remove_zones: "not admitted to these zones" };
  const cause = causes[change?.action ?? ""] ?? "already as requested";
  return createAlert(
    "warning",
    `Nothing changes for ${count.toLocaleString()} of ${formatCount(robotCount, "robot")}: ${cause}.`,
  );
}

/** @type {(id: string, replaceId: ReplaceId) => HTMLElement} */
export const createRemoveButton = (id, replaceId) =>
  createButton("Remove", () => replaceId(id, []), `Remove ${id}`);

/** @type {(prefix: string, revocations: Schemas["Revocations"]) => HTMLElement[]} */
export const describeRevocations = (prefix, revocations) =>
  revocations.map(({ digest, robot_count: count, author, person, reason, created_at: createdAt }) =>
    createAlert(
      "neutral",
      `${prefix} ${formatCount(count, "robot")} by ${formatAuthor({ author, person })} at `,
      createLink(`decisions/${digest}`, createTime(createdAt)),
      `: ${reason}`,
    ),
  );
