// The alert for replicas whose file system another program fills.

import assert from "node:assert/strict";
import { test } from "node:test";

import { startClusterOnSmallDisk } from "./cluster.js";
import { page, saveScreenshot, waitForText } from "./fixture.js";

test("one large file raises an alert only if the disk is then nearly full", async (context) => {
  const { url, fillDisk, stopProcesses } = await startClusterOnSmallDisk();
  context.after(stopProcesses);
  const waitForUse = (pattern) => page.getByRole("cell", { name: pattern }).nth(6).waitFor();
  await page.goto(url);
  await page.getByRole("link", { name: "Replicas", exact: true }).click();
  await waitForUse(/\d+% used/);
  fillDisk(55);
  await waitForUse(/5\d% used/);
  // The banners are reloaded separately.
  for (let count = 0; count < 4; count++) await page.waitForResponse("**/overview");
  assert.equal(await page.getByText("Disk space is low").count(), 0);
  fillDisk(85);
  await waitForText(/Disk space is low: replicas 0, 1, 2, 3, 4, 5, 6 \(8\d% used/);
  await saveScreenshot("low-disk");
});
