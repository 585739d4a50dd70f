// Adding robots with a join token, and the report of a cloned key.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  getMainText,
  getPath,
  joinRobot,
  openRoute,
  page,
  pageErrors,
  saveScreenshot,
  TIMEOUT_MS,
  waitForText,
} from "./fixture.js";

test("an operator creates a token, resolves a conflict and approves the waiting robots", async () => {
  await page.goto(cluster.url);
  await clickLink("Add robots");
  await page.getByLabel("Site").selectOption("north");
  await page.getByLabel("Zones").selectOption(["zone-0", "zone-1"]);
  await page.getByLabel("Labels").fill("delivery=<b>");
  await page.getByLabel("Most robots").fill("5");
  await clickButton("Create token");
  await page.getByRole("table").getByRole("link").click();
  await waitForText("No robot waits");
  await page.goBack();
  const [download] = await Promise.all([page.waitForEvent("download"), clickLink("Download the token file")]);
  await download.saveAs(getPath("token"));
  await saveScreenshot("join-tokens");
  const records = ["new-1", "new-2", "twin", "twin", "stranger"].map((id, index) =>
    joinRobot(id, `robot-${index}`),
  );

  const [{ id }] = (await callApi("/join-tokens")).result;
  assert.equal((await callApi(`/join-tokens/${id}/waiting`, {})).result.robots.length, 5);
  assert.equal((await callApi(`/join-tokens/${id}/approve`, {})).status, 400);
  assert.match((await callApi(`/join-tokens/${id}/waiting`, { token_file: "x" })).result.message, /damaged/);
  await clickLink(id);
  await waitForText("2 keys claim this ID");
  await clickButton("Select all");
  await page.getByLabel("Select stranger").uncheck();
  // The choice outlasts refreshes.
  for (let refreshCount = 0; refreshCount < 2; refreshCount++) {
    await page.waitForRequest(/waiting$/);
    await page.waitForResponse(/waiting$/);
  }
  await saveScreenshot("join-waiting");
  // The second approval starts before the list has reloaded after the first.
  await new Promise((resolve) => {
    const delayRequest = async (route) => {
      resolve();
      await setTimeout(3000);
      await route.continue();
    };
    page.route("**/waiting", delayRequest, { times: 1 });
  });
  await clickButton("Approve 2 robots");
  await waitForText("The enrolment of 2 robots is acknowledged.");
  await page
    .getByRole("row", { name: records[3].key_hash.slice(0, 32) })
    .getByRole("button")
    .click();
  await waitForText("The enrolment of 1 robot is acknowledged.");
  assert.deepEqual(
    cluster
      .runCommand("robot", "list", "--label", "delivery=<b>")
      .map((robot) => [robot.key_hash, robot.zones]),
    [0, 1, 3].map((index) => [records[index].key_hash, ["zone-0", "zone-1"]]),
  );
});

test("a long waiting list is current between its reloads, and right after an approval", async (context) => {
  const tab = await page.context().browser().newPage();
  context.after(() => tab.close());
  await tab.clock.install();
  await tab.route("**/waiting", async (route) => {
    const json = await (await route.fetch()).json();
    const createRobot = (_, index) => ({
      id: `x-${index}`,
      key_hash: "0".repeat(64),
      age_s: 0,
      problem: null,
    });
    json.robots.push(...Array.from({ length: 600 }, createRobot));
    await route.fulfill({ json });
  });
  await tab.goto(cluster.url);
  await tab.clock.pauseAt(Date.now() + TIMEOUT_MS);
  await tab.goto(page.url());
  await tab.getByRole("button", { name: "Select all" }).click();
  await tab.getByText("Approve 601 robots").waitFor();
  await tab.clock.runFor(9000);
  assert.equal(await tab.locator("main").getByText("Out of date").count(), 0);
  await tab.getByRole("button", { name: "Select none" }).click();
  await tab.getByLabel("Select stranger").check();
  await tab.getByRole("button", { name: "Approve 1 robot" }).click();
  await tab.getByText("1 to 50 of 600").waitFor();
});

test("a token is revoked only after a confirmation", async () => {
  await clickButton("Revoke token…");
  await saveScreenshot("join-revocation");
  await clickButton("Cancel");
  assert.equal((await callApi("/join-tokens")).result[0].state, "usable");
  await clickButton("Revoke token…");
  await clickButton("Revoke the token");
  await waitForText("The token is revoked.");
  assert.equal((await callApi("/join-tokens")).result[0].state, "revoked");
});

test("a banner names the robot whose key is cloned", async () => {
  cpSync(getPath("robot-0"), getPath("clone"), { recursive: true });
  cluster.startNodes(
    ["robot-0", "clone"].map((name) => ({ args: ["agent", "run", "--config", getPath(name, "agent.toml")] })),
  );
  await page.locator(".alert", { hasText: "Cloned keys" }).getByRole("link", { name: "new-1" }).click();
  await waitForText(/key is cloned.*Revoke the robot/);
  cluster.runCommand("robot", "revoke", "new-1", "--reason", "clone", "--yes");
  await waitForText("The robot was revoked");
  assert.doesNotMatch(await getMainText(), /Revoke the robot/);
  await openRoute("robots?search=new-");
  await page.getByRole("row", { name: /new-1.*cloned key/ }).waitFor();
  assert.equal(await page.getByRole("cell", { name: "cloned key" }).count(), 1);
  assert.deepEqual(pageErrors, []);
});
