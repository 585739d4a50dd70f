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

/**
 * Creates a preview, and returns its ID.
 * @param {Draft} draft
 */
export async function previewDraft(draft) {
  const { action } = draft;
  const zones = takesZones(action) ? splitList(draft.zones, /,/) : undefined;
  if (zones?.length === 0) throw new Error("Enter at least one zone to add or remove.");
  /** @type {Schemas["Operation"]} */
  const operation = await callApi("/operations", {
    selector: {
      ids: draft.ids ? [draft.ids] : [],
      site: draft.site || undefined,
      zones: draft.zone ? [draft.zone] : [],
      labels: draft.labels,
      status: draft.status || undefined,
      search: draft.search,
      revoked_by: action === "reinstate" ? splitList(draft.revoked_by, /[\s,]/) : [],
    },
    change: { action, zones },
    lift_all_revocations: action === "reinstate" && draft.lift_all_revocations === "true",
    block_unknown_ids: action === "revoke" && draft.block_unknown_ids === "true",
  });
  return operation.id;
}

/**
 * Formats the IDs of a preview as text that selects the same robots.
 * @param {string[]} ids
 */
export function formatIds(ids) {
  const [titleRows, words] = [true, false].map((hasSpace) => ids.filter((id) => /\s/.test(id) === hasSpace));
  // Without IDs, the other conditions would select every robot that they match.
  if (words.length === 0) throw new Error("The last ID cannot be removed. Edit the selection instead.");
  // A row above a header stays whole, so none of its words selects a robot.
  return [...(titleRows.length > 0 ? [...titleRows, "ID"] : []), ...words].join("\n");
}

/** @type {(text: string, separator: RegExp) => string[]} */
const splitList = (text, separator) =>
  text
    .split(separator)
    .map((item) => item.trim())
    .filter(Boolean);
