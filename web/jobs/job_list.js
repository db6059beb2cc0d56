// The paged list of jobs, which the node filters and sorts.

import { formatUrl, poll } from "../common/api.js";
import {
  createBadge,
  createElement,
  getElement,
  handleClicks,
  updateChildren,
  updateText,
} from "../common/dom.js";
import { summarizeJob } from "./job_figures.js";
import { listJobs } from "./job_requests.js";

const PAGE_SIZE = 50;

const filterForm = getElement("job-filter");
// The cursors of the pages after the first, up to the current page.
let cursors = [];
let nextCursor = null;
let viewSignal = null;
let pageController = new AbortController();

// The page shows local times, so it selects local days.
const convertLocalTime = (date, time) => date && new Date(`${date}T${time}`).toISOString();

// Returns the query parameters of GET /v1/jobs that the form selects.
function readFilter() {
  const { ordering, since, until, ...filter } = Object.fromEntries(new FormData(filterForm));
  const [sort, order] = ordering.split(" ");
  return {
    ...filter,
    since: convertLocalTime(since, "00:00"),
    until: convertLocalTime(until, "23:59:59.999"),
    sort,
    order,
  };
}

function createJobItem(job) {
  const link = createElement("a", { href: `#/jobs/${job.id}` }, [
    createElement("span", { class: "name" }, job.name || job.id),
    createBadge(job.state),
    createElement("small", { class: "muted" }, summarizeJob(job)),
  ]);
  if (link.hash === location.hash.replace(/\/$/, "")) link.setAttribute("aria-current", "page");
  return createElement("li", {}, link);
}

async function loadPage(signal) {
  const range = { cursor: cursors.at(-1), maxCount: PAGE_SIZE, signal };
  const { jobs, cursor } = await listJobs(readFilter(), range);
  nextCursor = cursor;
  updateChildren(getElement("job-list"), jobs.map(createJobItem));
  updateText(getElement("job-list-status"), jobs.length === 0 ? "No jobs." : "");
  getElement("previous-jobs").hidden = cursors.length === 0;
  getElement("next-jobs").hidden = nextCursor === null;
}

function showError(error) {
  // The cursor has expired, and so have those of the earlier pages.
  if (error.status === 400 && cursors.length > 0) return selectPage([]);
  updateText(getElement("job-list-status"), `The list is not current. ${error.message}`);
}

function watchPage() {
  pageController.abort();
  pageController = new AbortController();
  const signal = AbortSignal.any([viewSignal, pageController.signal]);
  getElement("show-table").href = formatUrl("#/table", readFilter());
  // A search can make the node read every job.
  const intervalMs = Object.values(readFilter()).some(Boolean) ? 10_000 : 2000;
  poll({ signal, intervalMs, update: () => loadPage(signal), showError });
}

function selectPage(newCursors) {
  [cursors, nextCursor] = [newCursors, null];
  getElement("job-list").scrollTop = 0;
  watchPage();
}

// Reads the list again, because a view has seen the state of a job change.
export const refreshJobList = watchPage;

export function watchJobList(signal) {
  viewSignal = signal;
  watchPage();
}

for (const control of filterForm.elements) {
  control.addEventListener(control.tagName === "SELECT" ? "change" : "input", () => selectPage([]));
}
filterForm.addEventListener("submit", (event) => event.preventDefault());
handleClicks("next-jobs", () => nextCursor !== null && selectPage([...cursors, nextCursor]));
handleClicks("previous-jobs", () => selectPage(cursors.slice(0, -1)));
// The link to the open job changes no route, but on a phone its view is above the list.
handleClicks("job-list", (event) => event.target.closest("[aria-current]") && scrollTo(0, 0));
