// Routing and periodic refresh. A route has the form #/SECTION/KEY?PARAMETERS.

/** @import { Schemas } from "./api.js" */
import { callApi, getOverview, setExpectedSigner, storeToken, submitToken, TokenError } from "./api.js";
import { createBanners } from "./banners.js";
import {
  createAlert,
  createElement,
  createErrorAlert,
  createLink,
  createNote,
  createSection,
  createTime,
} from "./dom.js";
import { createField, createForm, createNameInput } from "./form.js";
import { createAuditPage } from "./pages/audit.js";
import { createChangePage } from "./pages/change.js";
import { createContactPage } from "./pages/contacts.js";
import { createDecisionPage } from "./pages/decision.js";
import { createFleetPage, createSitePage } from "./pages/fleet.js";
import { createFloorPage } from "./pages/floor.js";
import { createTokenListPage, createTokenPage } from "./pages/join.js";
import { createOperationPage } from "./pages/operation.js";
import { createReplicaListPage } from "./pages/replicas.js";
import { createRobotListPage, createRobotPage } from "./pages/robots.js";
import { createOperatorListPage, createOperatorPage, createPolicyPage } from "./pages/settings.js";
import {
  createStaleAlert,
  ExpectedDelayError,
  LateAnswerError,
  refreshPeriodically,
  requestRefresh,
} from "./refresh.js";
import { updateChildren } from "./update.js";

/**
 * @typedef {object} Page
 * @property {string} title
 * @property {() => Promise<Node>} [loadControls] Loaded once, so that a refresh keeps the user's input.
 * @property {() => Promise<Node[]>} [loadContent] Reloaded periodically.
 * @property {() => Promise<Node[]>} [loadFooter] Reloaded separately, so that its failure affects nothing else.
 * @property {number} [refreshIntervalMs]
 * @property {number} [expectedDelayMs] How long `loadContent` may wait for a gateway without being late.
 */
/** @typedef {(route: { key: string, parameters: Record<string, string> }) => Page} PageFactory */

const REFRESH_INTERVAL_MS = 2000;

/** @type {Record<string, PageFactory[]>} The pages of each section, without and with a key. */
const SECTIONS = {
  fleet: [createFleetPage, createSitePage],
  floor: [createFloorPage, createFloorPage],
  robots: [createRobotListPage, createRobotPage],
  contacts: [createRobotListPage, createContactPage],
  change: [createChangePage, createOperationPage],
  join: [createTokenListPage, createTokenPage],
  policy: [createFleetPage, createPolicyPage],
  operators: [createOperatorListPage, createOperatorPage],
  replicas: [createReplicaListPage],
  decisions: [createAuditPage, createDecisionPage],
};

/** @param {string} selector */
const getElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

function showRoute() {
  storeToken();
  const [path, query] = location.hash.split("?");
  const [, section = "fleet", key = ""] = path.split("/").map(decodeSegment);
  const createPage = SECTIONS[section || "fleet"]?.[key ? 1 : 0] ?? createMissingPage;
  const page = createPage({ key, parameters: Object.fromEntries(new URLSearchParams(query)) });
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${section}` ? "page" : null;
  }
  const [heading, controls] = [createElement("h1", { tabIndex: -1 }, page.title), createElement("div", {})];
  document.title = `${page.title} – qlease`;
  getElement("main").classList.toggle("operation", createPage === createOperationPage);
  getElement("main").replaceChildren(heading, controls);
  heading.focus();
  appendRegion(
    () => page.refreshIntervalMs ?? REFRESH_INTERVAL_MS,
    async () => {
      if (page.loadControls && !controls.hasChildNodes()) controls.append(await page.loadControls());
      return page.loadContent?.() ?? [];
    },
    page.expectedDelayMs,
  );
  if (page.loadFooter) appendRegion(() => REFRESH_INTERVAL_MS, page.loadFooter);
}

/** @type {PageFactory} */
function createMissingPage() {
  const message = createElement(
    "p",
    {},
    "The console has no page at this address. ",
    createLink("fleet", "Open the fleet page."),
  );
  return { title: "Page not found", loadControls: async () => message };
}

/** @param {string} segment */
function decodeSegment(segment) {
  try {
    return decodeURIComponent(segment);
  } catch {
    // The API reports the malformed text as an invalid ID.
    return segment;
  }
}

/**
 * Appends content that is reloaded until the next navigation disconnects it.
 * @param {() => number} getIntervalMs
 * @param {() => Promise<Node[]>} loadContent
 * @param {number} [expectedDelayMs]
 */
function appendRegion(getIntervalMs, loadContent, expectedDelayMs) {
  const alert = createElement("div", { role: "alert" });
  const [content, age] = [createElement("div", {}, createNote("Loading…")), createNote("")];
  getElement("main").append(alert, content, age);
  const updateContent = async () => updateChildren(content, await loadContent());
  /** @type {(loadTimeMs: number | null, error: Error | null) => void} */
  const showState = (loadTimeMs, error) => {
    content.classList.toggle("stale", error !== null);
    // `age` dates the content. An alert would move it on each reload while a gateway is paused.
    if (error instanceof ExpectedDelayError) return;
    if (loadTimeMs === null && !(error instanceof LateAnswerError)) content.replaceChildren();
    const hasData = loadTimeMs !== null && content.hasChildNodes();
    if (hasData) updateChildren(age, [new Text("Updated "), createTime(new Date(loadTimeMs).toISOString())]);
    if (error === null || (error instanceof TokenError && !hasData)) updateChildren(alert, []);
    else
      updateChildren(alert, [
        hasData ? createStaleAlert(loadTimeMs, error.message) : createErrorAlert(error),
      ]);
  };
  refreshPeriodically(content, getIntervalMs, updateContent, showState, expectedDelayMs);
}

/** Asks for the token without leaving the page, so that a shared address keeps its view. */
function createTokenPrompt() {
  const field = createField("Token, or the address that the console printed", createNameInput("token", {}));
  const form = createForm([field], createElement("button", {}, "Continue"), async ({ token }) => {
    await submitToken(token);
    requestRefresh();
  });
  return createSection("Enter the console's token", form);
}

function refreshHeader() {
  const [operatorLabel, banners] = [getElement("#operator"), getElement("#cluster-alert")];
  let [signerId, roles, isRoleShown] = ["", "", false];
  const loadHeader = async () => {
    const overview = await getOverview();
    updateChildren(banners, createBanners(overview));
    const { id, person } = overview.signer;
    if (id !== signerId) [signerId, isRoleShown, operatorLabel.textContent] = [id, false, person];
    setExpectedSigner(id);
    const currentRoles = overview.cells.map((cell) => cell.role).join();
    if (currentRoles !== roles) [roles, isRoleShown] = [currentRoles, false];
    document.body.classList.toggle("key-refused", overview.is_key_refused);
    if (overview.is_key_refused) [isRoleShown, operatorLabel.textContent] = [false, "Key refused"];
    else if (!isRoleShown && overview.cells.some((cell) => !cell.read_error)) {
      /** @type {Schemas["Operator"]} */
      const { name, role, cells = [] } = await callApi("/operator");
      const hasOneRole = cells.every((cell) => cell.role === role);
      [isRoleShown, operatorLabel.textContent] = [
        true,
        `${person ?? name} (${hasOneRole ? role : "role differs by cell"})`,
      ];
    }
  };
  return refreshPeriodically(
    banners,
    () => REFRESH_INTERVAL_MS,
    loadHeader,
    (_, error) => {
      if (error instanceof TokenError) updateChildren(banners, [createTokenPrompt()]);
      else if (error)
        updateChildren(banners, [createAlert("error", `This page is not being updated. ${error.message}`)]);
    },
  );
}

/** Discards the second click of a double click if the first one has moved another control under the pointer. */
function discardStrayClicks() {
  /** @type {Element | null} */
  let firstControl = null;
  /** @param {MouseEvent} event */
  const handleClick = (event) => {
    const control = /** @type {Element} */ (event.target).closest("a, button, [type=checkbox]");
    if (event.detail <= 1) firstControl = control;
    else if (control && control !== firstControl) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener("click", handleClick, { capture: true });
}

discardStrayClicks();
addEventListener("hashchange", showRoute);
showRoute();
refreshHeader();
