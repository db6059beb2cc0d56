// The HTTP API of the node that served the page. The token is sent only as a request header.

import { parseExactJson } from "./exact_json.js";
import { replaceOptionNames } from "./option_titles.js";
import { discardSession, getToken, hasSessionEnded } from "./session.js";

const DEFAULT_TIMEOUT_MS = 10_000;
export const BULK_TIMEOUT_MS = 60_000;

function handleRejectedToken(token) {
  if (token === null || token !== getToken()) return;
  discardSession();
  window.dispatchEvent(new CustomEvent("unauthorized", { detail: "The node rejected the token." }));
}

export class ApiError extends Error {
  // `status` is 0 if there was no response. `details` is the response's `error` object.
  constructor(status, details) {
    super(replaceOptionNames(details.message));
    this.status = status;
    this.details = { ...details, message: this.message };
  }

  get isRetryable() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

// Appends the parameters of `query` that have a truthy value.
export function formatUrl(path, query = {}) {
  const parameters = Object.entries(query)
    .filter(([, value]) => value)
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  return parameters.length > 0 ? `${path}?${parameters.join("&")}` : path;
}

// The timeout also covers the body, which a node that pauses never finishes.
async function fetchWithTimeout(path, token, { query, headers, signal, timeoutMs, ...options }) {
  const timeoutSignal = AbortSignal.timeout(timeoutMs ?? DEFAULT_TIMEOUT_MS);
  try {
    const response = await fetch(formatUrl(path, query), {
      ...options,
      cache: "no-store",
      headers: { ...headers, Authorization: `Bearer ${token}` },
      signal: signal ? AbortSignal.any([signal, timeoutSignal]) : timeoutSignal,
    });
    return { response, text: await response.text() };
  } catch {
    signal?.throwIfAborted();
    throw new ApiError(0, { message: "This node does not respond." });
  }
}

// Returns the body of a successful response, or throws ApiError. Status 401 also dispatches the
// window event "unauthorized", whose `detail` is the reason. `options` are those of fetch, plus
// `query` and `timeoutMs`.
export async function requestText(path, options = {}) {
  const token = hasSessionEnded() ? null : getToken();
  const { response, text } = await fetchWithTimeout(path, token, options);
  options.signal?.throwIfAborted();
  if (response.ok) return text;
  if (response.status === 401) handleRejectedToken(token);
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  const details = isJson ? JSON.parse(text).error : null;
  throw new ApiError(response.status, details ?? { message: `HTTP ${response.status}` });
}

export const requestJson = async (path, options) =>
  parseExactJson(await requestText(path, options));

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Dispatches the window event "recovered": the node serves requests again after an outage.
export const reportRecovery = () => window.dispatchEvent(new Event("recovered"));

// Calls `update` every `intervalMs` until it returns true, throws an error that is not retryable,
// or `signal` aborts. Passes each error to `showError`.
export async function poll({ signal, intervalMs, update, showError }) {
  let hasFailed = false;
  while (!signal.aborted) {
    try {
      const isDone = await update();
      if (hasFailed) reportRecovery();
      hasFailed = false;
      if (isDone) return;
    } catch (error) {
      if (signal.aborted) return;
      hasFailed = true;
      showError(error);
      if (error instanceof ApiError && !error.isRetryable) return;
    }
    await sleep(intervalMs);
  }
}
