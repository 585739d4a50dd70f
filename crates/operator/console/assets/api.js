// Requests to the console's API.

/** @typedef {import("../web-tests/generated/api.js").components["schemas"]} Schemas */

/** Longer than the console's own timeout for a read from the replicas. */
const READ_TIMEOUT_MS = 15_000;
/** A poll takes up to 2 s, and so does the one that replaces it. */
const POLL_AGE_MAX_MS = 5000;
/** How often a request without a timeout checks that the console still answers. */
const LIVENESS_INTERVAL_MS = 5000;
/** The POST requests that change nothing in the cluster. */
const READ_ONLY_PATH_PATTERN = /^\/operations$|\/waiting($|\?)/;
const TOKEN_PATTERN = /^[0-9a-f]{64}$/i;

/** The signer that the page shows. The console refuses a write if another would sign it. */
let expectedSignerId = "";

/** @param {string} id */
export function setExpectedSigner(id) {
  expectedSignerId = id;
}

/**
 * Moves the token from the URL to local storage, which keeps it out of bookmarks and gives it to other tabs.
 */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    if (TOKEN_PATTERN.test(token)) localStorage.setItem("token", token);
    history.replaceState(null, "", "#/fleet");
  }
}

/**
 * Stores the token in `text`, and fails unless the console accepts it.
 * @param {string} text A token, or a URL that ends with one.
 */
export async function submitToken(text) {
  const token = text.replace(/.*#token=/, "").replace(/\s/g, "");
  if (!TOKEN_PATTERN.test(token))
    throw new Error(
      "This is not a whole token of 64 hexadecimal digits. Copy the whole address that `qlease console` printed.",
    );
  localStorage.setItem("token", token);
  await callApi("/overview").catch((error) => {
    throw error instanceof TokenError
      ? new Error("The console does not accept this token. It prints a new one at each start.")
      : error;
  });
}

/** The console does not accept the stored token. */
export class TokenError extends Error {}

/** No complete response arrived. */
class ConnectionError extends Error {}

/** The requested object does not exist. */
export class NotFoundError extends Error {}

/** The pasted text is not only a list of IDs. */
export class AmbiguousListError extends Error {
  /** @param {Schemas["AmbiguousList"]} list */
  constructor(list) {
    super("The list of IDs is ambiguous.");
    this.list = list;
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
  /** @param {RequestInit} options */
  const readJson = async (options) => (await sendRequest(path, options)).json().catch(throwConnectionError);
  if (!body) return readJson({ signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
  try {
    return await runWhileConsoleAnswers((signal) =>
      readJson({ method: "POST", body: JSON.stringify(body), signal }),
    );
  } catch (error) {
    if (error instanceof ConnectionError && !READ_ONLY_PATH_PATTERN.test(path))
      error.message += " It may still carry out the request.";
    throw error;
  }
}

/**
 * @param {string} path
 * @param {string} fileName
 */
export async function downloadFile(path, fileName) {
  const blob = await runWhileConsoleAnswers(async (signal) =>
    (await sendRequest(path, { signal })).blob().catch(throwConnectionError),
  ).catch(async (error) => {
    if (!(error instanceof ConnectionError)) throw error;
    // The console aborts the response if a read from the replicas fails.
    /** @type {Schemas["Overview"]} */
    const { read_error: readError } = await callApi("/overview");
    throw new Error(
      `Nothing was saved, because the download ended early: ${readError ?? "a read from the replicas or the connection failed"}.`,
    );
  });
  saveFile(blob, fileName);
}

/** @type {(blob: Blob, fileName: string) => void} */
export const saveFile = (blob, fileName) =>
  Object.assign(document.createElement("a"), { href: URL.createObjectURL(blob), download: fileName }).click();

/**
 * Sends a POST request with `file` as its body.
 * @template T
 * @param {string} path
 * @param {Blob} file
 * @returns {Promise<T>}
 */
export const uploadFile = (path, file) =>
  runWhileConsoleAnswers(async (signal) =>
    (await sendRequest(path, { method: "POST", body: file, signal })).json().catch(throwConnectionError),
  );

/**
 * Aborts a request once the console stops answering others. A fixed timeout would end a large one on a slow link.
 * @template T
 * @param {(signal: AbortSignal) => Promise<T>} runRequest
 */
async function runWhileConsoleAnswers(runRequest) {
  const controller = new AbortController();
  const checkLiveness = () =>
    callApi("/overview").catch((error) => error instanceof ConnectionError && controller.abort());
  const timer = setInterval(checkLiveness, LIVENESS_INTERVAL_MS);
  return runRequest(controller.signal).finally(() => clearInterval(timer));
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function sendRequest(path, options) {
  const headers = {
    Authorization: `Bearer ${encodeURIComponent(localStorage.getItem("token") ?? "")}`,
    "Content-Type": "application/json",
    ...(expectedSignerId && { "X-Expected-Signer": expectedSignerId }),
  };
  // With the cache, a request waits for the same request of another tab.
  const response = await fetch(`/api/v1${path}`, { headers, cache: "no-store", ...options }).catch(
    throwConnectionError,
  );
  if (response.ok) return response;
  const result = await response
    .clone()
    .json()
    .catch(() => ({}));
  if (result.code === "invalid_token") throw new TokenError("This browser lacks the console's token.");
  if (response.status === 401) throw new Error("Your session has ended. Reload the page to sign in again.");
  if (result.code === "not_found") throw new NotFoundError(result.message);
  if (result.code === "ambiguous_ids") throw new AmbiguousListError(result.list);
  if (result.code) throw new Error(result.message);
  // A rejected or timed-out change has an error status, but its body is the result.
  if (result.state) return response;
  throw new Error(`The proxy answered with status ${response.status}.`);
}

/** @type {(cause: unknown) => never} */
function throwConnectionError(cause) {
  throw new ConnectionError("The console does not answer.", { cause });
}

/**
 * @param {string} [cell] The only cell that the result describes.
 * @returns {Promise<Schemas["Overview"]>}
 */
export async function getOverview(cell) {
  /** @type {Schemas["Overview"]} */
  const overview = await callApi(cell ? `/overview?${formatQuery({ cell })}` : "/overview");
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
