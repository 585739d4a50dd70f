// Robot search and the page of one robot.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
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
  formatState,
  localizeTimes,
} from "../dom.js";
import { createField, createForm, createSelect, createSelectorFields } from "../form.js";
import { createPageLinks, formatRange } from "../paging.js";
import { createPermissionNote, getPermissions } from "../permissions.js";
import { MODE_NAMES } from "../plot.js";

const LISTED_ZONE_COUNT_MAX = 4;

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
    const { robots, next_cursor: cursor, position } = await callApi(`/robots?${formatQuery(parameters)}`);
    const table = createTable(
      robots,
      { ...ROBOT_COLUMNS, Mode: (robot) => createBadge(robot.mode) },
      "No robot matches.",
    );
    /** @param {string | null} pageCursor */
    const formatRoute = (pageCursor) => `robots?${formatQuery({ ...parameters, cursor: pageCursor ?? "" })}`;
    const links = createPageLinks(
      position && robots.length > 0 ? formatRange(position.offset, robots.length, position.total_count) : "",
      parameters.cursor && position ? formatRoute(position.previous_cursor) : null,
      cursor && formatRoute(cursor),
    );
    return [createElement("section", {}, table, links)];
  },
});

/** @type {PageFactory} */
export const createRobotPage = ({ key: id }) => ({
  title: `Robot ${id}`,
  async loadContent() {
    /** @type {Schemas["Explanation"]} */
    const { robot, mode, report, findings, history } = await callApi(`/robots/${encodeURIComponent(id)}`);
    const overview = await getOverview();
    const { canAddTrust, canRemoveTrust } = getPermissions(overview, robot.site);
    const causes = findings.map(({ code, message, next_step: nextStep }) => {
      // A command needs an operator's key, and most need one that can add trust.
      const isDelegated = !canAddTrust && nextStep.includes("`qlease ");
      const ownStep =
        code === "cloned_key" && canRemoveTrust && robot.status === "active"
          ? "Revoke the robot now. Then a"
          : "A";
      const advice = isDelegated
        ? `${ownStep} site operator or an administrator can take the next step.`
        : nextStep;
      return createAlert("warning", ...localizeTimes(`${message} ${advice}`));
    });
    const actions =
      robot.status === "revoked"
        ? { reinstate: "Reinstate…" }
        : { revoke: "Revoke…", admit: "Admit to zones…" };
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
        "Last report": report ? `${Math.round(report.age_ms / 1000)} s ago` : "none",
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
        createPermissionNote(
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
  },
});

/** @param {Schemas["Labels"]} labels */
export const formatLabels = (labels) =>
  Object.entries(labels)
    .map((pair) => pair.join("="))
    .join("; ");
