// Pages say what is unknown while gateways or replicas do not answer, and show what is still known.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  clickLink,
  cluster,
  openRoute,
  page,
  pageErrors,
  saveScreenshot,
  waitForStatistic,
  waitForText,
} from "./fixture.js";

const TAB_COUNT = 7;

test("a list by mode counts the robots whose mode is unknown", async (context) => {
  context.after(() => cluster.signalNodes(cluster.listGateways(0), "SIGCONT"));
  await page.goto(cluster.url);
  await clickLink("north");
  cluster.signalNodes(cluster.listGateways(0), "SIGSTOP");
  await page
    .locator(".statistics > div", { hasText: "Slowed" })
    .getByRole("link", { name: "unknown" })
    .click();
  await waitForText("The mode of 120 robots is unknown");
  await saveScreenshot("unknown-modes");
  assert.equal(await page.getByText("No robot matches.").count(), 0);
  await clickLink("120 robots");
  await waitForText("1 to 50 of 120");
});

test("without a quorum, every tab says so and none blames the console", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  const tabs = await Promise.all(Array.from({ length: TAB_COUNT }, () => page.context().newPage()));
  context.after(() => Promise.all(tabs.map((tab) => tab.close())));
  const failedUrls = [];
  for (const tab of tabs) {
    tab.on("requestfailed", (request) => failedUrls.push(request.url()));
    await tab.goto(`${cluster.origin}/#/robots`);
    await tab.getByText("1 to 50 of 180").waitFor();
  }
  cluster.signalThreeReplicas("SIGSTOP");
  const waitForOutage = async (tab) => {
    for (let count = 0; count < 3; count++)
      await tab.waitForResponse((response) => response.status() === 503, { timeout: 60_000 });
    await tab.getByText("No quorum: this console finds").waitFor();
    await tab.locator("main").getByText("no quorum within").waitFor();
  };
  await Promise.all(tabs.map(waitForOutage));
  assert.deepEqual(failedUrls, []);
});

test("without a quorum, a new robot page shows the mode that the gateways know", async (context) => {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  cluster.signalThreeReplicas("SIGSTOP");
  await waitForText("No quorum");
  await openRoute("robots/south-0001");
  await waitForStatistic("Mode now", "slowed");
  await saveScreenshot("robot-without-quorum");
  assert.deepEqual(pageErrors, []);
});
