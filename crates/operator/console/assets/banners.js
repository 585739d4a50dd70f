// The alerts above every page.

/** @import { Schemas } from "./api.js" */
import { callApi } from "./api.js";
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

/** @param {Schemas["Overview"]} overview */
export const createBanners = (overview) =>
  overview.is_key_refused
    ? [createAlert("error", KEY_REFUSAL_MESSAGE), ...createPendingAlerts(overview)]
    : createStateAlerts(overview);

/** @param {Schemas["Overview"]} overview */
const createStateAlerts = (overview) => [
  ...createClusterAlerts(overview),
  ...createCloneAlerts(overview.cloned_robots),
  ...createGatewayAlerts(overview.sites),
  ...createPendingAlerts(overview),
  ...createDiskAlerts(overview.disks),
  ...overview.feed_warnings.map((warning) => createAlert("warning", `Gateway keys: ${warning}`)),
];

/** @param {Schemas["Overview"]} overview */
function createClusterAlerts({ health, read_error: readError }) {
  const link = createLink("replicas", "See the replicas.");
  if (isHealthUnknown(health))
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

/** @param {Schemas["Health"]} health */
export const isHealthUnknown = (health) =>
  !health.has_quorum && health.replicas.some((replica) => replica.state === "unknown");

/** @param {Schemas["Site"][]} sites */
function createGatewayAlerts(sites) {
  return GATEWAY_PROBLEMS.flatMap(([tone, message], index) => {
    const links = sites
      .filter((site) => GATEWAY_PROBLEMS.findIndex(([, , isMatch]) => isMatch(site.gateways)) === index)
      .map(({ name }) => createLink(`fleet/${encodeURIComponent(name)}`, `site ${name}`));
    return links.length > 0 ? [createAlert(tone, message, ...joinLinks(links))] : [];
  });
}

/** @param {Schemas["Overview"]} overview */
function createPendingAlerts(overview) {
  const { pending_operations: operations, pending_errors: errors, unread_operations: unread } = overview;
  const links = operations.map(({ id, robot_count: count }) =>
    createLink(`change/${id}`, formatCount(count, "robot")),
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
    ...errors.map((error) => createAlert("error", `A kept revocation cannot be sent: ${error}`)),
  ];
}

/** @param {Schemas["Overview"]["disks"]} disks */
function createDiskAlerts(disks) {
  // Replicas that share a file system have the same description.
  const lowDisks = disks.filter((disk) => disk.is_low);
  const links = [...new Set(lowDisks.map((disk) => disk.description))].map((description) => {
    const ids = lowDisks.filter((disk) => disk.description === description).map((disk) => disk.replica_id);
    return createLink("replicas", `replica${ids.length > 1 ? "s" : ""} ${ids.join(", ")} (${description})`);
  });
  return links.length > 0 ? [createAlert("warning", "Disk space is low", ...joinLinks(links))] : [];
}

/** @param {string[]} robotIds */
function createCloneAlerts(robotIds) {
  const links = robotIds.map((id) => createLink(`robots/${encodeURIComponent(id)}`, id));
  const message = "Cloned keys, each in use by several agents at once";
  return links.length > 0 ? [createAlert("error", message, ...joinLinks(links))] : [];
}
