// What an operator checks and corrects before signing.

/** @import { Schemas } from "./api.js" */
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

const LISTED_ID_COUNT_MAX = 20;

/** @param {string[]} ids */
const formatIdList = (ids) =>
  ids.slice(0, LISTED_ID_COUNT_MAX).join(", ") +
  (ids.length > LISTED_ID_COUNT_MAX ? ` and ${ids.length - LISTED_ID_COUNT_MAX} more` : "");

/** @type {(word: string) => string} Removes letter case and surrounding punctuation, as the server does. */
const normalizeId = (word) => word.replace(/^[.:_-]+|[.:_-]+$/g, "").toLowerCase();

/**
 * Lists the alternative replacements of an unapplied item. A row that mentions robots has one: all of those
 * robots, and as `remainingItems` its other words that may be mistyped IDs.
 * @param {Schemas["UnappliedIds"][number]} unapplied
 * @returns {{ ids: string[], remainingItems: string[] }[]}
 */
function listCorrections({ id: text, cause, suggestions }) {
  const words = text.split(/[^\w.:-]+/);
  const [wordKeys, suggestionKeys] = [words, suggestions].map((ids) => new Set(ids.map(normalizeId)));
  // Robots whose IDs differ only in letter case are alternatives, unless the text has each of them.
  const isUnambiguous =
    suggestionKeys.size === suggestions.length || suggestions.every((id) => text.includes(id));
  const isMentioned = suggestions.length > 0 && [...suggestionKeys].every((key) => wordKeys.has(key));
  if (cause !== "invalid" || !isMentioned || !isUnambiguous)
    return suggestions.map((id) => ({ ids: [id], remainingItems: [] }));
  // The prefix makes the item invalid, so that the next preview reports it and neither selects nor blocks it.
  const remainingItems = words
    .filter((word) => /\d/.test(word) && /[a-z]/i.test(word) && !suggestionKeys.has(normalizeId(word)))
    .map((word) => `... ${word}`);
  return [{ ids: suggestions, remainingItems }];
}

/** @param {Schemas["Operation"]} operation */
export function describeSelector({ selector }) {
  if (!selector) return createElement("p", {}, "This change was signed earlier and kept on disk.");
  const conditions = Object.entries({
    site: selector.site,
    zone: selector.zones?.join(" or "),
    labels: typeof selector.labels === "object" ? formatLabels(selector.labels) : selector.labels,
    status: selector.status,
    "ID contains": selector.search,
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
  const { corrected_ids: correctedIds, not_applied: notApplied, ignored_ids: ignoredIds } = operation;
  const table = createPagedTable(notApplied, {
    ...UNAPPLIED_COLUMNS,
    ...(replaceId && {
      "Closest matches": (unapplied) =>
        createRow(
          ...listCorrections(unapplied).map(({ ids, remainingItems }) =>
            createButton(`Use ${formatIdList(ids)}`, () =>
              replaceId(unapplied.id, [...ids, ...remainingItems]),
            ),
          ),
          createRemoveButton(unapplied.id, replaceId),
        ),
    }),
  });
  return [
    operation.is_verified
      ? ""
      : createAlert(
          "warning",
          "No quorum answered, so the IDs are not checked. The result will name any that are unknown.",
        ),
    describeUnchangedRobots(operation),
    describeCorrections(correctedIds),
    ignoredIds.length > 0
      ? createAlert(
          "neutral",
          `Not selected, only in a comment or another column: ${formatIdList(ignoredIds)}.`,
        )
      : "",
    ...describeRevocations("Lifts the revocation of", operation.revocations),
    createStillRevokedTable(operation.still_revoked),
    ...(notApplied.length > 0
      ? [createAlert("error", `${formatCount(notApplied.length, "ID")} will not be applied.`), table]
      : []),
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
