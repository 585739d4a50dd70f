// The robots that had a contact with one robot.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { listUntrustedLinks } from "../advice.js";
import { callApi, formatQuery, getOverview } from "../api.js";
import { addCell } from "../cells.js";
import {
  createAlert,
  createBadge,
  createElement,
  createErrorAlert,
  createLink,
  createNote,
  createSection,
  createTime,
  formatCount,
  joinLinks,
  localizeTimes,
} from "../dom.js";
import { formatLiteralIds, getDraft, openPreview, saveDraft } from "../draft.js";
import { createField, createForm } from "../form.js";
import { createPagedTable } from "../paging.js";
import { createPeriodFields, parsePeriod } from "../period.js";
import { createPermissionNote, getPermissions } from "../permissions.js";
import { createSelectionTable, SelectionState } from "../selection.js";

/** @type {PageFactory} */
export const createContactPage = ({ key: id, parameters }) => ({
  title: `Contacts of ${id}`,
  // The result is reloaded only on request, because the gateways scan every report for it.
  async loadControls() {
    const path = `/robots/${encodeURIComponent(id)}/contacts?${formatQuery(parameters)}`;
    const result = createElement("div", {}, createNote("Loading…"));
    const loadResult = async () =>
      result.replaceChildren(createResultSection(id, await callApi(path), await getOverview()));
    const form = createForm(
      createPeriodFields(parameters),
      createElement("button", {}, "Search"),
      (values) => {
        const route = `#/contacts/${encodeURIComponent(id)}?${formatQuery({ ...parsePeriod(values), cell: parameters.cell ?? "" })}`;
        if (route === location.hash) return loadResult();
        location.hash = route;
      },
    );
    loadResult().catch((error) => result.replaceChildren(createErrorAlert(error)));
    return createElement("div", {}, createElement("section", {}, form), result);
  },
});

/**
 * @param {string} id
 * @param {Schemas["Exposure"]} exposure
 * @param {Schemas["Overview"]} overview
 */
function createResultSection(id, exposure, overview) {
  const { since, until, contacts, statuses, sites, uncovered_robots: uncoveredRobots, warnings } = exposure;
  /** @type {Record<string, (contact: (typeof contacts)[number]) => Node | string>} */
  const columns = {
    Robot: (contact) => createLink(addCell(`robots/${contact.id}`, exposure.cell), contact.id),
    Status: (contact) => createBadge(statuses[contact.id]),
    From: (contact) => createTime(contact.first_at),
    To: (contact) => createTime(contact.last_at),
    "Reported by": (contact) => (contact.is_confirmed ? contact.id : `only ${id}`),
  };
  const selection = loadSelection();
  /** @param {{ id: string }} contact */
  const canRevoke = (contact) =>
    Object.hasOwn(sites, contact.id) &&
    getPermissions(overview, sites[contact.id], exposure.cell).canRemoveTrust;
  const refusedSites = new Set(
    contacts
      .filter((contact) => !canRevoke(contact))
      .flatMap(({ id }) => (Object.hasOwn(sites, id) ? sites[id] : [])),
  );
  const untrustedLinks = listUntrustedLinks(exposure);
  const table = contacts.some(canRevoke)
    ? createSelectionTable(contacts, columns, selection, {
        formatLabel: (robotCount) => `Revoke ${robotCount}…`,
        isSelectable: canRevoke,
        submitSelection: (robots) =>
          openPreview({ action: "revoke", ...formatLiteralIds(robots.map((robot) => robot.id)) }),
      })
    : createPagedTable(contacts, columns);
  for (const type of ["change", "click"]) table.addEventListener(type, () => saveSelection(selection));
  return createSection(
    `${formatCount(contacts.length, "robot")} had a contact`,
    ...warnings.map((warning) => createAlert("warning", warning)),
    createElement(
      "p",
      {},
      ...localizeTimes(
        `From ${since} to ${until}${exposure.cell ? `, in cell ${exposure.cell}` : ""}. The list is advisory.`,
      ),
    ),
    untrustedLinks.length > 0 ? createAlert("warning", "Not trusted now", ...joinLinks(untrustedLinks)) : "",
    ...[...refusedSites].map((site) =>
      createPermissionNote(overview, { removal: `revoke robots of ${site}` }, site, exposure.cell),
    ),
    contacts.length > 0 ? table : createNote("No contact was reported."),
    ...createIdField(
      "All IDs",
      contacts.map((contact) => contact.id),
    ),
    ...createIdField("Robots whose reports do not cover the period", uncoveredRobots),
  );
}

/**
 * Keeps the operator's choices in the history entry, so Back and Reload restore them.
 * @param {SelectionState} selection
 */
const saveSelection = ({ choices, offset }) =>
  saveDraft({ contact_choices: JSON.stringify([...choices]), contact_offset: String(offset) });

function loadSelection() {
  const draft = getDraft();
  const selection = new SelectionState();
  selection.choices = new Map(JSON.parse(draft?.contact_choices ?? "[]"));
  selection.offset = Number(draft?.contact_offset ?? 0);
  return selection;
}

/** @type {(label: string, ids: string[]) => HTMLElement[]} */
const createIdField = (label, ids) =>
  ids.length > 0 ? [createField(label, createElement("textarea", { readOnly: true }, ids.join(" ")))] : [];
