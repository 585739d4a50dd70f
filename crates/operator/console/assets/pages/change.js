// The form that selects robots and an action, and creates a preview.

/** @import { PageFactory } from "../app.js" */
/** @import { Draft } from "../draft.js" */
import { AmbiguousListError, getOverview, NotFoundError } from "../api.js";
import { createCellFields } from "../cells.js";
import { createListChoice } from "../choice.js";
import { createElement, createNote } from "../dom.js";
import {
  getDraft,
  loadNewestOperation,
  openWithDraft,
  previewDraft,
  saveDraft,
  takesEnd,
  takesZones,
} from "../draft.js";
import {
  createEndField,
  createField,
  createForm,
  createNameInput,
  createSelect,
  createSelectorFields,
  VERBATIM_INPUT,
} from "../form.js";
import { createPermissionNote } from "../permissions.js";
import { createRecentChangeLoader } from "./audit.js";

/** @type {Record<string, string>} */
export const ACTION_NAMES = {
  revoke: "Revoke",
  admit: "Admit",
  remove_zones: "Remove zones of",
  reinstate: "Reinstate",
  set_end: "Change the end of",
};

/** @type {PageFactory} */
export const createChangePage = (route) => ({
  title: "Revoke or admit robots",
  loadFooter: createRecentChangeLoader(),
  async loadControls() {
    const parameters = getDraft() ?? route.parameters;
    const overview = await getOverview();
    const { sites, can_add_trust: canAddTrust } = overview;
    const permissionNote = createPermissionNote(overview, {
      addition: "reinstate or admit robots",
      removal: "revoke robots",
    });
    // A link that asks for a reinstatement must not turn into a revocation.
    const isActionRefused = !canAddTrust && ["admit", "reinstate", "set_end"].includes(parameters.action);
    if (permissionNote && (isActionRefused || !overview.can_remove_trust)) return permissionNote;
    const actions = canAddTrust ? Object.keys(ACTION_NAMES) : ["revoke", "remove_zones"];
    const actionSelect = createSelect(
      "action",
      actions.map((action) => [action, `${ACTION_NAMES[action]} robots`]),
      parameters.action,
    );
    const zonesField = createField(
      "Zones to add or remove, separated by commas",
      createNameInput("zones", parameters),
    );
    const endField = createEndField("Until, or never", "until", parameters);
    const revokedByField = createField(
      "Lift only the revocation with this decision digest",
      createNameInput("revoked_by", parameters),
    );
    const unknownIdsField = createField(
      "IDs that were never enrolled",
      createSelect(
        "block_unknown_ids",
        [
          ["", "Report them as mistyped"],
          ["true", "Block them from enrolment"],
        ],
        parameters.block_unknown_ids,
      ),
    );
    const liftAllField = createField(
      "If several revocations cover the robots",
      createSelect(
        "lift_all_revocations",
        [
          ["", "List them and change nothing"],
          ["true", "Lift all of them"],
        ],
        parameters.lift_all_revocations,
      ),
    );
    const updateFields = () => {
      zonesField.hidden = !takesZones(actionSelect.value);
      endField.hidden = !takesEnd(actionSelect.value);
      revokedByField.hidden = liftAllField.hidden = actionSelect.value !== "reinstate";
      unknownIdsField.hidden = actionSelect.value !== "revoke";
    };
    actionSelect.addEventListener("change", updateFields);
    updateFields();
    const fields = [
      createField("Action", actionSelect),
      zonesField,
      endField,
      revokedByField,
      liftAllField,
      unknownIdsField,
      createField(
        "Robot IDs: paste cells, a table or a message",
        createElement("textarea", {
          name: "ids",
          rows: 8,
          ...VERBATIM_INPUT,
          value: parameters.ids ?? "",
        }),
      ),
      ...createSelectorFields(sites, parameters),
      createEndField("Ends by", "ends_by", parameters),
      ...createCellFields(overview, parameters),
    ];
    const choice = createElement("div", {});
    /** @param {Draft} draft */
    const previewOrAsk = async (draft) => {
      try {
        draft.preview_id = await previewDraft(draft, await findUnsignedPreview(draft.preview_id));
      } catch (error) {
        if (!(error instanceof AmbiguousListError)) throw error;
        const section = createListChoice(error.list, (fields) => previewOrAsk({ ...draft, ...fields }));
        choice.replaceChildren(section);
        return section.focus();
      }
      // Back returns to the pasted text, and not to the choice from it.
      saveDraft({ ...getDraft(), preview_id: draft.preview_id });
      openWithDraft(draft, `change/${draft.preview_id}`);
    };
    const form = createForm(fields, createElement("button", {}, "Preview"), (values) => {
      // A choice belongs to the text from which it was made.
      const isEdited = values.ids !== parameters.ids;
      const draft = { ...parameters, ...values, ...(isEdited && { column: "", has_literal_ids: "" }) };
      saveDraft(draft);
      return previewOrAsk(draft);
    });
    form.addEventListener("input", () => choice.replaceChildren());
    const note = createNote("A robot must match every field that is filled in. The preview changes nothing.");
    return createElement("div", {}, createElement("section", {}, form, note, permissionNote), choice);
  },
});

/**
 * Returns the ID of the newest version of the preview `id`, if that can still be signed.
 * @param {string | undefined} id
 */
async function findUnsignedPreview(id) {
  try {
    const operation = id ? await loadNewestOperation(id) : null;
    return operation?.state === "previewed" ? operation.id : undefined;
  } catch (error) {
    if (!(error instanceof NotFoundError)) throw error;
  }
}
