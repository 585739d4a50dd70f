// Robot search and the page of one robot.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { Advisor } from "../advice.js";
import { callApi, formatQuery, getOverview } from "../api.js";
import {
  addCell,
  createCellColumn,
  createCellFields,
  createCellLink,
  createCellWarnings,
  createDatedCellLink,
  getCellState,
} from "../cells.js";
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
import { createTimeInput } from "../period.js";
import { createPermissionNote, getPermissions } from "../permissions.js";
import { MODE_NAMES } from "../plot.js";

const LISTED_ZONE_COUNT_MAX = 4;
/** @type {Record<string, Record<string, string>>} The actions for an enrolled robot, by its status. */
const ACTIONS = {
  active: { revoke: "Revoke…", admit: "Admit to zones…", set_end: "Change the end…" },
  expired: { set_end: "Extend…", revoke: "Revoke…" },
  revoked: { reinstate: "Reinstate…" },
};

/**
 * @param {Schemas["Robot"][]} robots
 * @returns {Record<string, (robot: Schemas["Robot"]) => Node | string | null>}
 */
export const createRobotColumns = (robots) => ({
  Robot: (robot) => createLink(addCell(`robots/${robot.id}`, robot.cell), robot.id),
  Status: (robot) => createBadge(robot.status),
  ...createCellColumn(robots),
  Site: (robot) => robot.site,
  Zones: ({ zones }) =>
    zones.length > LISTED_ZONE_COUNT_MAX
      ? `${zones.slice(0, LISTED_ZONE_COUNT_MAX).join(", ")} and ${zones.length - LISTED_ZONE_COUNT_MAX} more`
      : zones.join(", ") || null,
  Labels: (robot) => formatLabels(robot.labels) || null,
  ...(robots.some(({ until }) => until) && { Until: ({ until }) => (until ? createTime(until) : null) }),
  ...(robots.some(({ proxied }) => proxied) && { Proxied: ({ proxied }) => (proxied ? "Yes" : null) }),
});

/** @type {PageFactory} */
export const createRobotListPage = ({ parameters }) => ({
  title: "Robots",
  async loadControls() {
    const modeSelect = createSelect(
      "mode",
      [["", "Any"], ...Object.entries(MODE_NAMES)],
      parameters.mode ?? (parameters.conservative === "true" ? "conservative" : ""),
    );
    const overview = await getOverview();
    const fields = [
      ...createSelectorFields(overview.sites, parameters),
      ...createCellFields(overview, parameters),
      createField("Mode", modeSelect),
      createField("At a past time", createTimeInput("at", parameters.at)),
    ];
    const form = createForm(fields, createElement("button", {}, "Search"), (values) => {
      const at = values.at && new Date(values.at).toISOString();
      location.hash = `/robots?${formatQuery({ ...values, at })}`;
    });
    return createElement("section", {}, form);
  },
  async loadContent() {
    /** @type {Schemas["RobotPage"]} */
    const robotPage = await callApi(`/robots?${formatQuery(parameters)}`);
    const { robots, next_cursor: cursor, position, unknown_mode_count: unknownCount } = robotPage;
    const clonedIds = new Set(parameters.at ? [] : (await getOverview()).cloned_robots);
    const silentCells = (robotPage.cells ?? []).filter((cell) => cell.read_error !== null);
    const table = createTable(
      robots,
      {
        ...createRobotColumns(robots),
        Status({ id, status, cell }) {
          const badge = silentCells.some(({ name }) => name === cell)
            ? createBadge(`last seen ${status}`, "unknown")
            : createBadge(status);
          return clonedIds.has(id) ? createRow(badge, createBadge("cloned key", "error")) : badge;
        },
        ...(!parameters.at && { Mode: (robot) => createBadge(robot.mode) }),
      },
      unknownCount + silentCells.length > 0 ? "No robot is known to match." : "No robot matches.",
    );
    const cellAlerts = createCellWarnings(
      "This list may be incomplete or out of date for these cells",
      silentCells.map(createDatedCellLink),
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
    const timeAlert = parameters.at
      ? createAlert("warning", "These are the robots as they were at ", createTime(parameters.at), ".")
      : "";
    return [createElement("section", {}, timeAlert, ...cellAlerts, alert, table, links)];
  },
});

/** @type {PageFactory} */
export function createRobotPage({ key: id, parameters: { cell } }) {
  const advisor = new Advisor();
  return {
    title: `Robot ${id}`,
    loadContent: () => loadExplanation(id, cell, advisor),
    loadFooter: () => loadReportWithoutQuorum(id, cell),
  };
}

/**
 * @param {string} id
 * @param {string | undefined} cellName
 */
async function loadReportWithoutQuorum(id, cellName) {
  const overview = await getOverview();
  if (overview.read_error === null) return [];
  /** @type {Schemas["RobotReport"]} */
  const { mode, report, cell } = await callApi(addCell(`/robots/${encodeURIComponent(id)}/report`, cellName));
  if (getCellState(overview, cell).read_error === null) return [];
  const statistics = createStatistics({ "Mode now": formatState(mode), "Newest report": formatAge(report) });
  return [createSection("From the gateways, which need no quorum", statistics)];
}

/** @param {Schemas["RobotReport"]["report"]} report */
const formatAge = (report) => (report ? `${Math.round(report.age_ms / 1000)} s ago` : "none");

/**
 * @param {string} id
 * @param {string | undefined} cellName
 * @param {Advisor} advisor
 */
async function loadExplanation(id, cellName, advisor) {
  /** @type {Schemas["Explanation"]} */
  const explanation = await callApi(addCell(`/robots/${encodeURIComponent(id)}`, cellName));
  const { robot, mode, report, history, unchecked_cells: uncheckedCells = [] } = explanation;
  const overview = await getOverview();
  const { canAddTrust, canRemoveTrust } = getPermissions(overview, robot.site, robot.cell);
  const causes = advisor.describeFindings(explanation, { canAddTrust, canRemoveTrust });
  const actions = robot.site ? ACTIONS[robot.status] : {};
  const historyTable = createTable(
    history,
    {
      Time: (event) => createTime(event.created_at),
      Action: (event) => createLink(addCell(`decisions/${event.digest}`, robot.cell), event.action),
      Details: (event) => event.details || null,
      Operator: (event) => event.author,
      Reason: (event) => event.reason,
    },
    "No history is available.",
  );
  // A revocation asks every cell, unless the operator has chosen one of two robots with this ID.
  const isDuplicate = explanation.findings.some(({ code }) => code === "duplicate_id");
  /** @param {string} action */
  const formatChangeRoute = (action) =>
    addCell(
      `change?${formatQuery({ action, ids: id })}`,
      action !== "revoke" || isDuplicate ? robot.cell : null,
    );
  return [
    ...createCellWarnings(
      "These cells did not answer, and may have another robot with this ID",
      uncheckedCells.map(createCellLink),
    ),
    createStatistics({
      Status: robot.status,
      "Reported mode": formatState(mode),
      "Last report": formatAge(report),
      ...(robot.cell && { Cell: robot.cell }),
      Site: robot.site ?? "–",
      Version: robot.version,
    }),
    createSection(
      causes.length > 0 ? "Problems" : "No known problem",
      ...causes,
      createRow(
        ...Object.entries(actions)
          .filter(([action]) => (action === "revoke" ? canRemoveTrust : canAddTrust))
          .map(([action, text]) => createButtonLink(formatChangeRoute(action), text)),
        createButtonLink(addCell(`contacts/${id}`, robot.cell), "Robots that were near"),
      ),
      robot.site === null
        ? ""
        : createPermissionNote(
            overview,
            { addition: "reinstate or admit this robot", removal: "revoke" },
            robot.site,
            robot.cell,
          ),
    ),
    createSection(
      "Zones",
      robot.zones.join(", ") || "None",
      ...Object.entries(robot.zones_until ?? {}).map(([zone, end]) =>
        createElement("p", {}, `${zone} until `, createTime(end)),
      ),
      robot.until ? createElement("p", {}, "The whole grant until ", createTime(robot.until)) : "",
      robot.proxied ? createNote("A fleet proxy holds this grant.") : "",
      createNote(`Labels: ${formatLabels(robot.labels) || "none"}`),
    ),
    createSection(
      "History",
      historyTable,
      explanation.archived_sequence
        ? createNote(`Only archives hold the changes up to decision ${explanation.archived_sequence}.`)
        : "",
      createRow(createButtonLink(`decisions?${formatQuery({ robot: id })}`, "Open in the audit log")),
    ),
  ];
}

/** @param {Schemas["Labels"]} labels */
export const formatLabels = (labels) =>
  Object.entries(labels)
    .map((pair) => pair.join("="))
    .join("; ");
