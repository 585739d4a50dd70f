// Approvals of waiting robots in quick succession and by keyboard, and the page of a robot that waits.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";

import {
  callApi,
  clickLink,
  cluster,
  getMainText,
  getPath,
  joinRobot,
  openRoute,
  page,
  pageErrors,
  saveScreenshot,
  waitForText,
} from "./fixture.js";

let records;

const getChoiceButton = ({ key_hash: keyHash }) =>
  page.getByRole("row", { name: keyHash.slice(0, 32) }).getByRole("button");

test("the page of a waiting robot leads to its token", async () => {
  const terms = { site: "north", zones: ["zone-0"], count: 9, lifetime_s: 3600 };
  writeFileSync(getPath("token"), (await callApi("/join-tokens", terms)).result.token_file);
  records = ["a-1", "a-1", "b-1", "b-1", "c-1", "c-1"].map((id, index) => joinRobot(id, `robot-${index}`));
  await page.goto(cluster.url);
  await openRoute("robots/a-1");
  await waitForText("It waits for approval.");
  assert.doesNotMatch(await getMainText(), /qlease |Admit|Revoke/);
  await clickLink("Open its join token.");
});

test("a second approval is sent while the first is in progress, and each result names its robot", async () => {
  const heldRoutes = [];
  await page.route("**/approve", (route) => heldRoutes.push(route), { times: 1 });
  const readPosition = () =>
    getChoiceButton(records[3]).evaluate((button) => button.getBoundingClientRect().top + globalThis.scrollY);
  const position = await readPosition();
  assert.equal(await page.getByText("ID=KEY_HASH").count(), 0);
  await getChoiceButton(records[0]).click();
  await waitForText("Approving 1 robot… a-1");
  assert.equal(await readPosition(), position);
  await getChoiceButton(records[3]).click();
  await waitForText("Enrolled: b-1.");
  await heldRoutes[0].continue();
  await waitForText("Enrolled: a-1.");
  await saveScreenshot("two-approvals");
  assert.equal(await page.getByText("Enrolled: b-1.").count(), 1);
  assert.deepEqual(
    cluster.runCommand("robot", "list", "a-1", "b-1").map((robot) => robot.key_hash),
    [records[0].key_hash, records[3].key_hash],
  );
});

test("an approval by keyboard moves the focus to its result", async () => {
  await page.reload();
  await getChoiceButton(records[4]).press("Enter");
  await waitForText("Enrolled: c-1.");
  await getChoiceButton(records[4]).waitFor({ state: "detached" });
  assert.match(await page.locator(":focus").innerText(), /^The enrolment of 1 robot/);
  assert.deepEqual(pageErrors, []);
});
