// One sortable table of a pack's jobs, or of the jobs that match a filter.

import { ApiError, poll } from "../common/api.js";
import {
  bindAction,
  createElement,
  createTableRow,
  getElement,
  handleClicks,
  updateChildren,
  updateText,
} from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { isActiveJob } from "./job_figures.js";
import { cancelJobs, findStoredPack, listJobs, readJobs } from "./job_requests.js";
import { COLUMNS, formatCell, hasValue, markDuplicates, sortRows } from "./table_columns.js";

const MAX_ROW_COUNT = 2000;

let shownQuery = null;
let table = null; // {name, rows, isTruncated}
let ordering = null; // {column, isDescending}, or null for the order of table.rows.

const listActiveRows = () =>
  table.rows.filter(({ job, error }) => !error && (!job || isActiveJob(job)));

async function loadTable({ pack: packKey, ...filter }, signal) {
  if (packKey) {
    const pack = findStoredPack(packKey);
    const message = "This browser has no record of the pack. Find its jobs by their tag or name.";
    if (!pack) throw new ApiError(404, { message });
    return pack;
  }
  const { jobs, cursor } = await listJobs(filter, { maxCount: MAX_ROW_COUNT, signal });
  const name = filter.tag ? `Jobs tagged ${filter.tag}` : "Jobs";
  return { name, rows: jobs.map((job) => ({ id: job.id, job })), isTruncated: cursor !== null };
}

function createHeading(column) {
  const attributes = { type: "button", "data-title": column.title };
  const heading = createElement("th", {}, createElement("button", attributes, column.title));
  if (column === ordering?.column)
    heading.ariaSort = ordering.isDescending ? "descending" : "ascending";
  return heading;
}

function summarizeTable({ rows, isTruncated }) {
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
  updateText(getElement("table-summary"), rows.length > 0 ? summarizeTable(table) : "");
  updateChildren(getElement("table-headings"), columns.map(createHeading));
  updateChildren(getElement("table-rows"), rows.map(createRow));
  getElement("cancel-table").hidden = listActiveRows().length === 0;
}

// Shows the table that the query string `query` selects, until its jobs end or `signal` aborts.
export function watchJobTable(signal, query) {
  if (query !== shownQuery) ordering = null;
  shownQuery = query;
  table = { name: "Jobs", rows: [] };
  for (const id of ["table-request-error", "table-action-error"]) updateText(getElement(id), "");
  showTable();
  let loadedTable = null;
  const update = async () => {
    loadedTable ??= await loadTable(Object.fromEntries(new URLSearchParams(query)), signal);
    table = loadedTable;
    const rows = listActiveRows();
    const replies = await readJobs(
      rows.map((row) => row.id),
      signal,
    );
    replies.forEach(({ job, error }, index) =>
      Object.assign(rows[index], { job, error: error?.message }),
    );
    updateText(getElement("table-request-error"), "");
    showTable();
    return listActiveRows().length === 0;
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
bindAction("cancel-table", "table-action-error", async () => {
  const jobIds = listActiveRows().map((row) => row.id);
  if (confirm(`Cancel ${formatQuantity(jobIds.length, "unfinished job")}?`))
    await cancelJobs(jobIds);
});
