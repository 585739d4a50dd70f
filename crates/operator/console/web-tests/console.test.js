// The console's API and pages against a running cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { createInterface } from "node:readline";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  openRoute,
  page,
  pageErrors,
  previewOperation,
  saveScreenshot,
  TIMEOUT_MS,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

const HOSTILE_TEXT = `<img src=x onerror="document.title='injected'"> & =cmd()`;

async function sendRequest(path, headers) {
  const request = http.get(`${cluster.origin}/api/v1${path}`, {
    headers: { Authorization: `Bearer ${cluster.token}`, ...headers },
  });
  return (await once(request, "response"))[0];
}

test("a request needs the token, a loopback Host and the console's Origin", async () => {
  const cases = [
    [{ Origin: cluster.origin }, 200],
    [{ Authorization: "" }, 401],
    [{ Authorization: `Bearer ${"0".repeat(64)}` }, 401],
    [{ Host: "rebound.example" }, 403],
    [{ Origin: "http://localhost:1" }, 403],
  ];
  for (const [headers, expected] of cases) {
    assert.equal(
      (await sendRequest("/overview", headers)).resume().statusCode,
      expected,
      JSON.stringify(headers),
    );
  }
});

test("invalid input gets an error that names the cause", async () => {
  const change = { action: "revoke" };
  const cases = [
    ["/robots?limit=0", undefined, 400, /limit is 0/],
    ["/robots?site=west", undefined, 400, /"west" does not exist/],
    ["/robots/a%20b", undefined, 400, /contains ' '/],
    ["/operations/0", undefined, 404, /operation "0"/],
    ["/operations", { selector: {}, change }, 400, /no robots are selected/],
    ["/operations", { selector: { site: "north", zone: "zone-0" }, change }, 422, /unknown field `zone`/],
    ["/operations", { selector: { search: "x".repeat(2 << 20) }, change }, 413, /limit/],
  ];
  for (const [path, body, expectedStatus, expectedMessage] of cases) {
    const { status, result } = await callApi(path, body);
    assert.equal(status, expectedStatus, path);
    assert.match(result.message, expectedMessage);
  }
});

test("fleet, site and replica pages show the running cluster", async () => {
  await page.goto(cluster.url);
  await waitForStatistic("Normal", 180);
  assert.ok(!page.url().includes(cluster.token));
  await clickLink("south");
  await waitForStatistic("Normal", 60);
  await saveScreenshot("site");
  await clickLink("Replicas");
  await waitForStatistic("Ready", "7 of 7");
  for (const path of [
    "/overview",
    "/history?site=north",
    "/sites/north/zones",
    "/robots",
    "/operator",
    "/decisions",
  ]) {
    assert.equal((await callApi(path)).status, 200, path);
  }
});

test("robots can be paged and searched", async () => {
  await clickLink("Robots");
  await clickLink("Next page");
  await waitForText("north-0050");
  await saveScreenshot("robots");
  await clickLink("Next page");
  await waitForText("101 to 150 of 180");
  await clickLink("Previous page");
  await waitForText("51 to 100 of 180");
  await waitForText("north-0050");
  await page.getByLabel("ID contains").fill("SOUTH-0059");
  await clickButton("Search");
  await clickLink("south-0059");
  await waitForText("No known problem");
});

test("a bulk revocation goes from preview to effective, and its reason stays text", async () => {
  const listRevoked = () => cluster.runCommand("robot", "list", "--status", "revoked");
  await clickLink("Revoke or admit");
  await page.getByLabel("ID contains").fill("north-001");
  await clickButton("Preview");
  await page.getByLabel("Reason").fill(HOSTILE_TEXT);
  await saveScreenshot("preview");
  assert.equal(listRevoked().length, 0);
  await clickButton("Revoke 10 robots");
  await waitForText("✓ effective");
  await saveScreenshot("progress");
  assert.equal(listRevoked().length, 10);

  for (const [link, screenshot, heading] of [
    ["north-0010", "robot", "History"],
    ["revoke", "decision", "Entries"],
    ["Audit log", "audit", "Audit log"],
  ]) {
    await clickLink(link);
    await page.getByRole("heading", { name: heading }).waitFor();
    await waitForText(HOSTILE_TEXT);
    assert.equal(await page.locator("main img").count(), 0);
    await saveScreenshot(screenshot);
  }
  await clickLink("Fleet");
  await waitForStatistic("Slowed", 10);
  const { result } = await callApi("/robots?conservative=true&limit=6&cursor=north-0011");
  assert.deepEqual([result.robots[0].id, result.next_cursor], ["north-0012", "north-0017"]);
});

test("a robot loses a zone and is admitted to it again", async () => {
  const getZones = async () => (await callApi("/robots/north-0030")).result.robot.zones;
  const [zone] = await getZones();
  await callApi(await previewOperation(["north-0030"], { action: "remove_zones", zones: [zone] }), {
    reason: "repair",
  });
  assert.ok(!(await getZones()).includes(zone));
  await openRoute("robots/north-0030");
  await clickLink("Admit to zones…");
  await page.getByLabel("Zones to add or remove").fill(zone);
  await clickButton("Preview");
  await page.getByLabel("Reason").fill("repaired");
  await clickButton("Admit 1 robot");
  await waitForText("✓ acknowledged");
  assert.ok((await getZones()).includes(zone));
});

test("a preview cannot undo a later revocation (R5)", async () => {
  const submitPath = await previewOperation(["north-0010"], { action: "reinstate" });
  cluster.runCommand("robot", "revoke", "north-0010", "--reason", "again", "--yes");
  const { status, result } = await callApi(submitPath, { reason: "stale" });
  assert.deepEqual([status, result.state], [409, "rejected"]);
  assert.equal((await callApi("/robots/north-0010")).result.robot.status, "revoked");
});

test(
  "a repeated submission makes one decision, and the event stream resumes",
  { timeout: TIMEOUT_MS },
  async () => {
    const [{ sequence }] = (await callApi("/decisions?limit=1")).result;
    const { cluster_id: clusterId } = (await callApi("/overview")).result.health;
    const stream = await sendRequest("/events", { "Last-Event-ID": `${sequence - 2}-${clusterId}` });
    const submitPath = await previewOperation(["north-0040"], { action: "revoke" });
    await Promise.all([callApi(submitPath, { reason: "once" }), callApi(submitPath, { reason: "once" })]);
    cluster.runCommand("robot", "revoke", "north-0041", "--reason", "last", "--yes");
    const reasons = [];
    for await (const line of createInterface(stream)) {
      if (line.startsWith("data:")) reasons.push(JSON.parse(line.slice("data:".length)).reason);
      if (reasons.at(-1) === "last") break;
    }
    stream.destroy();
    assert.deepEqual(reasons, ["again", "stale", "once", "last"]);
  },
);

test("the event stream resumes only from an ID of its own log", { timeout: TIMEOUT_MS }, async () => {
  const resumeStream = async (id) => {
    const stream = await sendRequest("/events", { "Last-Event-ID": id });
    const { value: line } = await createInterface(stream)[Symbol.asyncIterator]().next();
    stream.destroy();
    return [stream.statusCode, line];
  };
  const [, clusterId] = (await resumeStream(0))[1].match(/^id: ?0-(\w+)$/);
  assert.deepEqual(await resumeStream(`1-${clusterId}`), [200, `id: 1-${clusterId}`]);
  for (const unknownId of [`1-${"0".repeat(clusterId.length)}`, 1, 1e9]) {
    const [status, body] = await resumeStream(unknownId);
    assert.deepEqual([status, JSON.parse(body).code], [410, "unknown_event"]);
  }
});

test("without a quorum the console says so and never reports success (R3)", async () => {
  const submitPath = await previewOperation(["north-0042"], { action: "revoke" });
  cluster.signalThreeReplicas("SIGSTOP");
  await clickLink("Replicas");
  await waitForText("No quorum");
  await waitForText("unreachable");
  await saveScreenshot("replicas");
  const { status, result } = await callApi(submitPath, { reason: "during the outage" });
  assert.deepEqual([status, result.state], [504, "outcome_unknown"]);
  cluster.signalThreeReplicas("SIGCONT");
  await clickLink("Fleet");
  await waitForStatistic("Revoked", 13);
  await waitForStatistic("Normal", 167);
  await saveScreenshot("fleet");
  assert.equal(
    (await callApi(`/decisions/${result.report.decisions[0].digest}`)).result.state,
    "acknowledged",
  );
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
