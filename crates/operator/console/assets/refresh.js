// Periodic reloading, and the age of what is shown.

import { createAlert, createElement, createTime } from "./dom.js";

/** Data is out of date if a reload is this late, for example on a stalled connection. */
const RELOAD_DELAY_MAX_MS = 2000;
const DATA_LIFETIME_MIN_MS = 4000;

/** A request is still in progress. */
export class LateAnswerError extends Error {}

/** A late request has not yet exceeded its `expectedDelayMs`. */
export class ExpectedDelayError extends LateAnswerError {}

let refreshRequests = new AbortController();

/** Reloads everything on the page without waiting for its interval. */
export function requestRefresh() {
  refreshRequests.abort();
  refreshRequests = new AbortController();
}

/**
 * Calls `loadData` periodically while `element` is in the document. Calls `showState` after each attempt, and
 * when an attempt takes so long that the data is out of date.
 * @param {Element} element
 * @param {() => number} getIntervalMs
 * @param {() => Promise<void>} loadData
 * @param {(loadTimeMs: number | null, error: Error | null) => void} showState
 * @param {number} expectedDelayMs How long a successful `loadData` may wait for a server that does not answer.
 */
export async function refreshPeriodically(element, getIntervalMs, loadData, showState, expectedDelayMs = 0) {
  /** @type {number | null} */
  let loadTimeMs = null;
  const startTimers = () =>
    [...new Set([0, expectedDelayMs])].map((delayMs) => {
      const ErrorClass = delayMs < expectedDelayMs ? ExpectedDelayError : LateAnswerError;
      return setTimeout(
        () => showState(loadTimeMs, new ErrorClass("No answer has arrived yet.")),
        Math.max(DATA_LIFETIME_MIN_MS, getIntervalMs() + RELOAD_DELAY_MAX_MS) + delayMs,
      );
    });
  let timers = startTimers();
  while (element.isConnected) {
    const [startTimeMs, { signal }] = [performance.now(), refreshRequests];
    try {
      await loadData().finally(() => timers.forEach(clearTimeout));
      [loadTimeMs, timers] = [Date.now(), startTimers()];
      showState(loadTimeMs, null);
    } catch (error) {
      showState(loadTimeMs, error instanceof Error ? error : new Error(String(error)));
    }
    await waitUnlessAborted(startTimeMs + getIntervalMs() - performance.now(), signal);
  }
  timers.forEach(clearTimeout);
}

/** @type {(durationMs: number, signal: AbortSignal) => Promise<void>} */
const waitUnlessAborted = (durationMs, signal) =>
  new Promise((resolve) => {
    const finishWait = () => resolve(signal.removeEventListener("abort", finishWait));
    signal.addEventListener("abort", finishWait);
    setTimeout(finishWait, signal.aborted ? 0 : durationMs);
  });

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
