// Token entry and routing. The URL fragment selects the view; docs/page.md lists them.

import { watchCluster } from "./cluster_view.js";
import { forgetToken, getToken, storeToken } from "./common/api.js";
import { getElement, handleClicks } from "./common/dom.js";
import { guardDoubleClicks } from "./common/double_clicks.js";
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

function restartSession(errorMessage = "") {
  sessionController.abort();
  sessionController = new AbortController();
  const hasToken = getToken() !== null && errorMessage === "";
  getElement("token-form").hidden = hasToken;
  getElement("workspace").hidden = !hasToken;
  getElement("navigation").hidden = !hasToken;
  getElement("token-error").textContent = errorMessage;
  if (hasToken) watchCluster(sessionController.signal);
  else getElement("token").focus();
  showRoute();
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  if (!/^[!-~]+$/.test(token)) {
    restartSession("A token consists of printable ASCII characters without spaces.");
    return;
  }
  storeToken(token, getElement("remember-token").checked);
  restartSession();
});
handleClicks("show-job-list", () => getElement("jobs-heading").scrollIntoView());
handleClicks("forget-token", () => {
  forgetToken();
  location.reload();
});
window.addEventListener("unauthorized", ({ detail }) => restartSession(detail));
window.addEventListener("hashchange", showRoute);

guardDoubleClicks();
restartSession();
