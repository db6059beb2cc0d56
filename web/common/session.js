// Who uses this tab: the token, its name, and the sign-outs of other tabs.
//
// Each node is another origin, with its own storage. A sign-out therefore changes a cookie, which
// the ports of a host and the hosts of a domain share, and that ends every earlier session.

import { addItems, removeItems, sealItems, unsealItems } from "./sealed_items.js";
import { Store, sharedStore, tabStore } from "./storage.js";

const SESSION_KEY = "neroli-session";
const LEAVE_TIME_KEY = "neroli-leave-time";
const MESSAGE_KEY = "neroli-message";
// The session that has opened its user's items last, without its token.
const OWNER_KEY = "neroli-item-owner";
const SIGN_OUT_COOKIE = "neroli-sign-out";
const COOKIE_SECONDS = 400 * 24 * 3600;
// The browser rounds its clocks.
const CLOCK_TOLERANCE_MS = 20;

const tabSessions = new Store("sessionStorage");
const rememberedSessions = new Store("localStorage");

const readSession = (store) => JSON.parse(store.readItem(SESSION_KEY));
const readSignOutMarker = () =>
  document.cookie
    .split("; ")
    .filter((cookie) => cookie.startsWith(`${SIGN_OUT_COOKIE}=`))
    .sort()
    .join();

const formatItemOwner = (marker) => JSON.stringify([session.userName, marker]);

function changeSignOutMarker() {
  const value = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const cookie = `${SIGN_OUT_COOKIE}=${value}; max-age=${COOKIE_SECONDS}; path=/; samesite=strict`;
  const labels = location.hostname.split(".");
  // The browser ignores a domain that is public, or a part of an address.
  for (const domain of ["", ...labels.map((_, index) => labels.slice(index).join("."))]) {
    // biome-ignore lint/suspicious/noDocumentCookie: cookieStore is asynchronous, and newer.
    document.cookie = `${cookie}; domain=${domain}`;
  }
}

// A tab that has shown another site may have signed out on a node there. After a reload, the
// previous page ends later than the navigation starts.
function hasTabLeftOrigin() {
  // Firefox can lose the write of a page that another site replaces, and a crash has none.
  const isReload = performance.getEntriesByType("navigation")[0]?.type === "reload";
  const leaveTime = Number(tabSessions.readItem(LEAVE_TIME_KEY) ?? (isReload ? Date.now() : 0));
  tabSessions.writeItem(LEAVE_TIME_KEY, null);
  return leaveTime + CLOCK_TOLERANCE_MS < Date.now() - performance.now();
}

window.addEventListener("pagehide", () => tabSessions.writeItem(LEAVE_TIME_KEY, `${Date.now()}`));

// {token, marker, userName, isRemembered}, or null. `userName` is null until a node has named it.
// It never changes to a session that another tab stores.
let session = null;
// A token that has been rotated since still unseals its items.
const rejectedTokens = [];

// `isRestored`: the browser shows this document again, on Back or Forward.
export function loadSession(isRestored) {
  const hasLeft = hasTabLeftOrigin() || isRestored;
  session = (hasLeft ? null : readSession(tabSessions)) ?? readSession(rememberedSessions);
  tabSessions.writeItem(SESSION_KEY, session && JSON.stringify(session));
}

export const getToken = () => session?.token ?? null;
export const getUserName = () => session?.userName ?? null;
export const hasSessionEnded = () => session !== null && session.marker !== readSignOutMarker();

export function beginSession(token, isRemembered) {
  session = { token, marker: readSignOutMarker(), userName: null, isRemembered };
  tabSessions.writeItem(SESSION_KEY, JSON.stringify(session));
}

// A session replaces the remembered one, which other tabs use, only once a node has accepted it.
export function confirmSession(userName) {
  session.userName = userName;
  const text = JSON.stringify(session);
  tabSessions.writeItem(SESSION_KEY, text);
  if (session.isRemembered) rememberedSessions.writeItem(SESSION_KEY, text);
}

function selectUserItems() {
  for (const store of [tabStore, sharedStore])
    store.keyPrefix = `neroli/${encodeURIComponent(session.userName)}/`;
}

// Release 0.5.0 stored these without a user. Its token is removed, and the next user gets the rest.
function adoptUnownedItems() {
  const keys = ["neroli-design", "neroli-packs", "neroli-unconfirmed"];
  const items = keys.map((key) => [key, rememberedSessions.readItem(key)]);
  for (const store of [tabSessions, rememberedSessions]) {
    for (const key of [...keys, "neroli-token"]) store.writeItem(key, null);
  }
  addItems(items);
}

// Precondition: this document has not opened the items of another user.
export async function openUserItems() {
  selectUserItems();
  rememberedSessions.writeItem(OWNER_KEY, formatItemOwner(session.marker));
  for (const token of [session.token, ...rejectedTokens.splice(0)]) await unsealItems(token);
  adoptUnownedItems();
}

export function discardSession() {
  rejectedTokens.push(getToken());
  for (const store of [tabSessions, rememberedSessions]) {
    if (readSession(store)?.token === getToken()) store.writeItem(SESSION_KEY, null);
  }
  session = null;
}

// Returns false if the user's items remain unencrypted.
async function closeUserItems() {
  if (getUserName() === null) return true;
  selectUserItems();
  if (rememberedSessions.readItem(OWNER_KEY) === formatItemOwner(session.marker))
    rememberedSessions.writeItem(OWNER_KEY, null);
  return await sealItems(session.token);
}

// The reload discards what the views hold. The next form shows `message`.
function leavePage(message) {
  if (getUserName() !== null) removeItems(tabStore);
  discardSession();
  tabSessions.writeItem(MESSAGE_KEY, message);
  // The query of a table can have the user's tag.
  history.replaceState(null, "", location.href.split("?")[0]);
  location.reload();
}

export async function signOut() {
  if (!(await closeUserItems())) {
    if (!confirm("This browser cannot keep your designs. Sign out and erase them?")) return;
    removeItems(sharedStore);
  }
  changeSignOutMarker();
  leavePage(null);
}

// Precondition: hasSessionEnded().
export async function followSignOut() {
  // A frozen tab can wake after its user has signed in again.
  if (rememberedSessions.readItem(OWNER_KEY) !== formatItemOwner(readSignOutMarker()))
    await closeUserItems();
  leavePage("Another tab has removed the token.");
}

export function takeSessionMessage() {
  const message = tabSessions.readItem(MESSAGE_KEY) ?? "";
  tabSessions.writeItem(MESSAGE_KEY, null);
  return message;
}
