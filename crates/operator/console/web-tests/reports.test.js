// Pages state the true cause, or that they do not know, while a robot, a gateway or the console has a fault.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  callApi,
  clickButton,
  cluster,
  getMainText,
  getPath,
  openRoute,
  page,
  pageErrors,
  TIMEOUT_MS,
  waitForText,
} from "./fixture.js";

/** Reads the robot until its mode is `expectedMode`, and returns each result. */
async function waitForMode(id, expectedMode) {
  const [signal, results] = [AbortSignal.timeout(TIMEOUT_MS), []];
  while (results.at(-1)?.mode !== expectedMode) {
    await setTimeout(50, null, { signal });
    const { status, result } = await callApi(`/robots/${id}`);
    if (status === 200) results.push(result);
  }
  return results;
}

test("a robot's mode and its problems come from one report", async () => {
  await waitForMode("north-0001", "normal");
  cluster.runCommand("robot", "revoke", "north-0001", "--reason", "two  spaces", "--yes");
  const results = await waitForMode("north-0001", "conservative");
  cluster.runCommand("robot", "reinstate", "north-0001", "--reason", "test", "--yes");
  results.push(...(await waitForMode("north-0001", "normal")));
  // An older report does not count while a gateway is late.
  for (const { mode, report } of results.filter(({ report }) => report?.age_ms < 10_000))
    assert.equal(mode === "conservative", Boolean(report.status.conservative_reason));
});

test("a robot whose key was replaced is not normal", async () => {
  await waitForMode("north-0002", "normal");
  const { key_hash: keyHash } = cluster.runCommand(
    "agent",
    "init",
    "spare",
    "--site",
    "north",
    "--dir",
    getPath("spare"),
  );
  cluster.runCommand("robot", "rotate-key", "north-0002", "--key-hash", keyHash, "--yes");
  // A report that had merely become stale would still be in the result.
  const { report, findings } = (await waitForMode("north-0002", "silent")).at(-1);
  assert.equal(report, null);
  assert.ok(findings.some(({ code }) => code === "no_report"));
});

test("a reason keeps its spaces", async () => {
  await page.goto(cluster.url);
  const { digest } = (await callApi("/decisions?reason=spaces")).result[0];
  for (const route of ["decisions", "robots/north-0001", `decisions/${digest}`]) {
    await openRoute(route);
    await waitForText("two spaces");
    assert.match(await getMainText(), /two {2}spaces/, route);
  }
});

test("the contacts of a mistyped ID are an error, and not an empty list", async () => {
  await openRoute("contacts/nroth-0001");
  await waitForText("robot nroth-0001 does not exist");
});

test("a key that cannot be approved has no button, and a paused gateway moves no row", async (context) => {
  const tokenFile = getPath("token");
  cluster.runCommand(
    "robot",
    "join-token",
    "create",
    "--site",
    "north",
    "--zone",
    "zone-0",
    "--count",
    "5",
    "--out",
    tokenFile,
  );
  for (const [index, id] of ["twin", "twin", "late"].entries())
    cluster.runCommand("agent", "join", id, "--token-file", tokenFile, "--dir", getPath(`robot-${index}`));
  cluster.runCommand("robot", "revoke", "late", "--block-unknown", "--reason", "test", "--yes");
  await openRoute(`join/${(await callApi("/join-tokens")).result[0].id}`);
  await waitForText("ID is revoked");
  assert.equal(await page.getByRole("button", { name: "Choose this key" }).count(), 2);

  const tab = await page.context().browser().newPage();
  context.after(() => tab.close());
  await tab.clock.install();
  await tab.goto(cluster.url);
  await tab.clock.pauseAt(Date.now() + TIMEOUT_MS);
  await tab.goto(page.url());
  await tab.getByText("ID is revoked").waitFor();
  await tab.route("**/waiting", () => {});
  // The next reload starts after 2 s, and waits 5 s for a paused gateway.
  await Promise.all([tab.waitForRequest(/waiting$/), tab.clock.runFor(2000)]);
  await tab.clock.runFor(3000);
  assert.equal(await tab.locator("main > .stale").count(), 1);
  assert.match(await tab.locator("main > .stale + *").innerText(), /^Updated /);
  await tab.clock.runFor(2000);
  assert.equal(await tab.locator("main").getByText("Out of date").count(), 0);
  await tab.clock.runFor(3000);
  await tab.locator("main").getByText("Out of date").waitFor();
});

test("a gateway name with one dead address still counts as answering", async () => {
  const [configFile, hostsFile] = [getPath("shared-name.toml"), getPath("hosts")];
  // The gateways listen only on 127.0.0.1.
  writeFileSync(hostsFile, "127.0.0.1 north.test\n127.0.0.2 north.test\n");
  const config = readFileSync(cluster.configFile, "utf8");
  writeFileSync(
    configFile,
    config.replace(/^north = \[[^\]]*\]/m, (entry) => entry.replaceAll("127.0.0.1", "north.test")),
  );
  const server = await cluster.startConsoleWithHosts(configFile, hostsFile);
  await page.goto(server.url);
  await waitForText("A gateway does not answer with reports: site north.");
  const row = page.getByRole("row").filter({ has: page.getByRole("link", { name: "north", exact: true }) });
  await row.filter({ hasText: "2 of 2", hasNotText: "no gateway answers" }).waitFor();
  await page.goto(`${server.origin}/#/fleet/north`);
  await waitForText("partly reachable");
});

test("a responder is told to revoke a robot whose key is cloned", async (context) => {
  const server = await cluster.startConsole(cluster.addOperator("lead", "responder", "north"));
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.route("**/api/v1/robots/north-0003", async (route) => {
    const json = await (await route.fetch()).json();
    json.findings = [{ code: "cloned_key", message: "Cloned.", next_step: "Run `qlease robot rotate-key`." }];
    await route.fulfill({ json });
  });
  await page.goto(server.url);
  await waitForText("responder of north");
  await page.goto(`${server.origin}/#/robots/north-0003`);
  await waitForText("Cloned. Revoke the robot now.");
});

test("a console whose key was removed says so, and offers no change", async () => {
  const server = await cluster.startConsole(cluster.addOperator("former", "site-operator", "north"));
  await page.goto(server.url);
  await waitForText("former (");
  await page.goto(`${server.origin}/#/change`);
  await page.getByRole("button", { name: "Preview" }).waitFor();
  cluster.runCommand("operator", "remove", "former", "--yes");
  await waitForText("it was removed, or never added");
  assert.equal(await page.locator("#operator").innerText(), "Key refused");
  assert.equal(await page.getByRole("button", { name: "Preview" }).count(), 0);
  await page.goto(`${server.origin}/#/fleet`);
  await waitForText("Unknown: this console's key is refused");
  assert.doesNotMatch(await page.locator("body").innerText(), /no gateway answers/i);
});

test("a preview ends with an error while the console hangs", async (context) => {
  const server = await cluster.startConsole();
  await page.goto(server.url);
  await page.goto(`${server.origin}/#/change?action=revoke&ids=north-0004`);
  await page.getByRole("button", { name: "Preview" }).waitFor();
  context.after(() => server.child.kill("SIGCONT"));
  server.child.kill("SIGSTOP");
  await clickButton("Preview");
  await page.locator("form + [role=alert]", { hasText: "The console does not answer." }).waitFor();
  assert.ok(await page.getByRole("button", { name: "Preview" }).isEnabled());
});

test("a download without a quorum names that cause", async (context) => {
  await openRoute("decisions");
  await waitForText("two spaces");
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  cluster.signalThreeReplicas("SIGSTOP");
  const alert = page.locator("form + [role=alert] .alert");
  await clickButton("Download CSV");
  assert.match(await alert.innerText(), /quorum|replicas/);
  // A read that fails after the first row aborts the response.
  await page.route("**/decisions.csv?*", (route) => route.abort());
  await clickButton("Download CSV");
  assert.match(await alert.innerText(), /Nothing was saved.*(quorum|replicas)/);
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
