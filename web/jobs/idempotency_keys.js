// The idempotency keys of unconfirmed submissions. They are in the local storage, so that a retry
// creates no second job, also after a reload or from another tab.

import { sharedStore } from "../common/storage.js";

const STORAGE_KEY = "neroli-unconfirmed";
const MAX_STORED_KEY_COUNT = 100;

// Returns {digest, key} objects, the newest first.
const listSubmissions = () => sharedStore.readList(STORAGE_KEY);

const storeSubmissions = (submissions) =>
  sharedStore.writeList(STORAGE_KEY, submissions.slice(0, MAX_STORED_KEY_COUNT));

// Returns the FNV-1a hash; crypto.subtle needs a secure context. A collision is harmless, because
// one key with different puzzles or options gives different jobs.
const computeDigest = (text) =>
  new TextEncoder()
    .encode(text)
    .reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193), 0x811c9dc5);

// Returns the same key for each equal `requestText`, until that key is released.
export function acquireIdempotencyKey(requestText) {
  const digest = computeDigest(requestText);
  const submissions = listSubmissions();
  const storedKey = submissions.find((submission) => submission.digest === digest)?.key;
  if (storedKey) return storedKey;
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  storeSubmissions([{ digest, key }, ...submissions]);
  return key;
}

export function releaseIdempotencyKey(key) {
  storeSubmissions(listSubmissions().filter((submission) => submission.key !== key));
}
