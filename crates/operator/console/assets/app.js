// Routing and periodic refresh. A route has the form #/SECTION/KEY?PARAMETERS.

/** @import { Schemas } from "./api.js" */
import { callApi, getOverview, storeToken } from "./api.js";
import { createBanners } from "./banners.js";
import { createAlert, createElement, createNote, createTime, updateChildren } from "./dom.js";
import { createChangePage } from "./pages/change.js";
import { createDecisionListPage, createDecisionPage } from "./pages/decisions.js";
import { createFleetPage, createSitePage } from "./pages/fleet.js";
import { createTokenListPage, createTokenPage } from "./pages/join.js";
import { createOperationPage } from "./pages/operation.js";
import { createReplicaListPage } from "./pages/replicas.js";
import { createRobotListPage, createRobotPage } from "./pages/robots.js";
import { createStaleAlert, refreshPeriodically } from "./refresh.js";

/**
 * @typedef {object} Page
 * @property {string} title
 * @property {() => Promise<Node>} [loadControls] Loaded once, so that a refresh keeps the user's input.
 * @property {() => Promise<Node[]>} [loadContent] Reloaded periodically.
 * @property {number} [refreshIntervalMs]
 */
/** @typedef {(route: { key: string, parameters: Record<string, string> }) => Page} PageFactory */

const REFRESH_INTERVAL_MS = 2000;

/** @type {Record<string, PageFactory[]>} The pages of each section, without and with a key. */
const SECTIONS = {
  fleet: [createFleetPage, createSitePage],
  robots: [createRobotListPage, createRobotPage],
  change: [createChangePage, createOperationPage],
  join: [createTokenListPage, createTokenPage],
  replicas: [createReplicaListPage],
  decisions: [createDecisionListPage, createDecisionPage],
};

/** @param {string} selector */
const getElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

async function showRoute() {
  storeToken();
  const [path, query] = location.hash.split("?");
  const [, section = "fleet", key = ""] = path.split("/").map(decodeURIComponent);
  const createPage = SECTIONS[section]?.[key ? 1 : 0] ?? createFleetPage;
  const page = createPage({ key, parameters: Object.fromEntries(new URLSearchParams(query)) });
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${section}` ? "page" : null;
  }
  const alert = createElement("div", { role: "alert" });
  const [controls, content, age] = [createElement("div", {}), createElement("div", {}), createNote("")];
  getElement("main").replaceChildren(createElement("h1", {}, page.title), alert, controls, content, age);
  const loadPage = async () => {
    if (page.loadControls && !controls.hasChildNodes()) controls.append(await page.loadControls());
    if (page.loadContent) updateChildren(content, await page.loadContent());
  };
  // The next navigation disconnects `content`, which ends the refresh.
  await refreshPeriodically(
    content,
    page.refreshIntervalMs ?? REFRESH_INTERVAL_MS,
    loadPage,
    (loadTimeMs, problem) => {
      content.classList.toggle("stale", problem !== null);
      const hasData = loadTimeMs !== null && page.loadContent;
      if (hasData)
        updateChildren(age, [new Text("Updated "), createTime(new Date(loadTimeMs).toISOString())]);
      if (problem === null) updateChildren(alert, []);
      else
        updateChildren(alert, [
          hasData ? createStaleAlert(loadTimeMs, problem) : createAlert("error", problem),
        ]);
    },
  );
}

function refreshHeader() {
  const [operatorLabel, banners] = [getElement("#operator"), getElement("#cluster-alert")];
  const loadHeader = async () => {
    const overview = await getOverview();
    updateChildren(banners, createBanners(overview));
    if (!operatorLabel.textContent && !overview.read_error) {
      /** @type {Schemas["Operator"]} */
      const operator = await callApi("/operator");
      operatorLabel.textContent = `${operator.name} (${operator.role})`;
    }
  };
  return refreshPeriodically(banners, REFRESH_INTERVAL_MS, loadHeader, (_, problem) => {
    if (problem !== null)
      updateChildren(banners, [createAlert("error", `This page is not being updated. ${problem}`)]);
  });
}

addEventListener("hashchange", showRoute);
showRoute();
refreshHeader();
