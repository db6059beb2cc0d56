// The paged list of jobs, newest first.

import { poll, requestJson } from "./api.js";
import {
  createBadge,
  createElement,
  formatQuantity,
  getElement,
  updateChildren,
  updateText,
} from "./dom.js";

const PAGE_SIZE = 12;

// The cursors of the pages after the first, up to the current page.
const cursors = [];
let nextCursor = null;

function summarizeJob(job) {
  if (job.state !== "complete") return new Date(job.submitted_at).toLocaleString();
  const { solvable, optimal_moves, reachable_positions } = job.result;
  const positions = formatQuantity(reachable_positions, "position");
  if (solvable === null) return positions;
  return `${solvable ? formatQuantity(optimal_moves, "move") : "unsolvable"}, ${positions}`;
}

function createJobItem(job) {
  const link = createElement("a", { href: `#/jobs/${job.id}` }, [
    createElement("span", { class: "name" }, job.name || job.id),
    createBadge(job.state),
    createElement("small", { class: "muted" }, summarizeJob(job)),
  ]);
  if (link.hash === location.hash) link.setAttribute("aria-current", "page");
  return createElement("li", {}, link);
}

async function loadPage(signal) {
  const cursor = cursors.at(-1);
  const page = await requestJson("v1/jobs", { signal, query: { limit: PAGE_SIZE, cursor } });
  if (cursor !== cursors.at(-1)) return;
  nextCursor = page.next_cursor;
  updateChildren(getElement("job-list"), page.jobs.map(createJobItem));
  updateText(getElement("job-list-status"), page.jobs.length === 0 ? "No jobs." : "");
  getElement("newer-jobs").hidden = cursors.length === 0;
  getElement("older-jobs").hidden = nextCursor === null;
}

function showError(error) {
  updateText(getElement("job-list-status"), `The list is not current. ${error.message}`);
}

export function watchJobList(signal) {
  poll({ signal, intervalMs: 2000, update: () => loadPage(signal), showError });
}

getElement("older-jobs").addEventListener("click", () => {
  if (nextCursor !== cursors.at(-1)) cursors.push(nextCursor);
  loadPage().catch(showError);
});
getElement("newer-jobs").addEventListener("click", () => {
  cursors.pop();
  loadPage().catch(showError);
});
