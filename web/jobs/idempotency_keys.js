// The idempotency keys of unconfirmed submissions. They are in the local storage, so that a retry
// creates no second job, also after a reload or from another tab.

const STORAGE_KEY = "neroli-unconfirmed";
const MAX_STORED_KEY_COUNT = 100;

// Returns {digest, key} objects, the newest first.
const listSubmissions = () => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");

const storeSubmissions = (submissions) =>
  localStorage.setItem(STORAGE_KEY, JSON.stringify(submissions.slice(0, MAX_STORED_KEY_COUNT)));

// Returns the same key for each equal `requestText`, until that key is released.
export async function acquireIdempotencyKey(requestText) {
  const digestBytes = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(requestText));
  const digest = new Uint32Array(digestBytes).join("-");
  const submissions = listSubmissions();
  const storedKey = submissions.find((submission) => submission.digest === digest)?.key;
  if (storedKey) return storedKey;
  const key = crypto.randomUUID();
  storeSubmissions([{ digest, key }, ...submissions]);
  return key;
}

export function releaseIdempotencyKey(key) {
  storeSubmissions(listSubmissions().filter((submission) => submission.key !== key));
}
