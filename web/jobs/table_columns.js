// The columns of the job table. A row is {line, id, job, error, isDeleted, submissionIndex,
// duplicatedJob}, each optional.

import { createBadge, createElement } from "../common/dom.js";
import { formatCount, formatShortCount, formatTime } from "../common/format.js";
import { replaceOptionNames } from "../common/option_titles.js";
import {
  formatLabels,
  formatOptimalMoves,
  getProvenSolution,
  getSolutionCount,
} from "./job_figures.js";

const createJobLink = (job) =>
  createElement("a", { class: "long-text", href: `#/jobs/${job.id}` }, job.name || job.id);

// The rows of a pasted pack share their date, and refer to their boards by line.
const getListedJob = ({ line, job }) => (line === undefined ? job : undefined);

// `getValue(row)` is the sort key, undefined or null for an empty cell. `format(value, row)` is the
// cell's content, by default the value.
export const COLUMNS = [
  { title: "Line", getValue: ({ line }) => line },
  { title: "Name", getValue: ({ job }) => job?.name, format: (_, { job }) => createJobLink(job) },
  {
    title: "State",
    getValue: ({ job, error, isDeleted }) =>
      isDeleted ? "deleted" : (job?.state ?? (error && "invalid")),
    format: createBadge,
  },
  { title: "Metric", getValue: ({ job }) => job?.metric },
  {
    title: "Moves",
    // A result without a solution sorts below every move count.
    getValue: ({ job }) =>
      job && getProvenSolution(job) && (getProvenSolution(job).optimal_moves ?? -1),
    format: (_, { job }) => formatOptimalMoves(job),
  },
  {
    title: "Positions",
    getValue: ({ job }) => job?.result?.reachable_positions,
    format: formatCount,
  },
  {
    title: "Hardest start",
    getValue: ({ job }) => job?.hardest_start?.optimal_moves,
    format: formatCount,
  },
  {
    title: "Solutions",
    getValue: ({ job }) => getSolutionCount(job),
    format: (count) =>
      createElement("span", { title: formatCount(count) }, formatShortCount(count)),
  },
  {
    title: "First moves",
    getValue: ({ job }) => job?.analysis?.first_move_notation?.length,
    format: (_, { job }) => formatLabels(job.analysis.first_move_notation),
  },
  {
    title: "Removable",
    getValue: ({ job }) => job?.analysis?.removable_pieces?.length,
    format: (_, { job }) => formatLabels(job.analysis.removable_pieces),
  },
  {
    title: "Duplicate of",
    getValue: ({ duplicatedJob }) => duplicatedJob?.name,
    format: (_, { duplicatedJob }) => createJobLink(duplicatedJob),
  },
  {
    title: "Error",
    getValue: ({ job, error }) => error ?? job?.error,
    format: (message) => createElement("span", { class: "long-text" }, replaceOptionNames(message)),
  },
  { title: "Submitted", getValue: (row) => getListedJob(row)?.submitted_at, format: formatTime },
  { title: "Submitted by", getValue: (row) => getListedJob(row)?.submitted_by },
  {
    title: "Start",
    getValue: (row) => getListedJob(row)?.start,
    format: (start) => createElement("pre", { class: "start-grid" }, start),
  },
];

export const hasValue = (column, row) => (column.getValue(row) ?? null) !== null;

export function formatCell(column, row) {
  if (!hasValue(column, row)) return "";
  return column.format?.(column.getValue(row), row) ?? column.getValue(row);
}

const compareText = new Intl.Collator(undefined, { numeric: true }).compare;

// Returns `rows` ordered by `column`, with the empty cells last.
export function sortRows(rows, { column, isDescending }) {
  const compareRows = (...pair) => {
    const [left, right] = (isDescending ? pair.reverse() : pair).map(column.getValue);
    // Subtraction cannot mix a Number and a BigInt.
    return typeof left === "string" ? compareText(left, right) : (left > right) - (left < right);
  };
  return [
    ...rows.filter((row) => hasValue(column, row)).sort(compareRows),
    ...rows.filter((row) => !hasValue(column, row)),
  ];
}

// Sets `duplicatedJob` of each row to the first job of the same component, if that is another.
// Rows without a `submissionIndex` are in the order of their submission.
export function markDuplicates(rows) {
  const firstJobs = new Map();
  const compareRows = (left, right) => (left.submissionIndex ?? 0) - (right.submissionIndex ?? 0);
  for (const row of rows.toSorted(compareRows)) {
    const componentId = row.job?.analysis?.component_id;
    row.duplicatedJob = firstJobs.get(componentId);
    if (componentId && !row.duplicatedJob) firstJobs.set(componentId, row.job);
  }
}
