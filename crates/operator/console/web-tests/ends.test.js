// End times of grants and admissions.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickButton, cluster, openRoute, page, saveScreenshot, waitForText } from "./fixture.js";

const readRobot = (id) => JSON.parse(cluster.runProgram("robot", "list", id, "--output", "json"))[0];

async function submitChange(parameters, until) {
  await openRoute(`change?${new URLSearchParams(parameters)}`);
  await page.getByLabel("Until, or never").fill(until);
  await clickButton("Preview");
  await waitForText(`until ${until}`);
  await page.getByLabel("Reason").fill("rental");
  await page.getByRole("button", { name: /1 robot$/ }).click();
  await waitForText("✓ acknowledged");
}

test("an end is set, announced and removed", async () => {
  await page.goto(cluster.url);
  await submitChange({ action: "set_end", ids: "north-0001" }, "3d");
  assert.ok(Math.abs(Date.parse(readRobot("north-0001").until) - Date.now() - 3 * 86_400_000) < 600_000);
  await waitForText(/site north has ends from .* \(grants: 1, admissions: 0\)/);
  await openRoute("robots/north-0001");
  await waitForText("The whole grant until");
  await saveScreenshot("end");
  await submitChange({ action: "set_end", ends_by: "7d" }, "never");
  assert.equal(readRobot("north-0001").until, undefined);
});

test("an admission gets an end, and an ambiguous date gets a message", async () => {
  await submitChange({ action: "admit", zones: "zone-1", ids: "north-0002" }, "2099-03-31");
  assert.deepEqual(readRobot("north-0002").zones_until, { "zone-1": "2099-04-01T00:00:00.000Z" });
  await openRoute("change?action=set_end&ids=north-0002&until=01/02/2099");
  await clickButton("Preview");
  await waitForText('end time "01/02/2099" is invalid');
});
