// One console for the two cells of `qlease dev --cells`, also while all servers of one are paused.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  assertControlsFit,
  callApi,
  clickButton,
  clickLink,
  cluster,
  confirmChange,
  getPath,
  listRevokedIds,
  openRoute,
  page,
  pageErrors,
  PHONE_SIZE,
  saveScreenshot,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

const signalSouth = (signal) => cluster.signalNodes(cluster.listCellNodes("south"), signal);
const waitForRow = (pattern) => page.getByRole("row", { name: pattern }).first().waitFor();
const waitForNoBanner = (text) =>
  page.locator("#cluster-alert").getByText(text).waitFor({ state: "detached" });
/** Runs a change with the configuration of one cell, as an operator on site does. */
const changeOnSite = (cell, ...args) =>
  cluster.runProgram(
    ...args,
    "--reason=on site",
    "--yes",
    "--timeout=60",
    "--config",
    getPath("cells", cell, "operator.toml"),
  );

async function previewRevocation(fields) {
  await openRoute("fleet");
  await clickLink("Revoke or admit");
  for (const [label, value] of Object.entries(fields)) await page.getByLabel(label).fill(value);
  await clickButton("Preview");
}

const confirmPreview = (buttonName) => confirmChange(buttonName, "lidar fault");

test("every page covers both cells and names the cell of each row", async () => {
  await page.goto(cluster.url);
  await waitForStatistic("Cells answering", "2 of 2");
  await waitForRow(/south south All robots at full speed/);
  await waitForRow(/north ready 7 of 7 2 .* administrator/);
  await saveScreenshot("cells-fleet");
  await clickLink("Robots");
  await waitForText("1 to 50 of 180");
  await page.getByLabel("Cell").selectOption("south");
  await clickButton("Search");
  await waitForText("1 to 50 of 60");
  await clickLink("Next page");
  await waitForText("51 to 60 of 60");
  await clickLink("south-0059");
  await waitForStatistic("Cell", "south");
  await clickLink("Robots that were near");
  await waitForText("in cell south");
  await clickLink("Floor plan");
  await page.getByLabel("Site").selectOption("south (cell south)");
  await page.waitForResponse(
    (response) => response.url().endsWith("south/positions?cell=south") && response.ok(),
  );
  await saveScreenshot("cells-floor");
  await clickLink("Replicas");
  await clickLink("south");
  await waitForText(`Cluster ${cluster.runCommand("status", "--cell=south").cluster_id}`);
  await clickLink("Add robots");
  await page.getByLabel("Site").selectOption("south");
  await page.getByLabel("Zones").selectOption("zone-0");
  await page.getByLabel("Most robots").fill("5");
  await clickButton("Create token");
  await waitForRow(/usable south south/);
  await page.getByRole("table").getByRole("link").click();
  await waitForText("No robot waits");
  // The API client checks each response against the OpenAPI document.
  for (const path of [
    "overview",
    "history",
    "robots",
    "robots/south-0001",
    "operator",
    "decisions",
    "join-tokens",
  ])
    assert.equal((await callApi(`/${path}`)).status, 200);
});

test("the audit log lists each decision of both cells once across its pages", async () => {
  await openRoute("decisions");
  await waitForText("Page 1.");
  for (let index = 0; index < 30; index++) {
    const selector = { ids: [`${index % 3 ? "north" : "south"}-0050`] };
    const change = { action: "update_labels", labels: { step: String(index) } };
    const { result } = await callApi("/operations", { selector, change });
    assert.equal((await callApi(`/operations/${result.id}/submit`, { reason: `step ${index}` })).status, 200);
  }
  const { result: decisions } = await callApi("/decisions?limit=1000");
  await waitForText(`The whole log has ${decisions.length} decisions`);
  await saveScreenshot("cells-audit");
  const readLinks = () => page.locator("main tbody a").evaluateAll((links) => links.map(({ hash }) => hash));
  const links = await readLinks();
  await clickLink("Next page");
  await waitForText("Page 2.");
  links.push(...(await readLinks()));
  assert.deepEqual(
    links,
    decisions.map(({ digest, cell }) => `#/decisions/${digest}?cell=${cell}`),
  );
});

test("a revocation applies in the cell that answers, and reaches the other at its return", async (context) => {
  context.after(() => signalSouth("SIGCONT"));
  await openRoute("fleet");
  signalSouth("SIGSTOP");
  await waitForText(/This console reaches no quorum in: south \(data from /);
  await waitForStatistic("Cells answering", "1 of 2");
  await waitForRow(/north north All robots at full speed/);
  await waitForText("Decisions of these cells may be missing: south");
  await saveScreenshot("cells-outage");
  await openRoute("robots?search=0001");
  await waitForText("This list may be incomplete or out of date for these cells: south");
  await waitForRow(/south-0001 last seen active south/);
  await saveScreenshot("cells-search");
  await clickLink("south-0001");
  await waitForText(/cell south: .*no quorum/);
  await openRoute("robots/north-0001");
  await waitForText("may have another robot with this ID: south");

  await previewRevocation({ "Robot IDs": "north-0001 south-0001" });
  await waitForText("The change will be saved and sent when they return: south");
  await saveScreenshot("cells-preview");
  await confirmPreview("Revoke 2 robots");
  await waitForRow(/^north acknowledged/);
  assert.deepEqual(listRevokedIds("--cell", "north"), ["north-0001"]);
  await waitForText("Not acknowledged by cell south");
  await waitForText("2 robots (cell south)");
  assert.equal(await page.getByText(/✓|No robot trusts/).count(), 0);
  await saveScreenshot("cells-pending");
  signalSouth("SIGCONT");
  await waitForText("No robot trusts these robots any more");
  await waitForRow(/^south acknowledged 1/);
  assert.deepEqual(listRevokedIds("--cell", "south"), ["south-0001"]);
  await waitForNoBanner("keeps sending");
});

test("a console starts while a cell hangs, and saves a selector for that cell", async (context) => {
  context.after(() => signalSouth("SIGCONT"));
  signalSouth("SIGSTOP");
  await page.goto((await cluster.startConsole()).url);
  await waitForText(/This console reaches no quorum in: south \(no data\)/);
  await waitForText("admin");
  await clickLink("Revoke or admit");
  await page.getByLabel("ID contains").fill("-0002");
  await clickButton("Preview");
  await waitForText("The change will be saved and sent when they return: south");
  await confirmPreview("Revoke 1 robot");
  await waitForText(/Not acknowledged by cell south.*This console sends it again/);
  await waitForText("effective where applied");
  assert.equal(await page.getByText("No robot trusts").count(), 0);
  signalSouth("SIGCONT");
  await waitForNoBanner("reaches no quorum");
  assert.deepEqual(listRevokedIds("--cell", "north"), ["north-0001", "north-0002"]);
  await waitForNoBanner("A kept revocation");
  while (listRevokedIds("--cell", "south").length < 2) await page.waitForTimeout(200);
  assert.deepEqual(listRevokedIds("--cell", "south"), ["south-0001", "south-0002"]);
});

test("an ID in two cells raises an alert, and a preview shows both robots", async () => {
  changeOnSite(
    "south",
    "robot",
    "enrol",
    "north-0003",
    "--site=south",
    "--zone=zone-0",
    "--key-hash",
    "ab".repeat(32),
  );
  await openRoute("fleet");
  await waitForText("Duplicate: robot north-0003 is active in cell north, and active in cell south");
  await clickLink("north-0003 in south");
  await waitForStatistic("Cell", "south");
  await saveScreenshot("cells-duplicate");
  await clickLink("Revoke…");
  assert.equal(await page.getByLabel(/^Cell/).inputValue(), "south");
  await previewRevocation({ "Robot IDs": "north-0003" });
  await waitForRow(/north-0003 active north/);
  await waitForRow(/north-0003 active south/);
  await page.setViewportSize(PHONE_SIZE);
  await assertControlsFit("cells-preview");
  await confirmPreview("Revoke 2 robots");
  await waitForText("No robot trusts these robots any more");
  await waitForNoBanner("Duplicate");
  assert.deepEqual(pageErrors, []);
});
