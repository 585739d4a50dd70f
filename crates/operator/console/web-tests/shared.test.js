// A shared console behind Caddy and oauth2-proxy.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, get } from "node:http";
import { after, test } from "node:test";
import { json } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

import { stopProcess } from "./cluster.js";
import {
  browser,
  clickButton,
  clickLink,
  cluster,
  getPath,
  page,
  pageErrors,
  saveScreenshot,
  TABLET_SIZE,
  TIMEOUT_MS,
  waitForText,
} from "./fixture.js";
import { adaptCaddyFile, findFreeAddress, readSocketVariables, startProxy } from "./proxy.js";

const EMAIL = "lead@example.com";
const FORGED_HEADERS = { "X-Forwarded-Email": "other@example.com", "X-Forwarded-User": "other" };

const account = { email: EMAIL, isDisabled: false, refreshCount: 0, reuseCount: 0, userinfoCount: 0 };
let configFile, socketPath, publicUrl, stopProvider, stopProxy, tokenFile;

after(() => stopProxy?.());

/** Sends a request with the browser's cookies. */
const callProxy = (path, data, headers = { Origin: publicUrl }) =>
  page.request.fetch(`${publicUrl}/api/v1${path}`, { method: data ? "POST" : "GET", data, headers });
const previewChange = async (id, action) =>
  (await callProxy("/operations", { selector: { ids: [id] }, change: { action } })).json();
const resetAccount = () => Object.assign(account, { isDisabled: false, userinfoStatus: undefined });
const getStatus = async (path) => (await page.request.get(publicUrl + path, { maxRedirects: 0 })).status();
const getLastDecision = (id) => cluster.runCommand("audit", "list", "--robot", id).at(-1);

/** Repeats a request until one reaches the provider. */
async function waitForProviderCheck() {
  const [deadlineMs, count] = [Date.now() + TIMEOUT_MS, account.userinfoCount];
  for (await getStatus("/"); account.userinfoCount === count; await getStatus("/")) {
    assert.ok(Date.now() < deadlineMs, "the console does not ask the provider");
    await setTimeout(100);
  }
}

test(
  "a shared console starts only with a key that cannot add trust",
  { timeout: TIMEOUT_MS },
  async ({ signal }) => {
    [publicUrl, tokenFile] = [`https://${await findFreeAddress()}`, getPath("proxy.token")];
    const options = ["--public-url", publicUrl, "--token-file", tokenFile];
    assert.throws(() => cluster.runProgram("console", "--port", "0", ...options), /this key can add trust/);
    configFile = cluster.addOperator("floor-console", "responder", "north");
    const variables = readSocketVariables(cluster.directory);
    socketPath = variables.QLEASE_CONSOLE_SOCKET;
    options.push("--socket", socketPath, "--sign-in-socket", variables.QLEASE_SIGN_IN_SOCKET);
    // The second start finds the socket file that a crash leaves.
    await stopProcess((await cluster.startConsole(configFile, ...options)).child);
    await cluster.startConsole(configFile, ...options);
    const { directory } = cluster;
    ({ stopProvider, stopProxy } = await startProxy({ directory, publicUrl, tokenFile, account }));
    while (!((await getStatus("/oauth2/start").catch(() => null)) === 302))
      await setTimeout(100, null, { signal });
  },
);

test("Caddy has no admin API, through which a local user could read the token", () => {
  assert.equal(adaptCaddyFile().admin?.disabled, true);
});

test("a forged identity is refused without a session, and on direct access", async () => {
  assert.equal((await callProxy("/overview", undefined, FORGED_HEADERS)).status(), 401);
  const token = { Authorization: `Bearer ${readFileSync(tokenFile)}` };
  for (const [path, headers, expectedCode] of [
    ["/", FORGED_HEADERS, "invalid_token"],
    ["/api/v1/overview", FORGED_HEADERS, "invalid_token"],
    ["/app.js", token, "missing_person"],
    ["/api/v1/overview", token, "missing_person"],
    ["/api/v1/overview", { ...token, Cookie: "__Host-qlease=forged" }, "missing_person"],
  ]) {
    const [response] = await once(get({ socketPath, path, headers }), "response");
    assert.deepEqual([response.statusCode, (await json(response)).code], [401, expectedCode]);
  }
  assert.equal(await getStatus("/"), 302);
});

test("a person signs in and revokes, and the decision names the person", async () => {
  await page.setViewportSize(TABLET_SIZE);
  await page.goto(`${publicUrl}/#/robots/north-0001`);
  await waitForText(`${EMAIL} (responder of north)`);
  await clickLink("Revoke…");
  await clickButton("Preview");
  await page.getByLabel("Reason").fill("spill");
  await clickButton("Revoke 1 robot");
  await waitForText("✓ acknowledged");
  await page.getByRole("link", { name: /^Decision/ }).click();
  await waitForText(`By ${EMAIL} through floor-console`);
  await waitForText("This console cannot lift the revocation");
  await saveScreenshot("tablet-shared");
  const decisions = cluster.runCommand("audit", "list", "--operator", EMAIL);
  assert.deepEqual(
    decisions.map(({ author, person, reason }) => [author, person, reason]),
    [["floor-console", EMAIL, "spill"]],
  );
});

test("a signed-in person cannot name another in a header or in the reason", async () => {
  const { id } = await previewChange("north-0002", "revoke");
  const reason = "[signed in: other@example.com] spill";
  await callProxy(`/operations/${id}/submit`, { reason }, { Origin: publicUrl, ...FORGED_HEADERS });
  const decision = getLastDecision("north-0002");
  assert.deepEqual([decision.person, decision.reason], [EMAIL, reason]);
});

test("another site cannot use the session", async (context) => {
  const path = `/operations/${(await previewChange("north-0003", "revoke")).id}/submit`;
  for (const headers of [{}, { Origin: "null" }, { Origin: "https://other.example" }]) {
    assert.equal((await callProxy(path, { reason: "forged" }, headers)).status(), 403);
  }
  // The proxy is still sending this body when the console has decided.
  assert.equal((await callProxy(path, { reason: "x".repeat(4_000_000) }, {})).status(), 403);
  // A browser does not even send the session cookie with another site's form.
  const server = createServer((_, response) =>
    response
      .setHeader("Content-Type", "text/html")
      .end(`<form method="post" action="${publicUrl}/api/v1${path}"><button>Send</button></form>`),
  ).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  await page.goto(`http://127.0.0.1:${server.address().port}`);
  const [response] = await Promise.all([page.waitForResponse(/submit$/), clickButton("Send")]);
  assert.equal(response.status(), 403);
  assert.equal((await response.request().allHeaders()).cookie, undefined);
  assert.equal(
    (await callProxy("/decisions.csv", undefined, { "Sec-Fetch-Site": "same-site" })).status(),
    403,
  );
  assert.equal(getLastDecision("north-0003").person, null);
});

test("neither the console nor a thief of its key adds trust, retires or changes another site", async () => {
  for (const [robotId, action] of [
    ["north-0001", "reinstate"],
    ["north-0001", "retire"],
    ["south-0001", "revoke"],
  ]) {
    const { id, not_applied: notApplied } = await previewChange(robotId, action);
    assert.match(notApplied[0].message, /role does not/);
    assert.equal((await callProxy(`/operations/${id}/submit`, { reason: "test" })).status(), 409);
  }
  const revokeRobot = (...args) =>
    cluster.runProgram("robot", "revoke", ...args, "--reason", "test", "--yes", "--config", configFile);
  assert.throws(
    () => revokeRobot("spare-1", "--block-unknown"),
    ({ stdout, stderr }) => /the role of this key cannot block an ID/.test(stdout + stderr),
  );
  assert.throws(
    () => revokeRobot("south-0001"),
    ({ stdout, stderr }) => /does not include the site of this ID/.test(stdout + stderr),
  );
  // If the key can read the robot, the command line leaves the check of its site to the replicas.
  const setReadLimit = (option) =>
    cluster.runProgram("operator", "set-limits", "floor-console", option, "--reason", "test", "--yes");
  setReadLimit("--read-all-sites");
  assert.throws(() => revokeRobot("south-0001"));
  setReadLimit("--read-own-sites");
  assert.equal(getLastDecision("south-0001").result, "rejected");
});

test("an open tab signs only as the person whom it shows", async () => {
  await page.goto(`${publicUrl}/#/change?action=revoke&ids=north-0004`);
  await waitForText(`${EMAIL} (responder of north)`);
  await clickButton("Preview");
  await page.getByLabel("Reason").fill("spill");
  // A browser suspends the polls of a tab in the background.
  await page.route("**/overview", (route) => route.abort());
  account.email = "zoë@example.com";
  const secondTab = await page.context().newPage();
  await secondTab.goto(`${publicUrl}/oauth2/start`);
  await secondTab.getByText(`${account.email} (responder of north)`).waitFor();
  await secondTab.close();
  await clickButton("Revoke 1 robot");
  await waitForText("nothing was signed");
  assert.equal(getLastDecision("north-0004").person, null);

  await page.unroute("**/overview");
  await waitForText(`${account.email} (responder of north)`);
  await clickButton("Revoke 1 robot");
  await waitForText("✓ acknowledged");
  assert.equal(getLastDecision("north-0004").person, account.email);
});

test("an open page and parallel requests renew the tokens without using one twice", async () => {
  await page.goto(`${publicUrl}/oauth2/start`);
  const [deadlineMs, expectedCount] = [Date.now() + TIMEOUT_MS, account.refreshCount + 1];
  const cookies = await page.context().cookies();
  const staleHeaders = { Cookie: cookies.map(({ name, value }) => `${name}=${value}`).join("; ") };
  while (account.refreshCount < expectedCount) {
    assert.ok(Date.now() < deadlineMs, "the proxy used no refresh token");
    await Promise.all(Array.from({ length: 8 }, () => getStatus("/api/v1/overview")));
  }
  assert.equal((await callProxy("/overview", undefined, staleHeaders)).status(), 200);
  assert.notDeepEqual(await page.context().cookies(), cookies);
  assert.equal(account.reuseCount, 0);
});

test("a disabled account loses its pages and event streams with its identity token", async (context) => {
  context.after(resetAccount);
  // Some providers answer for any access token that has not expired.
  account.userinfoStatus = 200;
  const stream = page.request.get(`${publicUrl}/api/v1/events?after=0`, { timeout: TIMEOUT_MS });
  await page.goto(publicUrl);
  await waitForText("Recent changes");
  account.isDisabled = true;
  const [response] = await Promise.all([stream, waitForText("Your session has ended")]);
  assert.match(await response.text(), /spill/);
  assert.equal(response.headers()["x-accel-buffering"], "no");
  assert.equal((await callProxy("/events")).status(), 401);
});

test("an open page says that its session has ended", async () => {
  await page.goto(publicUrl);
  await waitForText("Recent changes");
  await page.context().clearCookies();
  await waitForText("Your session has ended");
});

test("a disabled account cannot read before its identity token expires", async (context) => {
  context.after(resetAccount);
  account.tokenLifetimeS = 3600;
  await page.goto(`${publicUrl}/oauth2/start`);
  await waitForText("Recent changes");
  await page.goto("about:blank");
  for (const userinfoStatus of [401, 403, 400]) {
    account.userinfoStatus = undefined;
    // The console suspends its check if a stall has delayed the provider.
    await waitForProviderCheck();
    assert.equal(await getStatus("/"), 200);
    account.userinfoStatus = userinfoStatus;
    assert.deepEqual([await getStatus("/api/v1/decisions"), await getStatus("/")], [401, 302]);
  }
  assert.equal(account.userinfoHeaders.cookie, undefined);
  assert.ok(!JSON.stringify(account.userinfoHeaders).includes(readFileSync(tokenFile, "utf8")));
});

test("a provider that limits its rate is spared, and readmits no disabled account", async (context) => {
  context.after(resetAccount);
  await page.goto(`${publicUrl}/oauth2/start`);
  await waitForText("Recent changes");
  await page.goto("about:blank");
  account.userinfoStatus = 429;
  await waitForProviderCheck();
  const count = account.userinfoCount;
  for (let index = 0; index < 20; index++) assert.equal(await getStatus("/"), 200);
  assert.ok(account.userinfoCount <= count + 1);
  for (const userinfoStatus of [401, 429]) {
    account.userinfoStatus = userinfoStatus;
    await waitForProviderCheck();
    assert.equal(await getStatus("/api/v1/decisions"), 401);
  }
});

/** Signs in on another device without a request to the console. Returns a function that gets a page's status. */
async function startSession(context) {
  const device = await browser.newContext({ ignoreHTTPSErrors: true });
  context.after(() => device.close());
  const getPage = (url) => device.request.get(url, { maxRedirects: 0 });
  for (let url = `${publicUrl}/oauth2/start`; url !== "/";) url = (await getPage(url)).headers().location;
  return async () => (await getPage(`${publicUrl}/`)).status();
}

test("a session that the provider has ended is independent of the person's other session", async (context) => {
  context.after(resetAccount);
  const [getEndedStatus, getValidStatus] = [await startSession(context), await startSession(context)];
  assert.equal(await getEndedStatus(), 200);
  account.revokedToken = account.userinfoHeaders.authorization;
  for (let index = 0; index < 50; index++)
    assert.deepEqual(await Promise.all([getEndedStatus(), getValidStatus()]), [302, 200]);
  assert.equal(await getValidStatus(), 200);
  account.userinfoStatus = 429;
  assert.equal(await getEndedStatus(), 302);
});

test("status 403 refuses a session that is new to the console", async (context) => {
  context.after(resetAccount);
  account.email = "eva@example.com";
  const getSessionStatus = await startSession(context);
  account.userinfoStatus = 403;
  assert.equal(await getSessionStatus(), 302);
});

test("a failing provider blocks no revocation", async (context) => {
  context.after(resetAccount);
  await page.goto(`${publicUrl}/oauth2/start`);
  await waitForText("Recent changes");
  await page.goto("about:blank");
  account.userinfoStatus = 503;
  const { id } = await previewChange("north-0005", "revoke");
  await callProxy(`/operations/${id}/submit`, { reason: "spill" });
  assert.equal(getLastDecision("north-0005").person, account.email);
});

test("an unreachable provider blocks no revocation", async () => {
  await page.goto(`${publicUrl}/oauth2/start`);
  await waitForText("Recent changes");
  await page.goto("about:blank");
  await stopProvider();
  const { id } = await previewChange("north-0006", "revoke");
  await callProxy(`/operations/${id}/submit`, { reason: "spill" });
  assert.equal(getLastDecision("north-0006").person, account.email);
});

test("no page raised an exception", () => assert.deepEqual(pageErrors, []));
