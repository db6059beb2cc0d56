// What the page says about a job (Job in docs/openapi.yaml).

import { formatUrl } from "../common/api.js";
import { createElement } from "../common/dom.js";
import {
  formatCount,
  formatDuration,
  formatEstimate,
  formatByteCount,
  formatQuantity,
  formatTime,
} from "../common/format.js";

// Returns `format(value)`, or undefined if `value` is absent or null.
const formatOptional = (value, format) => ((value ?? null) === null ? undefined : format(value));

export const formatLabels = (labels) => labels.join(" ") || "none";

const formatMoveCount = (count) => formatQuantity(count, "move");

export const isActiveJob = (job) => job.state === "queued" || job.state === "running";

// Returns {optimal_moves, solution} once they are certain, which can be before the job ends.
export const getProvenSolution = (job) => job.result ?? job.proven_solution;

// Returns `formatMoves(optimal_moves)`, the reason why there are none, or undefined until that is known.
export function formatOptimalMoves(job, formatMoves = formatCount) {
  if (job.result && !job.result.solvable)
    return job.result.solvable === null ? "no goal" : "unsolvable";
  if (job.best_known_solution?.is_optimal) return formatMoves(job.best_known_solution.move_count);
  return formatOptional(getProvenSolution(job)?.optimal_moves, formatMoves);
}

// Returns a BigInt, or undefined unless an analysis has counted the optimal solutions.
export const getSolutionCount = (job) =>
  formatOptional(job?.analysis?.optimal_solution_count, BigInt);

export function summarizeJob(job) {
  const parts = [
    formatOptimalMoves(job, formatMoveCount),
    formatOptional(job.result?.reachable_positions, (count) => formatQuantity(count, "position")),
    !job.result && formatTime(job.submitted_at),
  ];
  return parts.filter(Boolean).join(", ");
}

// Returns the positions that the hardest-start search has reached, or undefined before it starts.
const countSecondSearchPositions = (progress) =>
  progress.unfinished_distance_histogram?.reduce((sum, count) => sum + BigInt(count), 0n);

// Returns how much of the current search is done, from 0 to 1, or NaN if that is unknown.
export function estimateProgressFraction(progress) {
  const secondCount = countSecondSearchPositions(progress);
  return secondCount === undefined
    ? Number(progress.positions_so_far) / Number(progress.estimated_positions || NaN)
    : Number(secondCount) / Number(progress.positions_so_far);
}

// The node reports 0 for a search that has outlasted its estimate, and null during a stall.
const formatTimeLeft = (seconds) => (seconds > 0 ? formatDuration(Math.ceil(seconds)) : "unknown");

// The functions below return [term, value] pairs for updateDefinitions.

export function listResultFigures(job) {
  const { result, hardest_start: hardestStart } = job;
  const isProven = job.proven_solution || job.best_known_solution?.is_optimal;
  const lowerBound = isProven ? 0 : job.lower_bound;
  return [
    ["Optimal moves", formatOptimalMoves(job)],
    ["Lower bound", lowerBound ? `at least ${formatMoveCount(lowerBound)}` : undefined],
    [
      "Best known solution",
      formatOptional(
        isProven ? undefined : job.best_known_solution?.move_count,
        (count) => `${formatMoveCount(count)}, not proven shortest`,
      ),
    ],
    ["Reachable positions", formatOptional(result?.reachable_positions, formatCount)],
    ["Goal positions", formatOptional(result?.goal_positions, formatCount)],
    [
      "Greatest depth",
      formatOptional(result?.depth_histogram, ({ length }) => formatCount(length - 1)),
    ],
    ["Hardest start", formatOptional(hardestStart?.optimal_moves, formatMoveCount)],
  ];
}

export function listProgressFigures({ state, progress }) {
  if (!progress) return [];
  const figures = [
    ["Positions so far", formatCount(progress.positions_so_far)],
    ["Depth so far", formatCount(progress.depth)],
    [
      "Searched for the hardest start",
      formatOptional(countSecondSearchPositions(progress), formatCount),
    ],
    ["Elapsed", formatOptional(progress.elapsed_seconds, formatDuration)],
  ];
  if (state !== "running") return figures;
  return [
    ...figures,
    ["Positions, about", formatOptional(progress.estimated_positions, formatEstimate)],
    ["Time left, about", formatTimeLeft(progress.estimated_remaining_seconds)],
    ["Peak memory, about", formatOptional(progress.estimated_memory_bytes, formatByteCount)],
    ["Peak disk, about", formatOptional(progress.estimated_disk_bytes, formatByteCount)],
    ["Nodes in use", progress.node_count],
  ];
}

export function listJobDetails(job) {
  const createTagLink = (tag) => createElement("a", { href: formatUrl("#/table", { tag }) }, tag);
  const details = [
    ["Puzzle", `${job.kind}, ${job.metric} metric`],
    ["Submitted", formatTime(job.submitted_at)],
    ["Submitted by", job.submitted_by],
    ["Tag", formatOptional(job.tag, createTagLink)],
    ["Priority", job.priority],
    ["Time limit", formatOptional(job.max_seconds, (seconds) => `${seconds} s`)],
    ["Position limit", formatOptional(job.max_positions, formatCount)],
    ["Pieces that this solution does not move", formatOptional(job.unmoved_pieces, formatLabels)],
    [
      "Removable pieces, each by itself",
      formatOptional(job.analysis?.removable_pieces, formatLabels),
    ],
    ["Optimal solutions", formatOptional(getSolutionCount(job), formatCount)],
    ["Their first moves", formatOptional(job.analysis?.first_move_notation, formatLabels)],
    ["Component", job.analysis?.component_id],
  ];
  const { statistics } = job;
  if (!statistics || job.from_stored_result) return details;
  return [
    ...details,
    ["Method", statistics.method],
    ["Representation", statistics.representation],
    ["Search time", `${statistics.elapsed_seconds.toFixed(3)} s`],
    ["Sent between nodes", formatByteCount(statistics.bytes_sent)],
    ["Peak node memory", formatByteCount(statistics.peak_node_memory_bytes)],
    ["Recoveries", statistics.recoveries],
  ];
}
