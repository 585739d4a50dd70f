// The result of an operation follows the receipts and the present state, not its preview.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";

import { stopProcess } from "./cluster.js";
import {
  callApi,
  clickButton,
  cluster,
  getMainText,
  getPath,
  openRoute,
  page,
  pageErrors,
  previewOperation,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

const REVOKE = { action: "revoke" };

const changeRobot = (...args) =>
  cluster.runCommand("robot", ...args, "--reason=test", "--timeout=60", "--yes");

async function previewChange(query, server = cluster) {
  await page.goto(server.url);
  await page.goto(`${server.origin}/#/change?${new URLSearchParams(query)}`);
  await clickButton("Preview");
  await page.getByLabel("Reason").fill("test");
}

test("a result does not repeat that nothing changes if the robot changed after the preview", async () => {
  changeRobot("admit", "north-0001", "north-0002", "--to-zone=zone-0");
  changeRobot("remove-zones", "north-0001", "north-0002", "--from-zone=zone-0");
  await previewChange({ action: "remove_zones", zones: "zone-0", ids: "north-0001,north-0002" });
  await waitForText("Nothing changes for 2 of 2 robots");
  changeRobot("admit", "north-0001", "--to-zone=zone-0");
  await clickButton("Remove zones of 2 robots");
  await waitForText("✓ acknowledged");
  assert.match(await getMainText(), /Nothing changes for 1 of 2 robots/);
});

test("the pages of a lifted revocation say so, and a repeated submit repeats its answer", async () => {
  await previewChange({ ids: "north-0003" });
  await clickButton("Revoke 1 robot");
  await waitForText("No robot trusts these robots any more");
  const submitPath = `/operations/${page.url().split("/").pop()}/submit`;
  const first = await callApi(submitPath, { reason: "test" });
  assert.equal(first.status, 200);

  changeRobot("reinstate", "north-0003");
  await waitForText("No longer in force for 1 robot");
  assert.doesNotMatch(await getMainText(), /No robot trusts/);
  assert.deepEqual(await callApi(submitPath, { reason: "test" }), first);

  await page.getByRole("link", { name: /^Decision / }).click();
  await waitForStatistic("Applied", 1);
  assert.match(await getMainText(), /since lifted; the robot is now active/);
  assert.doesNotMatch(await getMainText(), /Lift this/);
});

test("a revocation that misses an ID still becomes effective for the others", async () => {
  await previewChange({ ids: "north-0004,north-O005" });
  await clickButton("Revoke 1 robot");
  await waitForText("1 not applied, 1 applied");
  await waitForText("✓ effective where applied");
});

test("a revocation that was previewed without a quorum names its corrected ID", async () => {
  cluster.signalThreeReplicas("SIGSTOP");
  try {
    await previewChange({ ids: "NORTH-0006" });
    await waitForText("the IDs are not checked");
  } finally {
    cluster.signalThreeReplicas("SIGCONT");
  }
  await clickButton("Revoke 1 robot");
  await waitForText("NORTH-0006 selects north-0006");
});

test("after an invalid edit the old preview cannot be signed, but can be edited again", async () => {
  const submitPath = await previewOperation(["north-0007"], REVOKE);
  const replaces = submitPath.split("/")[2];
  const editPreview = (selector) => callApi("/operations", { selector, change: REVOKE, replaces });
  assert.equal((await editPreview({ ids: 8 })).status, 422);
  assert.equal((await callApi(submitPath, { reason: "test" })).status, 410);
  await openRoute(`change/${replaces}`);
  await waitForText("That edit has made no new preview");

  const edits = await Promise.all([0, 1].map(() => editPreview({ ids: ["north-0008"] })));
  assert.deepEqual(edits.map(({ status }) => status).sort(), [200, 410]);
});

test("a result page finds the outcome in the log after the console restarts", async () => {
  const options = ["--token-file", getPath("token")];
  writeFileSync(options[1], cluster.token, { mode: 0o600 });
  const server = await cluster.startConsole(cluster.configFile, ...options);
  await previewChange({ ids: "north-0009" }, { ...server, url: `${server.origin}/#token=${cluster.token}` });
  await clickButton("Revoke 1 robot");
  await waitForText("✓ acknowledged");

  await stopProcess(server.child);
  const { port } = new URL(server.origin);
  cluster.startNodes([{ args: ["console", "--config", cluster.configFile, "--port", port, ...options] }]);
  await waitForText("forgets its operations when it restarts");
  await page.reload();
  await waitForText("forgets its operations when it restarts");
  await waitForStatistic("State", "acknowledged");
  await waitForStatistic("Applied", 1);

  await page.goto(`${server.origin}/#/change/0123`);
  await waitForText("its outcome is unknown here");
  assert.deepEqual(pageErrors, []);
});
