// Each test passes while its bug in `journal/bugs/` exists. Once it is fixed, keep only the inner assertion.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { callApi, clickButton, clickLink, cluster, page, waitForText } from "./fixture.js";

const expectKnownBug = (name, runAssertion) =>
  assert.throws(runAssertion, assert.AssertionError, `known bug ${name} no longer shows`);

/** Previews a revocation of `text`, clicks its first suggestion, and returns the text of the new preview. */
async function useFirstSuggestion(text) {
  await page.goto(cluster.url);
  await clickLink("Revoke or admit");
  await page.getByLabel("Robot IDs").fill(text);
  await clickButton("Preview");
  await page.getByRole("button", { name: /^Use / }).first().click();
  await page.getByRole("button", { name: "Undo" }).waitFor();
  return (await page.locator("main section").allInnerTexts()).join("\n");
}

test("known bug suggestion-drops-other-robots-of-row", async () => {
  const name = "suggestion-drops-other-robots-of-row";
  assert.match(await useFirstSuggestion("please revoke north-0002 and north-0003"), /north-0003/);
  for (const text of ["north-0002/north-0003", "please revoke North-0003, north-0001 and north-0002"]) {
    const preview = await useFirstSuggestion(text);
    expectKnownBug(name, () => assert.match(preview, /north-0003/i));
  }
});

/** Approves `id` while the response is delayed by a paused gateway, and returns the final result's text. */
async function approveRobot(id, clickCount) {
  const [tokenFile, directory] = [`${id}.token`, id].map((name) => join(cluster.directory, name));
  const options = ["--site=north", "--zone=zone-0", "--count=5", `--out=${tokenFile}`];
  const token = cluster.runCommand("robot", "join-token", "create", ...options);
  cluster.runCommand("agent", "join", id, "--token-file", tokenFile, "--dir", directory);
  const gateways = cluster.listGateways(0).slice(0, 1);
  // The first approval is held until the last click, and the second until the first has ended.
  const routes = [];
  await page.route("**/approve", (route) => routes.push(route));
  cluster.signalNodes(gateways, "SIGSTOP");
  try {
    await page.goto(`${cluster.origin}/#/join/${token.id}`);
    await clickButton("Select all");
    for (let index = 0; index < clickCount; index++) {
      await clickButton("Approve 1 robot");
      while (routes.length <= index) await page.waitForTimeout(50);
    }
    for (const route of routes) await Promise.all([page.waitForResponse(/approve$/), route.continue()]);
    await waitForText("No robot waits with this token.");
  } finally {
    cluster.signalNodes(gateways, "SIGCONT");
    await page.unrouteAll();
  }
  assert.equal((await callApi(`/robots/${id}`)).result.robot.status, "active");
  return page.locator("main").innerText();
}

test("known bug second-approval-hides-enrolment", async () => {
  await page.goto(cluster.url);
  assert.match(await approveRobot("once-1", 1), /The enrolment of 1 robot is acknowledged/);
  const text = await approveRobot("twice-1", 2);
  expectKnownBug("second-approval-hides-enrolment", () => assert.doesNotMatch(text, /No robot was enrolled/));
});
