// The approvals of waiting robots that one page has sent, each with its own result.

/** @import { Schemas } from "./api.js" */
import { callApi } from "./api.js";
import { addCell, createCellLink, createCellWarnings } from "./cells.js";
import { createAlert, createElement, createErrorAlert, createTable, formatCount } from "./dom.js";
import { requestRefresh } from "./refresh.js";

const NAMED_ROBOT_COUNT_MAX = 10;

/**
 * @typedef {object} Approval
 * @property {Set<string>} ids
 * @property {HTMLElement} element
 * @property {boolean} hasEnded
 * @property {boolean} isListed Whether a waiting list that was requested after its end has loaded.
 * @property {Schemas["Report"]} [report]
 */

export class ApprovalLog {
  element = createElement("div", { className: "approvals", role: "status", tabIndex: -1 });
  /** @type {Approval[]} */
  approvals = [];

  /** @type {(id: string) => boolean} Whether the shown list may still have the robot, although it was approved. */
  isBusy = (id) => this.approvals.some(({ ids, isListed }) => !isListed && ids.has(id));

  /**
   * @param {string[]} ids
   * @param {() => Promise<Schemas["Report"]>} sendApproval
   */
  async approveRobots(ids, sendApproval) {
    const busyIds = ids.filter(this.isBusy);
    /** @type {Approval} */
    const approval = {
      ids: new Set(busyIds.length > 0 ? [] : ids),
      element: createElement(
        "div",
        {},
        createAlert("neutral", `Approving ${formatCount(ids.length, "robot")}… ${formatNames(ids)}`),
      ),
      hasEnded: false,
      isListed: false,
    };
    this.approvals.push(approval);
    this.element.append(approval.element);
    // A refresh removes the button, and with it the focus and any error in its form.
    this.element.focus({ preventScroll: true });
    try {
      if (busyIds.length > 0)
        throw new Error(`Not sent: an approval has just been sent for ${formatNames(busyIds)}`);
      showReport(approval, await sendApproval());
    } catch (error) {
      approval.element.replaceChildren(createErrorAlert(error));
    }
    approval.hasEnded = true;
    if (!isSuccess(approval)) this.removeResults((earlier) => earlier.isListed && isSuccess(earlier));
    approval.element.scrollIntoView({ block: "nearest" });
    requestRefresh();
  }

  /**
   * Calls `loadList`, and then enables the robots of the approvals that had ended before it.
   * @template List
   * @param {() => Promise<List>} loadList
   */
  async reloadList(loadList) {
    const endedApprovals = this.approvals.filter(({ hasEnded }) => hasEnded);
    const list = await loadList();
    endedApprovals.forEach((approval) => (approval.isListed = true));
    return list;
  }

  /** Replaces each unknown outcome with the log's, once all its decisions are acknowledged. */
  async resolveOutcomes() {
    for (const approval of this.approvals) {
      const { report } = approval;
      if (!report?.unknown_count) continue;
      /** @type {Schemas["DecisionStatus"][]} */
      const statuses = await Promise.all(
        report.decisions.map(({ digest, cell }) => callApi(addCell(`/decisions/${digest}`, cell))),
      );
      if (statuses.some(({ state }) => state !== "acknowledged")) continue;
      const entries = statuses
        .flatMap(({ decision }) => decision?.entries ?? [])
        .map(({ target, result, error }) => ({ id: target, result, error }));
      const appliedCount = entries.filter(({ result }) => result === "applied").length;
      showReport(approval, {
        ...report,
        decisions: [],
        entries,
        applied_count: appliedCount,
        unknown_count: 0,
      });
    }
  }

  /** @param {(approval: Approval) => boolean} isRemoved */
  removeResults(isRemoved) {
    this.approvals.filter(isRemoved).forEach(({ element }) => element.remove());
    this.approvals = this.approvals.filter((approval) => !isRemoved(approval));
  }
}

/** @type {(approval: Approval) => boolean} */
const isSuccess = ({ report }) => report !== undefined && listErrors(report).length === 0;

/** @param {string[]} ids */
function formatNames(ids) {
  const remainder = ids.length - NAMED_ROBOT_COUNT_MAX;
  const names = ids.slice(0, NAMED_ROBOT_COUNT_MAX).join(", ");
  return `${names}${remainder > 0 ? ` and ${remainder.toLocaleString()} more` : ""}.`;
}

/** @param {Schemas["Report"]} report */
const listErrors = (report) => [
  ...report.decisions.flatMap(({ error }) => error ?? []),
  ...report.not_applied.map(({ id, message }) => `${id}: ${message}`),
  ...report.entries.flatMap(({ id, error }) => (error ? `${id}: ${error}` : [])),
];

/**
 * @param {Approval} approval
 * @param {Schemas["Report"]} report
 */
function showReport(approval, report) {
  /** @param {string} expectedResult */
  const formatIds = (expectedResult) =>
    formatNames(report.entries.filter(({ result }) => result === expectedResult).map(({ id }) => id));
  const summary = [
    report.applied_count > 0 &&
      `The enrolment of ${formatCount(report.applied_count, "robot")} is acknowledged. Enrolled: ${formatIds("applied")}`,
    report.unknown_count > 0 &&
      `The outcome for ${formatCount(report.unknown_count, "robot")} is unknown. This page shows it if the approval commits for ${formatIds("unknown")}`,
    report.applied_count + report.unknown_count === 0 && "No robot was enrolled.",
  ]
    .filter(Boolean)
    .join(" ");
  const errors = listErrors(report);
  approval.report = report;
  approval.element.replaceChildren(
    createAlert(errors.length === 0 ? "success" : "error", summary),
    ...createCellWarnings(
      "Not checked for these IDs and keys",
      (report.unchecked_cells ?? []).map(createCellLink),
    ),
    errors.length === 0 ? "" : createTable(errors, { "Not acknowledged": (error) => error }, ""),
  );
}
