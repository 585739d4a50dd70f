// The approval of waiting robots while they change, and while the quorum is lost.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";

import {
  callApi,
  clickButton,
  cluster,
  getPath,
  joinRobot,
  openRoute,
  page,
  pageErrors,
  waitForText,
} from "./fixture.js";

const listEnrolledIds = () => cluster.runCommand("robot", "list", "--label", "lot=1").map(({ id }) => id);

function createDeferred() {
  const deferred = {};
  deferred.promise = new Promise((resolve) => (deferred.resolve = resolve));
  return deferred;
}

/** Only a decision or a handshake makes a request this long, because both carry a signature. */
const SIGNATURE_SIZE = 2420;
let isPauseArmed = false;
let proxiedConsole;

/** Starts a console whose next decision, once the pause is armed, finds three replicas paused. */
async function startProxiedConsole() {
  let config = readFileSync(cluster.configFile, "utf8");
  for (const address of config.match(/replica_addresses = \[[^\]]*/)[0].match(/[\d.]+:\d+/g)) {
    const [host, port] = address.split(":");
    const server = createServer((client) => {
      client.on("data", ({ length }) => {
        if (length < SIGNATURE_SIZE || !isPauseArmed) return;
        isPauseArmed = false;
        cluster.signalThreeReplicas("SIGSTOP");
      });
      pipeline(client, connect(Number(port), host), client, () => {});
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    config = config.replace(`"${address}"`, `"127.0.0.1:${server.address().port}"`);
  }
  writeFileSync(getPath("proxied.toml"), config);
  return cluster.startConsole(getPath("proxied.toml"));
}

test("only the pairs of ID and key that the operator ticked are selected", async () => {
  const terms = { site: "north", zones: ["zone-0"], labels: "lot=1", count: 2, lifetime_s: 3600 };
  const { id, token_file: text } = (await callApi("/join-tokens", terms)).result;
  writeFileSync(getPath("token"), text);
  for (const robotId of ["first", "second", "third"]) joinRobot(robotId);
  await page.goto(cluster.url);
  await openRoute(`join/${id}`);
  assert.equal(await page.getByLabel("Select first").isChecked(), false);
  await clickButton("Select all");
  joinRobot("late");
  assert.equal(await page.getByLabel("Select late").isChecked(), false);
  await waitForText("Approve 3 robots");

  const otherKeyHash = "f".repeat(64);
  await page.route("**/waiting", async (route) => {
    const json = await (await route.fetch()).json();
    json.robots.find((robot) => robot.id === "third").key_hash = otherKeyHash;
    await route.fulfill({ json });
  });
  await waitForText(otherKeyHash.slice(0, 32));
  assert.equal(await page.getByLabel("Select third").isChecked(), false);
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
  assert.equal(await page.getByLabel("Select first").isChecked(), false);
});

test("a refusal replaces an earlier success, and outlasts a refresh", async () => {
  await page.getByLabel("Select first").check();
  await clickButton("Approve 1 robot");
  await waitForText("The enrolment of 1 robot is acknowledged.");
  await page.getByLabel("Select first").waitFor({ state: "detached" });
  await clickButton("Select all");
  await clickButton("Approve 3 robots");
  const refusal = page.locator("main .alert", { hasText: "join token" });
  await refusal.waitFor();
  joinRobot("later");
  await page.getByLabel("Select later").waitFor();
  assert.equal(await refusal.count(), 1);
  assert.equal(await page.getByText("is acknowledged").count(), 0);
  assert.deepEqual(listEnrolledIds(), ["first"]);
});

test("an approval without a quorum shows its outcome once it commits", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  const { hash } = new URL(page.url());
  proxiedConsole = await startProxiedConsole();
  await page.goto(proxiedConsole.url);
  await page.goto(`${proxiedConsole.origin}/${hash}`);
  await page.getByLabel("Select second").check();
  isPauseArmed = true;
  await clickButton("Approve 1 robot");
  await waitForText("The outcome for 1 robot is unknown.");
  assert.equal(await page.getByText("is acknowledged").count(), 0);
  cluster.signalThreeReplicas("SIGCONT");
  await waitForText("The enrolment of 1 robot is acknowledged.");
  assert.deepEqual(listEnrolledIds(), ["first", "second"]);
});

test("each download is the token that it stands beside", async () => {
  await page.goto(`${proxiedConsole.origin}/#/join`);
  await page.getByLabel("Most robots").fill("5");
  for (const site of ["north", "south"]) {
    await page.getByLabel("Site").selectOption(site);
    await clickButton("Create token");
    await waitForText(`for site ${site}`);
  }
  for (const site of ["north", "south"]) {
    const link = page.locator(".alert", { hasText: `for site ${site}` }).getByRole("link");
    const [download] = await Promise.all([page.waitForEvent("download"), link.click()]);
    assert.match(readFileSync(await download.path(), "utf8"), new RegExp(`site = "${site}"`));
  }
});

test("a token whose creation timed out is named", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  isPauseArmed = true;
  await clickButton("Create token");
  const [id] = (await page.getByText("may still be created").textContent()).match(/[0-9a-f]{16}/);
  cluster.signalThreeReplicas("SIGCONT");
  await page.getByRole("link", { name: id }).waitFor();
  assert.deepEqual(pageErrors, []);
});

test("an approval cannot be repeated until the waiting list shows its result", async (context) => {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  const terms = { site: "north", zones: ["zone-0"], labels: "lot=2", count: 5, lifetime_s: 3600 };
  const { id, token_file: text } = (await callApi("/join-tokens", terms)).result;
  writeFileSync(getPath("token"), text);
  joinRobot("slow-1");
  await page.goto(cluster.url);
  await openRoute(`join/${id}`);
  const { promise: approvalRoute, resolve: holdApproval } = createDeferred();
  await page.route("**/approve", (route) => holdApproval(route));
  await page.getByLabel("Select slow-1").check();
  await clickButton("Approve 1 robot");
  // Another robot makes a refresh replace the button.
  joinRobot("slow-2");
  await page.getByLabel("Select slow-2").waitFor();
  const button = page.getByRole("button", { name: /^Approve / });
  assert.equal(await button.isDisabled(), true);
  assert.equal(await page.getByText("Approving 1 robot…").count(), 1);

  const { promise: listRoute, resolve: holdList } = createDeferred();
  await page.route("**/waiting", (route) => holdList(route), { times: 1 });
  const heldRoutes = await Promise.all([approvalRoute, listRoute]);
  await heldRoutes[0].continue();
  await waitForText("The enrolment of 1 robot is acknowledged.");
  await page.getByLabel("Select slow-2").check();
  assert.equal(await button.isDisabled(), true);
  await heldRoutes[1].continue();
  await page.getByLabel("Select slow-1").waitFor({ state: "detached" });
  await button.and(page.locator(":enabled")).waitFor();
  assert.equal(await page.getByText("The enrolment of 1 robot is acknowledged.").count(), 1);
  assert.equal((await callApi("/robots/slow-1")).result.robot.status, "active");
  assert.deepEqual(pageErrors, []);
});
