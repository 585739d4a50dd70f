// Adding robots with a join token, and the report of a cloned key.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  page,
  pageErrors,
  saveScreenshot,
  waitForText,
} from "./fixture.js";

const getPath = (...names) => join(cluster.directory, ...names);

test("an operator creates a token, resolves a conflict and approves the waiting robots", async () => {
  await page.goto(cluster.url);
  await clickLink("Add robots");
  await page.getByLabel("Site").selectOption("north");
  await page.getByLabel("Zones").selectOption(["zone-0", "zone-1"]);
  await page.getByLabel("Labels").fill("delivery=<b>");
  await page.getByLabel("Most robots").fill("5");
  await clickButton("Create token");
  const [download] = await Promise.all([page.waitForEvent("download"), clickLink("Download the token file")]);
  await download.saveAs(getPath("token"));
  await saveScreenshot("join-tokens");
  const records = ["new-1", "new-2", "twin", "twin"].map((id, index) =>
    cluster.runCommand(
      "agent",
      "join",
      id,
      "--token-file",
      getPath("token"),
      "--dir",
      getPath(`robot-${index}`),
    ),
  );

  const [{ id }] = (await callApi("/join-tokens")).result;
  assert.equal((await callApi(`/join-tokens/${id}/waiting`, {})).result.robots.length, 4);
  assert.equal((await callApi(`/join-tokens/${id}/approve`, {})).status, 400);
  assert.match((await callApi(`/join-tokens/${id}/waiting`, { token_file: "x" })).result.message, /damaged/);
  await clickLink(id);
  await waitForText("2 keys claim this ID");
  await saveScreenshot("join-waiting");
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
  await clickButton("Revoke token");
  await waitForText("The token is revoked.");
  assert.equal((await callApi("/join-tokens")).result[0].state, "revoked");
});

test("a banner names the robot whose key is cloned", async () => {
  cpSync(getPath("robot-0"), getPath("clone"), { recursive: true });
  cluster.startNodes(
    ["robot-0", "clone"].map((name) => ({ args: ["agent", "run", "--config", getPath(name, "agent.toml")] })),
  );
  await page.locator(".alert", { hasText: "Cloned keys" }).getByRole("link", { name: "new-1" }).click();
  await waitForText("key is cloned");
  assert.deepEqual(pageErrors, []);
});
