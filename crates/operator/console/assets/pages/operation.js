// The preview, confirmation and progress of one operation.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
/** @import { ReplaceId } from "../preview.js" */
import { callApi } from "../api.js";
import {
  createAlert,
  createButton,
  createButtonLink,
  createElement,
  createErrorAlert,
  createRow,
  createSection,
  formatCount,
} from "../dom.js";
import { formatIds, getDraft, openWithDraft, previewDraft, saveDraft } from "../draft.js";
import { createField, createForm } from "../form.js";
import { createPagedTable } from "../paging.js";
import { createFindings, createRemoveButton, describeRevocations, describeSelector } from "../preview.js";
import { createProgress } from "../progress.js";
import { ACTION_NAMES } from "./change.js";
import { ROBOT_COLUMNS } from "./robots.js";

/** @type {PageFactory} */
export const createOperationPage = ({ key }) => new OperationPage(key);

/** A correction creates a new preview, which the same page then shows. */
class OperationPage {
  title = "Revoke or admit robots";
  refreshIntervalMs = 250;
  draft = getDraft();
  reason = this.draft?.reason ?? "";
  /** Resolves when the corrections so far have ended. */
  corrections = Promise.resolve();
  /** @type {unknown} */
  correctionError = null;
  /** @type {{ id: string, robots: Schemas["Robot"][], revocations: Schemas["Revocations"] | null } | undefined} */
  selection;

  /** @param {string} id */
  constructor(id) {
    this.id = id;
  }

  async loadContent() {
    const { operation, robots, revocations } = await this.loadOperation();
    const { id, change, digests } = operation;
    const isPreview = operation.state === "previewed";
    const replaceId = isPreview && this.draft ? this.replaceId : null;
    const actionName = change ? (ACTION_NAMES[change.action] ?? change.action) : "Remove trust from";
    const summary = `${actionName} ${formatCount(operation.robot_count, "robot")}`;
    const links = digests.map((digest) =>
      createButtonLink(`decisions/${digest}`, `Decision ${digest.slice(0, 12)}`),
    );
    const body = isPreview
      ? [...createFindings(operation, replaceId), ...this.createControls(operation, summary)]
      : [...createProgress(operation), createRow(...links)];
    const table = operation.is_verified
      ? createPagedTable(robots, {
          ...ROBOT_COLUMNS,
          Zones: (robot) => robot.zones.join(", ") || null,
          ...(replaceId && { Selection: (robot) => createRemoveButton(robot.id, replaceId) }),
        })
      : createPagedTable(operation.unverified_ids, { "IDs whose state was not read": (robotId) => robotId });
    const alerts = [
      this.correctionError ? createErrorAlert(this.correctionError) : "",
      ...(revocations
        ? describeRevocations("Already revoked:", revocations)
        : [createAlert("warning", "The earlier revocations of these robots could not be read.")]),
    ];
    const heading = change?.zones ? `${summary}: ${change.zones.join(", ")}` : summary;
    return [
      createElement("div", { role: "status" }, ...(isPreview ? alerts : [])),
      // The ID makes a refresh replace the controls of an earlier preview that looks the same.
      createElement("div", { id }, createSection(heading, describeSelector(operation), ...body)),
      createSection("Robots at the time of the preview", table),
    ];
  }

  async loadOperation() {
    const path = `/operations/${encodeURIComponent(this.id)}`;
    /** @type {Schemas["Operation"]} */
    const operation = await callApi(path);
    if (this.selection?.id !== operation.id) {
      /** @type {NonNullable<typeof this.selection>} */
      const selection = { id: operation.id, robots: await callApi(`${path}/robots`), revocations: [] };
      if (
        operation.change?.action !== "reinstate" &&
        selection.robots.some(({ status }) => status === "revoked")
      ) {
        callApi(`${path}/revocations`)
          .catch(() => null)
          .then((revocations) => (selection.revocations = revocations));
      }
      this.selection = selection;
    }
    return { operation, ...this.selection };
  }

  /** @type {ReplaceId} */
  replaceId = (oldId, replacements) => {
    const correctPreview = async () => {
      const { operation, robots } = await this.loadOperation();
      const ids = [...robots, ...operation.not_applied, ...operation.still_revoked]
        .map(({ id }) => id)
        .concat(operation.unverified_ids);
      const draft = {
        ...this.draft,
        ids: formatIds(ids.flatMap((id) => (id === oldId ? replacements : id))),
      };
      [this.id, this.draft, this.correctionError] = [await previewDraft(draft), draft, null];
      if (location.hash.endsWith(operation.id)) saveDraft(draft, `change/${this.id}`);
    };
    this.corrections = this.corrections.then(correctPreview).catch((error) => {
      this.correctionError = error;
    });
  };

  /**
   * @param {Schemas["Operation"]} operation
   * @param {string} summary
   */
  createControls({ id, change, robot_count: robotCount, entry_count: entryCount }, summary) {
    const input = createElement("input", { name: "reason", required: true, value: this.reason });
    input.addEventListener("input", () => (this.reason = input.value));
    const button = createElement(
      "button",
      { className: change?.action === "revoke" ? "error" : "" },
      robotCount > 0 ? summary : "Lift it; the robots stay revoked",
    );
    const form = createForm([createField("Reason, for the audit log", input)], button, async ({ reason }) => {
      await this.corrections;
      if (id !== this.id) throw new Error("The preview has changed. Check it and confirm again.");
      await callApi(`/operations/${id}/submit`, { reason });
    });
    const editSelection = () => openWithDraft({ ...this.draft, reason: this.reason }, "change");
    return [
      entryCount > 0 ? form : "",
      this.draft ? createRow(createButton("Edit the selection", editSelection)) : "",
    ];
  }
}
