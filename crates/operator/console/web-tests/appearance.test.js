// Text is readable, and controls are reachable on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  assertControlsFit,
  clickButton,
  cluster,
  openRoute,
  page,
  PHONE_SIZE,
  waitForText,
} from "./fixture.js";

/** WCAG 2.2, level AA. */
const CONTRAST_MIN = 4.5;

/** Runs in the page. Returns the sRGB text and background colours of an alert of each tone. */
function readAlertColours() {
  const { document, getComputedStyle } = globalThis;
  const canvas = document.createElement("canvas").getContext("2d");
  return ["success", "warning", "error", "neutral", "unknown"].map((tone) => {
    const alert = document.body.appendChild(document.createElement("p"));
    alert.className = `alert ${tone}`;
    const { color, backgroundColor } = getComputedStyle(alert);
    alert.remove();
    const colours = [color, backgroundColor].map((colour) => {
      canvas.fillStyle = colour;
      canvas.fillRect(0, 0, 1, 1);
      return [...canvas.getImageData(0, 0, 1, 1).data].slice(0, 3);
    });
    return { tone, colours };
  });
}

function computeLuminance(colour) {
  const [red, green, blue] = colour
    .map((value) => value / 255)
    .map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
}

test("every tone has enough contrast, in both colour schemes", async () => {
  await page.goto(cluster.url);
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    for (const { tone, colours } of await page.evaluate(readAlertColours)) {
      const luminances = colours.map((colour) => computeLuminance(colour) + 0.05);
      const contrast = Math.max(...luminances) / Math.min(...luminances);
      assert.ok(contrast >= CONTRAST_MIN, `${colorScheme} ${tone}: ${contrast}`);
    }
  }
});

test("every control of a choice and a preview fits a phone", async () => {
  await page.setViewportSize(PHONE_SIZE);
  await openRoute("change");
  await page.getByLabel("Robot IDs").fill("please revoke north-0001, north-0002 and north-O003");
  await clickButton("Preview");
  await clickButton("Select all");
  await assertControlsFit("choice");
  await clickButton("Continue with 2 IDs");
  await clickButton("Remove north-0002");
  await waitForText("Removed north-0002.");
  await assertControlsFit("preview");
});
