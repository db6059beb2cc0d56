// One sortable table of a pack's jobs, or of the jobs that match a filter.

import { ActionGroup } from "../common/actions.js";
import { ApiError, poll } from "../common/api.js";
import {
  createElement,
  createTableRow,
  getElement,
  handleClicks,
  updateChildren,
  updateText,
} from "../common/dom.js";
import { formatCount, formatQuantity, formatTime } from "../common/format.js";
import { isActiveJob } from "./job_figures.js";
import { refreshJobList } from "./job_list.js";
import { cancelJobs, findStoredPack, listJobs, readJobs } from "./job_requests.js";
import { COLUMNS, formatCell, hasValue, markDuplicates, sortRows } from "./table_columns.js";

const MAX_ROW_COUNT = 2000;
// A filter can make the node read every job, so only the unfinished rows are read more often.
const LIST_INTERVAL_MS = 5000;

const actions = new ActionGroup("table-action-error");
let shownQuery = null;
let table = null; // {name, rows, filter, isTruncated}; a pack has no filter.
let ordering = null; // {column, isDescending}, or null for the order of table.rows.

const listActiveRows = () =>
  table.rows.filter(
    ({ job, error, isDeleted }) => !error && !isDeleted && (!job || isActiveJob(job)),
  );

// Returns a function from one of `jobs` to its index in the order of submission. Jobs of one batch
// can have the same `submitted_at`, so only the node's default order, newest first, tells that.
async function loadSubmissionOrder(jobs, { sort, order, ...filter }, signal) {
  const needsList = (sort || order) && jobs.some((job) => job.analyze);
  const range = { maxCount: Infinity, signal };
  const newestJobs = needsList ? (await listJobs(filter, range)).jobs : jobs;
  const indices = new Map(newestJobs.toReversed().map((job, index) => [job.id, index]));
  return (job) => indices.get(job.id) ?? indices.size;
}

// A Date would read a bound without a time zone differently than the node does.
const formatBound = (bound) => (bound.endsWith("Z") ? formatTime(bound) : bound);

// Names every condition of `filter`, because Cancel obeys all of them.
function describeFilter({ sort, order, tag, name, state, since, until, ...others }) {
  const conditions = [
    tag && `tagged ${tag}`,
    name && `whose name contains "${name}"`,
    state && `in state ${state.replaceAll(",", " or ")}`,
    since && `submitted since ${formatBound(since)}`,
    until && `submitted until ${formatBound(until)}`,
    ...Object.entries(others).map(([key, value]) => `with ${key}=${value}`),
  ];
  const scope = document.body.dataset.role === "designer" ? "of yours" : "of the whole cluster";
  return conditions.filter(Boolean).join(", ") || scope;
}

async function loadTable({ pack: packKey, ...filter }, signal) {
  if (packKey) {
    const pack = findStoredPack(packKey);
    const message = "This browser has no record of the pack. Find its jobs by their tag or name.";
    if (!pack) throw new ApiError(404, { message });
    return pack;
  }
  const { jobs, cursor } = await listJobs(filter, { maxCount: MAX_ROW_COUNT, signal });
  const name = `Jobs ${describeFilter(filter)}`;
  const getIndex = await loadSubmissionOrder(jobs, filter, signal);
  const rows = jobs.map((job) => ({ id: job.id, job, submissionIndex: getIndex(job) }));
  return { name, rows, filter, isTruncated: cursor !== null };
}

// Includes the jobs that the table does not show, because they are newer or exceed MAX_ROW_COUNT.
async function listActiveJobIds({ sort, order, ...filter }) {
  const query = { ...filter, state: filter.state || "queued,running" };
  const { jobs } = await listJobs(query, { maxCount: Infinity });
  return jobs.filter(isActiveJob).map((job) => job.id);
}

function createHeading(column) {
  const attributes = { type: "button", "data-title": column.title };
  const heading = createElement("th", {}, createElement("button", attributes, column.title));
  if (column === ordering?.column)
    heading.ariaSort = ordering.isDescending ? "descending" : "ascending";
  return heading;
}

function summarizeTable({ rows, filter, isTruncated }) {
  if (rows.length === 0) return filter ? "No job matches." : "";
  const countRows = (predicate) => rows.filter(predicate).length;
  const completeCount = countRows(({ job }) => job?.result);
  const errorCount = countRows(({ job, error }) => error ?? job?.error);
  const duplicateCount = countRows((row) => row.duplicatedJob);
  return [
    `${formatCount(completeCount)} of ${formatCount(rows.length)} complete`,
    errorCount > 0 && formatQuantity(errorCount, "error"),
    duplicateCount > 0 && formatQuantity(duplicateCount, "duplicate"),
    isTruncated && "more jobs match than the table holds",
  ]
    .filter(Boolean)
    .join(", ");
}

function showTable() {
  markDuplicates(table.rows);
  const columns = COLUMNS.filter((column) => table.rows.some((row) => hasValue(column, row)));
  const rows = ordering ? sortRows(table.rows, ordering) : table.rows;
  const createRow = (row) => createTableRow(columns.map((column) => formatCell(column, row)));
  updateText(getElement("table-name"), table.name);
  updateText(getElement("table-summary"), summarizeTable(table));
  getElement("table-card").hidden = rows.length === 0;
  updateChildren(getElement("table-headings"), columns.map(createHeading));
  updateChildren(getElement("table-rows"), rows.map(createRow));
  actions.setAvailable("cancel-table", table.isTruncated || listActiveRows().length > 0);
}

// Shows the table that the query string `query` selects, and updates it until `signal` aborts.
export function watchJobTable(signal, query) {
  if (query !== shownQuery) ordering = null;
  shownQuery = query;
  table = { name: "Jobs", rows: [] };
  updateText(getElement("table-request-error"), "");
  signal.addEventListener("abort", () => actions.resetActions());
  showTable();
  let nextLoadTime = 0;
  const update = async () => {
    const isDue = performance.now() >= nextLoadTime;
    if (isDue && (nextLoadTime === 0 || table.filter))
      table = await loadTable(Object.fromEntries(new URLSearchParams(query)), signal);
    if (isDue) nextLoadTime = performance.now() + LIST_INTERVAL_MS;
    // A pack has no list that would show the deletion of an ended job.
    const rows =
      isDue && !table.filter
        ? table.rows.filter(({ id, isDeleted }) => id && !isDeleted)
        : listActiveRows();
    const replies = await readJobs(
      rows.map((row) => row.id),
      signal,
    );
    replies.forEach(({ status, job, error }, index) => {
      const isDeleted = status === 410;
      Object.assign(rows[index], { job, isDeleted, error: isDeleted ? undefined : error?.message });
    });
    updateText(getElement("table-request-error"), "");
    showTable();
  };
  const showError = (error) => updateText(getElement("table-request-error"), error.message);
  poll({ signal, intervalMs: 1000, update, showError });
}

handleClicks("table-headings", (event) => {
  const column = COLUMNS.find(({ title }) => title === event.target.dataset.title);
  if (!column) return;
  ordering = { column, isDescending: column === ordering?.column && !ordering.isDescending };
  showTable();
  getElement("table-headings").querySelector("[aria-sort] button").focus();
});
actions.bindAction("cancel-table", async () => {
  const { filter } = table;
  const shownIds = listActiveRows().map((row) => row.id);
  const question = filter
    ? `Cancel all unfinished jobs ${describeFilter(filter)}? ` +
      `The table shows ${formatCount(shownIds.length)}.`
    : `Cancel ${formatQuantity(shownIds.length, "unfinished job")}?`;
  if (!confirm(question)) return;
  const jobIds = filter ? await listActiveJobIds(filter) : shownIds;
  const sparesStarted = Boolean(filter?.state) && !filter.state.includes("running");
  await cancelJobs(jobIds, sparesStarted).finally(refreshJobList);
});
