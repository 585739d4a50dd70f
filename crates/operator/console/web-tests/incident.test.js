// An incident from the pasted list to the audit log, on a tablet and with a keyboard.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  getMainText,
  listRevokedIds,
  openRoute,
  page,
  pageErrors,
  previewOperation,
  saveScreenshot,
  TABLET_SIZE,
  waitForText,
} from "./fixture.js";

const REASON = `=cmd() Ölspur ${"x".repeat(150)}`;
const SPREADSHEET_CELLS =
  "Robot ID\tSeen by\nnorth-0001\tgate 1\nNORTH-0002\tgate 1\nnorth-OO03\tgate 2\nnorth-0004\tgate 2\n";

const revokeRobot = (id, reason) => cluster.runCommand("robot", "revoke", id, "--reason", reason, "--yes");
const isFocused = (locator) => locator.evaluate((element) => element.matches(":focus"));

async function tabTo(locator) {
  for (let count = 0; !(await isFocused(locator)); count++) {
    assert.ok(count < 100, `Tab does not reach ${locator}`);
    await page.keyboard.press("Tab");
  }
}

async function activateWithKeyboard(role, name) {
  await tabTo(page.getByRole(role, { name }));
  await page.keyboard.press("Enter");
}

async function assertPageFits(name) {
  await saveScreenshot(`tablet-${name}`);
  const overflowing = await page
    .locator("html, section")
    .evaluateAll((elements) =>
      elements
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.innerText.slice(0, 40)),
    );
  assert.deepEqual(overflowing, [], name);
}

test("pasted cells are corrected in the preview and revoked", async () => {
  await page.setViewportSize(TABLET_SIZE);
  await page.goto(cluster.url);
  await page.getByRole("row", { name: "north All robots at full speed" }).waitFor();
  revokeRobot("north-0001", "stolen key");
  await clickLink("Revoke or admit");
  await page.getByLabel("Robot IDs").fill(SPREADSHEET_CELLS);
  assert.equal(await page.locator("main :is(input, textarea):not([autocapitalize=none])").count(), 0);
  await assertPageFits("change");
  await clickButton("Preview");
  await waitForText("Which robots do you mean?");
  await assertPageFits("choice");
  await clickButton("Column “Robot ID”");
  await waitForText(/Already revoked: 1 robot.*stolen key/);
  await assertPageFits("preview");
  await page.getByLabel("Reason").fill("x".repeat(1025));
  await clickButton("Revoke 3 robots");
  await waitForText("expected at most 1024");
  await page.getByLabel("Reason").fill(REASON);
  await clickButton("Use north-0003");
  await waitForText("Revoke 4 robots");
  await clickButton("Remove north-0004");
  await clickButton("Revoke 3 robots");
  await waitForText("✓ acknowledged");
  assert.deepEqual(listRevokedIds(), ["north-0001", "north-0002", "north-0003"]);
});

test("the Fleet page gives each site a verdict, and every page fits a tablet", async () => {
  await clickLink("Fleet");
  await page.getByRole("cell", { name: "3 robots slowed", exact: true }).waitFor();
  await page.getByRole("row", { name: "south All robots at full speed" }).waitFor();
  assert.ok((await page.locator(".plot text").first().boundingBox()).height >= 12);
  for (const [route, text] of [
    ["fleet", REASON],
    ["fleet/north", "Gateways"],
    ["robots", "1 to 50 of 180"],
    ["robots/north-0002", "History"],
    ["join", "There is no join token"],
    ["decisions", REASON],
  ]) {
    await openRoute(route);
    await waitForText(text);
    await assertPageFits(route.replace("/", "-"));
    assert.doesNotMatch(await getMainText(), /\dT[\d:.]+Z/);
  }
});

test("a keyboard alone lifts exactly that revocation, starting from the recent changes", async () => {
  await openRoute("fleet");
  await activateWithKeyboard("link", "revoke north-0001 and 2 more");
  await waitForText("Entries");
  await assertPageFits("decision");
  await activateWithKeyboard("button", "Lift this revocation…");
  await tabTo(page.getByLabel("Reason"));
  await assertPageFits("lift");
  await page.keyboard.type("cleaned\n");
  await waitForText("2 reinstated, 1 stays revoked.");
  assert.deepEqual(listRevokedIds(), ["north-0001"]);
});

test("a revocation can be lifted although another one covers all its robots", async () => {
  const [{ digest }] = revokeRobot("north-0001", "duplicate").decisions;
  await openRoute(`change?action=reinstate&revoked_by=${digest}`);
  await clickButton("Preview");
  await page.getByLabel("Reason").fill("withdrawn");
  await clickButton("Lift it; the robots stay revoked");
  await waitForText("0 reinstated, 1 stays revoked.");
  assert.equal((await callApi("/decisions?limit=1")).result[0].entries[0].action, "lift_revocation");
});

test("Back and Edit restore the form", async () => {
  await clickLink("Revoke or admit");
  await page.locator("[name=action]").selectOption("reinstate");
  await page.getByLabel("Robot IDs").fill("north-0001");
  for (const leavePreview of [() => page.goBack(), () => clickButton("Edit the selection")]) {
    await clickButton("Preview");
    await waitForText("Reinstate 1 robot");
    await leavePreview();
    assert.equal(await page.locator("[name=action]").inputValue(), "reinstate");
    assert.equal(await page.getByLabel("Robot IDs").inputValue(), "north-0001");
  }
});

test("a preview lists every robot", async () => {
  await openRoute("change?site=north");
  await clickButton("Preview");
  await clickButton("Next page");
  // Refreshes happen while the button is held down.
  await page.getByRole("button", { name: "Next page" }).click({ delay: 1000 });
  await waitForText("101 to 120 of 120");
  await page.getByRole("row", { name: /north-0119.*zone-/ }).waitFor();
});

test("removing the last ID never widens the selection to its whole site", async () => {
  await openRoute("change?site=north&ids=north-0009");
  await clickButton("Preview");
  await clickButton("Remove north-0009");
  await waitForText("The last ID cannot be removed");
  await waitForText("Revoke 1 robot");
});

test("the audit log is filtered and downloaded as on the command line", async () => {
  await clickLink("Audit log");
  await page.getByLabel("Robot ID").fill("NORTH-0003");
  await page.getByLabel("Reason contains").fill("ölspur");
  await page.getByLabel("Since").fill("2020-01-01T09:00");
  await clickButton("Filter");
  await waitForText("revoke north-0003 and 2 more");
  assert.match(page.url(), /since=2020-01-01T00/);
  assert.equal(await page.getByLabel("Since").inputValue(), "2020-01-01T09:00");
  assert.equal(await page.locator("tbody tr").count(), 1);

  const [download] = await Promise.all([page.waitForEvent("download"), clickButton("Download CSV")]);
  const expected = cluster
    .runProgram("audit", "list", "--robot", "north-0003", "--reason", "ölspur", "--csv")
    .toString();
  assert.equal(readFileSync(await download.path(), "utf8"), `\ufeff${expected}`);
  assert.equal(expected.match(/"'=cmd/g).length, 1);
  assert.deepEqual([...new Set(expected.match(/north-\d+/g))], ["north-0003"]);

  // A download applies a filter that is typed and not yet submitted.
  await page.getByLabel("Robot ID").fill("north-0002");
  const [typedDownload] = await Promise.all([page.waitForEvent("download"), clickButton("Download CSV")]);
  assert.deepEqual(readFileSync(await typedDownload.path(), "utf8").match(/north-\d+/g), ["north-0002"]);
  await page.getByRole("link", { name: /^revoke north-0002/ }).waitFor();

  await page.getByLabel("Until").fill("2020-01-02T09:00");
  await clickButton("Filter");
  await waitForText("No decision matches.");
});

test("the audit log has pages, and a refresh keeps focus and scroll position", async () => {
  const revokeByApi = async () =>
    callApi(await previewOperation(["south-0001"], { action: "revoke" }), { reason: "batch" });
  revokeRobot("south-0001", "batch 0.");
  await Promise.all(Array.from({ length: 25 }, revokeByApi));
  await openRoute("decisions?reason=batch");
  const link = page.getByRole("link", { name: "Next page" });
  await tabTo(link);
  assert.ok((await page.evaluate("scrollY")) > 0);
  // If a banner appears, scroll anchoring changes `scrollY` and keeps the content's viewport offset.
  const getContentOffset = async () => (await page.locator("main").boundingBox()).y;
  const expectedOffset = await getContentOffset();
  revokeRobot("south-0001", "batch 26.");
  await waitForText("batch 26.");
  // Scrolling is in whole pixels, but a banner's height is fractional.
  const scrollDistance = Math.floor(Math.abs((await getContentOffset()) - expectedOffset));
  assert.deepEqual([await isFocused(link), scrollDistance], [true, 0]);
  await page.keyboard.press("Enter");
  await waitForText("batch 0.");
  assert.equal(await page.locator("tbody tr").count(), 2);
  await clickLink("Previous page");
  await waitForText("batch 26.");
});

test("a new tab keeps the view, and asks for the token only if the browser lacks it", async () => {
  const tab = await page.context().newPage();
  await tab.goto(page.url());
  await tab.getByText("batch 26.").waitFor();
  await tab.evaluate("localStorage.clear()");
  await tab.reload();
  await tab.getByLabel("Token").fill(cluster.url);
  await tab.keyboard.press("Enter");
  await tab.getByText("batch 26.").waitFor();
  assert.equal(tab.url(), page.url());
  await tab.close();
});

test("a replica's problem fits a tablet", async () => {
  cluster.signalNodes([cluster.replicas[6]], "SIGKILL");
  await clickLink("Replicas");
  await waitForText("unreachable");
  await assertPageFits("replicas");
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
