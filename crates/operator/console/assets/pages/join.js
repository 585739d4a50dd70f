// Join tokens, and the approval of the robots that hold one.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, getOverview } from "../api.js";
import { ApprovalLog } from "../approval.js";
import {
  addCell,
  createCellColumn,
  createCellWarnings,
  createDatedCellLink,
  getCellState,
  joinCellNames,
  splitCells,
} from "../cells.js";
import {
  createAlert,
  createBadge,
  createButton,
  createElement,
  createErrorAlert,
  createLink,
  createNote,
  createRow,
  createSection,
  createTable,
  createTime,
  formatCount,
} from "../dom.js";
import {
  createEndField,
  createField,
  createForm,
  createNameInput,
  createSelect,
  showConfirmation,
} from "../form.js";
import { createPermissionNote } from "../permissions.js";
import { requestRefresh } from "../refresh.js";
import { createSelectionTable, SelectionState } from "../selection.js";

const LISTED_ROBOT_COUNT_MAX = 10_000;
const SECONDS_PER_DAY = 86_400;
/** Each refresh reads every request from each gateway over the site's uplink, so a long list is read less often. */
const LONG_LIST = { robotCount: 500, refreshIntervalMs: 10_000 };
/** How long the console waits for a gateway's list of requests. */
const GATEWAY_TIMEOUT_MS = 5000;

/** @type {PageFactory} */
export const createTokenListPage = () => ({
  title: "Add robots",
  async loadControls() {
    const overview = await getOverview();
    return (
      createPermissionNote(overview, { addition: "create join tokens or approve robots" }) ||
      createTokenForm(
        overview.sites.filter((site) => site.is_in_role && getCellState(overview, site.cell).can_add_trust),
      )
    );
  },
  async loadContent() {
    const { answering, silent } = splitCells(await getOverview());
    /** @type {Schemas["JoinToken"][]} */
    const tokens = await callApi(addCell("/join-tokens", joinCellNames(answering)));
    // The oldest is first, so that a new token moves no link.
    const offers = tokens.map(createDownloadOffer).filter(Boolean).reverse();
    return [
      createElement("div", { role: "status" }, ...offers),
      createSection(
        "Join tokens",
        ...createCellWarnings("The tokens of these cells are not listed", silent.map(createDatedCellLink)),
        createTokenTable(tokens),
      ),
    ];
  },
});

/** @type {PageFactory} */
export const createTokenPage = ({ key, parameters }) => new TokenPage(key, parameters.cell);

class TokenPage {
  /** @type {number | undefined} */
  refreshIntervalMs;
  expectedDelayMs = GATEWAY_TIMEOUT_MS;
  fileInput = createElement("input", { type: "file" });
  fileField = createElement(
    "section",
    { hidden: true },
    createField("Token file, if another operator created this token", this.fileInput),
  );
  skipInput = createElement("input", { type: "checkbox" });
  skipField = createElement(
    "section",
    { hidden: true },
    createElement(
      "label",
      { className: "row" },
      this.skipInput,
      "Approve although a cell does not answer. A robot may be active or revoked there.",
    ),
  );
  approvals = new ApprovalLog();
  selection = new SelectionState();

  /**
   * @param {string} id
   * @param {string | undefined} cell
   */
  constructor(id, cell) {
    this.id = id;
    this.cell = cell;
    this.title = `Join token ${id}`;
    this.fileInput.addEventListener("change", requestRefresh);
  }

  loadControls = async () => createElement("div", {}, this.fileField, this.skipField, this.approvals.element);

  async loadContent() {
    await this.approvals.resolveOutcomes();
    /** @type {[Schemas["Overview"], Schemas["JoinToken"][]]} */
    const [overview, tokens] = await Promise.all([
      getOverview(),
      callApi(addCell("/join-tokens", this.cell)),
    ]);
    const token = tokens.find(({ id }) => id === this.id);
    if (!token) throw new Error("No join token has this ID.");
    const permissionNote = createPermissionNote(
      overview,
      { addition: "approve robots or revoke this token" },
      token.site,
      token.cell,
    );
    this.skipField.hidden =
      Boolean(permissionNote) ||
      !overview.cells.some(({ name, read_error: error }) => error && name && name !== token.cell);
    if (this.skipField.hidden) this.skipInput.checked = false;
    const summary = createSection(
      "Terms",
      createTokenTable([token]),
      createDownloadOffer(token),
      permissionNote || this.createRevocationControl(token),
    );
    if (permissionNote) return [summary];
    try {
      /** @type {Schemas["WaitingList"]} */
      const list = await this.approvals.reloadList(async () =>
        this.callTokenApi("waiting", { token_file: await this.readFile() }),
      );
      this.refreshIntervalMs =
        list.robots.length > LONG_LIST.robotCount ? LONG_LIST.refreshIntervalMs : undefined;
      return [summary, ...createWaitingList(list, this.selection, this.approveRobots, this.approvals.isBusy)];
    } catch (error) {
      // A leaked token must remain revocable without its file or a gateway.
      this.fileField.hidden = false;
      return [createErrorAlert(error), summary];
    }
  }

  readFile = async () => this.fileInput.files?.[0]?.text();

  /** @type {<T>(action: string, body: object) => Promise<T>} */
  callTokenApi = (action, body) =>
    callApi(addCell(`/join-tokens/${encodeURIComponent(this.id)}/${action}`, this.cell), body);

  /** @param {Schemas["WaitingRobot"][]} selection */
  approveRobots = (selection) => {
    const robots = selection.map(({ id, key_hash }) => ({ id, key_hash }));
    return this.approvals.approveRobots(
      robots.map(({ id }) => id),
      async () =>
        this.callTokenApi("approve", {
          robots,
          token_file: await this.readFile(),
          skip_unreachable_cells: this.skipInput.checked,
        }),
    );
  };

  /** @param {Schemas["JoinToken"]} token */
  createRevocationControl({ state }) {
    const revokeToken = async () => {
      await this.callTokenApi("revoke", {});
      this.approvals.removeResults(({ report }) => !report?.unknown_count);
      this.approvals.element.append(
        createAlert("success", "The token is revoked. The robots that it enrolled stay."),
      );
      requestRefresh();
    };
    const question = `Revoke token ${this.id}? No more robots can be approved with it. This cannot be undone.`;
    return state === "usable"
      ? createRow(
          createButton("Revoke token…", () => showConfirmation(question, "Revoke the token", revokeToken)),
        )
      : "";
  }
}

/** @param {Schemas["JoinToken"]} token */
function createDownloadOffer({ id, site, state }) {
  const text = sessionStorage.getItem(`join-token/${id}`);
  if (!text || state !== "usable") return "";
  const href = `data:application/octet-stream,${encodeURIComponent(text)}`;
  return createAlert(
    "success",
    `Token ${id} for site ${site}: `,
    createElement("a", { href, download: `${id}.token` }, "Download the token file"),
    " before you close this tab. On each robot, run ",
    createElement("code", {}, `qlease-agent join ID --token-file ${id}.token`),
  );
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
    createEndField("Grants end", "until", {}),
  ];
  const form = createForm(fields, createElement("button", {}, "Create token"), async (values) => {
    /** @type {Schemas["CreatedToken"]} */
    const { id, token_file: text } = await callApi(
      addCell("/join-tokens", sites[siteSelect.selectedIndex]?.cell),
      {
        site: values.site,
        zones: [...zoneSelect.selectedOptions].map((option) => option.value),
        labels: values.labels,
        count: Number(values.count),
        lifetime_s: Number(values.days) * SECONDS_PER_DAY,
        until: values.until.trim() || undefined,
      },
    );
    sessionStorage.setItem(`join-token/${id}`, text);
    requestRefresh();
  });
  return createSection("New join token", form);
}

/** @param {Schemas["JoinToken"][]} tokens */
const createTokenTable = (tokens) =>
  createTable(
    tokens,
    {
      Token: ({ id, cell }) => createLink(addCell(`join/${id}`, cell), id),
      State: ({ state }) => createBadge(state, state === "usable" ? "success" : "neutral"),
      ...createCellColumn(tokens),
      Site: (token) => token.site,
      Zones: (token) => token.zones.join(", ") || null,
      Labels: (token) =>
        Object.entries(token.labels)
          .map((pair) => pair.join("="))
          .join("; ") || null,
      Used: (token) => `${token.used_count.toLocaleString()} of ${token.count.toLocaleString()}`,
      Expires: (token) => createTime(token.expires_at),
      ...(tokens.some(({ until }) => until) && {
        "Grants end": ({ until }) => (until ? createTime(until) : null),
      }),
    },
    "There is no join token.",
  );

/**
 * @param {Schemas["WaitingList"]} list
 * @param {SelectionState} selection
 * @param {(robots: Schemas["WaitingRobot"][]) => Promise<void>} approveRobots
 * @param {(id: string) => boolean} isBusy
 */
function createWaitingList({ token, robots, warnings }, selection, approveRobots, isBusy) {
  const isUsable = token.state === "usable";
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
    createElement("div", {}, ...warnings.map((warning) => createAlert("warning", warning))),
    createSection(
      "Conflicts",
      createTable(
        conflicts,
        {
          ...columns,
          Problem: (robot) => robot.problem?.replace("approve ID=KEY_HASH", "choose that key") ?? null,
          Action: (robot) =>
            robot.is_approvable
              ? createForm(
                  [],
                  createElement("button", { disabled: !isUsable || isBusy(robot.id) }, "Choose this key"),
                  () => approveRobots([robot]),
                )
              : null,
        },
        "No request conflicts with another or with an enrolled robot.",
      ),
    ),
    createSection(
      "Waiting robots",
      isUsable && ready.length > 0
        ? createSelectionTable(ready, columns, selection, {
            formatLabel: (robotCount) => `Approve ${robotCount}`,
            isBusy: (robot) => isBusy(robot.id),
            submitSelection: approveRobots,
          })
        : createTable(ready, columns, "No robot waits with this token."),
      createNote(
        unlistedCount > 0 ? `${formatCount(unlistedCount, "more robot")} will be listed after these.` : "",
      ),
    ),
  ];
}
