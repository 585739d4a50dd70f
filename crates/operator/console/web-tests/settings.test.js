// A site's policy and limited time, and the operators' limits.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  clickButton,
  clickLink,
  cluster,
  openRoute,
  page,
  saveScreenshot,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

const readJson = (...args) => JSON.parse(cluster.runProgram(...args, "--output", "json"));

async function signChange(expectedText) {
  await clickButton("Change…");
  await clickButton("Sign");
  await waitForText(expectedText);
}

test("the site page counts the time of a revoked robot, and leads to the policy", async () => {
  // A robot that is revoked before its first session cannot report.
  await page.goto(cluster.url);
  await waitForStatistic("Normal", 180);
  cluster.runProgram("robot", "revoke", "north-0001", "--reason", "test", "--yes");
  while (!cluster.runProgram("site", "limited-time", "north", "--output", "json").includes("no_grant"))
    await page.waitForTimeout(200);
  await page.goto(cluster.url);
  await openRoute("fleet/north");
  await page.getByRole("cell", { name: "no grant" }).waitFor();
  await saveScreenshot("limited-time");
  await clickLink("Policy…");
  await page.getByLabel("Conservative speed").fill("0.4");
  await page.getByLabel("Observe-only mode").selectOption("Ended");
  await signChange("The change is acknowledged.");
  const {
    conservative_speed_m_s: speed,
    enforce,
    separation_m: separation,
  } = readJson("site", "show", "north");
  assert.deepEqual([speed, enforce, separation], [0.4, true, null]);
});

test("an operator gets an hourly limit, and keeps its sites", async () => {
  cluster.addOperator("detector", "responder", "north");
  await clickLink("Operators");
  await clickLink("detector");
  await page.getByLabel("Robots per hour").fill("20");
  await signChange("The change is acknowledged.");
  const operator = readJson("operator", "list").operators.find(({ name }) => name === "detector");
  assert.deepEqual([operator.robots_per_hour, operator.read_sites], [20, ["north"]]);
  await clickLink("Operators");
  await waitForText("0 of 20");
  await saveScreenshot("operators");
});
