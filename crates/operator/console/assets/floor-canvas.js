// Draws one floor on a canvas, and turns pointer and keyboard input into a view and a selection.

import { createElement } from "./dom.js";

/** @typedef {number[]} Point The x and y coordinates: millimetres on the map, or CSS pixels. */
/** @typedef {{ id: string, position: Point, kind: string, isCurrent: boolean, isProxied: boolean }} Marker */
/** @typedef {{ zone: string, vertices_mm: Point[] }} Polygon */
/** @typedef {{ polygons: Polygon[], robots: Marker[], unmatched: Point[] }} Scene */

const ROBOT_RADIUS_MM = 450;
const RADIUS_MIN_PX = 1.6;
const RADIUS_MAX_PX = 12;
/** A click selects a robot within this distance, and a shorter drag is a click. */
const CLICK_RADIUS_PX = 12;
const DRAG_DISTANCE_MIN_PX = 5;
const MARGIN_PX = 16;
const PAN_STEP_PX = 60;
const SCALE_MIN_PX_MM = 1e-7;
const SCALE_MAX_PX_MM = 0.2;
export const ZOOM_FACTOR = 1.5;

/** Each kind of robot has its own shape, so that none is told by colour alone. Later ones are drawn on top. */
export const ROBOT_KINDS = {
  normal: { label: "normal", symbol: "●", tone: "success", cornerCount: 0 },
  unknown: { label: "silent or unknown", symbol: "⬟", tone: "unknown", cornerCount: 5 },
  conservative: { label: "slowed", symbol: "▲", tone: "warning", cornerCount: 3 },
  not_enforcing: { label: "not enforcing", symbol: "⬢", tone: "error", cornerCount: 6 },
  revoked: { label: "revoked", symbol: "◆", tone: "error", cornerCount: 4 },
};

export class FloorCanvas {
  element = createElement("canvas", {
    tabIndex: 0,
    role: "application",
    ariaLabel: "Floor plan. Arrow keys move, plus and minus zoom, and Enter selects the robots in view.",
  });
  /** @type {Scene} */
  #scene = { polygons: [], robots: [], unmatched: [] };
  /** @type {{ centre: Point, scale: number } | null} Without one, the whole floor is shown. */
  #chosenView = null;
  #view = { centre: [0, 0], scale: 1 };
  /** @type {{ start: Point, end: Point, isPan: boolean } | null} */
  #drag = null;
  #isDrawRequested = false;
  #selectedIds;
  #selectRobots;

  /**
   * @param {ReadonlySet<string>} selectedIds
   * @param {(ids: string[], isSelected: boolean) => void} selectRobots
   */
  constructor(selectedIds, selectRobots) {
    this.#selectedIds = selectedIds;
    this.#selectRobots = selectRobots;
    const canvas = this.element;
    new ResizeObserver(() => this.requestDraw()).observe(canvas);
    canvas.addEventListener("pointerdown", (event) => {
      if (event.button > 1) return;
      canvas.setPointerCapture(event.pointerId);
      const start = [event.offsetX, event.offsetY];
      const isPan = event.shiftKey || event.button === 1 || event.pointerType === "touch";
      this.#drag = { start, end: start, isPan };
    });
    canvas.addEventListener("pointermove", (event) => this.#movePointer([event.offsetX, event.offsetY]));
    canvas.addEventListener("pointerup", () => this.#finishDrag());
    canvas.addEventListener("pointercancel", () => (this.#drag = null));
    canvas.addEventListener("keydown", (event) => this.#handleKey(event));
    canvas.addEventListener("wheel", (event) => {
      if (!event.ctrlKey) return;
      event.preventDefault();
      this.zoomView(ZOOM_FACTOR ** (-event.deltaY / 100), [event.offsetX, event.offsetY]);
    });
  }

  /** @param {Scene} scene */
  setScene(scene) {
    this.#scene = scene;
    this.requestDraw();
  }

  resetView() {
    this.#chosenView = null;
    this.requestDraw();
  }

  /**
   * @param {number} factor
   * @param {Point} anchor The pixel that keeps its position on the map.
   */
  zoomView(factor, anchor = this.#getSize().map((size) => size / 2)) {
    const [{ centre, scale: oldScale }, [width, height]] = [this.#view, this.#getSize()];
    const scale = Math.min(Math.max(oldScale * factor, SCALE_MIN_PX_MM), SCALE_MAX_PX_MM);
    const shift = 1 / oldScale - 1 / scale;
    this.#setView(
      [centre[0] + (anchor[0] - width / 2) * shift, centre[1] - (anchor[1] - height / 2) * shift],
      scale,
    );
  }

  selectVisibleRobots() {
    this.#selectRectangle([0, 0], this.#getSize());
  }

  requestDraw() {
    if (this.#isDrawRequested) return;
    this.#isDrawRequested = true;
    requestAnimationFrame(() => {
      this.#isDrawRequested = false;
      this.#drawScene();
    });
  }

  #getSize = () => [this.element.clientWidth, this.element.clientHeight];

  /** @type {(centre: Point, scale: number) => void} */
  #setView(centre, scale) {
    this.#view = this.#chosenView = { centre, scale };
    this.requestDraw();
  }

  /** @param {Point} offset In pixels. */
  #panView([x, y]) {
    const { centre, scale } = this.#view;
    this.#setView([centre[0] + x / scale, centre[1] - y / scale], scale);
  }

  /** @returns {(position: Point) => Point} */
  #createProjection() {
    const [{ centre, scale }, [width, height]] = [this.#view, this.#getSize()];
    return ([x, y]) => [width / 2 + (x - centre[0]) * scale, height / 2 - (y - centre[1]) * scale];
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    /** @type {Record<string, () => void>} */
    const actions = {
      ArrowLeft: () => this.#panView([-PAN_STEP_PX, 0]),
      ArrowRight: () => this.#panView([PAN_STEP_PX, 0]),
      ArrowUp: () => this.#panView([0, -PAN_STEP_PX]),
      ArrowDown: () => this.#panView([0, PAN_STEP_PX]),
      "+": () => this.zoomView(ZOOM_FACTOR),
      "-": () => this.zoomView(1 / ZOOM_FACTOR),
      Enter: () => this.selectVisibleRobots(),
    };
    if (event.ctrlKey || event.metaKey || event.altKey || !actions[event.key]) return;
    event.preventDefault();
    actions[event.key]();
  }

  /** @param {Point} point */
  #movePointer(point) {
    const drag = this.#drag;
    if (!drag) return void (this.element.title = this.#findRobot(point)?.id ?? "");
    if (drag.isPan) this.#panView([drag.end[0] - point[0], drag.end[1] - point[1]]);
    drag.end = point;
    this.requestDraw();
  }

  #finishDrag() {
    if (!this.#drag) return;
    const { start, end, isPan } = this.#drag;
    this.#drag = null;
    if (computeDistance(start, end) < DRAG_DISTANCE_MIN_PX) {
      const robot = this.#findRobot(end);
      if (robot) this.#selectRobots([robot.id], !this.#selectedIds.has(robot.id));
    } else if (!isPan) this.#selectRectangle(start, end);
    this.requestDraw();
  }

  /** @param {Point} point */
  #findRobot(point) {
    const project = this.#createProjection();
    let [nearest, nearestDistance] = [/** @type {Marker | null} */ (null), CLICK_RADIUS_PX];
    for (const robot of this.#scene.robots) {
      const distance = computeDistance(project(robot.position), point);
      if (distance <= nearestDistance) [nearest, nearestDistance] = [robot, distance];
    }
    return nearest;
  }

  /** @type {(start: Point, end: Point) => void} Pixels outside the canvas select nothing. */
  #selectRectangle(start, end) {
    const [project, size] = [this.#createProjection(), this.#getSize()];
    const robots = this.#scene.robots.filter(({ position }) =>
      project(position).every(
        (value, axis) =>
          value >= Math.max(Math.min(start[axis], end[axis]), 0) &&
          value <= Math.min(Math.max(start[axis], end[axis]), size[axis]),
      ),
    );
    this.#selectRobots(
      robots.map((robot) => robot.id),
      true,
    );
  }

  /** Fits the zones, so that one false position cannot shrink the plan. Without zones, fits the robots. */
  #fitView() {
    const { polygons, robots } = this.#scene;
    const points =
      polygons.length > 0
        ? polygons.flatMap((polygon) => polygon.vertices_mm)
        : robots.map((robot) => robot.position);
    if (points.length === 0) return this.#view;
    const bounds = computeBounds(points);
    const scales = this.#getSize().map((size, axis) => (size - 2 * MARGIN_PX) / (bounds[axis].extent + 1000));
    return { centre: bounds.map(({ middle }) => middle), scale: Math.min(...scales, SCALE_MAX_PX_MM) };
  }

  #drawScene() {
    const [canvas, context] = [this.element, this.element.getContext("2d")];
    if (!context || !canvas.isConnected) return;
    [canvas.width, canvas.height] = this.#getSize().map((size) => Math.round(size * devicePixelRatio));
    context.scale(devicePixelRatio, devicePixelRatio);
    this.#view = this.#chosenView ?? this.#fitView();
    const project = this.#createProjection();
    /** @type {(name: string) => string} A canvas does not resolve `light-dark()`. */
    const getColour = (name) => {
      canvas.style.color = `var(--${name})`;
      return getComputedStyle(canvas).color;
    };
    drawZones(context, this.#scene.polygons, project, getColour("muted"));
    const radius = Math.min(Math.max(ROBOT_RADIUS_MM * this.#view.scale, RADIUS_MIN_PX), RADIUS_MAX_PX);
    for (const [kind, { tone, cornerCount }] of Object.entries(ROBOT_KINDS)) {
      context.fillStyle = context.strokeStyle = getColour(tone);
      context.lineWidth = 1.5;
      for (const robot of this.#scene.robots.filter((robot) => robot.kind === kind)) {
        traceShape(context, project(robot.position), cornerCount ? radius * 1.3 + 1 : radius, cornerCount);
        if (robot.isCurrent) context.fill();
        else context.stroke();
      }
    }
    [context.strokeStyle, context.lineWidth] = [getColour("muted"), 1];
    for (const robot of this.#scene.robots.filter(({ isProxied }) => isProxied)) {
      const [[x, y], size] = [project(robot.position), radius * 1.3 + 2];
      context.strokeRect(x - size, y - size, 2 * size, 2 * size);
    }
    [context.strokeStyle, context.lineWidth] = [getColour("error"), 2];
    for (const [x, y] of this.#scene.unmatched.map(project)) {
      const size = radius + 2;
      context.beginPath();
      for (const sign of [-1, 1]) {
        context.moveTo(x - size, y - sign * size);
        context.lineTo(x + size, y + sign * size);
      }
      context.stroke();
    }
    context.strokeStyle = getColour("accent");
    context.lineWidth = Math.min(radius / 2, 2);
    for (const robot of this.#scene.robots.filter(({ id }) => this.#selectedIds.has(id))) {
      traceShape(context, project(robot.position), radius * 1.6 + 1, 0);
      context.stroke();
    }
    if (this.#drag && !this.#drag.isPan) {
      const { start, end } = this.#drag;
      context.lineWidth = 1.5;
      context.strokeRect(start[0], start[1], end[0] - start[0], end[1] - start[1]);
    }
  }
}

/** @type {(first: Point, second: Point) => number} */
const computeDistance = (first, second) => Math.hypot(first[0] - second[0], first[1] - second[1]);

/** @param {Point[]} points */
const computeBounds = (points) =>
  [0, 1].map((axis) => {
    const low = points.reduce((value, point) => Math.min(value, point[axis]), Infinity);
    const high = points.reduce((value, point) => Math.max(value, point[axis]), -Infinity);
    return { low, middle: (low + high) / 2, extent: high - low };
  });

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Polygon[]} polygons
 * @param {(position: Point) => Point} project
 * @param {string} labelColour
 */
function drawZones(context, polygons, project, labelColour) {
  const names = [...new Set(polygons.map((polygon) => polygon.zone))];
  context.font = "13px Inter, system-ui, sans-serif";
  for (const { zone, vertices_mm: vertices } of polygons) {
    // The golden angle keeps the hues of consecutive zones apart.
    const [points, hue] = [vertices.map(project), 210 + names.indexOf(zone) * 137.5];
    context.beginPath();
    points.forEach(([x, y]) => context.lineTo(x, y));
    context.closePath();
    [context.fillStyle, context.strokeStyle] = [`hsl(${hue} 55% 55% / 9%)`, `hsl(${hue} 35% 55% / 60%)`];
    context.fill();
    context.stroke();
    const [horizontal, vertical] = computeBounds(points);
    context.fillStyle = labelColour;
    if (context.measureText(zone).width + 12 < horizontal.extent && vertical.extent > 24)
      context.fillText(zone, horizontal.low + 6, vertical.low + 16);
  }
}

/**
 * Traces a regular polygon, or a circle if `cornerCount` is 0.
 * @type {(context: CanvasRenderingContext2D, centre: Point, radius: number, cornerCount: number) => void}
 */
function traceShape(context, [x, y], radius, cornerCount) {
  context.beginPath();
  if (cornerCount === 0) context.arc(x, y, radius, 0, 2 * Math.PI);
  for (let index = 0; index < cornerCount; index++) {
    const angle = (2 * Math.PI * index) / cornerCount;
    context.lineTo(x + radius * Math.sin(angle), y - radius * Math.cos(angle));
  }
  context.closePath();
}
