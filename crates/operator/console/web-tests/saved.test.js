// Pages follow a revocation that was signed without a quorum to its end.

import assert from "node:assert/strict";
import { test } from "node:test";

import { clickButton, clickLink, cluster, page, pageErrors, saveScreenshot, waitForText } from "./fixture.js";

const PENDING_BANNER = "1 change without an acknowledgement";

async function revokeWithoutQuorum(context, ids, buttonName) {
  context.after(() => cluster.signalThreeReplicas("SIGCONT"));
  await page.goto(cluster.url);
  await clickLink("Revoke or admit");
  await page.getByLabel("Robot IDs").fill(ids);
  cluster.signalThreeReplicas("SIGSTOP");
  await clickButton("Preview");
  await page.getByLabel("Reason").fill("test");
  await clickButton(buttonName);
  await waitForText("The outcome is unknown");
  await waitForText(PENDING_BANNER);
}

test("a partly mistyped revocation ends with its counts, and its banner can be dismissed", async (context) => {
  await revokeWithoutQuorum(context, "south-0056, SOUTH-0057 suoth-0058", "Revoke 3 robots");
  cluster.signalThreeReplicas("SIGCONT");
  await page.locator("main").getByText("1 not applied, 2 applied").waitFor();
  assert.deepEqual(
    cluster.runCommand("robot", "list", "--status", "revoked").map(({ id }) => id),
    ["south-0056", "south-0057"],
  );
  await clickLink("Fleet");
  const banner = page.locator("#cluster-alert .alert", { hasText: "suoth-0058" });
  await banner.waitFor();
  await saveScreenshot("finished-resend");
  assert.doesNotMatch(await page.locator("body").innerText(), /cannot be sent|keeps sending/);
  await clickButton("Dismiss");
  await banner.waitFor({ state: "detached" });
  assert.deepEqual(cluster.runCommand("decision", "pending"), []);
});

test("a discarded revocation is shown as discarded while the quorum is still lost", async (context) => {
  await revokeWithoutQuorum(context, "south-0050", "Revoke 1 robot");
  const [{ digest }] = cluster.runCommand("decision", "pending");
  cluster.runCommand("decision", "discard", digest);
  await waitForText("Discarded: this console no longer sends the change");
  await page.getByText(PENDING_BANNER).waitFor({ state: "detached" });
  await saveScreenshot("discarded");
  assert.doesNotMatch(await page.locator("body").innerText(), /sends it again|keeps sending|cannot be sent/);
  assert.deepEqual(pageErrors, []);
});
