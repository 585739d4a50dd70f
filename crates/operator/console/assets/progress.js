// The progress and result of a submitted operation.

/** @import { Schemas } from "./api.js" */
import { createCellLink, formatCells } from "./cells.js";
import {
  createAlert,
  createBadge,
  createElement,
  createLink,
  createNote,
  createRow,
  formatCount,
} from "./dom.js";
import { createPagedTable } from "./paging.js";

const PROGRESS_STATES = ["submitted", "committed", "acknowledged", "effective"];

/** @type {Record<string, (row: { id: string, message?: string, suggestions?: string[] }) => Node | string | null>} */
export const UNAPPLIED_COLUMNS = {
  "Not applied": (row) => row.id,
  Cause: (row) => createElement("span", {}, ...linkDecisions(row.message ?? "")),
  "Closest matches": (row) => row.suggestions?.join(", ") || null,
};

/** @param {Schemas["StillRevokedRobots"]} robots */
export const createStillRevokedTable = (robots) =>
  createPagedTable(robots, { "Stays revoked": (robot) => robot.id, Cause: UNAPPLIED_COLUMNS.Cause });

/** @param {{ id: string, message: string }[]} undoneIds */
export function describeUndoneIds(undoneIds) {
  if (undoneIds.length === 0) return [];
  return [
    createAlert("warning", `No longer in force for ${formatCount(undoneIds.length, "robot")}.`),
    createElement(
      "div",
      {},
      createPagedTable(undoneIds, { "No longer in force": (row) => row.id, Cause: UNAPPLIED_COLUMNS.Cause }),
    ),
  ];
}

/** @param {Schemas["CorrectedIds"]} correctedIds */
export function describeCorrections(correctedIds) {
  const corrections = correctedIds.map(({ given, id }) => `${given} selects ${id}`).join(", ");
  return corrections ? createAlert("neutral", `Letter case corrected: ${corrections}.`) : "";
}

/**
 * @param {Schemas["Operation"]} operation
 * @param {boolean} isInForce Whether a recent read has shown that no applied entry was undone.
 * @param {Schemas["Robot"][]} changedRobots Those that a lift left revoked, and that have changed since.
 */
export function createProgress(operation, isInForce, changedRobots) {
  const { state, change, report } = operation;
  const corrections = describeCorrections(report?.corrected_ids ?? []);
  const isRevoked =
    operation.is_effective && isInForce && change?.action === "revoke" && !report?.missing_cells;
  if (report && !PROGRESS_STATES.includes(state)) {
    const rejections = report.entries
      .filter((entry) => entry.result === "rejected")
      .map(({ id, error }) => ({ id, message: error }));
    const storageError = report.decisions.find((decision) => decision.storage_error)?.storage_error;
    return [
      createAlert(state === "outcome_unknown" ? "warning" : "error", describeFailure(operation, report)),
      storageError && operation.is_resending
        ? createAlert("error", `The change is not kept on disk, so do not stop the console: ${storageError}`)
        : "",
      operation.is_effective ? createRow(createBadge("✓ effective where applied", "success")) : "",
      isRevoked
        ? createNote("No robot trusts the revoked robots any more. Revocation does not stop them.")
        : "",
      createCellResultTable(operation),
      corrections,
      describeReversals(report.reversed_entries),
      createPagedTable([...report.not_applied, ...rejections], UNAPPLIED_COLUMNS),
      ...describeLift(report, changedRobots),
    ];
  }
  const badges = PROGRESS_STATES.map((step, index) =>
    index <= PROGRESS_STATES.indexOf(state)
      ? createBadge(`✓ ${step}`, "success")
      : createBadge(step, "neutral"),
  );
  return [
    createRow(...badges),
    state === "sending"
      ? createNote(
          `Sending. ${Object.values(operation.cell_progress).some(Boolean) ? "Some cells" : "The replicas"} have not confirmed the change yet.`,
        )
      : "",
    isRevoked ? createNote("No robot trusts these robots any more. Revocation does not stop them.") : "",
    createCellResultTable(operation),
    corrections,
    describeReversals(report?.reversed_entries),
    ...(report ? describeLift(report, changedRobots) : []),
  ];
}

/** @param {Schemas["Operation"]} operation */
function createCellResultTable({ cell_progress: steps, missing_cells: previewCells, report }) {
  const missingCells = report ? (report.missing_cells ?? []) : previewCells.filter((cell) => !cell.is_saved);
  const names = [...new Set([...Object.keys(steps), ...missingCells.map(({ cell }) => cell)])].sort();
  if (names.length === 0) return "";
  const rows = names.map((name) => {
    const missingCell = missingCells.find(({ cell }) => cell === name);
    const error =
      missingCell?.error ?? report?.decisions.find(({ cell, error }) => cell === name && error)?.error;
    const entries = report?.entries.filter(({ cell }) => cell === name);
    const state = missingCell
      ? missingCell.is_refused
        ? "refused"
        : "not reached"
      : error
        ? "failed"
        : (steps[name] ?? (report ? "acknowledged" : "sending"));
    return { name, state, error, appliedCount: entries && countRobots({ entries }, "applied") };
  });
  return createPagedTable(rows, {
    Cell: ({ name }) => createCellLink(name),
    State: ({ state, error }) => (error ? createBadge(state, "error") : createBadge(state)),
    Applied: ({ appliedCount }) => appliedCount ?? null,
    Cause: ({ error }) => error ?? null,
  });
}

/** @param {string[]} [entries] */
function describeReversals(entries) {
  if (!entries) return "";
  return createAlert("warning", `The change reverses entries that may be newer: ${entries.join("; ")}.`);
}

/**
 * @param {Schemas["Report"]} report
 * @param {Schemas["Robot"][]} changedRobots
 */
function describeLift({ reinstated_count: reinstatedCount, still_revoked: leftRobots }, changedRobots) {
  if (leftRobots.length === 0) return [];
  const statuses = new Map(changedRobots.map(({ id, status }) => [id, status]));
  const robots = leftRobots
    .filter(({ id }) => (statuses.get(id) ?? "revoked") === "revoked")
    .map((robot) =>
      statuses.has(robot.id)
        ? { ...robot, message: "robot has changed since; its page names its revocations" }
        : robot,
    );
  const endedIds = changedRobots
    .filter(({ status }) => status !== "revoked")
    .map(({ id, status }) => ({
      id,
      message: `its other revocations have ended; the robot is now ${status}`,
    }));
  const remainder = `, ${robots.length} ${robots.length === 1 ? "stays" : "stay"} revoked`;
  return [
    createAlert("neutral", `${reinstatedCount} reinstated${robots.length > 0 ? remainder : ""}.`),
    createStillRevokedTable(robots),
    ...describeUndoneIds(endedIds),
  ];
}

/**
 * @param {Schemas["Operation"]} operation
 * @param {Schemas["Report"]} report
 */
function describeFailure({ state, is_resending: isResending }, report) {
  const isSaved = state === "incomplete" && report.missing_cells?.every((cell) => cell.is_saved);
  const nextStep =
    isResending || isSaved
      ? "This console sends it again until it is acknowledged."
      : "Make the change again later.";
  const applied =
    report.applied_count > 0
      ? ` ${report.applied_count} ${report.applied_count === 1 ? "entry is" : "entries are"} applied.`
      : "";
  const missingCells = (report.missing_cells ?? []).map(({ cell }) => cell);
  if (missingCells.length > 0 && ["not_sent", "outcome_unknown", "incomplete"].includes(state)) {
    const omittedCells = (report.missing_cells ?? [])
      .filter((cell) => !cell.is_saved)
      .map(({ cell }) => cell);
    const hasOmission =
      isResending && omittedCells.some((name) => !report.decisions.some(({ cell }) => cell === name));
    return `Not acknowledged by ${formatCells(missingCells)}, whose robots may be unchanged.${applied} ${nextStep}${hasOmission ? " It sends nothing to a cell that refuses its key or lacks a trust bundle." : ""}`;
  }
  // A change of several cells can have its cause in any decision.
  const error = report.decisions.find((decision) => decision.error)?.error;
  switch (state) {
    case "not_sent":
      return `Not sent: no replica has the change.${applied} ${nextStep}`;
    case "outcome_unknown":
      return `The outcome is unknown: too few receipts have arrived.${applied} ${nextStep}`;
    case "needs_confirmation":
      return `Not sent again: ${error}.${applied} Make the change again if it is still wanted.`;
    case "discarded":
      return `Discarded: this console no longer sends the change. A replica that already has it can still commit it.${applied}`;
    case "other_cluster":
      return `Not sent: ${error}.`;
    case "unverifiable":
      return `The change may have been undone: ${error}.`;
    case "refused":
      return `Refused: the replicas did not accept the change.${applied}`;
    default:
      return `${countRobots(report, "rejected") + report.not_applied.length} not applied, ${countRobots(report, "applied")} applied.`;
  }
}

/**
 * A robot has one entry for each revocation that is lifted from it.
 * @type {(report: Pick<Schemas["Report"], "entries">, result: string) => number}
 */
const countRobots = ({ entries }, result) =>
  new Set(entries.filter((entry) => entry.result === result).map(({ id, cell }) => `${id} ${cell}`)).size;

/** @param {string} message */
const linkDecisions = (message) =>
  message
    .split(/decision ([0-9a-f]{64})/)
    .map((part, index) =>
      index % 2 ? createLink(`decisions/${part}`, `decision ${part.slice(0, 12)}`) : part,
    );
