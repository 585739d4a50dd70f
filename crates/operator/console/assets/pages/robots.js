// Robot search and the page of one robot.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { Advisor } from "../advice.js";
import { callApi, formatQuery, getOverview } from "../api.js";
import {
  createAlert,
  createBadge,
  createButtonLink,
  createElement,
  createLink,
  createNote,
  createRow,
  createSection,
  createStatistics,
  createTable,
  createTime,
  formatCount,
  formatState,
} from "../dom.js";
import { createField, createForm, createSelect, createSelectorFields } from "../form.js";
import { createPageLinks, formatRange } from "../paging.js";
import { createPermissionNote, getPermissions } from "../permissions.js";
import { MODE_NAMES } from "../plot.js";

const LISTED_ZONE_COUNT_MAX = 4;
/** @type {Record<string, Record<string, string>>} The actions for an enrolled robot, by its status. */
const ACTIONS = {
  active: { revoke: "Revoke…", admit: "Admit to zones…" },
  revoked: { reinstate: "Reinstate…" },
};

/** @type {Record<string, (robot: Schemas["Robot"]) => Node | string | null>} */
export const ROBOT_COLUMNS = {
  Robot: (robot) => createLink(`robots/${robot.id}`, robot.id),
  Status: (robot) => createBadge(robot.status),
  Site: (robot) => robot.site,
  Zones: ({ zones }) =>
    zones.length > LISTED_ZONE_COUNT_MAX
      ? `${zones.slice(0, LISTED_ZONE_COUNT_MAX).join(", ")} and ${zones.length - LISTED_ZONE_COUNT_MAX} more`
      : zones.join(", ") || null,
  Labels: (robot) => formatLabels(robot.labels) || null,
};

/** @type {PageFactory} */
export const createRobotListPage = ({ parameters }) => ({
  title: "Robots",
  async loadControls() {
    const modeSelect = createSelect(
      "mode",
      [["", "Any"], ...Object.entries(MODE_NAMES)],
      parameters.mode ?? (parameters.conservative === "true" ? "conservative" : ""),
    );
    const fields = [
      ...createSelectorFields((await getOverview()).sites, parameters),
      createField("Mode", modeSelect),
    ];
    const form = createForm(fields, createElement("button", {}, "Search"), (values) => {
      location.hash = `/robots?${formatQuery(values)}`;
    });
    return createElement("section", {}, form);
  },
  async loadContent() {
    /** @type {Schemas["RobotPage"]} */
    const robotPage = await callApi(`/robots?${formatQuery(parameters)}`);
    const { robots, next_cursor: cursor, position, unknown_mode_count: unknownCount } = robotPage;
    const clonedIds = new Set((await getOverview()).cloned_robots);
    const table = createTable(
      robots,
      {
        ...ROBOT_COLUMNS,
        Status: ({ id, status }) =>
          clonedIds.has(id)
            ? createRow(createBadge(status), createBadge("cloned key", "error"))
            : createBadge(status),
        Mode: (robot) => createBadge(robot.mode),
      },
      unknownCount > 0 ? "No robot is known to match." : "No robot matches.",
    );
    const unknownRoute = `robots?${formatQuery({ ...parameters, mode: "unknown", conservative: "", cursor: "" })}`;
    const alert =
      unknownCount > 0
        ? createAlert(
            "warning",
            "The mode of ",
            createLink(unknownRoute, formatCount(unknownCount, "robot")),
            " is unknown, so this list may be incomplete.",
          )
        : "";
    /** @param {string | null} pageCursor */
    const formatRoute = (pageCursor) => `robots?${formatQuery({ ...parameters, cursor: pageCursor ?? "" })}`;
    const links = createPageLinks(
      position && robots.length > 0 ? formatRange(position.offset, robots.length, position.total_count) : "",
      parameters.cursor && position ? formatRoute(position.previous_cursor) : null,
      cursor && formatRoute(cursor),
    );
    return [createElement("section", {}, alert, table, links)];
  },
});

/** @type {PageFactory} */
export function createRobotPage({ key: id }) {
  const advisor = new Advisor();
  return {
    title: `Robot ${id}`,
    loadContent: () => loadExplanation(id, advisor),
    loadFooter: () => loadReportWithoutQuorum(id),
  };
}

/** @param {string} id */
async function loadReportWithoutQuorum(id) {
  if ((await getOverview()).read_error === null) return [];
  /** @type {Schemas["RobotReport"]} */
  const { mode, report } = await callApi(`/robots/${encodeURIComponent(id)}/report`);
  const statistics = createStatistics({ "Mode now": formatState(mode), "Newest report": formatAge(report) });
  return [createSection("From the gateways, which need no quorum", statistics)];
}

/** @param {Schemas["RobotReport"]["report"]} report */
const formatAge = (report) => (report ? `${Math.round(report.age_ms / 1000)} s ago` : "none");

/**
 * @param {string} id
 * @param {Advisor} advisor
 */
async function loadExplanation(id, advisor) {
  /** @type {Schemas["Explanation"]} */
  const explanation = await callApi(`/robots/${encodeURIComponent(id)}`);
  const { robot, mode, report, history } = explanation;
  const overview = await getOverview();
  const { canAddTrust, canRemoveTrust } = getPermissions(overview, robot.site);
  const causes = advisor.describeFindings(explanation, { canAddTrust, canRemoveTrust });
  const actions = robot.site ? ACTIONS[robot.status] : {};
  const historyTable = createTable(
    history,
    {
      Time: (event) => createTime(event.created_at),
      Action: (event) => createLink(`decisions/${event.digest}`, event.action),
      Details: (event) => event.details || null,
      Operator: (event) => event.author,
      Reason: (event) => event.reason,
    },
    "No history is available.",
  );
  return [
    createStatistics({
      Status: robot.status,
      "Reported mode": formatState(mode),
      "Last report": formatAge(report),
      Site: robot.site ?? "–",
      Version: robot.version,
    }),
    createSection(
      causes.length > 0 ? "Problems" : "No known problem",
      ...causes,
      createRow(
        ...Object.entries(actions)
          .filter(([action]) => (action === "revoke" ? canRemoveTrust : canAddTrust))
          .map(([action, text]) => createButtonLink(`change?${formatQuery({ action, ids: id })}`, text)),
        createButtonLink(`contacts/${id}`, "Robots that were near"),
      ),
      robot.site === null
        ? ""
        : createPermissionNote(
            overview,
            { addition: "reinstate or admit this robot", removal: "revoke" },
            robot.site,
          ),
    ),
    createSection(
      "Zones",
      robot.zones.join(", ") || "None",
      createNote(`Labels: ${formatLabels(robot.labels) || "none"}`),
    ),
    createSection(
      "History",
      historyTable,
      createRow(createButtonLink(`decisions?${formatQuery({ robot: id })}`, "Open in the audit log")),
    ),
  ];
}

/** @param {Schemas["Labels"]} labels */
export const formatLabels = (labels) =>
  Object.entries(labels)
    .map((pair) => pair.join("="))
    .join("; ");
