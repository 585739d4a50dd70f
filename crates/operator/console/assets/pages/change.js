// The form that selects robots and an action, and creates a preview.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, getOverview } from "../api.js";
import { createElement, createNote } from "../dom.js";
import { createField, createForm, createSelect, createSelectorFields } from "../form.js";

/** @type {Record<string, string>} */
export const ACTION_NAMES = {
  revoke: "Revoke",
  admit: "Admit",
  remove_zones: "Remove zones of",
  reinstate: "Reinstate",
};

/** @type {PageFactory} */
export const createChangePage = ({ parameters }) => ({
  title: "Revoke or admit robots",
  async loadControls() {
    const actionSelect = createSelect(
      "action",
      Object.entries(ACTION_NAMES).map(([action, name]) => [action, `${name} robots`]),
      parameters.action,
    );
    const zonesField = createField(
      "Zones to add or remove, separated by commas",
      createElement("input", { name: "zones" }),
    );
    const revokedByField = createField(
      "Lift only the revocation with this decision digest",
      createElement("input", { name: "revoked_by", value: parameters.revoked_by ?? "" }),
    );
    const unknownIdsField = createField(
      "IDs that were never enrolled",
      createSelect("block_unknown_ids", [
        ["", "Report them as mistyped"],
        ["true", "Block them from enrolment"],
      ]),
    );
    const liftAllField = createField(
      "If several revocations cover the robots",
      createSelect("lift_all_revocations", [
        ["", "List them and change nothing"],
        ["true", "Lift all of them"],
      ]),
    );
    const updateFields = () => {
      zonesField.hidden = !["admit", "remove_zones"].includes(actionSelect.value);
      revokedByField.hidden = liftAllField.hidden = actionSelect.value !== "reinstate";
      unknownIdsField.hidden = actionSelect.value !== "revoke";
    };
    actionSelect.addEventListener("change", updateFields);
    updateFields();
    const fields = [
      createField("Action", actionSelect),
      zonesField,
      revokedByField,
      liftAllField,
      unknownIdsField,
      createField(
        "Robot IDs",
        createElement("textarea", {
          name: "ids",
          rows: 3,
          autocapitalize: "none",
          spellcheck: false,
          value: parameters.ids ?? "",
        }),
      ),
      ...createSelectorFields((await getOverview()).sites, parameters),
    ];
    const form = createForm(fields, createElement("button", {}, "Preview"), async (values) => {
      const change = {
        action: values.action,
        zones: zonesField.hidden ? undefined : splitList(values.zones, /,/),
      };
      if (change.zones?.length === 0) throw new Error("Enter at least one zone to add or remove.");
      /** @type {Schemas["Operation"]} */
      const operation = await callApi("/operations", {
        selector: {
          ...parseSelector(values),
          revoked_by: revokedByField.hidden ? [] : splitList(values.revoked_by, /[\s,]/),
        },
        change,
        lift_all_revocations: !liftAllField.hidden && values.lift_all_revocations === "true",
        block_unknown_ids: !unknownIdsField.hidden && values.block_unknown_ids === "true",
      });
      location.hash = `/change/${operation.id}`;
    });
    return createElement(
      "section",
      {},
      form,
      createNote("A robot must match every field that is filled in. The preview changes nothing."),
    );
  },
});

/** @param {Record<string, string>} values */
function parseSelector(values) {
  return {
    ids: values.ids ? [values.ids] : [],
    site: values.site || undefined,
    zones: values.zone ? [values.zone] : [],
    labels: values.labels,
    status: values.status || undefined,
    search: values.search,
  };
}

/** @type {(text: string, separator: RegExp) => string[]} */
const splitList = (text, separator) =>
  text
    .split(separator)
    .map((item) => item.trim())
    .filter(Boolean);
