// One job: its progress while it runs, then its result.

import { Board } from "../board/board.js";
import { loadReplay, pauseReplay } from "../board/replay.js";
import { poll, requestJson, sleep } from "../common/api.js";
import {
  createElement,
  getElement,
  updateChildren,
  updateDefinitions,
  updateText,
} from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { replaceOptionNames } from "../common/option_titles.js";
import { Histogram } from "./histogram.js";
import { getHardestPuzzle, resetJobActions, showJobActions } from "./job_actions.js";
import { bindJobDeletion } from "./job_deletion.js";
import {
  estimateProgressFraction,
  getProvenSolution,
  isActiveJob,
  listJobDetails,
  listProgressFigures,
  listResultFigures,
} from "./job_figures.js";
import { refreshJobList } from "./job_list.js";
import { getJobPath } from "./job_requests.js";

const DELETION_CHECK_INTERVAL_MS = 3000;

const histograms = {
  depth: new Histogram(getElement("depth-histogram"), "Moves from the start"),
  distance: new Histogram(getElement("distance-histogram"), "Moves from the goal"),
};

function getStateNote(job) {
  if (job.from_stored_result)
    return "An earlier job solved this puzzle; this is its stored result.";
  const notes = {
    queued: job.waiting_reason
      ? `Queued: ${job.waiting_reason}.`
      : "The job is waiting in the queue.",
    running:
      job.proven_solution &&
      "The solution is proven optimal. The positions are still being counted.",
    cancelled: job.proven_solution
      ? "The job was cancelled after its solution was proven optimal."
      : "The job was cancelled and has no result.",
    complete: job.solution_only && "Only the solution was requested.",
  };
  const warning = job.result_warning ?? job.progress?.capacity_warning;
  return [notes[job.state], warning && `Warning: ${warning}.`].filter(Boolean).join(" ");
}

// Shows the note with a link for each job ID in it.
function showStateNote(job) {
  const parts = getStateNote(job) ? getStateNote(job).split(/\b([0-9a-f]{64})\b/) : [];
  const createLink = (jobId) => createElement("a", { href: `#/jobs/${jobId}` }, jobId);
  updateChildren(
    getElement("job-note"),
    parts.map((part, index) => (index % 2 === 1 ? createLink(part) : part)),
  );
}

function showProgress(job, maxDepth) {
  const { progress } = job;
  getElement("progress-card").hidden = !progress;
  updateDefinitions(getElement("progress-figures"), listProgressFigures(job));
  if (!progress) return;
  const bar = getElement("progress-bar");
  bar.hidden = job.state !== "running";
  const fraction = estimateProgressFraction(progress);
  if (Number.isFinite(fraction)) bar.value = fraction;
  else bar.removeAttribute("value");
  const recoveryNote =
    `The search had reached depth ${formatCount(maxDepth)}. It was interrupted, ` +
    "and is repeating the depths since its last checkpoint.";
  updateText(getElement("progress-note"), progress.depth < maxDepth ? recoveryNote : "");
}

// `name` is "depth" or "distance". Shows `finalCounts` if they exist, or else `unfinishedCounts`.
function showHistogram(name, { finalCounts, unfinishedCounts, optimalIndex }) {
  const [counts, isFinal] = [finalCounts ?? unfinishedCounts, Boolean(finalCounts)];
  getElement(`${name}-card`).hidden = !counts;
  if (!counts) return;
  getElement(`${name}-card`).classList.toggle("unfinished", !isFinal);
  updateText(
    getElement(`${name}-heading`),
    isFinal ? `Positions at each ${name}` : `Unfinished: positions at each ${name} so far`,
  );
  histograms[name].showCounts(counts, { optimalIndex, isFinal });
}

function showHardestStart(job, puzzle) {
  getElement("hardest-card").hidden = !job.hardest_start;
  if (!job.hardest_start) return;
  const moves = formatQuantity(job.hardest_start.optimal_moves, "move");
  getElement("hardest-heading").textContent = `Hardest start: ${moves}`;
  const board = new Board(getHardestPuzzle({ job, puzzle }), "Hardest start");
  getElement("hardest-board").replaceChildren(board.element);
}

function showJob(job, puzzle) {
  document.title = `${job.name || job.id} - neroli`;
  getElement("job-panels").hidden = false;
  getElement("job-state").className = `badge ${job.state}`;
  updateText(getElement("job-name"), job.name || job.id);
  updateText(getElement("job-state"), job.state);
  updateText(getElement("job-request-error"), "");
  updateText(getElement("job-error"), replaceOptionNames(job.error ?? ""));
  showStateNote(job);
  showJobActions(job, puzzle);
  updateDefinitions(getElement("job-figures"), listResultFigures(job));
  updateDefinitions(getElement("job-details"), listJobDetails(job));
  showHardestStart(job, puzzle);
  showHistogram("depth", {
    finalCounts: job.result?.depth_histogram,
    unfinishedCounts: job.progress?.unfinished_histogram,
    optimalIndex: getProvenSolution(job)?.optimal_moves,
  });
  showHistogram("distance", {
    finalCounts: job.hardest_start?.distance_histogram,
    unfinishedCounts: job.progress?.unfinished_distance_histogram,
  });
}

// Returns the second argument of loadReplay.
function describeReplay(job) {
  if (!job.best_known_solution) {
    const solution = getProvenSolution(job)?.solution ?? [];
    return { solution, captions: job.card_notation, heading: "Optimal solution" };
  }
  const { solution, is_optimal: isOptimal } = job.best_known_solution;
  const captions = solution.map(
    ({ piece, with: others = [], path }) => `${[piece, ...others].join("+")}:${path}`,
  );
  const heading = isOptimal ? "Optimal solution" : "Best known solution, not proven shortest";
  return { solution, captions, heading };
}

function resetView(jobId) {
  getElement("job-name").textContent = `Job ${jobId}`;
  getElement("job-link").href = `#/jobs/${jobId}`;
  for (const id of ["job-state", "job-request-error"]) getElement(id).replaceChildren();
  for (const id of ["job-panels", "job-deleted"]) getElement(id).hidden = true;
}

function showDeletedJob(jobId) {
  resetView(jobId);
  document.title = "Deleted job - neroli";
  getElement("job-state").className = "badge";
  updateText(getElement("job-state"), "deleted");
  getElement("job-deleted").hidden = false;
  getElement("play-dialog").close();
}

// Shows the job and updates it until it is deleted or `signal` aborts.
export function watchJob(viewSignal, jobId) {
  resetView(jobId);
  const deletionController = new AbortController();
  const signal = AbortSignal.any([viewSignal, deletionController.signal]);
  const handleDeletion = () => {
    deletionController.abort();
    showDeletedJob(jobId);
  };
  bindJobDeletion(viewSignal, jobId, handleDeletion);
  signal.addEventListener("abort", pauseReplay);
  signal.addEventListener("abort", resetJobActions);
  let puzzle = null;
  let loadedReplayKey = null;
  let maxDepth = 0;
  let lastState = null;
  const update = async () => {
    puzzle ??= await requestJson(`${getJobPath(jobId)}/puzzle`, { signal });
    const job = await requestJson(getJobPath(jobId), { signal });
    showJob(job, puzzle);
    if (lastState !== null && job.state !== lastState) refreshJobList();
    lastState = job.state;
    maxDepth = Math.max(maxDepth, job.progress?.depth ?? 0);
    showProgress(job, maxDepth);
    // A proven solution never changes, so the end of the job does not interrupt its replay.
    const replay = describeReplay(job);
    const replayKey = `${replay.heading} ${replay.solution.length}`;
    if (replayKey !== loadedReplayKey) loadReplay(puzzle, replay);
    loadedReplayKey = replayKey;
    return !isActiveJob(job);
  };
  const showError = (error) =>
    error.status === 410
      ? handleDeletion()
      : updateText(getElement("job-request-error"), error.message);
  // An ended job changes only by its deletion, and its puzzle is usually smaller than its result.
  const checkDeletion = async () => {
    await requestJson(`${getJobPath(jobId)}/puzzle`, { signal });
  };
  const showDeletion = (error) => error.status === 410 && handleDeletion();
  poll({ signal, intervalMs: 400, update, showError })
    .then(() => sleep(DELETION_CHECK_INTERVAL_MS))
    .then(() =>
      poll({
        signal,
        intervalMs: DELETION_CHECK_INTERVAL_MS,
        update: checkDeletion,
        showError: showDeletion,
      }),
    );
}
