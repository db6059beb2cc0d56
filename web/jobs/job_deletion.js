// The deletion of the job that the job view shows.

import { ActionGroup } from "../common/actions.js";
import { BULK_TIMEOUT_MS, requestJson } from "../common/api.js";
import { getElement, updateText } from "../common/dom.js";
import { refreshJobList } from "./job_list.js";
import { getJobPath } from "./job_requests.js";

const QUESTION =
  "Delete this job for good? Its puzzle, name, tag and result are erased from every machine.";

const actions = new ActionGroup("deletion-error");
let subject = null; // {jobId, onDeleted}

function describeErasure({ unconfirmed_nodes: nodeIds, unconfirmed_workers: workerIds }) {
  const names = [...nodeIds.map((id) => `node ${id}`), ...workerIds.map((id) => `worker ${id}`)];
  return names.length === 0
    ? "Every machine has erased it."
    : `It may still be in the files of ${names.join(", ")}. Check again once they are back.`;
}

async function deleteJob(signal) {
  const request = { method: "DELETE", timeoutMs: BULK_TIMEOUT_MS };
  const reply = await requestJson(getJobPath(subject.jobId), request);
  refreshJobList();
  if (signal.aborted) return;
  subject.onDeleted();
  updateText(getElement("erasure-status"), describeErasure(reply));
}

// Until `signal` aborts, the buttons delete the job `jobId`, and then call `onDeleted`.
export function bindJobDeletion(signal, jobId, onDeleted) {
  subject = { jobId, onDeleted };
  updateText(getElement("erasure-status"), "");
  signal.addEventListener("abort", () => actions.resetActions());
}

actions.bindAction("delete-job", (signal) => confirm(QUESTION) && deleteJob(signal));
actions.bindAction("check-erasure", deleteJob);
