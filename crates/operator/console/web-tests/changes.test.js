// A change affects the robots that the operator named, and its page says what became of it.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { stopProcess } from "./cluster.js";
import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  confirmChange,
  getPath,
  openRoute,
  page,
  pageErrors,
  previewOperation,
  saveScreenshot,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

const REVOKE = { action: "revoke" };
const DOUBLE_TAP_DURATION_MS = 490;

const createIds = (site, count) =>
  Array.from({ length: count }, (_, index) => `${site}-${String(index).padStart(4, "0")}`);
const getRobot = async (id) => (await callApi(`/robots?search=${id}`)).result.robots[0];
const listStatuses = (...ids) => Promise.all(ids.map(async (id) => (await getRobot(id)).status));
const applyChange = async (ids, change, reason = "test") =>
  callApi(await previewOperation(ids, change), { reason });

async function previewRevocation(ids, site, url = cluster.url) {
  await page.goto(url);
  await clickLink("Revoke or admit");
  await page.getByLabel("Robot IDs").fill(ids);
  if (site) await page.locator("[name=site]").selectOption(site);
  assert.equal(await page.locator("[name=zone]").inputValue(), "");
  await clickButton("Preview");
}

test("choosing a site chooses no zone, and the preview shows its filter", async () => {
  await previewRevocation(createIds("south", 40).join("\n"), "south");
  await waitForText(/^Filter: site south$/);
  await confirmChange("Revoke 40 robots");
  await waitForText("✓ acknowledged");
});

test("mistyped and excluded IDs are named every time, and the others are revoked", async () => {
  for (let attempt = 0; attempt < 2; attempt++) {
    await previewRevocation('• "NORTH-0001", north-O112 & south-0050', "north");
    await waitForText("NORTH-0001 selects north-0001");
    await waitForText("2 IDs will not be applied");
    await saveScreenshot("mistyped");
    await confirmChange("Revoke 1 robot");
    await waitForText("2 not applied, 1 applied");
    await page.getByRole("row", { name: /north-O112.*north-0112/ }).waitFor();
    await page.getByRole("row", { name: /south-0050/ }).waitFor();
  }
  assert.deepEqual(await listStatuses("north-0001", "north-0112", "south-0050"), [
    "revoked",
    "active",
    "active",
  ]);
  assert.equal((await applyChange(["north-O112"], REVOKE)).status, 409);
  const request = { selector: { ids: ["spare-1"] }, change: REVOKE, block_unknown_ids: true };
  const { id } = (await callApi("/operations", request)).result;
  assert.equal((await callApi(`/operations/${id}/submit`, { reason: "block" })).status, 200);
});

test("a label with a no-break space is selected, and one in another letter case is named", async () => {
  await applyChange(["north-0035"], { action: "set_labels", labels: { model: "Tugger\u00a0X" } });
  await applyChange(["north-0036"], { action: "set_labels", labels: { model: "tugger x" } });
  await page.goto(cluster.url);
  await clickLink("Revoke or admit");
  await page.locator("[name=labels]").fill("model=Tugger X");
  await clickButton("Preview");
  await page.getByRole("row", { name: /north-0036.*letter case/ }).waitFor();
  await confirmChange("Revoke 1 robot");
  await waitForText("1 not applied, 1 applied");
  assert.deepEqual(await listStatuses("north-0035", "north-0036"), ["revoked", "active"]);
});

test("a double click or double tap on Remove removes one robot, and Undo restores it", async () => {
  await previewRevocation("north-0020 north-0021 north-0022 north-0023");
  for (const isTap of [true, false]) {
    const button = page.getByRole("button", { name: "Remove north-0020" });
    await button.hover();
    const startTimeMs = performance.now();
    await page.mouse.down();
    await page.mouse.up();
    // A double click may be as slow as the system's settings allow, but the browser then counts its clicks.
    if (!isTap) await button.waitFor({ state: "detached" });
    await page.mouse.down({ clickCount: isTap ? 1 : 2 });
    await page.mouse.up({ clickCount: isTap ? 1 : 2 });
    await page.waitForFunction(() => globalThis.document.querySelector(".undo"));
    assert.ok(performance.now() - startTimeMs >= DOUBLE_TAP_DURATION_MS, "rows moved during a double tap");
    await page.getByRole("button", { name: "Revoke 3 robots" }).click({ trial: true });
    await waitForText("Removed north-0020.");
    await saveScreenshot("undo");
    await clickButton("Undo");
    await waitForText("Revoke 4 robots");
    assert.equal(await page.getByRole("button", { name: "Undo" }).count(), 0);
  }
});

test("a preview that is edited in one tab cannot be signed in another", async () => {
  const previewOneRobot = async () => {
    await page.getByLabel("Robot IDs").fill("north-0021");
    await clickButton("Preview");
  };
  for (const editPreview of [
    () => clickButton("Remove north-0020"),
    () => clickButton("Edit the selection").then(previewOneRobot),
    () => page.goBack().then(previewOneRobot),
  ]) {
    await previewRevocation("north-0020 north-0021");
    await waitForText("Revoke 2 robots");
    const secondTab = await page.context().newPage();
    await secondTab.goto(page.url());
    await secondTab.getByLabel("Reason").fill("outdated");
    // A browser suspends the polls of a tab in the background.
    await secondTab.route("**/operations/*", (route) => route.abort());
    await editPreview();
    await waitForText("Revoke 1 robot");
    await secondTab.getByRole("button", { name: "Revoke 2 robots" }).click();
    await secondTab.getByText("was replaced by an edited one").waitFor();
    await secondTab.unrouteAll();
    await secondTab.getByRole("button", { name: "Open the edited preview" }).click();
    await secondTab.getByRole("button", { name: "Revoke 1 robot" }).waitFor();
    await secondTab.close();
  }
  assert.deepEqual(await listStatuses("north-0020", "north-0021"), ["active", "active"]);
});

test("a typed reason names no person, and a signed preview cannot be replaced", async () => {
  const reason = "[signed in: x@y] z";
  await previewRevocation("north-0024");
  await page.getByLabel("Reason").fill(reason);
  await clickButton("Revoke 1 robot");
  await waitForText("✓ acknowledged");
  cluster.runCommand("robot", "revoke", "north-0024", "--reason", reason, "--yes");
  const decisions = cluster.runCommand("audit", "list", "--reason", reason);
  assert.deepEqual(
    decisions.map((decision) => [decision.person, decision.reason]),
    Array(2).fill([null, reason]),
  );
  const request = {
    selector: { ids: ["north-0025"] },
    change: REVOKE,
    replaces: page.url().split("/").at(-1),
  };
  assert.equal((await callApi("/operations", request)).status, 410);
});

test("lifting one revocation keeps a robot that another one covers revoked", async () => {
  const ids = ["north-0002", "north-0003"];
  await applyChange([ids[0]], REVOKE, "stolen key");
  const { result } = await applyChange(ids, REVOKE, "spill");
  const mixed = await callApi("/operations", { selector: { ids }, change: { action: "reinstate" } });
  assert.equal(mixed.status, 400);
  assert.match(mixed.result.message, /stolen key/);
  await openRoute(`decisions/${result.digests[0]}`);
  await clickButton("Lift this revocation…");
  await confirmChange("Reinstate 1 robot");
  await waitForText("1 reinstated, 1 stays revoked");
  await saveScreenshot("lifted");
  assert.deepEqual(await listStatuses(...ids), ["revoked", "active"]);
});

test("labels are merged, and active robots are not retired in bulk", async () => {
  await applyChange(["north-0004"], { action: "set_labels", labels: { model: "x2" } });
  await applyChange(["north-0004"], { action: "update_labels", labels: { firmware: "2.2" } });
  assert.deepEqual((await getRobot("north-0004")).labels, { firmware: "2.2", model: "x2" });
  assert.equal((await callApi("/robots?labels=model=x2,firmware=2.2")).result.robots.length, 1);
  const { status } = await callApi("/operations", {
    selector: { site: "north" },
    change: { action: "retire" },
  });
  assert.equal(status, 400);
});

test("the audit list marks a rejected decision", async () => {
  await applyChange(["north-0005"], REVOKE);
  const submitPath = await previewOperation(["north-0005"], { action: "reinstate" });
  await applyChange(["north-0005"], REVOKE, "newer");
  await callApi(submitPath, { reason: "outdated" });
  await clickLink("Audit log");
  await page.getByRole("row", { name: /rejected outdated/ }).waitFor();
  await page.getByRole("row", { name: /applied newer/ }).waitFor();
});

test("a change that the operator may not make is named in the preview, or else refused", async () => {
  const server = await cluster.startConsole(cluster.addOperator("lead", "site-operator", "north"));
  await previewRevocation("north-0006 south-0055", "", server.url);
  await page.getByRole("row", { name: /south-0055.*role does not include the site/ }).waitFor();
  cluster.runCommand("operator", "remove", "lead", "--yes");
  await confirmChange("Revoke 1 robot");
  await waitForText("Refused: the replicas did not accept the change");
  await page.getByRole("link", { name: /^Decision/ }).click();
  await waitForText("Refused: the replicas did not accept the decision");
  await stopProcess(server.child);
});

test("a revoked observe-only robot is not enforcing", async () => {
  const directory = getPath("agent");
  const record = cluster.runCommand(
    "agent",
    "init",
    "trial-1",
    "--site",
    "north",
    "--dir",
    directory,
    "--listen",
    "127.0.0.1:0",
    "--observe-only",
  );
  cluster.runCommand(
    "robot",
    "enrol",
    "trial-1",
    "--site",
    "north",
    "--key-hash",
    record.key_hash,
    "--reason",
    "test",
    "--yes",
  );
  cluster.startNodes([{ args: ["agent", "run", "--config", join(directory, "agent.toml")] }]);
  await page.goto(cluster.url);
  await waitForStatistic("Not enforcing", 1);
  await previewRevocation("trial-1");
  await confirmChange("Revoke 1 robot");
  await waitForText("✓ effective");
  await clickLink("trial-1");
  await waitForStatistic("Reported mode", "not enforcing");
  await waitForText("keeps its full speed without a lease");
});

test("an invalid reason is refused and keeps the preview", async () => {
  const submitPath = await previewOperation(["north-0006"], REVOKE);
  assert.equal((await callApi(submitPath, { reason: "x".repeat(1025) })).status, 400);
  assert.equal((await callApi(submitPath, { reason: "short" })).status, 200);
});

test("500 concurrent revocations are all applied", async () => {
  const ids = createIds("south", 50);
  const paths = await Promise.all(
    Array.from({ length: 500 }, (_, index) => previewOperation([ids[index % 50]], REVOKE)),
  );
  const responses = await Promise.all(paths.map((path) => callApi(path, { reason: "burst" })));
  assert.deepEqual(new Set(responses.map(({ status }) => status)), new Set([200]));
});

test("a revocation by ID needs no quorum, and becomes effective after the outage", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  cluster.signalThreeReplicas("SIGSTOP");
  await previewRevocation("north-0007");
  await waitForText("the IDs are not checked");
  await confirmChange("Revoke 1 robot");
  await waitForText("The outcome is unknown");
  cluster.signalThreeReplicas("SIGCONT");
  await waitForText("✓ effective");
  assert.deepEqual(await listStatuses("north-0007"), ["revoked"]);
});

test("a revocation that reaches no replica is not sent, and another console sends it from disk", async (context) => {
  context.after(() => cluster.child.kill("SIGCONT"));
  cluster.signalNodes(cluster.replicas, "SIGKILL");
  await previewRevocation("north-0008");
  await confirmChange("Revoke 1 robot");
  await waitForText("have not confirmed the change yet");
  assert.equal(await page.getByText("✓ submitted").count(), 0);
  await waitForText("Not sent: no replica has the change");
  await waitForText("1 change without an acknowledgement");
  await saveScreenshot("not-sent");
  await page.getByRole("link", { name: /^Decision/ }).click();
  await waitForText("Not sent: no replica has received the decision");

  cluster.child.kill("SIGSTOP");
  const server = await cluster.startConsole();
  await page.goto(server.url);
  await clickLink("1 robot");
  await waitForText("north-0008");
  cluster.startNodes(cluster.replicas);
  await waitForText("✓ effective");
  assert.equal(cluster.runCommand("robot", "explain", "north-0008").robot.status, "revoked");
  await stopProcess(server.child);
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
