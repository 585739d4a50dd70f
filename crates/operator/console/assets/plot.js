// SVG plots of robots by motion mode.

/** @import { Schemas } from "./api.js" */
import { createBadge, createNote, createRow, createSection, getTone } from "./dom.js";

export const MODE_NAMES = {
  normal: "Normal",
  conservative: "Slowed",
  not_enforcing: "Not enforcing",
  silent: "Silent",
  unknown: "Unknown",
};
export const MODES = /** @type {const} */ (["normal", "conservative", "not_enforcing", "silent", "unknown"]);
/** Samples are 2 s apart while the console runs. */
const SAMPLE_INTERVAL_MAX_MS = 3500;
/** The padding of the page and of a section, on both sides. */
const PADDING_PX = 84;
const PLOT = { left: 64, top: 10, bottom: 180, height: 202 };

/** @param {Schemas["Sample"][]} samples At least one, oldest first. */
export function createModePlot(samples) {
  // One unit is about one pixel, so that labels keep their size on a narrow screen.
  const width = (document.querySelector("main")?.clientWidth ?? innerWidth) - PADDING_PX;
  const [startMs, endMs] = [samples[0].time_ms, samples[samples.length - 1].time_ms];
  const countMax = Math.max(1, ...samples.map((sample) => sumModes(sample.modes)));
  /** @param {number} timeMs */
  const scaleTime = (timeMs) =>
    PLOT.left + ((timeMs - startMs) / (endMs - startMs || 1)) * (width - PLOT.left);
  /** @param {number} count */
  const scaleCount = (count) => PLOT.bottom - (count / countMax) * (PLOT.bottom - PLOT.top);
  /** @type {(run: Schemas["Sample"][], modeCount: number) => number[][]} */
  const computeEdge = (run, modeCount) =>
    run.map((sample) => [scaleTime(sample.time_ms), scaleCount(sumModes(sample.modes, modeCount))]);

  const runs = splitAtGaps(samples);
  const areas = runs.flatMap((run) =>
    MODES.map((mode, index) =>
      createSvgElement("polygon", {
        class: getTone(mode),
        points: [...computeEdge(run, index), ...computeEdge(run, index + 1).reverse()].join(" "),
      }),
    ),
  );
  const countAxis = [0, Math.round(countMax / 2), countMax].flatMap((count) => [
    createSvgElement("line", { x1: PLOT.left, x2: width, y1: scaleCount(count), y2: scaleCount(count) }),
    createSvgElement(
      "text",
      { x: PLOT.left - 8, y: scaleCount(count) + 4, "text-anchor": "end" },
      count.toLocaleString(),
    ),
  ]);
  const timeAxis = Object.entries({ start: startMs, middle: (startMs + endMs) / 2, end: endMs })
    .slice(0, samples.length > 1 ? undefined : 1)
    .map(([anchor, timeMs]) =>
      createSvgElement(
        "text",
        { x: scaleTime(timeMs), y: PLOT.height - 4, "text-anchor": anchor },
        new Date(timeMs).toLocaleTimeString(undefined, { timeZoneName: "short" }),
      ),
    );
  const title = "Robots by motion mode";
  const attributes = {
    class: "plot",
    viewBox: `0 0 ${width} ${PLOT.height}`,
    role: "img",
    "aria-label": title,
  };
  return createSection(
    title,
    createSvgElement("svg", attributes, ...countAxis, ...areas, ...timeAxis),
    createRow(...MODES.map((mode) => createBadge(mode))),
    runs.length > 1 ? createNote("The console took no samples during the gaps.") : "",
  );
}

/** @param {Schemas["Sample"][]} samples */
function splitAtGaps(samples) {
  const startIndices = [...samples.keys()].filter(
    (index) => index === 0 || samples[index].time_ms - samples[index - 1].time_ms > SAMPLE_INTERVAL_MAX_MS,
  );
  return startIndices.map((startIndex, index) => samples.slice(startIndex, startIndices[index + 1]));
}

/**
 * Formats a count, which says nothing if no robot's mode is known.
 * @param {Schemas["ModeCounts"]} modes
 * @param {Schemas["Mode"]} mode
 */
export function formatModeCount(modes, mode) {
  const count = modes[mode].toLocaleString();
  if (modes.unknown === 0 || mode === "unknown") return count;
  if (modes.unknown === sumModes(modes)) return "unknown";
  return mode === "conservative" ? `${count} to ${(modes[mode] + modes.unknown).toLocaleString()}` : count;
}

/**
 * Table columns for anything that has mode counts.
 * @type {Record<string, (row: { modes: Schemas["ModeCounts"] }) => Node | string>}
 */
export const MODE_COLUMNS = {
  Modes: (row) => createModeBar(row.modes),
  ...Object.fromEntries(MODES.map((mode) => [MODE_NAMES[mode], (row) => formatModeCount(row.modes, mode)])),
};

/** @param {Schemas["ModeCounts"]} modes */
function createModeBar(modes) {
  const segments = MODES.map((mode, index) =>
    createSvgElement("rect", {
      class: getTone(mode),
      x: sumModes(modes, index),
      width: modes[mode],
      height: 1,
    }),
  );
  return createSvgElement(
    "svg",
    { class: "bar", viewBox: `0 0 ${sumModes(modes)} 1`, preserveAspectRatio: "none" },
    ...segments,
  );
}

/**
 * Sums the first `modeCount` modes.
 * @param {Schemas["ModeCounts"]} modes
 * @param {number} modeCount
 */
function sumModes(modes, modeCount = MODES.length) {
  return MODES.slice(0, modeCount).reduce((sum, mode) => sum + modes[mode], 0);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}
