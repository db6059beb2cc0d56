// Token entry and routing. The URL fragment selects the view: #/, #/jobs/ID or #/cluster.

import { forgetToken, getToken, storeToken } from "./api.js";
import { watchCluster } from "./cluster_view.js";
import { getElement } from "./dom.js";
import { checkPuzzle } from "./editor.js";
import { watchJobList } from "./job_list.js";
import { watchJob } from "./job_view.js";

let sessionController = new AbortController();
let viewController = new AbortController();

function showRoute() {
  viewController.abort();
  viewController = new AbortController();
  if (getToken() === null) return;

  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
  const viewId = jobId
    ? "job-view"
    : location.hash === "#/cluster"
      ? "cluster-view"
      : "editor-view";
  for (const view of document.querySelectorAll(".view")) view.hidden = view.id !== viewId;
  document.title = "neroli";
  if (jobId) watchJob(jobId, viewController.signal);
  if (viewId === "editor-view") checkPuzzle();
  watchJobList(viewController.signal);
}

function restartSession(errorMessage = "") {
  sessionController.abort();
  sessionController = new AbortController();
  const hasToken = getToken() !== null;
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
getElement("forget-token").addEventListener("click", () => {
  forgetToken();
  location.reload();
});
window.addEventListener("unauthorized", () => {
  forgetToken();
  restartSession("The node rejected the token.");
});
window.addEventListener("hashchange", showRoute);

restartSession();
