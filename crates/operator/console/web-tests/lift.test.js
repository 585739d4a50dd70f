// Lifting revocations from robots that another one covers.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickButton, cluster, getMainText, openRoute, page, pageErrors, waitForText } from "./fixture.js";

const revokeRobots = (reason, ...ids) =>
  cluster.runCommand("robot", "revoke", ...ids, "--reason", reason, "--yes").decisions[0].digest;

async function readProblems(robotId) {
  await openRoute(`robots/${robotId}`);
  return page.locator("section", { hasText: "The robot was revoked" }).innerText();
}

test("a lift that leaves a robot revoked succeeds, and the robot's page names what is in force", async () => {
  await page.goto(cluster.url);
  revokeRobots("stolen key", "north-0001");
  const digest = revokeRobots("oil spill", "north-0001", "north-0002", "north-0003");
  assert.match(await readProblems("north-0001"), /oil spill.*stolen key/s);

  await openRoute(`decisions/${digest}`);
  await clickButton("Lift this revocation…");
  await page.getByLabel("Reason").fill("cleaned");
  const preview = await getMainText();
  assert.match(preview, /north-0001\s+robot stays revoked by decision/);
  assert.doesNotMatch(preview, /will not be applied/);
  await clickButton("Reinstate 2 robots");
  await waitForText("2 reinstated, 1 stays revoked.");
  await waitForText("✓ acknowledged");
  assert.doesNotMatch(await getMainText(), /not applied/i);

  const problems = await readProblems("north-0001");
  assert.match(problems, /stolen key/);
  assert.doesNotMatch(problems, /oil spill/);
  assert.deepEqual(pageErrors, []);
});

test("the open page of a lift follows later changes of its robots", async () => {
  revokeRobots("stolen key", "north-0011");
  const digest = revokeRobots("oil spill", "north-0011", "north-0012");
  await openRoute(`decisions/${digest}`);
  await clickButton("Lift this revocation…");
  await page.getByLabel("Reason").fill("cleaned");
  await clickButton("Reinstate 1 robot");
  await waitForText("1 reinstated, 1 stays revoked.");
  cluster.runCommand("robot", "reinstate", "north-0011", "--reason", "found", "--yes");
  await waitForText("No longer in force for 1 robot.");
  await page.getByRole("row", { name: /north-0011.*now active/ }).waitFor();
  assert.doesNotMatch(await getMainText(), /stays revoked/i);
  revokeRobots("second spill", "north-0012");
  await page.getByRole("row", { name: /north-0012.*now revoked/ }).waitFor();
  assert.deepEqual(pageErrors, []);
});
