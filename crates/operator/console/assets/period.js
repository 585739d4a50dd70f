// The form fields of a period.

import { createElement } from "./dom.js";
import { createField } from "./form.js";

const MINUTE_MS = 60_000;

/** @param {Record<string, string>} period */
export const createPeriodFields = ({ since, until }) => [
  createField("Since", createTimeInput("since", since)),
  createField("Until", createTimeInput("until", until)),
];

/**
 * Converts the fields' values to RFC 3339 times. The period includes its last minute.
 * @param {Record<string, string>} values
 */
export function parsePeriod({ since, until }) {
  if (Date.parse(since) > Date.parse(until)) throw new Error("Since is later than Until.");
  return {
    since: since && new Date(since).toISOString(),
    until: until && new Date(Date.parse(until) + MINUTE_MS - 1).toISOString(),
  };
}

/**
 * @param {string} name
 * @param {string} time In RFC 3339 form. The input shows it in the browser's zone.
 */
export function createTimeInput(name, time) {
  const date = new Date(time);
  const minuteCount = Math.floor(date.getTime() / MINUTE_MS) - date.getTimezoneOffset();
  return createElement("input", { name, type: "datetime-local", valueAsNumber: minuteCount * MINUTE_MS });
}
