// A site's live floor plan, on which the operator selects robots to revoke.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
/** @import { Marker } from "../floor-canvas.js" */
import { callApi, getOverview } from "../api.js";
import { addCell, findSite } from "../cells.js";
import {
  createAlert,
  createButton,
  createButtonLink,
  createElement,
  createLink,
  createNote,
  createRow,
  createSection,
  formatCount,
} from "../dom.js";
import { formatLiteralIds, getDraft, openPreview, saveDraft } from "../draft.js";
import { FloorCanvas, ROBOT_KINDS, ZOOM_FACTOR } from "../floor-canvas.js";
import { createField, createForm, createNameInput, createSelect } from "../form.js";
import { createPagedTable } from "../paging.js";
import { createPermissionNote, getPermissions } from "../permissions.js";
import { updateChildren } from "../update.js";

/** The console waits this long for a gateway that does not answer. */
const GATEWAY_TIMEOUT_MS = 3500;

/** @type {PageFactory} Without a key, the page shows the first site. */
export function createFloorPage({ key, parameters }) {
  /** @type {FloorPlan} */
  let plan;
  return {
    title: "Floor plan",
    refreshIntervalMs: 1000,
    expectedDelayMs: GATEWAY_TIMEOUT_MS,
    async loadControls() {
      const overview = await getOverview();
      const site = key || overview.sites[0]?.name;
      if (!site) throw new Error(overview.read_error ?? "There are no sites.");
      plan = new FloorPlan(site, parameters.cell ?? findSite(overview, site)?.cell, overview);
      return plan.element;
    },
    loadContent: () => plan.loadPositions(),
  };
}

class FloorPlan {
  /** The history entry keeps the selection, so Back and Reload restore it. */
  #selectedIds = new Set(getDraft()?.floor_selection?.split("\n").filter(Boolean));
  #canvas = new FloorCanvas(this.#selectedIds, (ids, isSelected) => this.#selectRobots(ids, isSelected));
  #floorSelect = createSelect("floor", []);
  #legend = createElement("div", { className: "row legend" });
  #alerts = createElement("div", {});
  #selectionTable = createElement("div", {});
  #tablePosition = { offset: 0 };
  #revokeButton = createElement("button", {});
  /** @type {Schemas["Floor"][]} */
  #floors = [];
  /** @type {number | undefined} The site version at which `#floors` was read. */
  #mapVersion;
  /** @type {Schemas["Positions"]} */
  #positions = { groups: [], unmatched: [], unlocated_count: 0, warnings: [] };
  #site;
  #cell;

  /**
   * @param {string} site
   * @param {string | undefined} cell
   * @param {Schemas["Overview"]} overview
   */
  constructor(site, cell, overview) {
    this.#site = site;
    this.#cell = cell;
    const canvas = this.#canvas;
    const siteSelect = createSelect(
      "site",
      overview.sites.map(({ name, cell }) => [
        addCell(encodeURIComponent(name), cell),
        cell ? `${name} (cell ${cell})` : name,
      ]),
      addCell(encodeURIComponent(site), cell),
    );
    siteSelect.addEventListener("change", () => {
      location.hash = `#/floor/${siteSelect.value}`;
    });
    this.#floorSelect.addEventListener("change", () => {
      canvas.resetView();
      this.#showFloor();
    });
    const toolbar = createRow(
      createField("Site", siteSelect),
      createField("Floor", this.#floorSelect),
      createButton("+", () => canvas.zoomView(ZOOM_FACTOR), "Zoom in"),
      createButton("−", () => canvas.zoomView(1 / ZOOM_FACTOR), "Zoom out"),
      createButton("Fit", () => canvas.resetView()),
      createButton("Select all in view", () => canvas.selectVisibleRobots()),
      createButton("Select none", () => this.#selectRobots([...this.#selectedIds], false)),
      getPermissions(overview, site, cell).canRemoveTrust
        ? createForm([], this.#revokeButton, () =>
            openPreview({ action: "revoke", ...formatLiteralIds([...this.#selectedIds]) }),
          )
        : createPermissionNote(overview, { removal: `revoke robots of ${site}` }, site, cell),
    );
    const idForm = createForm(
      [createField("Robot ID", createNameInput("id", {}))],
      createElement("button", { className: "secondary" }, "Select"),
      ({ id }) => {
        if (!this.#positions.groups.some((group) => group.ids.includes(id)))
          throw new Error(`No robot "${id}" has a position in ${site}.`);
        this.#selectRobots([id], true);
      },
    );
    const note = createNote(
      "Positions, modes and detections are unverified reports from the gateways. The zones and who is " +
        "revoked come from the replicas. A hollow marker is a last known position. " +
        "Click or drag to select, Shift-drag to move, and Ctrl-scroll to zoom.",
    );
    this.element = createElement(
      "div",
      { className: "floor-plan" },
      this.#alerts,
      createElement("section", {}, toolbar, canvas.element, this.#legend, note),
      createSection("Selected robots", idForm, this.#selectionTable),
    );
    this.#showSelection();
  }

  /** Redraws the plan, and returns the content below it. */
  async loadPositions() {
    const path = `/sites/${encodeURIComponent(this.#site)}`;
    const overview = await getOverview(this.#cell);
    const version = overview.sites.find(({ name }) => name === this.#site)?.version;
    const warnings = overview.read_error ? ["No quorum confirms the zones and who is revoked."] : [];
    if (version !== this.#mapVersion && !overview.read_error)
      [this.#floors, this.#mapVersion] = [await callApi(addCell(`${path}/floors`, this.#cell)), version];
    this.#positions = await callApi(addCell(`${path}/positions`, this.#cell));
    warnings.push(...this.#positions.warnings.map((warning) => `The plan may be incomplete: ${warning}.`));
    updateChildren(
      this.#alerts,
      warnings.map((warning) => createAlert("warning", warning)),
    );
    this.#updateFloorOptions();
    this.#showFloor();
    const { unlocated_count: unlocatedCount } = this.#positions;
    const notes = [
      this.#mapVersion !== undefined && this.#floors.length === 0
        ? "The site has no map. Add one with `qlease site set-map`."
        : "",
      unlocatedCount > 0
        ? `Not shown: ${formatCount(unlocatedCount, "robot")} without a reported position. A robot reports one while it calls check_detections.`
        : "",
    ];
    const listLink = createButtonLink(`robots?site=${encodeURIComponent(this.#site)}`, "List the robots");
    return [...notes.filter(Boolean).map(createNote), createRow(listLink)];
  }

  /** Lists the floors of the map, and then the other frames that robots name. */
  #updateFloorOptions() {
    const names = new Map(this.#floors.map((floor) => [floor.map_tag, floor.map_id]));
    for (const { map_tag: tag } of this.#positions.groups)
      if (!names.has(tag)) names.set(tag, `Unmapped floor ${tag.toString(16)}`);
    const select = this.#floorSelect;
    const options = [...names].map(
      ([tag, name]) => new Option(name, String(tag), false, String(tag) === select.value),
    );
    const isUnchanged =
      options.length === select.length &&
      options.every((option, index) => option.isEqualNode(select.options[index]));
    if (!isUnchanged) select.replaceChildren(...options);
  }

  #showFloor() {
    /** @param {{ map_tag: number }} item */
    const isOnFloor = (item) => String(item.map_tag) === this.#floorSelect.value;
    /** @type {Marker[]} */
    const robots = this.#positions.groups.filter(isOnFloor).flatMap((group) => {
      const kind = group.is_revoked ? "revoked" : group.mode === "silent" ? "unknown" : group.mode;
      const { positions_mm: positions, is_current: isCurrent, is_proxied: isProxied } = group;
      return group.ids.map((id, index) => ({ id, position: positions[index], kind, isCurrent, isProxied }));
    });
    const unmatched = this.#positions.unmatched.filter(isOnFloor).map((item) => item.position_mm);
    this.#canvas.setScene({ polygons: this.#floors.find(isOnFloor)?.polygons ?? [], robots, unmatched });
    /** @type {(symbol: string, tone: string, text: string) => HTMLElement} */
    const createEntry = (symbol, tone, text) =>
      createElement("span", { className: `badge ${tone}` }, `${symbol} ${text}`);
    const entries = Object.entries(ROBOT_KINDS).map(([kind, { label, symbol, tone }]) => {
      const count = robots.filter((robot) => robot.kind === kind).length;
      return createEntry(symbol, tone, `${count.toLocaleString()} ${label}`);
    });
    const proxiedCount = robots.filter((robot) => robot.isProxied).length;
    if (proxiedCount > 0)
      entries.push(createEntry("□", "unknown", `${proxiedCount.toLocaleString()} proxied`));
    entries.push(createEntry("✕", "error", formatCount(unmatched.length, "unmatched detection")));
    updateChildren(this.#legend, entries);
  }

  /** @type {(ids: string[], isSelected: boolean) => void} */
  #selectRobots(ids, isSelected) {
    for (const id of ids) this.#selectedIds[isSelected ? "add" : "delete"](id);
    saveDraft({ floor_selection: [...this.#selectedIds].join("\n") });
    this.#showSelection();
    this.#canvas.requestDraw();
  }

  #showSelection() {
    const ids = [...this.#selectedIds].sort();
    this.#revokeButton.textContent = `Revoke ${formatCount(ids.length, "robot")}…`;
    this.#revokeButton.disabled = ids.length === 0;
    /** @type {Record<string, (id: string) => Node>} */
    const columns = {
      Robot: (id) => createLink(`robots/${encodeURIComponent(id)}`, id),
      Selection: (id) => createButton("Remove", () => this.#selectRobots([id], false), `Remove ${id}`),
    };
    updateChildren(this.#selectionTable, [
      ids.length > 0 ? createPagedTable(ids, columns, this.#tablePosition) : createNote("None."),
    ]);
  }
}
