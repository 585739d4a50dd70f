// The floor plan, with robots that move on a map.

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
  TIMEOUT_MS,
  waitForText,
} from "./fixture.js";

const NORTH_ROBOT_COUNT = 120;

async function waitForPositions(isExpected) {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  for (;;) {
    const { result } = await callApi("/sites/north/positions");
    const robots = result.groups.flatMap((group) =>
      group.ids.map((id, index) => [id, { ...group, position: group.positions_mm[index] }]),
    );
    const positions = { ...result, robots: new Map(robots) };
    if (isExpected(positions)) return positions;
    await setTimeout(250, null, { signal });
  }
}

const computeDistance = ([x, y], [otherX, otherY]) => Math.hypot(x - otherX, y - otherY);
const getSelectedIds = () => page.locator(".floor-plan td a").allTextContents();

/** Drags between two corners, which are fractions of the canvas. */
async function dragRectangle(...corners) {
  await page.locator("canvas").scrollIntoViewIfNeeded();
  const { x, y, width, height } = await page.locator("canvas").boundingBox();
  await page.mouse.move(x + corners[0] * width, y + corners[1] * height);
  await page.mouse.down();
  await page.mouse.move(x + corners[2] * width, y + corners[3] * height);
  await page.mouse.up();
}

test("robots move at full speed inside the zones of the signed map", async () => {
  const { result: floors } = await callApi("/sites/north/floors");
  assert.deepEqual([floors.length, floors[0].map_id, floors[0].polygons.length], [1, "floor-1", 8]);
  const first = await waitForPositions(
    ({ robots }) => [...robots.values()].filter(({ mode }) => mode === "normal").length === NORTH_ROBOT_COUNT,
  );
  for (const [id, { map_tag: tag, position }] of first.robots) {
    const isInside = ({ vertices_mm: [low, , high] }) =>
      position.every((value, axis) => low[axis] <= value && value <= high[axis]);
    assert.ok(tag === floors[0].map_tag && floors[0].polygons.some(isInside), id);
  }
  await waitForPositions(({ robots }) => {
    const hasMoved = ([id, { position }]) => computeDistance(position, first.robots.get(id).position) > 2000;
    return [...robots].filter(hasMoved).length > NORTH_ROBOT_COUNT / 2;
  });
  assert.equal((await callApi("/sites/west/positions")).status, 404);
});

test("robots in a rectangle are revoked, and their neighbours report them as unmatched", async () => {
  await page.goto(cluster.url);
  await clickLink("Floor plan");
  await waitForText(/● 1\d\d normal/);
  await waitForText("unverified reports from the gateways");
  await page.getByLabel("Robot ID").fill("north-0007");
  await page.keyboard.press("Enter");
  await dragRectangle(0.4, 0.35, 0.5, 0.6);
  const ids = await getSelectedIds();
  assert.ok(ids.includes("north-0007") && ids.length < NORTH_ROBOT_COUNT / 2, `${ids}`);
  await clickButton(/Revoke \d+ robots?…/);
  await page.getByLabel("Reason").waitFor();
  await page.goBack();
  await waitForText(new RegExp(`Revoke ${ids.length} robots?…`));
  await clickButton(/Revoke \d+ robots?…/);
  await page.getByLabel("Reason").fill("floor plan");
  await clickButton(`Revoke ${ids.length} robot`);
  await waitForText("✓ acknowledged");
  const { robots, unmatched } = await waitForPositions(
    ({ robots, unmatched }) => robots.get("north-0007").is_revoked && unmatched.length > 0,
  );
  const revokedIds = [...robots].filter(([, robot]) => robot.is_revoked).map(([id]) => id);
  assert.deepEqual(revokedIds.sort(), ids);
  // The sensors reach 8 m, and the reporter has driven on for up to 2.2 s.
  for (const { position_mm: position, reported_by: id } of unmatched)
    assert.ok(computeDistance(position, robots.get(id).position) < 14_000, id);
  await clickLink("Floor plan");
  await waitForText(`◆ ${ids.length} revoked`);
  await waitForText(/✕ [1-9]\d* unmatched/);
  await waitForText(/▲ [1-9]\d* slowed/);
  await dragRectangle(0.62, 0.15, 0.74, 0.45);
  await saveScreenshot("floor-plan");
});

test("10,000 robots are selected by click, rectangle and keyboard", async () => {
  // A square of 100 by 100 robots, 1 m apart, on a floor that the map lacks.
  const ids = Array.from({ length: 10_000 }, (_, index) => `<b>${index}`);
  const positions = ids.map((_, index) => [(index % 100) * 1000, Math.floor(index / 100) * 1000]);
  const group = { map_tag: 255, is_revoked: false, mode: "normal", is_current: true, is_proxied: true };
  const groups = [{ ...group, ids, positions_mm: positions }];
  await page.route("**/positions", (route) =>
    route.fulfill({ json: { groups, unmatched: [], unlocated_count: 0, warnings: [] } }),
  );
  await openRoute("floor/south");
  await page.getByRole("combobox", { name: "Floor" }).selectOption({ label: "Unmapped floor ff" });
  await waitForText("● 10,000 normal");
  await waitForText("□ 10,000 proxied");
  await saveScreenshot("floor-plan-large");
  await dragRectangle(0.01, 0.01, 0.5, 0.5);
  await waitForText("Revoke 2,500 robots…");
  // The y axis points up, so this is the quarter with low x and high y.
  assert.equal((await getSelectedIds())[0], "<b>5000");
  await clickButton("Select none");
  await page.locator("canvas").click();
  assert.match((await getSelectedIds()).join(), /^<b>(4949|4950|5049|5050)$/);
  await page.locator("canvas").click();
  await waitForText("Revoke 0 robots…");
  await page.keyboard.press("Enter");
  await waitForText("Revoke 10,000 robots…");
  await clickButton("Remove <b>0");
  await waitForText("Revoke 9,999 robots…");
  await clickButton("Select none");
  for (const key of ["+", "+", "+", "+", "+", "ArrowUp", "Enter"]) await page.locator("canvas").press(key);
  await waitForText(/Revoke \d{3} robots…/);
  await page.unrouteAll();
});

test("gateways withhold positions while no quorum confirms the key", async () => {
  await openRoute("floor/north");
  await waitForText(/◆ [1-9]\d* revoked/);
  cluster.signalThreeReplicas("SIGSTOP");
  try {
    await waitForPositions(({ robots }) => robots.size === 0);
    await waitForText("the replicas have not confirmed the operator's key");
    await waitForText("◆ 0 revoked");
  } finally {
    cluster.signalThreeReplicas("SIGCONT");
  }
  await waitForText(/◆ [1-9]\d* revoked/);
});

test("the plan fits a phone, and a responder of another site cannot revoke on it", async () => {
  await page.setViewportSize(PHONE_SIZE);
  await assertControlsFit("floor-plan");
  const server = await cluster.startConsole(
    cluster.addOperator("eva", "responder", "south", "--read-all-sites"),
  );
  await page.goto(server.url);
  await waitForText("of south)");
  await page.goto(`${server.origin}/#/floor/north`);
  await waitForText("This console cannot revoke robots of north.");
  assert.equal(await page.getByRole("button", { name: "Revoke" }).count(), 0);
  assert.deepEqual(pageErrors, []);
});
