// The values of the change form. They are kept in the history entry, so Back and Reload restore them.

/** @import { Schemas } from "./api.js" */
import { callApi } from "./api.js";

/** @typedef {Record<string, string>} Draft */

/** @type {() => Draft | null} */
export const getDraft = () => history.state;

/** @type {(draft: Draft, route?: string) => void} */
export const saveDraft = (draft, route) => history.replaceState(draft, "", route && `#/${route}`);

/** @type {(draft: Draft | null, route: string) => void} */
export function openWithDraft(draft, route) {
  history.pushState(draft, "", `#/${route}`);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** @param {string} action */
export const takesZones = (action) => ["admit", "remove_zones"].includes(action);

/** @param {string} action */
export const takesEnd = (action) => ["admit", "set_end"].includes(action);

/**
 * Creates a preview, and returns its ID.
 * @param {Draft} draft
 * @param {string} [replacedId] The preview that the new one replaces.
 */
export async function previewDraft(draft, replacedId) {
  const { action } = draft;
  const zones = takesZones(action) ? splitList(draft.zones, /,/) : undefined;
  if (zones?.length === 0) throw new Error("Enter at least one zone to add or remove.");
  const until = (takesEnd(action) && draft.until?.trim()) || undefined;
  if (action === "set_end" && !until) throw new Error('Enter the end, or "never" to remove it.');
  const digests = action === "reinstate" ? splitList(draft.revoked_by, /[\s,]/) : [];
  const invalidDigest = digests.find((digest) => !/^[0-9a-f]{64}$/i.test(digest));
  if (invalidDigest)
    throw new Error(
      `"${invalidDigest}" is not a whole digest of 64 hexadecimal digits. Copy it from the decision's page.`,
    );
  /** @type {Schemas["Operation"]} */
  const operation = await callApi("/operations", {
    // The API rejects an empty condition.
    selector: {
      ids: draft.ids ? (draft.has_literal_ids ? draft.ids.split("\n") : [draft.ids]) : undefined,
      has_literal_ids: Boolean(draft.has_literal_ids),
      column: draft.column || undefined,
      site: draft.site || undefined,
      zones: draft.zone ? [draft.zone] : undefined,
      labels: draft.labels?.trim() || undefined,
      status: draft.status || undefined,
      search: draft.search || undefined,
      ends_by: draft.ends_by?.trim() || undefined,
      revoked_by: digests.length > 0 ? digests : undefined,
    },
    cell: draft.cell || undefined,
    change: { action, zones, until },
    replaces: replacedId,
    lift_all_revocations: action === "reinstate" && draft.lift_all_revocations === "true",
    block_unknown_ids: action === "revoke" && draft.block_unknown_ids === "true",
  });
  return operation.id;
}

/** @param {Draft} draft */
export const openPreview = async (draft) => openWithDraft(draft, `change/${await previewDraft(draft)}`);

/**
 * Follows the replacements of the operation `id`, and returns the last one.
 * @param {string} id
 * @returns {Promise<Schemas["Operation"]>}
 */
export async function loadNewestOperation(id) {
  /** @type {Schemas["Operation"]} */
  const operation = await callApi(`/operations/${id}`);
  return operation.replaced_by ? loadNewestOperation(operation.replaced_by) : operation;
}

/**
 * Returns the fields of a draft that selects exactly `ids`.
 * @param {string[]} ids
 */
export function formatLiteralIds(ids) {
  // Without IDs, the other conditions would select every robot that they match.
  if (ids.length === 0) throw new Error("The last ID cannot be removed. Edit the selection instead.");
  return { ids: ids.join("\n"), has_literal_ids: "true", column: "" };
}

/** @type {(text: string, separator: RegExp) => string[]} */
const splitList = (text, separator) =>
  text
    .split(separator)
    .map((item) => item.trim())
    .filter(Boolean);
