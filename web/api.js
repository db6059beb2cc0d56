// The HTTP API of the node that served the page. The token is sent only as a request header.

const TOKEN_KEY = "neroli-token";

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? localStorage.getItem(TOKEN_KEY);

export function storeToken(token, isPersistent) {
  (isPersistent ? localStorage : sessionStorage).setItem(TOKEN_KEY, token);
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  localStorage.removeItem(TOKEN_KEY);
}

export class ApiError extends Error {
  // `status` is 0 if there was no response. `details` is the response's `error` object.
  constructor(status, details) {
    super(details.message);
    this.status = status;
    this.details = details;
  }

  get isRetryable() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

// Returns a successful Response, or throws ApiError. Status 401 also dispatches the window event
// "unauthorized". Query parameters with a falsy value are omitted.
export async function sendRequest(path, { query = {}, headers = {}, ...options } = {}) {
  const parameters = Object.entries(query)
    .filter(([, value]) => value)
    .map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  let response;
  try {
    response = await fetch(parameters.length > 0 ? `${path}?${parameters.join("&")}` : path, {
      ...options,
      cache: "no-store",
      headers: { ...headers, Authorization: `Bearer ${getToken()}` },
    });
  } catch {
    options.signal?.throwIfAborted();
    throw new ApiError(0, { message: "This node does not respond." });
  }
  if (response.ok) return response;
  if (response.status === 401) window.dispatchEvent(new Event("unauthorized"));
  const body = await response.json().catch(() => null);
  throw new ApiError(response.status, body?.error ?? { message: `HTTP ${response.status}` });
}

export const requestJson = async (path, options) => (await sendRequest(path, options)).json();

export const getJobPath = (jobId) => `v1/jobs/${encodeURIComponent(jobId)}`;

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Calls `update` every `intervalMs` until it returns true, throws an error that is not retryable,
// or `signal` aborts. Passes each error to `showError`.
export async function poll({ signal, intervalMs, update, showError }) {
  while (!signal.aborted) {
    try {
      if (await update()) return;
    } catch (error) {
      if (signal.aborted) return;
      showError(error);
      if (error instanceof ApiError && !error.isRetryable) return;
    }
    await sleep(intervalMs);
  }
}
