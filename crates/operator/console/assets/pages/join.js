// Join tokens, and the approval of the robots that hold one.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, getOverview } from "../api.js";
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
import { createField, createForm, createNameInput, createSelect } from "../form.js";

const LISTED_ROBOT_COUNT_MAX = 10_000;
const SECONDS_PER_DAY = 86_400;
/** Each refresh reads every request from each gateway, over the site's uplink. */
const REFRESH_INTERVAL_MS = 10_000;

/** @type {PageFactory} */
export const createTokenListPage = () => ({
  title: "Add robots",
  loadControls: async () => createTokenForm((await getOverview()).sites),
  loadContent: async () => [createSection("Join tokens", createTokenTable(await callApi("/join-tokens")))],
});

/** @type {PageFactory} */
export function createTokenPage({ key }) {
  const fileInput = createElement("input", { type: "file" });
  const result = createElement("div", { role: "status" });
  /** @type {<T>(action: string, body?: object) => Promise<T>} */
  const callTokenApi = async (action, body) =>
    callApi(`/join-tokens/${encodeURIComponent(key)}/${action}`, {
      token_file: await fileInput.files?.[0]?.text(),
      ...body,
    });
  const revokeToken = async () => {
    await callTokenApi("revoke");
    result.replaceChildren(createAlert("success", "The token is revoked. The robots that it enrolled stay."));
  };
  /** @param {Schemas["WaitingRobot"][]} selection */
  const approveRobots = async (selection) => {
    const robots = selection.map(({ id, key_hash }) => ({ id, key_hash }));
    result.replaceChildren(...createReport(await callTokenApi("approve", { robots })));
  };
  return {
    title: `Join token ${key}`,
    refreshIntervalMs: REFRESH_INTERVAL_MS,
    loadControls: async () =>
      createElement(
        "div",
        {},
        createRow(
          createField("Token file, if another operator created it", fileInput),
          createForm([], createElement("button", {}, "Revoke token"), revokeToken),
        ),
        result,
      ),
    loadContent: async () => createWaitingList(await callTokenApi("waiting"), approveRobots),
  };
}

/** @param {Schemas["Site"][]} sites */
function createTokenForm(sites) {
  const siteSelect = createSelect(
    "site",
    sites.map(({ name }) => [name, name]),
  );
  const zoneSelect = createElement("select", { multiple: true });
  const updateZones = () =>
    zoneSelect.replaceChildren(
      ...(sites[siteSelect.selectedIndex]?.zone_names ?? []).map((name) => new Option(name, name)),
    );
  siteSelect.addEventListener("change", updateZones);
  updateZones();
  const fields = [
    createField("Site", siteSelect),
    createField("Zones", zoneSelect),
    createField("Labels", createNameInput("labels", {}, "key=value;…")),
    createField(
      "Most robots",
      createElement("input", { name: "count", type: "number", min: 1, required: true }),
    ),
    createField("Days valid", createElement("input", { name: "days", type: "number", min: 1, value: 7 })),
  ];
  const result = createElement("div", { role: "status" });
  const form = createForm(fields, createElement("button", {}, "Create token"), async (values) => {
    /** @type {Schemas["CreatedToken"]} */
    const { id, token_file: text } = await callApi("/join-tokens", {
      site: values.site,
      zones: [...zoneSelect.selectedOptions].map((option) => option.value),
      labels: values.labels,
      count: Number(values.count),
      lifetime_s: Number(values.days) * SECONDS_PER_DAY,
    });
    const link = createElement(
      "a",
      { href: URL.createObjectURL(new Blob([text])), download: `${id}.token` },
      "Download the token file",
    );
    const command = createElement("code", {}, `qlease-agent join ID --token-file ${id}.token`);
    result.replaceChildren(
      createAlert("success", link, " now; it is offered only once. On each robot, run ", command),
    );
  });
  return createSection("New join token", form, result);
}

/** @param {Schemas["JoinToken"][]} tokens */
const createTokenTable = (tokens) =>
  createTable(
    tokens,
    {
      Token: ({ id }) => createLink(`join/${id}`, id),
      State: ({ state }) => createBadge(state, state === "usable" ? "success" : "neutral"),
      Site: (token) => token.site,
      Zones: (token) => token.zones.join(", ") || null,
      Labels: (token) =>
        Object.entries(token.labels)
          .map((pair) => pair.join("="))
          .join("; ") || null,
      Used: (token) => `${token.used_count.toLocaleString()} of ${token.count.toLocaleString()}`,
      Expires: (token) => createTime(token.expires_at),
    },
    "There is no join token.",
  );

/**
 * @param {Schemas["WaitingList"]} list
 * @param {(robots: Schemas["WaitingRobot"][]) => Promise<void>} approveRobots
 */
function createWaitingList({ token, robots, warnings }, approveRobots) {
  /** @type {(selection: Schemas["WaitingRobot"][], text: string) => HTMLElement} */
  const createApprovalForm = (selection, text) =>
    createForm(
      [],
      createElement("button", { disabled: token.state !== "usable" || selection.length === 0 }, text),
      () => approveRobots(selection),
    );
  /** @type {Record<string, (robot: Schemas["WaitingRobot"]) => Node | string>} */
  const columns = {
    Robot: (robot) => robot.id,
    "Key hash": (robot) =>
      createElement("code", { title: robot.key_hash }, `${robot.key_hash.slice(0, 32)}…`),
  };
  const [ready, conflicts] = [false, true].map((hasProblem) =>
    robots.filter((robot) => Boolean(robot.problem) === hasProblem).slice(0, LISTED_ROBOT_COUNT_MAX),
  );
  const unlistedCount = robots.length - ready.length - conflicts.length;
  return [
    createTokenTable([token]),
    createElement("div", {}, ...warnings.map((warning) => createAlert("warning", warning))),
    createSection(
      "Conflicts",
      createTable(
        conflicts,
        {
          ...columns,
          Problem: (robot) => robot.problem,
          Action: (robot) => createApprovalForm([robot], "Choose this key"),
        },
        "No request conflicts with another or with an enrolled robot.",
      ),
    ),
    createSection(
      "Waiting robots",
      createApprovalForm(ready, `Approve ${formatCount(ready.length, "robot")}`),
      createTable(ready, columns, "No robot waits with this token."),
      createNote(
        unlistedCount > 0 ? `${formatCount(unlistedCount, "more robot")} will be listed after these.` : "",
      ),
    ),
  ];
}

/** @param {Schemas["Report"]} report */
function createReport(report) {
  const errors = [
    ...report.decisions.flatMap(({ error }) => error ?? []),
    ...report.not_applied.map(({ id, message }) => `${id}: ${message}`),
    ...report.entries.flatMap(({ id, error }) => (error ? `${id}: ${error}` : [])),
  ];
  const summary = `The enrolment of ${formatCount(report.applied_count, "robot")} is acknowledged.`;
  if (errors.length === 0) return [createAlert("success", summary)];
  return [createAlert("error", summary), createTable(errors, { "Not acknowledged": (error) => error }, "")];
}
