// Pages say what an input lacks, what a change leaves as it is, and who can do what a role cannot.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  cluster,
  getMainText,
  getPath,
  openRoute,
  page,
  pageErrors,
  saveScreenshot,
  waitForText,
} from "./fixture.js";

test("a shortened or wrong token gets a message, and the right one still works", async () => {
  await page.goto(`${cluster.origin}/#token=${cluster.token.slice(0, 20)}…`);
  for (const [token, expectedText] of [
    [`${cluster.token.slice(0, 20)}…`, "not a whole token"],
    ["0".repeat(64), "does not accept this token"],
    [cluster.token, "Recent changes"],
  ]) {
    await saveScreenshot("token-prompt");
    await page.getByLabel("Token").fill(token);
    await clickButton("Continue");
    await waitForText(expectedText);
  }
});

test("a wrong address or a short digest gets a plain message", async () => {
  for (const [path, expectedText] of [
    ["robots/north-0001", "no page at this address"],
    ["#/decisions/0123abcd", "expected all 64 hexadecimal digits"],
    ["#/robot", "no page at this address"],
    ["#/robots/a%20b", "the address is invalid"],
    ["#/change/0123", "does not exist"],
    ["#/robots/100%", "the address is invalid"],
    ["#/robots?status=lost", "invalid parameter"],
    ["#/fleet/west-9", "does not exist"],
    ["#/decisions?cursors=x", "invalid parameter"],
    ["#/contacts/a%20b", "the address is invalid"],
    ["#/join/0123", "No join token has this ID"],
  ]) {
    await page.goto(`${cluster.origin}/${path}`);
    await waitForText(expectedText);
    assert.doesNotMatch(await getMainText(), /Loading|deserialize|Invalid URL/, path);
  }
  await openRoute("change?action=reinstate&revoked_by=0123abcd");
  await clickButton("Preview");
  await waitForText('"0123abcd" is not a whole digest');
});

test("a preview and the command line name the robots that a change leaves as they are", async () => {
  const runChange = (...args) => String(cluster.runProgram("robot", ...args, "--yes"));
  runChange("admit", "north-0001", "--to-zone", "zone-0");
  runChange("remove-zones", "north-0002", "--from-zone", "zone-0");
  await openRoute("change?action=remove_zones&zones=zone-0&ids=north-0001,north-0002");
  await clickButton("Preview");
  await waitForText("Nothing changes for 1 of 2 robots: not admitted to these zones.");
  await page.getByRole("row", { name: /north-0001.* changes/ }).waitFor();
  await page.getByRole("row", { name: /north-0002.* unchanged/ }).waitFor();
  await saveScreenshot("unchanged");
  for (const [command, ...options] of [
    ["move", "--to-site", "south", "--to-zone", "zone-0"],
    ["remove-zones", "--from-zone", "zone-0"],
    ["admit", "--to-zone", "zone-0"],
    ["label", "--set", "shift=night"],
  ]) {
    const args = [command, "north-0003", ...options];
    assert.doesNotMatch(runChange(...args), /Unchanged/);
    for (const output of [runChange(...args, "--dry-run"), runChange(...args)])
      assert.match(output, /Unchanged.*1 of 1 robot \(north-0003\)/);
  }
});

test("each page says who can do what the console's role cannot, and does not offer it", async () => {
  cluster.runCommand("robot", "revoke", "north-0004", "--reason", "spill", "--yes");
  cluster.runCommand(
    "robot",
    "join-token",
    "create",
    "--site",
    "north",
    "--zone",
    "zone-0",
    "--out",
    getPath("token"),
  );
  const [[{ digest }], [{ id: tokenId }]] = [
    (await callApi("/decisions?robot=north-0004")).result,
    (await callApi("/join-tokens")).result,
  ];
  const siteRoutes = ["robots/north-0004", "robots/north-0005", `join/${tokenId}`];
  const allRoutes = [`decisions/${digest}`, "change", "change?action=reinstate", "join", ...siteRoutes];
  for (const [role, site, routes] of [
    ["responder", "north", allRoutes],
    ["site-operator", "south", siteRoutes],
  ]) {
    const server = await cluster.startConsole(cluster.addOperator(role, role, site, "--read-all-sites"));
    await page.goto(server.url);
    await waitForText(`of ${site})`);
    for (const [index, route] of routes.entries()) {
      await page.goto(`${server.origin}/#/${route}`);
      await waitForText(/This console cannot .* Ask a site operator/);
      await saveScreenshot(`${role}-${index}`);
      assert.doesNotMatch(
        await getMainText(),
        /qlease |Reinstate|Admit|Lift this|Create token|Revoke token/,
        route,
      );
    }
  }
});

test("a robot's page offers only the actions that its state allows, and no command for them", async () => {
  const runChange = (...args) => cluster.runCommand("robot", ...args, "--reason", "test", "--yes");
  runChange("retire", "north-0010");
  runChange("revoke", "north-0011", "blocked-1", "--block-unknown");
  runChange("enrol", "zoneless-1", "--site", "north", "--key-hash", "ab".repeat(32));
  for (const [id, expectedText, expectedActions] of [
    ["north-0010", "Retirement is permanent", []],
    ["unknown-1", "add or approve the robot", []],
    ["blocked-1", "The ID was blocked", []],
    ["north-0011", "reinstate it", ["Reinstate…"]],
    ["zoneless-1", "Admit it to a zone", ["Revoke…", "Admit to zones…", "Change the end…"]],
  ]) {
    await openRoute(`robots/${id}`);
    await waitForText(expectedText);
    assert.deepEqual(
      await page.locator("main .button", { hasText: "…" }).allInnerTexts(),
      expectedActions,
      id,
    );
    assert.doesNotMatch(await getMainText(), /qlease robot (admit|reinstate|enrol|revoke)/, id);
  }
});

test("the Replicas page shows each disk, and a banner names one that is low", async () => {
  await openRoute("replicas");
  await page
    .getByRole("cell", { name: /\d+% used/ })
    .nth(6)
    .waitFor();
  const { result } = await callApi("/overview");
  Object.assign(result.disks[3], { is_low: true, description: "81% used, full in 12 days" });
  await page.route("**/overview", (route) => route.fulfill({ json: result }));
  await waitForText(/Disk space is low.*replica 3 \(81% used, full in 12 days\)/);
  await saveScreenshot("disks");
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
