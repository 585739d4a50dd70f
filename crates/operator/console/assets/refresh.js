// Periodic reloading, and the age of what is shown.

import { createAlert, createElement, createTime } from "./dom.js";

/** Data is out of date after this long without a reload, for example on a stalled connection. */
const DATA_AGE_MAX_MS = 4000;

/**
 * Calls `loadData` periodically while `element` is in the document. Calls `showState` after each attempt, and
 * when an attempt takes so long that the data is out of date.
 * @param {Element} element
 * @param {number} intervalMs
 * @param {() => Promise<void>} loadData
 * @param {(loadTimeMs: number | null, error: Error | null) => void} showState
 */
export async function refreshPeriodically(element, intervalMs, loadData, showState) {
  /** @type {number | null} */
  let loadTimeMs = null;
  const startTimer = () =>
    setTimeout(() => showState(loadTimeMs, new Error("No answer has arrived yet.")), DATA_AGE_MAX_MS);
  let timer = startTimer();
  while (element.isConnected) {
    const interval = new Promise((resolve) => setTimeout(resolve, intervalMs));
    try {
      await loadData().finally(() => clearTimeout(timer));
      [loadTimeMs, timer] = [Date.now(), startTimer()];
      showState(loadTimeMs, null);
    } catch (error) {
      showState(loadTimeMs, error instanceof Error ? error : new Error(String(error)));
    }
    await interval;
  }
  clearTimeout(timer);
}

/** @type {(timeMs: number, problem: string) => HTMLElement} */
export const createStaleAlert = (timeMs, problem) =>
  createAlert(
    "warning",
    "Out of date: the dimmed data is from ",
    createTime(new Date(timeMs).toISOString()),
    `. ${problem}`,
  );

/** @type {(isStale: boolean, content: import("./dom.js").Content) => HTMLElement} */
export const dimIfStale = (isStale, content) =>
  createElement("span", { className: isStale ? "stale" : "" }, content);
