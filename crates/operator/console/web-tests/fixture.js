// Gives each test file that imports it one cluster and one browser page, which its tests share in order.
// With SCREENSHOT_DIRECTORY set, each page is saved there.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { basename, join } from "node:path";
import { after, before } from "node:test";

import { chromium } from "playwright-core";

import { createApiClient } from "./api-client.js";
import { startCluster } from "./cluster.js";

export const TIMEOUT_MS = 60_000;
export const TABLET_SIZE = { width: 768, height: 1024 };
export const PHONE_SIZE = { width: 360, height: 740 };
const DESKTOP_SIZE = { width: 1280, height: 800 };
const DEV_OPTIONS = {
  "cells.test.js": ["--cells"],
  "contacts.test.js": ["--neighbours", 10],
  "floor.test.js": [],
};

export let browser, callApi, cluster, page;
export const pageErrors = [];

before(async () => {
  // The changing neighbours of a revoked robot slow down too, so counts by mode are exact only without any.
  cluster = await startCluster(180, DEV_OPTIONS[basename(process.argv[1])] ?? ["--neighbours", 0]);
  callApi = await createApiClient(cluster);
  browser = await chromium.launch({
    executablePath: execSync("command -v chromium").toString().trim(),
    args: ["--disable-quic"],
  });
  // The proxy of a shared console has a certificate from its own authority.
  const context = await browser.newContext({
    viewport: DESKTOP_SIZE,
    timezoneId: "Asia/Tokyo",
    ignoreHTTPSErrors: true,
  });
  page = await context.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error));
});

after(async () => {
  await browser?.close();
  await cluster?.stopProcesses();
});

export async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${directory}/${name}.png` });
}

/** Asserts that no control needs sideways scrolling. */
export async function assertControlsFit(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: `${directory}/phone-${name}.png`, fullPage: true });
  const clippedControls = await page.locator("main :is(button, input, .button)").evaluateAll((controls) =>
    controls
      .filter((control) => {
        const { left, right } = control.getBoundingClientRect();
        const limit = (control.closest("section") ?? control.ownerDocument.body).getBoundingClientRect()
          .right;
        return left < 0 || right > Math.min(limit, globalThis.innerWidth);
      })
      .map((control) => control.ariaLabel ?? control.textContent),
  );
  assert.deepEqual(clippedControls, [], name);
}

export const openRoute = (route) => page.goto(`${cluster.origin}/#/${route}`);
export const getMainText = () => page.locator("main").innerText();
export const clickLink = (name) => page.getByRole("link", { name, exact: true }).click();
export const clickButton = (name) => page.getByRole("button", { name }).click();
export const waitForText = (text) => page.getByText(text).first().waitFor();
export const waitForStatistic = (name, value) =>
  page.locator(".statistics > div", { hasText: new RegExp(`^${name}${value}$`) }).waitFor();

export async function previewOperation(ids, change) {
  return `/operations/${(await callApi("/operations", { selector: { ids }, change })).result.id}/submit`;
}

export async function confirmChange(buttonName, reason = "test") {
  await page.getByLabel("Reason").fill(reason);
  await clickButton(buttonName);
}

export const getPath = (...names) => join(cluster.directory, ...names);
export const listRevokedIds = (...options) =>
  cluster.runCommand("robot", "list", "--status=revoked", ...options).map(({ id }) => id);

/** Uses the token in the file `token` of the cluster's directory. */
export const joinRobot = (id, directoryName = id) =>
  cluster.runCommand("agent", "join", id, "--token-file", getPath("token"), "--dir", getPath(directoryName));
