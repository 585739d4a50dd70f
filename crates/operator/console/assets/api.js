// Requests to the console's API.

/** @typedef {import("../web-tests/generated/api.js").components["schemas"]} Schemas */

/** Longer than the console's own timeout for a read from the replicas. */
const READ_TIMEOUT_MS = 15_000;
/** A poll takes up to 2 s, and so does the one that replaces it. */
const POLL_AGE_MAX_MS = 5000;

/** Moves the token from the URL to session storage, which keeps it out of bookmarks. */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", "#/fleet");
  }
}

/**
 * Sends a GET request, or a POST request if `body` is given.
 * @template T
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<T>}
 */
export async function callApi(path, body) {
  const response = await fetch(`/api/v1${path}`, {
    method: body ? "POST" : "GET",
    headers: {
      Authorization: `Bearer ${sessionStorage.getItem("token")}`,
      "Content-Type": "application/json",
    },
    body: JSON.stringify(body),
    signal: body ? undefined : AbortSignal.timeout(READ_TIMEOUT_MS),
  }).catch((cause) => {
    throw new Error("The console does not answer.", { cause });
  });
  const result = await response.json();
  // A rejected or timed-out operation has an error status, but its body is the operation.
  if (!response.ok && "code" in result) throw new Error(result.message);
  return result;
}

/** @returns {Promise<Schemas["Overview"]>} */
export async function getOverview() {
  /** @type {Schemas["Overview"]} */
  const overview = await callApi("/overview");
  if (overview.age_ms > POLL_AGE_MAX_MS)
    throw new Error(`The console last polled the cluster ${Math.round(overview.age_ms / 1000)} s ago.`);
  return overview;
}

/**
 * Formats the parameters that are not empty as a query string.
 * @param {Record<string, string>} parameters
 */
export function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== "")).toString();
}
