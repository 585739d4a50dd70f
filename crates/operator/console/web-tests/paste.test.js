// Pasted text selects robots only if it is a list of IDs, or after the operator's choice.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  confirmChange,
  listRevokedIds,
  page,
  pageErrors,
  saveScreenshot,
  waitForText,
} from "./fixture.js";

const QUESTION = "Which robots do you mean?";

const listSelectedIds = () =>
  page.locator("section", { hasText: "Robots at the time" }).getByRole("link").allInnerTexts();
const listOfferedIds = () => page.getByRole("checkbox").evaluateAll((boxes) => boxes.map((box) => box.value));

async function previewText(text, action = "revoke") {
  await page.goto(cluster.url);
  await clickLink("Revoke or admit");
  await page.locator("[name=action]").selectOption(action);
  await page.getByLabel("Robot IDs").fill(text);
  await clickButton("Preview");
}

async function chooseAllIds() {
  await clickButton("Select all");
  await clickButton(/^Continue with/);
  await waitForText("Robots at the time of the preview");
}

test("text in any language selects nothing, is shown, and offers each of its IDs", async () => {
  for (const heading of [
    "Don’t revoke:",
    "Not affected:",
    "Keep running:",
    "# Nicht sperren",
    "保留",
    "<b>",
  ]) {
    await previewText(`${heading}\nnorth-0001\nRevoke:\nNorth-0002/north-0003`);
    await waitForText(`Line 1: ${heading}`);
    assert.deepEqual(await listOfferedIds(), ["north-0001", "north-0002", "north-0003"]);
    assert.equal(await page.getByRole("checkbox", { checked: true }).count(), 0);
    assert.ok(await page.getByRole("button", { name: "Continue with 0 IDs" }).isDisabled());
  }
  await page.getByRole("checkbox", { name: "north-0002" }).check();
  await saveScreenshot("choice");
  await clickButton("Continue with 1 ID");
  await confirmChange("Revoke 1 robot");
  await waitForText("✓ acknowledged");
  assert.deepEqual(listRevokedIds(), ["north-0002"]);
});

test("an edit of the text withdraws the choice, and Back restores the text", async () => {
  const text = "please revoke north-0100, north-0101 and north-0102";
  await previewText(text);
  await chooseAllIds();
  assert.deepEqual(await listSelectedIds(), ["north-0100", "north-0101", "north-0102"]);
  await clickButton("Edit the selection");
  await page.getByLabel("Robot IDs").fill("north-0100\nKeep\nnorth-0101");
  await clickButton("Preview");
  await waitForText(QUESTION);
  await page.getByLabel("Robot IDs").fill("north-0100");
  assert.equal(await page.getByText(QUESTION).count(), 0);
  await page.goBack();
  await page.goBack();
  assert.equal(await page.getByLabel("Robot IDs").inputValue(), text);
});

test("a mistyped ID stays listed after a choice, and each ID of its line counts", async () => {
  const ids = Array.from({ length: 40 }, (_, index) => `north-00${index + 40}`);
  const lines = ids.with(32, "north 0072");
  lines.splice(29, 8, lines.slice(29, 37).join(", "));
  await previewText(lines.join("\n"));
  await chooseAllIds();
  await waitForText("1 ID will not be applied.");
  await confirmChange("Revoke 39 robots");
  await waitForText("1 not applied, 39 applied");
  await page.getByRole("row", { name: /north 0072.*north-0072/ }).waitFor();
  assert.deepEqual(listRevokedIds(), ["north-0002", ...ids.toSpliced(32, 1)]);
});

test("a suggestion replaces only its own mistyped ID", async () => {
  await previewText("north-0011, north-O103, north 0013 and north-0014");
  await chooseAllIds();
  await waitForText("2 IDs will not be applied.");
  await clickButton("Use north-0103");
  await waitForText("1 ID will not be applied.");
  await page
    .getByRole("row", { name: /north 0013/ })
    .getByRole("button", { name: "Use north-0013" })
    .click();
  await waitForText("Revoke 4 robots");
  assert.deepEqual(await listSelectedIds(), ["north-0011", "north-0013", "north-0014", "north-0103"]);
  assert.equal(await page.getByText("will not be applied").count(), 0);
});

test("a table asks for its column, and the preview shows its title", async () => {
  await previewText("Recall\nName\tWitness\tID\nnorth-0030\tnorth-0031\t41\nnorth-0032\t\t42");
  await clickButton("Column “ID”");
  await page.getByRole("button", { name: "Column “Witness”: 1 robot" }).waitFor();
  await saveScreenshot("columns");
  await clickButton("Column “Name”: 2 robots");
  await waitForText("Title above the table: Recall");
  assert.deepEqual(await listSelectedIds(), ["north-0030", "north-0032"]);
});

test("an unknown ID makes a reinstatement ask", async () => {
  await previewText("north-0002\nAisle3\nnorth-0040", "reinstate");
  await waitForText("Line 2: Aisle3");
});

test("without a quorum, a word without a digit is an ID only by choice", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  cluster.signalThreeReplicas("SIGSTOP");
  await previewText("north-0020\nKeep\nnorth-0021");
  await waitForText("every word that can be an ID is offered");
  assert.deepEqual(await listOfferedIds(), ["north-0020", "Keep", "north-0021"]);
  await page.getByRole("checkbox", { name: "north-0020" }).check();
  await clickButton("Continue with 1 ID");
  await page.getByRole("button", { name: "Revoke 1 robot" }).waitFor();
});

test("the API names the text and the IDs of an ambiguous list", async () => {
  const selector = { ids: ["north-0001 except north-0003"] };
  const { status, result } = await callApi("/operations", { selector, change: { action: "revoke" } });
  assert.deepEqual([status, result.code], [400, "ambiguous_ids"]);
  assert.deepEqual(result.list.rows[0].ids, ["north-0001", "north-0003"]);
});

test("an empty list of IDs does not select a site", async () => {
  const request = { selector: { ids: [], site: "north" }, change: { action: "revoke" } };
  const { status, result } = await callApi("/operations", request);
  assert.equal(status, 422);
  assert.match(JSON.stringify(result), /selector\.ids: condition is empty/);
  assert.deepEqual(pageErrors, []);
});
