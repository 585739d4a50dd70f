// The preview, confirmation and progress of one operation.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi } from "../api.js";
import {
  createAlert,
  createBadge,
  createElement,
  createLink,
  createNote,
  createRow,
  createSection,
  createTable,
  createTime,
  formatCount,
} from "../dom.js";
import { createField, createForm } from "../form.js";
import { ACTION_NAMES } from "./change.js";
import { formatLabels, ROBOT_COLUMNS } from "./robots.js";

const PROGRESS_STATES = ["submitted", "committed", "acknowledged", "effective"];

/** @type {PageFactory} */
export function createOperationPage({ key: id }) {
  const path = `/operations/${encodeURIComponent(id)}`;
  return {
    title: "Revoke or admit robots",
    refreshIntervalMs: 250,
    async loadContent() {
      /** @type {Schemas["Operation"]} */
      const operation = await callApi(path);
      const { change, robot_count: robotCount, robots } = operation;
      const actionName = change ? (ACTION_NAMES[change.action] ?? change.action) : "Remove trust from";
      const summary = `${actionName} ${formatCount(robotCount, "robot")}`;
      const body =
        operation.state === "previewed"
          ? createConfirmation(operation, summary, path)
          : [...createProgress(operation), createDecisionLinks(operation)];
      const truncationNote =
        robots.length > 0 && robots.length < robotCount
          ? createNote(`The first ${robots.length} are listed.`)
          : "";
      return [
        createSection(
          change?.zones ? `${summary}: ${change.zones.join(", ")}` : summary,
          describeSelector(operation),
          ...body,
        ),
        createSection(
          "Robots at the time of the preview",
          createTable(
            robots,
            ROBOT_COLUMNS,
            robotCount > 0 ? `Their state was not read: ${operation.unverified_ids.join(", ")}` : "None.",
          ),
          truncationNote,
        ),
      ];
    },
  };
}

/** @param {Schemas["Operation"]} operation */
function describeSelector({ selector }) {
  if (!selector) return createElement("p", {}, "This change was signed earlier and kept on disk.");
  const conditions = Object.entries({
    site: selector.site,
    zone: selector.zones?.join(" or "),
    labels: typeof selector.labels === "object" ? formatLabels(selector.labels) : selector.labels,
    status: selector.status,
    "ID contains": selector.search,
    "revoked by": selector.revoked_by?.join(" or "),
  }).filter(([, value]) => value);
  return createElement(
    "p",
    {},
    `Filter: ${conditions.map((pair) => pair.join(" ")).join(", ") || "none, only the given IDs"}`,
  );
}

/**
 * @param {Schemas["Operation"]} operation
 * @param {string} summary
 * @param {string} path
 */
function createConfirmation(operation, summary, path) {
  const { change, corrected_ids: correctedIds, not_applied: notApplied } = operation;
  const reasonField = createField(
    "Reason, for the audit log",
    createElement("input", { name: "reason", required: true }),
  );
  const button = createElement("button", { className: change?.action === "revoke" ? "error" : "" }, summary);
  const corrections = correctedIds.map(({ given, id }) => `${given} selects ${id}`).join(", ");
  return [
    operation.is_verified
      ? ""
      : createAlert(
          "warning",
          "No quorum answered, so the IDs are not checked. The result will name any that are unknown.",
        ),
    corrections ? createAlert("neutral", `Letter case corrected: ${corrections}.`) : "",
    ...operation.revocations.map(({ robot_count: count, author, reason, created_at: createdAt }) =>
      createAlert(
        "neutral",
        `Lifts the revocation of ${formatCount(count, "robot")} by ${author} at `,
        createTime(createdAt),
        `: ${reason}`,
      ),
    ),
    ...(notApplied.length > 0
      ? [
          createAlert("error", `${formatCount(notApplied.length, "ID")} will not be applied.`),
          createUnappliedTable(notApplied),
        ]
      : []),
    operation.robot_count > 0
      ? createForm([reasonField], button, ({ reason }) => callApi(`${path}/submit`, { reason }))
      : "",
  ];
}

/** @param {{ id: string, message?: string, suggestions?: string[] }[]} rows */
const createUnappliedTable = (rows) =>
  createTable(
    rows,
    {
      "Not applied": (row) => row.id,
      Cause: (row) => row.message ?? null,
      "Closest matches": (row) => row.suggestions?.join(", ") || null,
    },
    "",
  );

/** @param {Schemas["Operation"]} operation */
const createDecisionLinks = ({ digests }) =>
  createRow(...digests.map((digest) => createLink(`decisions/${digest}`, `Decision ${digest.slice(0, 12)}`)));

/** @param {Schemas["Operation"]} operation */
function createProgress(operation) {
  const { state, change, report } = operation;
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
      createUnappliedTable([...report.not_applied, ...rejections]),
    ];
  }
  const badges = PROGRESS_STATES.map((step, index) =>
    index <= PROGRESS_STATES.indexOf(state)
      ? createBadge(`✓ ${step}`, "success")
      : createBadge(step, "neutral"),
  );
  const isRevoked = state === "effective" && change?.action === "revoke";
  return [
    createRow(...badges),
    state === "sending" ? createNote("Sending. The replicas have not confirmed the change yet.") : "",
    isRevoked ? createNote("No robot trusts these robots any more. Revocation does not stop them.") : "",
  ];
}

/**
 * @param {Schemas["Operation"]} operation
 * @param {Schemas["Report"]} report
 */
function describeFailure({ state, is_resending: isResending }, report) {
  const nextStep = isResending
    ? "This console sends it again until it is acknowledged."
    : "Make the change again later.";
  const applied = report.applied_count > 0 ? ` ${report.applied_count} entries are applied.` : "";
  switch (state) {
    case "not_sent":
      return `Not sent: no replica has the change.${applied} ${nextStep}`;
    case "outcome_unknown":
      return `The outcome is unknown: too few receipts have arrived.${applied} ${nextStep}`;
    case "refused":
      return `Refused: the replicas did not accept the change.${applied}`;
    default:
      return `${report.rejected_count + report.not_applied.length} not applied, ${report.applied_count} applied.`;
  }
}
