// The robots that had a contact with one robot.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  assertControlsFit,
  callApi,
  clickButton,
  clickLink,
  cluster,
  openRoute,
  page,
  pageErrors,
  PHONE_SIZE,
  saveScreenshot,
  TABLET_SIZE,
  TIMEOUT_MS,
  waitForText,
} from "./fixture.js";

test("a robot's page leads to its contacts in a chosen period", async () => {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  let contact;
  while (!contact) {
    await setTimeout(500, null, { signal });
    const { result } = await callApi("/robots/north-0007/contacts");
    contact = result.contacts.find((candidate) => candidate.is_confirmed);
  }
  await page.setViewportSize(TABLET_SIZE);
  await page.goto(cluster.url);
  await clickLink("Robots");
  await clickLink("north-0007");
  await clickLink("Robots that were near");
  await page.getByRole("link", { name: contact.id }).waitFor();
  await waitForText("The list may be incomplete");
  assert.ok((await page.getByLabel("All IDs").inputValue()).includes(contact.id));
  await saveScreenshot("contacts");

  await page.getByLabel("Until").fill("2026-01-01T12:00");
  await clickButton("Search");
  await waitForText("No contact was reported.");
});

test("a wrong period keeps the form", async () => {
  await page.getByLabel("Since").fill("2026-01-02T12:00");
  await clickButton("Search");
  await waitForText("Since is later than Until");
  await page.getByLabel("Until").clear();
  await page.getByLabel("Since").fill("2999-01-01T12:00");
  await clickButton("Search");
  await page.locator("main .alert.error", { hasText: "since" }).waitFor();
  assert.equal(await page.getByLabel("Since").inputValue(), "2999-01-01T12:00");
});

test("contacts on any page are selected and revoked from the list", async () => {
  const { result } = await callApi("/robots/north-0007/contacts");
  assert.equal(result.statuses[result.contacts[0].id], "active");
  // The fleet is too small for 255 real contacts.
  const ids = ["south-0000", ...Array.from({ length: 253 }, (_, index) => `x-${index}`), "south-0001"];
  const contacts = ids.map((id) => ({ ...result.contacts[0], id }));
  const statuses = Object.fromEntries(ids.map((id, index) => [id, index === 0 ? "revoked" : "active"]));
  const sites = Object.fromEntries(ids.map((id) => [id, "south"]));
  await page.route("**/contacts?*", (route) =>
    route.fulfill({ json: { ...result, contacts, statuses, sites } }),
  );
  await openRoute("contacts/north-0007");
  await waitForText("Revoke 0 robots…");
  await clickButton("Select all");
  await waitForText("Revoke 255 robots…");
  await page.getByRole("row", { name: /south-0000 revoked/ }).waitFor();
  await saveScreenshot("contact-selection");
  await clickButton("Select none");
  for (let pageCount = 0; pageCount < 5; pageCount++) await clickButton("Next page");
  await page.getByLabel("Select south-0001").check();
  await clickButton("Revoke 1 robot…");
  await page.getByLabel("Reason").waitFor();
  for (const restorePage of [() => page.goBack(), () => page.reload()]) {
    await restorePage();
    await waitForText("Revoke 1 robot…");
    assert.ok(await page.getByLabel("Select south-0001").isChecked());
  }
  await clickButton("Revoke 1 robot…");
  await page.getByLabel("Reason").fill("contact");
  await clickButton("Revoke 1 robot");
  await waitForText("✓ acknowledged");
  assert.equal((await callApi("/robots/south-0001")).result.robot.status, "revoked");
  await page.unrouteAll();
});

test("the controls of the contacts page fit a phone", async () => {
  await page.setViewportSize(PHONE_SIZE);
  await openRoute("contacts/north-0007");
  await waitForText("Revoke 0 robots…");
  await assertControlsFit("contacts");
  await page.setViewportSize(TABLET_SIZE);
});

test("a responder is not offered the contacts of another site", async () => {
  const server = await cluster.startConsole(
    cluster.addOperator("eva", "responder", "south", "--read-all-sites"),
  );
  await page.goto(server.url);
  await waitForText("of south)");
  await page.goto(`${server.origin}/#/contacts/north-0007`);
  await waitForText("This console cannot revoke robots of north.");
  assert.equal(await page.locator("main :is([type=checkbox], button:has-text('Revoke'))").count(), 0);
});

test("the page of a slowed robot names its untrusted neighbour", { timeout: 4 * TIMEOUT_MS }, async () => {
  // Neighbours change every few seconds, so most of the site is revoked.
  const ids = Array.from({ length: 80 }, (_, index) => `north-${String(index + 40).padStart(4, "0")}`);
  cluster.runCommand("robot", "revoke", ...ids, "--reason", "recall", "--yes");
  await openRoute("robots/north-0007");
  const problem = page.locator(".alert", { hasText: "a neighbour is untrusted" });
  const link = problem.getByRole("link", { name: "(revoked)" }).first();
  assert.ok(ids.includes((await link.innerText({ timeout: 3 * TIMEOUT_MS })).split(" ")[0]));
  await saveScreenshot("untrusted-neighbour");
  await clickLink("Robots that were near");
  await waitForText(/Not trusted now: north-\d+ \(revoked\)/);
  assert.ok(await page.getByRole("button", { name: "Revoke 0 robots…" }).isDisabled());
  assert.deepEqual(pageErrors, []);
});
