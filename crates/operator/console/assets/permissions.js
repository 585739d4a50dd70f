// What the console's key may do, and who can do the rest.

/** @import { Schemas } from "./api.js" */
import { findSite, getCellState } from "./cells.js";
import { createAlert } from "./dom.js";

/**
 * @param {Schemas["Overview"]} overview
 * @param {string | null} [siteName] Without it, the result is for any site.
 * @param {string} [cellName]
 */
export function getPermissions(overview, siteName, cellName) {
  const site = findSite(overview, siteName, cellName);
  const [isInRole, cell] = [site?.is_in_role ?? true, getCellState(overview, cellName ?? site?.cell)];
  return {
    canAddTrust: isInRole && cell.can_add_trust,
    canRemoveTrust: isInRole && cell.can_remove_trust,
  };
}

/**
 * Says who can do what this console cannot. Returns an empty string if it can do everything.
 * @param {Schemas["Overview"]} overview
 * @param {{ addition?: string, removal?: string }} actions The page's actions that add and that remove trust.
 * @param {string | null} [siteName]
 * @param {string} [cellName]
 */
export function createPermissionNote(overview, { addition, removal }, siteName, cellName) {
  const { canAddTrust, canRemoveTrust } = getPermissions(overview, siteName, cellName);
  const refusedActions = [!canRemoveTrust && removal, !canAddTrust && addition].filter(Boolean);
  if (refusedActions.length === 0) return "";
  const operator = siteName ? `a site operator of ${siteName}` : "a site operator";
  return createAlert(
    "neutral",
    `This console cannot ${refusedActions.join(", or ")}. Ask ${operator} or an administrator.`,
  );
}
