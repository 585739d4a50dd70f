// Figures are true, dated or shown as unknown, whichever process fails.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { stopProcess } from "./cluster.js";
import {
  callApi,
  clickLink,
  cluster,
  getMainText,
  openRoute,
  page,
  pageErrors,
  saveScreenshot,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

/** Old data must be marked within this time. */
const STALE_TIMEOUT_MS = 5000;

const changeRobots = (...args) => cluster.runCommand("robot", ...args, "--reason", "test", "--yes");
const listIds = async (query) => (await callApi(`/robots?${query}`)).result.robots.map(({ id }) => id);

async function waitForStaleData() {
  await page.waitForFunction(() => globalThis.document.querySelector("main .stale"), null, {
    timeout: STALE_TIMEOUT_MS,
  });
  assert.ok(await page.locator("main .alert time").first().isVisible());
}

test("an open page shows the new log after a recovery", async () => {
  changeRobots("label", "north-0001", "--set", "log=new");
  await page.goto(cluster.url);
  await waitForText("Recent changes");
  const routeResponse = (pattern, changeBody) =>
    page.route(pattern, async (route) => {
      const response = await route.fetch();
      const json = await response.json();
      if (response.ok()) changeBody(json);
      await route.fulfill({ status: response.status(), json });
    });
  for (const route of ["decisions", "fleet"]) {
    await page.goto("about:blank");
    // These responses are those of a lost cluster with a longer log.
    await routeResponse(
      "**/overview",
      ({ health, cells }) => (health.cluster_id = cells[0].cluster_id = "0".repeat(32)),
    );
    await routeResponse("**/v1/decisions?*", (decisions) => {
      for (const decision of decisions)
        Object.assign(decision, { sequence: decision.sequence + 1000, reason: "old log" });
    });
    await openRoute(route);
    await waitForText("old log");
    await page.unrouteAll({ behavior: "wait" });
    await page.getByRole("cell", { name: "test", exact: true }).first().waitFor();
    assert.equal(await page.getByText("old log").count(), 0);
  }
});

test("a filter by mode combines with the other filters", async () => {
  await page.goto(cluster.url);
  await waitForStatistic("Normal", 180);
  changeRobots(
    "revoke",
    ...Array.from({ length: 60 }, (_, index) => `north-${String(index).padStart(4, "0")}`),
  );
  await waitForStatistic("Slowed", 60);
  assert.deepEqual(await listIds("conservative=true&search=0059"), ["north-0059"]);
  assert.deepEqual(await listIds("mode=normal&search=0059"), ["south-0059"]);
  assert.equal((await callApi("/robots?mode=silent&site=west")).status, 400);
});

test("a robot that never starts is silent, although revoked robots report", async () => {
  changeRobots("enrol", "spare-1", "--site", "north", "--key-hash", "1".repeat(64));
  await waitForStatistic("Silent", 1);
  assert.deepEqual(await listIds("mode=silent"), ["spare-1"]);
  changeRobots("retire", "spare-1");
  await waitForStatistic("Silent", 0);
});

test("a stalled connection dims and dates the page, and leaves a gap in the plot", async (context) => {
  context.after(() => cluster.child.kill("SIGCONT"));
  cluster.child.kill("SIGSTOP");
  await waitForStaleData();
  await waitForText("This page is not being updated");
  await saveScreenshot("stalled");
  await page.waitForTimeout(1000);
  cluster.child.kill("SIGCONT");
  await waitForText("no samples during the gaps");
  assert.ok((await page.locator(".plot polygon.success").count()) >= 2);
  assert.equal(await page.locator("main > .stale:has(.plot)").count(), 0);
  // The first answer after the stall can still hold site figures from before it, which stay dimmed.
  await page.locator(".stale").first().waitFor({ state: "detached", timeout: STALE_TIMEOUT_MS });
});

test("the robots of a gateway that does not answer are unknown, not slowed or silent", async (context) => {
  const gateways = cluster.listGateways(0);
  context.after(() => cluster.startNodes(gateways));
  await openRoute("fleet/north");
  cluster.signalNodes([gateways[0]], "SIGKILL");
  await waitForText("A gateway does not answer with reports: site north").finally(async () => {
    const { modes } = (await callApi("/overview")).result.sites[0];
    cluster.signalNodes([gateways[1]], "SIGKILL");
    assert.ok(modes.unknown > 0 && modes.silent === 0 && modes.conservative <= 60, JSON.stringify(modes));
  });
  await waitForText(/No gateway answers.*site north/);
  await waitForStatistic("Slowed", "unknown");
  await saveScreenshot("no-gateway");
});

test("revoked robots that cannot report to a restarted gateway are not counted as zero", async () => {
  await waitForStatistic("Normal", 60);
  await waitForStatistic("Slowed", "0 to 60");
  await clickLink("Fleet");
  await waitForText("Gateways reachable");
  await saveScreenshot("unknown");
});

for (const [route, text] of [
  ["fleet/south", "zone-0"],
  ["robots/south-0001", "History"],
  ["robots", "north-0001"],
]) {
  test(`page ${route} is dimmed and dated when the quorum is lost`, async (context) => {
    await openRoute(route);
    await page.locator("main section", { hasText: text }).first().waitFor();
    context.after(() => cluster.signalThreeReplicas("SIGCONT"));
    cluster.signalThreeReplicas("SIGSTOP");
    await waitForStaleData();
    await saveScreenshot(`stale-${route.replace("/", "-")}`);
  });
}

test("a console that starts without a quorum calls the sites unknown", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  cluster.signalThreeReplicas("SIGSTOP");
  const server = await cluster.startConsole();
  await page.goto(server.url);
  await waitForText("Sites and robots are unknown");
  assert.doesNotMatch(await getMainText(), /no sites|Slowed/);
  cluster.signalThreeReplicas("SIGCONT");
  await waitForStatistic("Revoked", 60);
  await stopProcess(server.child);
});

test("a feed warning of `qlease status` is a banner", async () => {
  cluster.runProgram("site", "create", "west");
  changeRobots("enrol", "west-1", "--site", "west", "--key-hash", "2".repeat(64));
  const [warning] = cluster.runCommand("status").feed_warnings;
  assert.match(warning, /no gateway key is registered for.*west/);
  await page.goto(cluster.url);
  await waitForText(warning);
});

test("lost data directories are named as the cause of a lost quorum", async () => {
  const replicas = cluster.replicas.slice(0, 4);
  cluster.signalNodes(replicas, "SIGKILL");
  await openRoute("");
  await waitForText("No quorum");
  for (const { args } of replicas) {
    rmSync(join(dirname(args[args.indexOf("--config") + 1]), "data"), { recursive: true });
  }
  cluster.startNodes(replicas);
  await waitForText("4 replicas report an empty or rolled-back data directory");
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
