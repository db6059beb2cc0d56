// Requests that submit, read and cancel jobs, and the packs that this browser has submitted.

import { ApiError, BULK_TIMEOUT_MS, formatUrl, requestJson } from "../common/api.js";

const MAX_BATCH_SIZE = 1000;
const PACKS_KEY = "neroli-packs";
const MAX_STORED_PACK_COUNT = 10;

export const getJobPath = (jobId) => `v1/jobs/${encodeURIComponent(jobId)}`;

export const createIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// Returns {jobs, cursor}: up to `maxCount` jobs from `cursor` on, and the cursor after them or null.
export async function listJobs(filter, { cursor, maxCount, signal }) {
  const jobs = [];
  do {
    const query = { ...filter, limit: Math.min(maxCount - jobs.length, MAX_BATCH_SIZE), cursor };
    const page = await requestJson("v1/jobs", { signal, query });
    jobs.push(...page.jobs);
    cursor = page.next_cursor;
  } while (cursor !== null && jobs.length < maxCount);
  return { jobs, cursor };
}

// Posts `items` as the list `key` to /v1/batch/`operation`. Returns a {status, job | error} for each.
async function requestBatch(operation, key, items, signal) {
  const replies = [];
  while (replies.length < items.length) {
    const { entries } = await requestJson(`v1/batch/${operation}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ [key]: items.slice(replies.length, replies.length + MAX_BATCH_SIZE) }),
      timeoutMs: items.length > 1 ? BULK_TIMEOUT_MS : undefined,
      signal,
    });
    const retryableError = entries
      .map(({ status, error }) => error && new ApiError(status, error))
      .find((error) => error?.isRetryable);
    if (retryableError) throw retryableError;
    replies.push(...entries);
  }
  return replies;
}

export const readJobs = (jobIds, signal) => requestBatch("get", "ids", jobIds, signal);
export const cancelJobs = (jobIds) => requestBatch("cancel", "ids", jobIds);

async function submitPuzzles(nativePuzzles, options, idempotencyKey) {
  const entries = nativePuzzles.map((puzzle, index) => ({
    ...options,
    puzzle,
    idempotency_key: `${idempotencyKey}-${index}`,
  }));
  try {
    return await requestBatch("submit", "entries", entries);
  } catch (error) {
    if (error.isRetryable) error.message += " The submission is not confirmed; try again.";
    throw error;
  }
}

// Submits a native JSON object and opens its job. `options` are keys of a batch entry.
export async function solvePuzzle(nativePuzzle, options, idempotencyKey) {
  const [{ status, job, error }] = await submitPuzzles([nativePuzzle], options, idempotencyKey);
  if (error) throw new ApiError(status, error);
  location.hash = `#/jobs/${job.id}`;
}

const listStoredPacks = () => JSON.parse(localStorage.getItem(PACKS_KEY) ?? "[]");

// Returns {key, name, rows} or undefined. A row is {line, id} or {line, error}.
export const findStoredPack = (key) => listStoredPacks().find((pack) => pack.key === key);

// Submits the valid `entries` of a reply from /v1/check, and opens the table of all of them.
export async function solvePack({ name, entries }, options, key) {
  const nativePuzzles = entries.flatMap((entry) => entry.puzzle?.native ?? []);
  const replies = await submitPuzzles(nativePuzzles, options, key);
  const rows = entries.map((entry) => {
    const { job, error } = entry.puzzle ? replies.shift() : entry;
    return { line: entry.line, id: job?.id, error: error?.message };
  });
  const packs = [{ key, name, rows }, ...listStoredPacks()].slice(0, MAX_STORED_PACK_COUNT);
  localStorage.setItem(PACKS_KEY, JSON.stringify(packs));
  location.hash = formatUrl("#/table", { pack: key });
}
