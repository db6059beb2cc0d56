// Requests that submit, read and cancel jobs, and the packs that this browser has submitted.

import { addNotice } from "../common/actions.js";
import { ApiError, BULK_TIMEOUT_MS, formatUrl, requestJson } from "../common/api.js";
import { createElement } from "../common/dom.js";
import { formatExactJson } from "../common/exact_json.js";
import { formatQuantity } from "../common/format.js";
import { sharedStore } from "../common/storage.js";
import { acquireIdempotencyKey, releaseIdempotencyKey } from "./idempotency_keys.js";

const MAX_BATCH_SIZE = 1000;
const MAX_BATCH_BYTES = 4 * 2 ** 20;
const PACKS_KEY = "neroli-packs";
const MAX_STORED_PACK_COUNT = 10;

export const getJobPath = (jobId) => `v1/jobs/${encodeURIComponent(jobId)}`;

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

// Returns a body with a prefix of `items` as the list `key`: one item, or a batch within the limits.
function formatBatchBody(key, items) {
  for (let count = Math.min(items.length, MAX_BATCH_SIZE); ; count = Math.ceil(count / 2)) {
    const body = formatExactJson({ [key]: items.slice(0, count) });
    if (count === 1 || new Blob([body]).size <= MAX_BATCH_BYTES) return body;
  }
}

// Posts `items` as the list `key` to /v1/batch/`operation`. Returns a {status, job | error} for each.
async function requestBatch(operation, key, items, signal, query) {
  const replies = [];
  while (replies.length < items.length) {
    const { entries } = await requestJson(`v1/batch/${operation}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: formatBatchBody(key, items.slice(replies.length)),
      timeoutMs: items.length > 1 ? BULK_TIMEOUT_MS : undefined,
      signal,
      query,
    });
    // A full batch refuses its last entries, so the next request starts with the first of them.
    const errors = entries.map(({ status, error }) => error && new ApiError(status, error));
    const retryIndex = errors.findIndex((error) => error?.isRetryable);
    if (retryIndex === 0) throw errors[0];
    replies.push(...(retryIndex < 0 ? entries : entries.slice(0, retryIndex)));
  }
  return replies;
}

export const readJobs = (jobIds, signal) => requestBatch("get", "ids", jobIds, signal);

// Throws unless each job is cancelled, has ended or is deleted. A list shows a search that has
// paused as queued, so `sparesStarted` cancels only the jobs that have not started.
export async function cancelJobs(jobIds, sparesStarted = false) {
  const query = sparesStarted ? { state: "queued" } : undefined;
  const replies = await requestBatch("cancel", "ids", jobIds, undefined, query);
  const sparedCount = replies.filter(({ job }) => job?.state === "queued").length;
  if (sparedCount > 0)
    throw new Error(`Not cancelled: ${formatQuantity(sparedCount, "job")} may have started.`);
  const refusals = replies.filter(({ status, error }) => error && status !== 410);
  if (refusals.length === 0) return;
  const jobCount = formatQuantity(refusals.length, "job");
  throw new Error(`The node did not cancel ${jobCount}: ${refusals[0].error.message}`);
}

// Returns {key, replies}. Until the caller releases `key`, an equal call gives the same jobs.
async function submitPuzzles(nativePuzzles, options) {
  const key = acquireIdempotencyKey(formatExactJson([nativePuzzles, options]));
  const entries = nativePuzzles.map((puzzle, index) => ({
    ...options,
    puzzle,
    idempotency_key: `${key}-${index}`,
  }));
  try {
    return { key, replies: await requestBatch("submit", "entries", entries) };
  } catch (error) {
    if (!error.isRetryable) throw error;
    // Not an ApiError, because this one still holds after the outage.
    throw new Error(`${error.message} The submission is not confirmed; try again.`);
  }
}

// Opens the view of a submission, or only links to it if the user has moved on.
function showSubmission(name, hash, signal) {
  if (signal.aborted) addNotice([createElement("a", { href: hash }, name), " is submitted."]);
  else location.hash = hash;
}

// Submits a native JSON object and shows its job. `options` are keys of a batch entry.
export async function solvePuzzle(nativePuzzle, options, signal) {
  const { key, replies } = await submitPuzzles([nativePuzzle], options);
  releaseIdempotencyKey(key);
  const [{ status, job, error }] = replies;
  if (error) throw new ApiError(status, error);
  showSubmission(job.name || job.id, `#/jobs/${job.id}`, signal);
}

const listStoredPacks = () => sharedStore.readList(PACKS_KEY);

// Returns {key, name, rows} or undefined. A row is {line, id} or {line, error}.
export const findStoredPack = (key) => listStoredPacks().find((pack) => pack.key === key);

// Submits the valid `entries` of a reply from /v1/check, and shows the table of all of them.
// If `signal` has aborted by then, the next equal call gives the same jobs.
export async function solvePack({ name, entries }, options, signal) {
  const nativePuzzles = entries.flatMap((entry) => entry.puzzle?.native ?? []);
  const { key, replies } = await submitPuzzles(nativePuzzles, options);
  if (!signal.aborted) releaseIdempotencyKey(key);
  // The options, which all puzzles share, are more likely at fault than each of them.
  if (replies.length > 0 && replies.every(({ error }) => error))
    throw new ApiError(replies[0].status, replies[0].error);
  const rows = entries.map((entry) => {
    const { job, error } = entry.puzzle ? replies.shift() : entry;
    return { line: entry.line, id: job?.id, error: error?.message };
  });
  const otherPacks = listStoredPacks().filter((pack) => pack.key !== key);
  const packs = [{ key, name, rows }, ...otherPacks].slice(0, MAX_STORED_PACK_COUNT);
  sharedStore.writeList(PACKS_KEY, packs);
  showSubmission(name, formatUrl("#/table", { pack: key }), signal);
}
