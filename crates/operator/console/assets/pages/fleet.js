// The fleet page and the page of one site.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, formatQuery, getOverview } from "../api.js";
import {
  addCell,
  createCellColumn,
  createCellLink,
  createCellWarnings,
  createDatedCellLink,
  createSiteLink,
  findSite,
  getCellState,
  hasCellNames,
} from "../cells.js";
import {
  createAlert,
  createBadge,
  createElement,
  createLink,
  createNote,
  createSection,
  createStatistics,
  createTable,
} from "../dom.js";
import { createModePlot, formatModeCount, MODE_COLUMNS, MODE_NAMES, MODES } from "../plot.js";
import { createStaleAlert, dimIfStale } from "../refresh.js";
import { createVerdict } from "../verdict.js";
import { createRecentChangeLoader } from "./audit.js";
import { createCellTable, formatReadyCount, formatTolerance } from "./replicas.js";
import { loadLimitedTime } from "./settings.js";

/** The content of these pages causes no request to a replica or a gateway. */
const REFRESH_INTERVAL_MS = 1000;

/** @type {PageFactory} */
export const createFleetPage = () => ({
  title: "Fleet",
  loadFooter: createRecentChangeLoader(),
  refreshIntervalMs: REFRESH_INTERVAL_MS,
  async loadContent() {
    const overview = await getOverview();
    const { cells, sites } = overview;
    const silentCells = cells.filter((cell) => cell.read_error !== null);
    /** @type {Record<string, string | number>} */
    const replicaStatistics = hasCellNames(overview)
      ? { "Cells answering": `${cells.length - silentCells.length} of ${cells.length}` }
      : { "Replicas ready": formatReadyCount(cells[0]), "Failures tolerable": formatTolerance(cells[0]) };
    const cellSections = hasCellNames(overview) ? [createSection("Cells", createCellTable(cells))] : [];
    if (overview.sites_time_ms === null)
      return [
        createAlert("warning", "Sites and robots are unknown until a quorum of replicas answers."),
        createStatistics(replicaStatistics),
        ...cellSections,
      ];
    const samples = await getHistory("");
    const isStale = overview.read_error !== null;
    const revokedCount = sites.reduce((sum, site) => sum + site.revoked_count, 0);
    return [
      hasCellNames(overview)
        ? createElement(
            "div",
            {},
            ...createCellWarnings(
              "No quorum confirms the figures of these cells",
              silentCells.map(createDatedCellLink),
            ),
          )
        : createRegistryAge(overview),
      createStatistics({
        ...getModeStatistics(samples, ""),
        Revoked: dimIfStale(isStale, createLink("robots?status=revoked", revokedCount)),
        ...replicaStatistics,
      }),
      createSection(
        "Sites",
        createSiteTable(overview),
        createNote(
          "Robots report their own mode. Slowed means in conservative mode, and silent means no recent report. " +
            "A mode is unknown if a gateway does not answer, or if a revoked robot does not report.",
        ),
      ),
      createModePlot(samples),
      ...cellSections,
    ];
  },
});

/** @type {PageFactory} */
export const createSitePage = ({ key: site, parameters: { cell: cellName } }) => ({
  title: `Site ${site}`,
  loadFooter: () => loadLimitedTime(site, cellName),
  refreshIntervalMs: REFRESH_INTERVAL_MS,
  async loadContent() {
    /** @type {Schemas["Zone"][]} */
    const zones = await callApi(addCell(`/sites/${encodeURIComponent(site)}/zones`, cellName));
    const [overview, samples] = await Promise.all([getOverview(), getHistory(site, cellName)]);
    const summary = findSite(overview, site, cellName);
    const cell = getCellState(overview, summary?.cell);
    const zoneTable = createTable(
      zones,
      {
        Zone: (zone) => createLink(`robots?${formatQuery({ site, zone: zone.name })}`, zone.name),
        ...MODE_COLUMNS,
      },
      "The site has no zones.",
    );
    const gatewayTable = createTable(
      summary?.gateways ?? [],
      {
        Address: (gateway) => gateway.address,
        State: (gateway) => (cell.is_key_refused ? createBadge("unknown") : createGatewayBadge(gateway)),
        "Site version": (gateway) => gateway.site_version,
        Problem: (gateway) => gateway.error,
      },
      "The operator configuration lists no gateway for this site, so modes are unknown.",
    );
    const zoneSection = createSection("Robots admitted to each zone", zoneTable);
    zoneSection.classList.toggle("stale", cell.read_error !== null);
    return [
      createRegistryAge(cell),
      createStatistics({
        ...getModeStatistics(samples, site),
        ...(summary?.cell && { Cell: createCellLink(summary.cell) }),
      }),
      createModePlot(samples),
      zoneSection,
      createSection("Gateways", gatewayTable),
    ];
  },
});

/** @param {Schemas["Site"]["gateways"][number]} gateway */
function createGatewayBadge({ has_reports: hasReports, error }) {
  if (!hasReports) return createBadge("unreachable", "error");
  return error ? createBadge("partly reachable", "warning") : createBadge("reachable", "success");
}

/** @type {(site: string, cell?: string) => Promise<Schemas["Sample"][]>} */
const getHistory = (site, cell = "") => callApi(`/history?${formatQuery({ site, cell })}`);

/**
 * @param {Schemas["Sample"][]} samples
 * @param {string} site
 */
function getModeStatistics(samples, site) {
  const { modes } = samples[samples.length - 1];
  return Object.fromEntries(
    MODES.filter((mode) => modes[mode] > 0 || !["not_enforcing", "unknown"].includes(mode)).map((mode) => [
      MODE_NAMES[mode],
      createLink(`robots?${formatQuery({ site, mode })}`, formatModeCount(modes, mode)),
    ]),
  );
}

/** @param {Schemas["Overview"] | Schemas["Cell"]} state */
function createRegistryAge({ read_error: readError, sites_time_ms: timeMs }) {
  const problem = "No quorum confirms it. Motion modes come from the gateways.";
  return createElement("div", {}, readError && timeMs ? createStaleAlert(timeMs, problem) : "");
}

/** @param {Schemas["Overview"]} overview */
function createSiteTable(overview) {
  /** @param {Schemas["Site"]} site */
  const getCell = (site) => getCellState(overview, site.cell);
  return createTable(
    overview.sites,
    {
      Site: (site) => createSiteLink(site),
      ...createCellColumn(overview.sites),
      Verdict: (site) => createVerdict(site, getCell(site).is_key_refused),
      Modes: MODE_COLUMNS.Modes,
      Active: (site) => dimIfStale(getCell(site).read_error !== null, site.active_count),
      Revoked: (site) => dimIfStale(getCell(site).read_error !== null, site.revoked_count),
      "Gateways reachable": (site) =>
        getCell(site).is_key_refused
          ? "unknown"
          : `${site.gateways.filter((gateway) => gateway.has_reports).length} of ${site.gateways.length}`,
    },
    "There are no sites. Create one with `qlease site create`.",
  );
}
