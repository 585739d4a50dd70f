// The preview selects or names every enrolled ID of pasted text, and its corrections select what they say.

import assert from "node:assert/strict";
import { test } from "node:test";

import { callApi, clickButton, clickLink, cluster, page, pageErrors, waitForText } from "./fixture.js";

/** `{}` stands for an ID, and `~` for the delimiter. */
const FIRST_LINES = ["{}", "Hi, please revoke these", "Revoke:", "fault~id", "Vehicle~Remark"];
const LINES = ['"~{}', '"bent~{}', "{}~{}", "please revoke {} and {}.", "{} is fine # {}", "{} {} active 3"];

const listSelectedIds = () =>
  page.locator("section", { hasText: "Robots at the time" }).getByRole("link").allInnerTexts();

async function previewRevocation(text) {
  await page.goto(cluster.url);
  await clickLink("Revoke or admit");
  await page.getByLabel("Robot IDs").fill(text);
  await clickButton("Preview");
  await waitForText("Robots at the time of the preview");
}

test("every enrolled ID of generated text is on the preview page", async () => {
  for (const [firstIndex, firstLine] of FIRST_LINES.entries())
    for (const [index, line] of LINES.entries()) {
      const ids = [];
      const text = [firstLine, line, line]
        .join("\n")
        .replaceAll("~", ["\t", ",", ", "][(firstIndex + index) % 3])
        .replaceAll("{}", () => {
          ids.push(`north-001${ids.length}`);
          return ids.at(-1);
        });
      await previewRevocation(text);
      const preview = await page.locator("main").innerText();
      assert.deepEqual(
        ids.filter((id) => !preview.includes(id)),
        [],
        text,
      );
    }
});

test("a suggestion selects its robot under a heading", async () => {
  await previewRevocation("Revoke:\nnorth-0111\nnorth-O112");
  await clickButton("Use north-0112");
  await waitForText("Replaced north-O112 by north-0112.");
  assert.deepEqual(await listSelectedIds(), ["north-0111", "north-0112"]);
});

test("one click selects all robots that a sentence mentions", async () => {
  await previewRevocation("please revoke north-0100, north-0101 and north-0102");
  assert.deepEqual(await listSelectedIds(), []);
  await clickButton("Use north-0100, north-0101, north-0102");
  await waitForText("Revoke 3 robots");
  assert.deepEqual(await listSelectedIds(), ["north-0100", "north-0101", "north-0102"]);
});

test("one click selects all robots of a row, in any letter case and with any separator", async () => {
  for (const text of ["north-0002/north-0003", "please revoke North-0003 and north-0002"]) {
    await previewRevocation(text);
    assert.deepEqual(await page.getByRole("button", { name: /^Use / }).allInnerTexts(), [
      "Use north-0002, north-0003",
    ]);
    await clickButton("Use north-0002, north-0003");
    await waitForText("Revoke 2 robots");
    assert.deepEqual(await listSelectedIds(), ["north-0002", "north-0003"]);
  }
});

test("a mistyped ID stays reported after the other robots of its row are selected", async () => {
  await previewRevocation("please revoke north-O103, north-0001 and north-0002");
  await clickButton("Use north-0001, north-0002");
  await waitForText("Revoke 2 robots");
  assert.deepEqual(await listSelectedIds(), ["north-0001", "north-0002"]);
  assert.equal(await page.getByText("1 ID will not be applied.").count(), 1);
  await clickButton("Use north-0103");
  await waitForText("Revoke 3 robots");
  assert.deepEqual(await listSelectedIds(), ["north-0001", "north-0002", "north-0103"]);
  assert.equal(await page.getByText("will not be applied").count(), 0);
});

test("an empty list of IDs does not select a site", async () => {
  const request = { selector: { ids: [], site: "north" }, change: { action: "revoke" } };
  const { status, result } = await callApi("/operations", request);
  assert.equal(status, 422);
  assert.match(JSON.stringify(result), /selector\.ids: condition is empty/);
  assert.deepEqual(pageErrors, []);
});
