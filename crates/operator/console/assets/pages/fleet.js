// The fleet page and the page of one site.

/** @import { Schemas } from "../api.js" */
/** @import { PageFactory } from "../app.js" */
import { callApi, formatQuery, getOverview } from "../api.js";
import { isHealthUnknown } from "../banners.js";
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

/** The content of these pages causes no request to a replica or a gateway. */
const REFRESH_INTERVAL_MS = 1000;

/** @type {PageFactory} */
export const createFleetPage = () => ({
  title: "Fleet",
  loadFooter: createRecentChangeLoader(),
  refreshIntervalMs: REFRESH_INTERVAL_MS,
  async loadContent() {
    const overview = await getOverview();
    const { health, sites } = overview;
    const replicaStatistics = {
      "Replicas ready": isHealthUnknown(health)
        ? "unknown"
        : `${health.ready_count} of ${health.replicas.length}`,
      "Failures tolerable": isHealthUnknown(health) ? "unknown" : health.tolerable_failure_count,
    };
    if (overview.sites_time_ms === null)
      return [
        createAlert("warning", "Sites and robots are unknown until a quorum of replicas answers."),
        createStatistics(replicaStatistics),
      ];
    const samples = await getHistory("");
    const isStale = overview.read_error !== null;
    const revokedCount = sites.reduce((sum, site) => sum + site.revoked_count, 0);
    return [
      createRegistryAge(overview),
      createStatistics({
        ...getModeStatistics(samples, ""),
        Revoked: dimIfStale(isStale, createLink("robots?status=revoked", revokedCount)),
        ...replicaStatistics,
      }),
      createSection(
        "Sites",
        createSiteTable(overview, isStale),
        createNote(
          "Robots report their own mode. Slowed means in conservative mode, and silent means no recent report. " +
            "A mode is unknown if a gateway does not answer, or if a revoked robot does not report.",
        ),
      ),
      createModePlot(samples),
    ];
  },
});

/** @type {PageFactory} */
export const createSitePage = ({ key: site }) => ({
  title: `Site ${site}`,
  refreshIntervalMs: REFRESH_INTERVAL_MS,
  async loadContent() {
    /** @type {Schemas["Zone"][]} */
    const zones = await callApi(`/sites/${encodeURIComponent(site)}/zones`);
    const [overview, samples] = await Promise.all([getOverview(), getHistory(site)]);
    const zoneTable = createTable(
      zones,
      {
        Zone: (zone) => createLink(`robots?${formatQuery({ site, zone: zone.name })}`, zone.name),
        ...MODE_COLUMNS,
      },
      "The site has no zones.",
    );
    const gatewayTable = createTable(
      overview.sites.find(({ name }) => name === site)?.gateways ?? [],
      {
        Address: (gateway) => gateway.address,
        State: (gateway) => (overview.is_key_refused ? createBadge("unknown") : createGatewayBadge(gateway)),
        "Site version": (gateway) => gateway.site_version,
        Problem: (gateway) => gateway.error,
      },
      "The operator configuration lists no gateway for this site, so modes are unknown.",
    );
    const zoneSection = createSection("Robots admitted to each zone", zoneTable);
    zoneSection.classList.toggle("stale", overview.read_error !== null);
    return [
      createRegistryAge(overview),
      createStatistics(getModeStatistics(samples, site)),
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

/** @type {(site: string) => Promise<Schemas["Sample"][]>} */
const getHistory = (site) => callApi(`/history?${formatQuery({ site })}`);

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

/** @param {Schemas["Overview"]} overview */
function createRegistryAge({ read_error: readError, sites_time_ms: timeMs }) {
  const problem = "No quorum confirms it. Motion modes come from the gateways.";
  return createElement("div", {}, readError && timeMs ? createStaleAlert(timeMs, problem) : "");
}

/**
 * @param {Schemas["Overview"]} overview
 * @param {boolean} isStale
 */
function createSiteTable({ sites, is_key_refused: isKeyRefused }, isStale) {
  return createTable(
    sites,
    {
      Site: (site) => createLink(`fleet/${encodeURIComponent(site.name)}`, site.name),
      Verdict: (site) => createVerdict(site, isKeyRefused),
      Modes: MODE_COLUMNS.Modes,
      Active: (site) => dimIfStale(isStale, site.active_count),
      Revoked: (site) => dimIfStale(isStale, site.revoked_count),
      "Gateways reachable": ({ gateways }) =>
        isKeyRefused
          ? "unknown"
          : `${gateways.filter((gateway) => gateway.has_reports).length} of ${gateways.length}`,
    },
    "There are no sites. Create one with `qlease site create`.",
  );
}
