// The next step for each finding about a robot, in terms of the console's own pages and buttons.

/** @import { Schemas } from "./api.js" */
/** @import { Content } from "./dom.js" */
import { callApi } from "./api.js";
import { addCell } from "./cells.js";
import { createAlert, createLink, joinLinks, localizeTimes } from "./dom.js";
import { requestRefresh } from "./refresh.js";

/** A lookup asks every gateway, so it is repeated less often than the page is reloaded. */
const LOOKUP_INTERVAL_MS = 10_000;
const NEIGHBOUR_PERIOD_MIN = 2;
const DELEGATION = "site operator or an administrator can take the next step.";

/** Describes the findings of one robot's page. */
export class Advisor {
  /** @type {Map<string, { startTimeMs: number, content: Content[] | null }>} */
  lookups = new Map();

  /**
   * @param {Schemas["Explanation"]} explanation
   * @param {{ canAddTrust: boolean, canRemoveTrust: boolean }} permissions
   */
  describeFindings(explanation, permissions) {
    return explanation.findings.map((finding) =>
      createAlert(
        "warning",
        ...localizeTimes(`${finding.message} `),
        ...this.createAdvice(finding, explanation, permissions),
      ),
    );
  }

  /**
   * @param {Schemas["Explanation"]["findings"][number]} finding
   * @param {Schemas["Explanation"]} explanation
   * @param {{ canAddTrust: boolean, canRemoveTrust: boolean }} permissions
   * @returns {Content[]}
   */
  createAdvice({ code, next_step: nextStep }, { robot, report }, { canAddTrust, canRemoveTrust }) {
    const cause = ["limited", "would_be_limited"].includes(code) ? report?.status.conservative_reason : code;
    if (cause === "untrusted_neighbour")
      return this.getLookup(cause, () => describeUntrustedNeighbours(robot)) ?? [];
    if (cause === "no_quorum") return [createLink(addCell("replicas", robot.cell), "See the replicas.")];
    // A command needs an operator's key, and most need one that can add trust.
    if (!canAddTrust && nextStep.includes("`qlease ")) {
      const canRevoke = code === "cloned_key" && canRemoveTrust && robot.status === "active";
      return [`${canRevoke ? "Revoke the robot now. Then a" : "A"} ${DELEGATION}`];
    }
    switch (cause) {
      case "not_enrolled":
        return this.getLookup(cause, () => describeEnrolment(robot.id)) ?? [];
      case "no_zones":
        return ["Admit it to a zone."];
      case "zone_not_admitted":
        return ["Move the robot to one of its zones, or admit it to this one."];
      case "revoked":
        return robot.site
          ? [
              "If its key may be compromised, replace the key first. Once the cause is resolved, reinstate it.",
            ]
          : [nextStep];
      default:
        return [nextStep];
    }
  }

  /**
   * Returns the last result of `loadContent`, which runs in the background and delays no refresh.
   * @param {string} name
   * @param {() => Promise<Content[]>} loadContent
   */
  getLookup(name, loadContent) {
    const lookup = this.lookups.get(name) ?? { startTimeMs: -Infinity, content: null };
    this.lookups.set(name, lookup);
    if (performance.now() - lookup.startTimeMs >= LOOKUP_INTERVAL_MS) {
      const startTimeMs = performance.now();
      lookup.startTimeMs = Infinity;
      loadContent()
        .catch((error) => [`The next step is unknown: ${error.message}`])
        .then((content) => Object.assign(lookup, { startTimeMs, content }))
        .then(requestRefresh);
    }
    // A node can be in the document only once, and a refresh compares it with its successor.
    return lookup.content?.map((part) => (part instanceof Node ? part.cloneNode(true) : part));
  }
}

/** @param {Schemas["Exposure"]} exposure */
export const listUntrustedLinks = ({ contacts, statuses, cell }) =>
  contacts
    .filter(({ id }) => statuses[id] !== "active")
    .map(({ id }) => createLink(addCell(`robots/${id}`, cell), `${id} (${statuses[id]})`));

/** @param {Schemas["Robot"]} robot */
async function describeUntrustedNeighbours({ id, cell }) {
  const links = listUntrustedLinks(
    await callApi(addCell(`/robots/${encodeURIComponent(id)}/contacts?since=${NEIGHBOUR_PERIOD_MIN}m`, cell)),
  );
  const period = `the last ${NEIGHBOUR_PERIOD_MIN} minutes`;
  return links.length > 0
    ? [`Its untrusted neighbours of ${period}`, ...joinLinks(links)]
    : [
        `Every neighbour that it reported in ${period} is active. It reports them every 30 s. ` +
          "If none is named here by then, the neighbour lacks a lease or this zone, or cannot prove its key.",
      ];
}

/** @param {string} id */
async function describeEnrolment(id) {
  /** @type {Schemas["JoinToken"][]} */
  const tokens = await callApi("/join-tokens");
  for (const token of tokens.filter(({ state }) => state === "usable")) {
    /** @type {Schemas["WaitingList"] | null} Another operator's token needs its file. */
    const list = await callApi(addCell(`/join-tokens/${token.id}/waiting`, token.cell), {}).catch(() => null);
    if (list?.robots.some((robot) => robot.id === id))
      return [
        "It waits for approval. ",
        createLink(addCell(`join/${token.id}`, token.cell), "Open its join token."),
      ];
  }
  return ["Check the ID, which is case-sensitive, or ", createLink("join", "add or approve the robot.")];
}
