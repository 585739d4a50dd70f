// Past states, and pruning the audit log.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  page,
  pageErrors,
  previewOperation,
  saveScreenshot,
  waitForText,
} from "./fixture.js";

test("the robot list shows a past time, and refuses one before a pruning", async () => {
  const [{ id }] = (await callApi("/robots?limit=1")).result.robots;
  const time = new Date().toISOString();
  await callApi(await previewOperation([id], { action: "revoke" }), { reason: "test" });
  await page.goto(cluster.url);
  const openList = (query) => page.evaluate((hash) => (globalThis.location.hash = hash), `/robots?${query}`);
  const waitForStatus = (status) => page.getByRole("row", { name: new RegExp(`${id} ${status}`) }).waitFor();
  await openList(`search=${id}`);
  await waitForStatus("revoked");
  await openList(`search=${id}&at=${time}`);
  await waitForText("as they were at");
  await waitForStatus("active");
  await saveScreenshot("past-robots");

  await clickLink("Audit log");
  await page.getByText("Free the replicas' disks").click();
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton("Download archive")]);
  const archive = await readFile(await download.path());
  const pruneLog = async (buffer) => {
    await page.getByLabel("Stored archive").setInputFiles({ name: "archive", mimeType: "", buffer });
    await clickButton("Prune…");
    await clickButton("Prune the log");
  };
  await pruneLog(archive.subarray(0, -1));
  await waitForText("archive is truncated");
  await clickButton("Cancel");
  await pruneLog(archive);
  await waitForText(/Pruned \d+ decisions/);
  await waitForText(/Only archives hold the first \d+ decisions/);
  await saveScreenshot("pruning");

  const { status, result } = await callApi(`/robots?at=${new Date(Date.parse(time) + 1).toISOString()}`);
  assert.equal(status, 400);
  assert.match(result.message, /precedes the last pruning/);
  assert.deepEqual(pageErrors, []);
});
