// Token entry and routing. The URL fragment selects the view; docs/page.md lists them.

import { watchCluster } from "./cluster_view.js";
import { getElement, handleClicks } from "./common/dom.js";
import { guardDoubleClicks } from "./common/double_clicks.js";
import {
  beginSession,
  confirmSession,
  followSignOut,
  getToken,
  getUserName,
  hasSessionEnded,
  loadSession,
  openUserItems,
  signOut,
  takeSessionMessage,
} from "./common/session.js";
import { loadDesign } from "./editor/design.js";
import { watchDesign } from "./editor/editor.js";
import { watchJobList } from "./jobs/job_list.js";
import { watchJobTable } from "./jobs/job_table.js";
import { watchJob } from "./jobs/job_view.js";

// `watch(signal, argument)` updates the view until `signal` aborts. `argument` is the pattern's group.
const ROUTES = [
  { pattern: /^#\/jobs\/([\w-]+)\/?$/, viewId: "job-view", watch: watchJob },
  { pattern: /^#\/table\/?\??(.*)$/, viewId: "table-view", watch: watchJobTable },
  { pattern: /^#\/cluster\/?$/, viewId: "cluster-view" },
  { pattern: /^/, viewId: "editor-view", watch: watchDesign },
];

const SIGN_OUT_CHECK_INTERVAL_MS = 250;

// The views keep the data of the first user of this document, so another user needs a reload.
let documentUserName = null;
let sessionController = new AbortController();
let viewController = new AbortController();

function showRoute() {
  viewController.abort();
  viewController = new AbortController();
  document.title = "neroli";
  if (getElement("workspace").hidden) return;

  const { pattern, viewId, watch } = ROUTES.find((route) => route.pattern.test(location.hash));
  for (const view of document.querySelectorAll(".view")) view.hidden = view.id !== viewId;
  getElement("play-dialog").close();
  scrollTo(0, 0);
  watch?.(viewController.signal, location.hash.match(pattern)[1]);
  watchJobList(viewController.signal);
}

function setWorkspaceVisible(isVisible) {
  for (const id of ["workspace", "navigation"]) getElement(id).hidden = !isVisible;
  showRoute();
}

async function openWorkspace(signal) {
  if (documentUserName === null) {
    documentUserName = getUserName();
    await openUserItems();
    loadDesign();
  }
  if (documentUserName !== getUserName()) location.reload();
  else if (!signal.aborted) setWorkspaceVisible(true);
}

function stopSession() {
  sessionController.abort();
  sessionController = new AbortController();
  setWorkspaceVisible(false);
}

function restartSession(errorMessage = "") {
  stopSession();
  const { signal } = sessionController;
  const hasToken = getToken() !== null;
  getElement("token-form").hidden = hasToken;
  getElement("token-error").textContent = hasToken ? "" : errorMessage;
  if (!hasToken) return getElement("token").focus();
  if (hasSessionEnded()) return followSignOut();
  const timer = setInterval(
    () => hasSessionEnded() && restartSession(),
    SIGN_OUT_CHECK_INTERVAL_MS,
  );
  signal.addEventListener("abort", () => clearInterval(timer));
  if (getUserName() !== null) openWorkspace(signal);
  watchCluster(signal, ({ name }) => {
    if (getUserName() !== null) return;
    confirmSession(name);
    openWorkspace(signal);
  });
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  if (!/^[!-~]+$/.test(token)) {
    restartSession("A token consists of printable ASCII characters without spaces.");
    return;
  }
  beginSession(token, getElement("remember-token").checked);
  restartSession();
});
handleClicks("show-job-list", () => getElement("jobs-heading").scrollIntoView());
handleClicks("forget-token", async () => {
  stopSession();
  await signOut();
  if (getToken() !== null) restartSession();
});
// The browser can keep this document, and show it again on Back.
window.addEventListener("pagehide", stopSession);
window.addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  loadSession(true);
  restartSession();
});
window.addEventListener("unauthorized", ({ detail }) => restartSession(detail));
window.addEventListener("hashchange", showRoute);

guardDoubleClicks();
loadSession(false);
restartSession(takeSessionMessage());
