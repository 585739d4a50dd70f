// The preview, confirmation and progress of one operation.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
/** @import { ReplaceId } from "../preview.js" */
import { callApi, NotFoundError } from "../api.js";
import { addCell } from "../cells.js";
import {
  createAlert,
  createBadge,
  createButton,
  createButtonLink,
  createElement,
  createErrorAlert,
  createLink,
  createRow,
  createSection,
  formatCount,
} from "../dom.js";
import {
  formatLiteralIds,
  getDraft,
  loadNewestOperation,
  openWithDraft,
  previewDraft,
  saveDraft,
} from "../draft.js";
import { createField, createForm } from "../form.js";
import { createPagedTable } from "../paging.js";
import {
  createFindings,
  createRemoveButton,
  describeRevocations,
  describeSelector,
  describeUnchangedRobots,
} from "../preview.js";
import { createProgress, describeUndoneIds } from "../progress.js";
import { ACTION_NAMES } from "./change.js";
import { describeStatus } from "./decision.js";
import { createRobotColumns } from "./robots.js";

/** A correction moves other rows under the pointer, so it disables the buttons for the length of a double tap. */
const CORRECTION_DURATION_MIN_MS = 500;
const FORGOTTEN_REFRESH_INTERVAL_MS = 2000;

/** @type {PageFactory} */
export const createOperationPage = ({ key }) => new OperationPage(key);

/** A correction creates a new preview, which replaces the old one and which the same page then shows. */
class OperationPage {
  title = "Revoke or admit robots";
  refreshIntervalMs = 250;
  draft = getDraft();
  reason = this.draft?.reason ?? "";
  /** Resolves when the last correction has ended. */
  correction = Promise.resolve();
  /** @type {{ description: string, previousIds: string[] }[]} The corrections to undo, oldest first. */
  undoStack = [];
  isCorrecting = false;
  tablePosition = { offset: 0 };
  /** @type {unknown} */
  correctionError = null;
  /** @type {{ id: string, robots: Schemas["Robot"][], revocations: Schemas["Revocations"] | null } | undefined} */
  selection;
  /** @type {Schemas["Report"]["decisions"]} Those of a change that is applied, which a later decision can undo. */
  appliedDecisions = [];
  /** @type {Schemas["UnappliedIds"] | null} Null unless the last read of the robots' state succeeded. */
  undoneIds = null;
  /** @type {Schemas["Report"] | null} */
  report = null;
  /** @type {Schemas["Robot"][]} The robots that a lift left revoked, and that have changed since. */
  changedRobots = [];
  /** Whether the console has no operation with this ID, as after its restart. */
  isForgotten = false;

  /** @param {string} id */
  constructor(id) {
    this.id = id;
  }

  /** @returns {Promise<Node[]>} */
  async loadContent() {
    const correction = this.correction;
    await correction;
    const content = await this.createContent();
    // A correction that began meanwhile has made the content outdated.
    return correction === this.correction ? content : this.loadContent();
  }

  /** Reads the present state of the operation's decisions, which needs a quorum. */
  loadFooter = async () => {
    if (this.isForgotten) return Promise.all(readDigests(this.id).map(createDecisionSection));
    const decisions = this.appliedDecisions;
    try {
      const undoneIds = [];
      for (const { digest, cell } of decisions)
        undoneIds.push(...((await loadStatus(digest, cell)).undone ?? []));
      this.undoneIds = decisions.length > 0 ? undoneIds : null;
      await this.loadChangedRobots();
    } catch (error) {
      this.undoneIds = null;
      throw error;
    }
    return [];
  };

  async loadChangedRobots() {
    if (!this.report?.still_revoked.length) return;
    // A robot's last entry has its highest version.
    const versions = new Map(this.report.entries.map(({ id, version }) => [id, version ?? Infinity]));
    /** @type {Schemas["Robot"][]} */
    const robots = await callApi(`/operations/${this.id}/still-revoked`);
    this.changedRobots = robots.filter(({ id, version }) => version > (versions.get(id) ?? Infinity));
  }

  async createContent() {
    try {
      return this.createOperationContent(await this.loadOperation());
    } catch (error) {
      if (!(error instanceof NotFoundError)) throw error;
      [this.isForgotten, this.refreshIntervalMs] = [true, FORGOTTEN_REFRESH_INTERVAL_MS];
      return [createForgottenNotice(readDigests(this.id).length > 0)];
    }
  }

  /** @param {Awaited<ReturnType<OperationPage["loadOperation"]>>} loaded */
  createOperationContent({ operation, robots, revocations }) {
    const { id, change, digests, report } = operation;
    if (operation.state === "replaced")
      return operation.replaced_by ? createReplacementNotice(id) : this.createFailedEditNotice();
    if (digests.length > 0) saveDigests(id, digests);
    this.report = report;
    this.appliedDecisions = report?.applied_count
      ? report.decisions.filter(({ cell, sequence }) => !cell || sequence !== null)
      : [];
    const isPreview = operation.state === "previewed";
    const replaceId = isPreview && this.draft ? this.replaceId : null;
    const actionName = change ? (ACTION_NAMES[change.action] ?? change.action) : "Remove trust from";
    const summary = `${actionName} ${formatCount(operation.robot_count, "robot")}`;
    const links = digests.map((digest) => {
      const cell = report?.decisions.find((decision) => decision.digest === digest)?.cell;
      return createButtonLink(
        addCell(`decisions/${digest}`, cell),
        `Decision ${digest.slice(0, 12)}${cell ? ` in ${cell}` : ""}`,
      );
    });
    const body = isPreview
      ? [...createFindings(operation, replaceId), ...this.createControls(operation, summary)]
      : [
          ...describeUndoneIds(this.undoneIds ?? []),
          ...createProgress(operation, this.undoneIds?.length === 0, this.changedRobots),
          describeUnchangedRobots({ ...operation, unchanged_ids: report?.unchanged_ids ?? [] }),
          createRow(...links),
        ];
    const unchangedIds = new Set(isPreview ? operation.unchanged_ids : []);
    const table =
      robots.length > 0
        ? createPagedTable(
            robots,
            {
              ...createRobotColumns(robots),
              Zones: (robot) => robot.zones.join(", ") || null,
              ...(unchangedIds.size > 0 && {
                Effect: ({ id }) =>
                  unchangedIds.has(id) ? createBadge("unchanged", "warning") : createBadge("changes"),
              }),
              ...(replaceId && { Selection: (robot) => createRemoveButton(robot.id, replaceId) }),
            },
            this.tablePosition,
          )
        : "";
    const unverifiedTable = createPagedTable(operation.unverified_ids, {
      "IDs whose state was not read": (robotId) => robotId,
    });
    const alerts = revocations
      ? describeRevocations("Already revoked:", revocations)
      : [createAlert("warning", "The earlier revocations of these robots could not be read.")];
    const details = [...(change?.zones ?? []), ...(change?.until ? [`until ${change.until}`] : [])];
    const heading = details.length > 0 ? `${summary}: ${details.join(", ")}` : summary;
    return [
      createElement(
        "div",
        { role: "alert" },
        this.correctionError ? createErrorAlert(this.correctionError) : "",
      ),
      createElement("div", { role: "status" }, ...(isPreview ? [...alerts, this.createUndoControl()] : [])),
      // The ID makes a refresh replace the controls of an earlier preview that looks the same.
      createElement("div", { id }, createSection(heading, describeSelector(operation), ...body)),
      createSection("Robots at the time of the preview", table, unverifiedTable),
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
  replaceId = (oldId, replacements) =>
    this.startCorrection(async () => {
      const { operation, robots } = await this.loadOperation();
      const ids = [...robots, ...operation.not_applied, ...operation.still_revoked]
        .map(({ id }) => id)
        .concat(operation.unverified_ids);
      if (!ids.includes(oldId)) return;
      await this.replacePreview(ids.flatMap((id) => (id === oldId ? replacements : id)));
      const description =
        replacements.length > 0 ? `Replaced ${oldId} by ${replacements.join(", ")}.` : `Removed ${oldId}.`;
      this.undoStack.push({ description, previousIds: ids });
    });

  /** @param {() => Promise<void>} applyCorrection */
  startCorrection(applyCorrection) {
    if (this.isCorrecting) return;
    [this.isCorrecting, this.correctionError] = [true, null];
    const buttons = /** @type {NodeListOf<HTMLButtonElement>} */ (
      document.querySelectorAll("main button:enabled")
    );
    buttons.forEach((button) => (button.disabled = true));
    const delay = new Promise((resolve) => setTimeout(resolve, CORRECTION_DURATION_MIN_MS));
    const correction = applyCorrection().catch((error) => (this.correctionError = error));
    this.correction = Promise.all([correction, delay]).then(() => {
      buttons.forEach((button) => (button.disabled = false));
      this.isCorrecting = false;
    });
  }

  /** @param {string[]} ids */
  async replacePreview(ids) {
    const [oldId, draft] = [this.id, { ...this.draft, ...formatLiteralIds(ids) }];
    [this.id, this.draft] = [await previewDraft(draft, oldId), draft];
    if (location.hash.endsWith(oldId)) saveDraft(draft, `change/${this.id}`);
  }

  createUndoControl() {
    const correction = this.undoStack.at(-1);
    if (!correction) return "";
    const undoCorrection = async () => {
      await this.replacePreview(correction.previousIds);
      this.undoStack.pop();
    };
    const button = createButton("Undo", () => this.startCorrection(undoCorrection));
    return createElement("div", { className: "undo", id: `undo-${this.id}` }, correction.description, button);
  }

  /**
   * @param {Schemas["Operation"]} operation
   * @param {string} summary
   */
  createControls(operation, summary) {
    const { id, change, robot_count: robotCount, entry_count: entryCount } = operation;
    const isSaved = operation.missing_cells.some((cell) => cell.is_saved);
    const emptyLabel = isSaved ? "Save it for the missing cells" : "Lift it; the robots stay revoked";
    const input = createElement("input", { name: "reason", required: true, value: this.reason });
    input.addEventListener("input", () => (this.reason = input.value));
    const button = createElement(
      "button",
      { className: change?.action === "revoke" ? "error" : "" },
      robotCount > 0 ? summary : emptyLabel,
    );
    const form = createForm([createField("Reason, for the audit log", input)], button, async ({ reason }) => {
      await this.correction;
      if (id !== this.id) throw new Error("The preview has changed. Check it and confirm again.");
      await callApi(`/operations/${id}/submit`, { reason });
    });
    return [entryCount > 0 || isSaved ? form : "", this.draft ? this.createEditControl() : ""];
  }

  createEditControl() {
    const editSelection = () =>
      openWithDraft({ ...this.draft, reason: this.reason, preview_id: this.id }, "change");
    return createRow(createButton("Edit the selection", editSelection));
  }

  createFailedEditNotice() {
    return [
      ...(this.correctionError ? [createErrorAlert(this.correctionError)] : []),
      createAlert(
        "warning",
        "This preview can no longer be signed, because an edit of it has begun. That edit has made no new preview.",
      ),
      ...(this.draft ? [this.createEditControl()] : []),
    ];
  }
}

/** @type {(digest: string, cell?: string) => Promise<Schemas["DecisionStatus"]>} */
const loadStatus = (digest, cell) => callApi(addCell(`/decisions/${digest}`, cell));

/**
 * The tab keeps the digests of an operation, so that its outcome can be found after the console restarts.
 * @type {(id: string, digests: string[]) => void}
 */
const saveDigests = (id, digests) => sessionStorage.setItem(`digests-${id}`, digests.join(" "));

/** @type {(id: string) => string[]} */
const readDigests = (id) => sessionStorage.getItem(`digests-${id}`)?.split(" ") ?? [];

/** @param {string} digest */
async function createDecisionSection(digest) {
  return createSection(
    `Decision ${digest.slice(0, 12)}`,
    ...describeStatus(await loadStatus(digest)),
    createRow(createButtonLink(`decisions/${digest}`, "Open the decision")),
  );
}

/** @param {boolean} hasDigests */
function createForgottenNotice(hasDigests) {
  const cause =
    "This operation does not exist in the console, which forgets its operations when it restarts. " +
    "It still sends saved revocations, zone removals and retirements, but no other change. ";
  return hasDigests
    ? createAlert("warning", cause, "The state of its decisions follows.")
    : createAlert(
        "warning",
        cause,
        "If the operation was signed, its outcome is unknown here. ",
        createLink("decisions", "Look for it in the audit log."),
      );
}

/** @param {string} id */
function createReplacementNotice(id) {
  const openNewest = async () => openWithDraft(null, `change/${(await loadNewestOperation(id)).id}`);
  return [
    createAlert("warning", "This preview was edited, so it can no longer be signed."),
    createForm(
      [],
      createElement("button", { className: "secondary" }, "Open the edited preview"),
      openNewest,
    ),
  ];
}
