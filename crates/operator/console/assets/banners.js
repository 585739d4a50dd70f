// The alerts above every page.

/** @import { Schemas } from "./api.js" */
import { callApi } from "./api.js";
import {
  addCell,
  createCellLink,
  createDatedCellLink,
  createSiteLink,
  formatCells,
  getCellState,
  hasCellNames,
} from "./cells.js";
import { createAlert, createElement, createLink, formatCount, joinLinks } from "./dom.js";
import { createForm } from "./form.js";

const KEY_REFUSAL_MESSAGE =
  "The replicas refuse this console's key: it was removed, or never added. The console can change nothing, " +
  "and the state of the cluster and its sites is unknown. Ask an administrator for a new key.";

/** @typedef {Schemas["Site"]["gateways"]} Gateways */
/** @type {[import("./dom.js").Tone, string, (gateways: Gateways) => boolean][]} The first match applies. */
const GATEWAY_PROBLEMS = [
  [
    "warning",
    "The operator configuration lists no gateway, so motion modes are unknown",
    (gateways) => gateways.length === 0,
  ],
  [
    "error",
    "No gateway answers with reports. Motion modes are unknown, and robots that reach no gateway are slowed",
    (gateways) => gateways.every((gateway) => !gateway.has_reports),
  ],
  [
    "error",
    "No gateway that answers has a fresh lease to serve, so its robots are slowed",
    (gateways) => gateways.every((gateway) => gateway.site_version === null),
  ],
  [
    "warning",
    "A gateway does not answer with reports",
    (gateways) => gateways.some((gateway) => gateway.error),
  ],
];

/** @type {[import("./dom.js").Tone, string, (cell: Schemas["Cell"]) => boolean][]} The first match applies. */
const CELL_PROBLEMS = [
  [
    "error",
    "Nothing is sent or saved for a cell whose trust bundle cannot be read. Install it, and restart the console",
    (cell) => cell.cluster_id === null,
  ],
  [
    "error",
    "The replicas refuse this console's key, so it can neither read nor change these cells",
    (cell) => cell.is_key_refused || cell.is_health_unknown,
  ],
  [
    "error",
    "Too many replicas have lost their disks. Recover these cells",
    (cell) => Boolean(cell.data_loss),
  ],
  [
    "error",
    "If only a cell's WAN is cut, its robots keep full speed, and only an operator on site can revoke them. This console reaches no quorum in",
    (cell) => !cell.has_quorum,
  ],
  ["warning", "The figures of these cells are out of date", (cell) => cell.read_error !== null],
  [
    "error",
    "This shared console's key can add trust. Replace it with a responder's in these cells",
    (cell) => cell.is_key_privileged,
  ],
  ["warning", "One more replica failure slows these cells", (cell) => cell.tolerable_failure_count === 0],
];
const LISTED_DUPLICATE_COUNT_MAX = 5;

/** @param {Schemas["Overview"]} overview */
export const createBanners = (overview) =>
  overview.is_key_refused
    ? [createAlert("error", KEY_REFUSAL_MESSAGE), ...createPendingAlerts(overview)]
    : createStateAlerts(overview);

/** @param {Schemas["Overview"]} overview */
const createStateAlerts = (overview) => [
  ...(hasCellNames(overview) ? createCellAlerts(overview.cells) : createClusterAlerts(overview)),
  ...createDuplicateAlerts(overview),
  ...createCloneAlerts(overview.cloned_robots),
  // The alert of a cell that does not answer covers its gateways.
  ...createGatewayAlerts(
    overview.sites.filter(({ cell }) => !cell || !getCellState(overview, cell).read_error),
  ),
  ...createPendingAlerts(overview),
  ...createDiskAlerts(overview.disks),
  ...overview.alerts.map((alert) => createAlert("warning", `Ends and limits: ${alert}`)),
  ...overview.feed_warnings.map((warning) => createAlert("warning", `Gateway keys: ${warning}`)),
];

/** @param {Schemas["Cell"][]} cells */
function createCellAlerts(cells) {
  return CELL_PROBLEMS.flatMap(([tone, message], index) => {
    const links = cells
      .filter((cell) => CELL_PROBLEMS.findIndex(([, , isMatch]) => isMatch(cell)) === index)
      .map((cell) => (cell.read_error ? createDatedCellLink(cell) : createCellLink(cell.name)));
    return links.length > 0 ? [createAlert(tone, message, ...joinLinks(links))] : [];
  });
}

/** @param {Schemas["Overview"]} overview */
function createDuplicateAlerts({ duplicates, duplicate_count: count }) {
  const alerts = duplicates.slice(0, LISTED_DUPLICATE_COUNT_MAX).map(({ description, robots }) => {
    const links = robots.map(({ id, cell }) => createLink(addCell(`robots/${id}`, cell), `${id} in ${cell}`));
    return createAlert(
      "error",
      `Duplicate: ${description}. Revoke the wrong one, and retire it to end this alert`,
      ...joinLinks(links),
    );
  });
  const message = `${formatCount(count - alerts.length, "more duplicate")}. \`qlease doctor\` lists all.`;
  return count > alerts.length ? [...alerts, createAlert("error", message)] : alerts;
}

/** @param {Schemas["Overview"]} overview */
function createClusterAlerts({ health, cells: [cell], read_error: readError }) {
  const link = createLink("replicas", "See the replicas.");
  if (cell.is_health_unknown)
    return [
      createAlert("error", "The cluster's state is unknown: replicas refuse this operator's key. ", link),
    ];
  if (health.data_loss) return [createAlert("error", `No quorum: ${health.data_loss}. `, link)];
  if (!health.has_quorum) {
    const cause = `No quorum: this console finds ${health.ready_count} replicas ready, and ${health.quorum_size} are needed.`;
    return [
      createAlert(
        "error",
        `${cause} Without one, decisions are not acknowledged, and robots slow down unless ${health.quorum_size} replicas still attest. `,
        link,
      ),
    ];
  }
  if (readError) return [createAlert("warning", `Site figures are out of date: ${readError}`)];
  if (health.tolerable_failure_count === 0)
    return [createAlert("warning", "One more replica failure slows the fleet. ", link)];
  return [];
}

/** @param {Schemas["Site"][]} sites */
function createGatewayAlerts(sites) {
  return GATEWAY_PROBLEMS.flatMap(([tone, message], index) => {
    const links = sites
      .filter((site) => GATEWAY_PROBLEMS.findIndex(([, , isMatch]) => isMatch(site.gateways)) === index)
      .map((site) => createSiteLink(site, `site ${site.name}`));
    return links.length > 0 ? [createAlert(tone, message, ...joinLinks(links))] : [];
  });
}

/** @param {Schemas["Overview"]} overview */
function createPendingAlerts(overview) {
  const { pending_operations: operations, pending_errors: errors, unread_operations: unread } = overview;
  const links = operations.map(({ id, robot_count: count, cells }) =>
    createLink(
      `change/${id}`,
      formatCount(count, "robot") + (cells.length > 0 ? ` (${formatCells(cells)})` : ""),
    ),
  );
  const message = `${formatCount(links.length, "change")} without an acknowledgement, which this console keeps sending`;
  return [
    ...(links.length > 0 ? [createAlert("error", message, ...joinLinks(links))] : []),
    ...unread.map(({ id, message: result }) =>
      createAlert(
        "error",
        `A resent change has finished: ${result}. `,
        createLink(`change/${id}`, "See the result."),
        createForm([], createElement("button", { className: "secondary" }, "Dismiss"), async () => {
          await callApi(`/operations/${id}/dismiss`, {});
        }),
      ),
    ),
    ...overview.pending_operator_removals.map((error) =>
      createAlert("error", `This console keeps sending an operator's removal: ${error}`),
    ),
    ...overview.unfinished_moves.map((error) => createAlert("warning", `A move is not finished: ${error}`)),
    ...errors.map((error) => createAlert("error", `A kept revocation cannot be sent: ${error}`)),
  ];
}

/** @param {Schemas["Overview"]["disks"]} disks */
function createDiskAlerts(disks) {
  // Replicas that share a file system have the same description.
  const lowDisks = disks.filter((disk) => disk.is_low);
  const groups = new Map(lowDisks.map((disk) => [`${disk.cell} ${disk.description}`, disk]));
  const links = [...groups.values()].map(({ cell, description }) => {
    const ids = lowDisks
      .filter((disk) => disk.cell === cell && disk.description === description)
      .map((disk) => disk.replica_id);
    const text = `replica${ids.length > 1 ? "s" : ""} ${ids.join(", ")}${cell ? ` of ${cell}` : ""} (${description})`;
    return createLink(addCell("replicas", cell), text);
  });
  return links.length > 0 ? [createAlert("warning", "Disk space is low", ...joinLinks(links))] : [];
}

/** @param {string[]} robotIds */
function createCloneAlerts(robotIds) {
  const links = robotIds.map((id) => createLink(`robots/${encodeURIComponent(id)}`, id));
  const message = "Cloned keys, each in use by several agents at once";
  return links.length > 0 ? [createAlert("error", message, ...joinLinks(links))] : [];
}
