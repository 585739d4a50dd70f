// The robots that had a contact with one robot.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  callApi,
  clickButton,
  clickLink,
  cluster,
  page,
  pageErrors,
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
  assert.deepEqual(pageErrors, []);
});
