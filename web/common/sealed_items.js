// Keeps the stored items of a user who has signed out, encrypted with that user's token.

import { Store, sharedStore } from "./storage.js";

const NONCE_SIZE = 12;
const sealedStore = new Store("localStorage");
sealedStore.keyPrefix = "neroli-sealed/";

// One character per byte, because the storage's quota counts characters.
const encodeBytes = (bytes) => Array.from(bytes, (byte) => String.fromCharCode(byte)).join("");
const decodeBytes = (text) => Uint8Array.from(text, (character) => character.charCodeAt(0));

// They also depend on the user, so that a previous token unseals items only for its own name.
async function deriveSecrets(token) {
  const secret = new TextEncoder().encode(sharedStore.keyPrefix + token);
  const digest = await crypto.subtle.digest("SHA-512", secret);
  const usages = ["encrypt", "decrypt"];
  return {
    key: await crypto.subtle.importKey("raw", digest.slice(0, 32), "AES-GCM", false, usages),
    name: new Uint32Array(digest, 32, 4).join("-"),
  };
}

// Keeps each item that is already there.
export function addItems(items) {
  for (const [key, value] of items) sharedStore.writeItem(key, sharedStore.readItem(key) ?? value);
}

export const removeItems = (store) => {
  for (const [key] of store.listItems()) store.writeItem(key, null);
};

// Replaces the items of sharedStore. Returns false, with no change, if the browser cannot.
export async function sealItems(token) {
  if (sharedStore.listItems().length === 0) return true;
  if (!crypto.subtle) return false;
  await unsealItems(token); // Another tab may have sealed some already.
  const items = sharedStore.listItems();
  const { key, name } = await deriveSecrets(token);
  const iv = crypto.getRandomValues(new Uint8Array(NONCE_SIZE));
  const plaintext = new TextEncoder().encode(JSON.stringify(items));
  const ciphertext = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, plaintext);
  removeItems(sharedStore);
  if (sealedStore.writeItem(name, encodeBytes(iv) + encodeBytes(new Uint8Array(ciphertext))))
    return true;
  sealedStore.writeItem(name, null);
  addItems(items);
  return false;
}

// Moves the items that `token` has sealed back to sharedStore.
export async function unsealItems(token) {
  if (sealedStore.listItems().length === 0) return;
  const { key, name } = await deriveSecrets(token);
  const text = sealedStore.readItem(name);
  if (text === null) return;
  const bytes = decodeBytes(text);
  const algorithm = { name: "AES-GCM", iv: bytes.slice(0, NONCE_SIZE) };
  const plaintext = await crypto.subtle.decrypt(algorithm, key, bytes.slice(NONCE_SIZE));
  sealedStore.writeItem(name, null);
  addItems(JSON.parse(new TextDecoder().decode(plaintext)));
}
