// The robots that had a contact with one robot.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, formatQuery } from "../api.js";
import {
  createAlert,
  createElement,
  createLink,
  createSection,
  createTable,
  createTime,
  formatCount,
  localizeTimes,
} from "../dom.js";
import { createField, createForm } from "../form.js";
import { createPeriodFields, parsePeriod } from "../period.js";

const LISTED_ROBOT_COUNT_MAX = 200;

/** @type {PageFactory} */
export const createContactPage = ({ key: id, parameters }) => ({
  title: `Contacts of ${id}`,
  // The result is reloaded only on request, because the gateways scan every report for it.
  async loadControls() {
    const path = `/robots/${encodeURIComponent(id)}/contacts?${formatQuery(parameters)}`;
    const result = createElement("div", {});
    const loadResult = async () => result.replaceChildren(createResultSection(id, await callApi(path)));
    const form = createForm(
      createPeriodFields(parameters),
      createElement("button", {}, "Search"),
      (values) => {
        const route = `#/contacts/${id}?${formatQuery(parsePeriod(values))}`;
        if (route === location.hash) return loadResult();
        location.hash = route;
      },
    );
    await loadResult();
    return createElement("div", {}, createElement("section", {}, form), result);
  },
});

/**
 * @param {string} id
 * @param {Schemas["Exposure"]} exposure
 */
function createResultSection(id, { since, until, contacts, uncovered_robots: uncoveredRobots, warnings }) {
  const table = createTable(
    contacts.slice(0, LISTED_ROBOT_COUNT_MAX),
    {
      Robot: (contact) => createLink(`robots/${contact.id}`, contact.id),
      From: (contact) => createTime(contact.first_at),
      To: (contact) => createTime(contact.last_at),
      "Reported by": (contact) => (contact.is_confirmed ? contact.id : `only ${id}`),
    },
    "No contact was reported.",
  );
  const limitText =
    contacts.length > LISTED_ROBOT_COUNT_MAX ? ` The table has the latest ${LISTED_ROBOT_COUNT_MAX}.` : "";
  return createSection(
    `${formatCount(contacts.length, "robot")} had a contact`,
    ...warnings.map((warning) => createAlert("warning", warning)),
    createElement("p", {}, ...localizeTimes(`From ${since} to ${until}. The list is advisory.${limitText}`)),
    table,
    ...createIdField(
      "All IDs, to paste into a change",
      contacts.map((contact) => contact.id),
    ),
    ...createIdField("Robots whose reports do not cover the period", uncoveredRobots),
  );
}

/** @type {(label: string, ids: string[]) => HTMLElement[]} */
const createIdField = (label, ids) =>
  ids.length > 0 ? [createField(label, createElement("textarea", { readOnly: true }, ids.join(" ")))] : [];
