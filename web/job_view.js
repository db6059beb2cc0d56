// One job: its progress while it runs, then its result.

import { getJobPath, poll, requestJson, sendRequest } from "./api.js";
import { Board } from "./board.js";
import {
  createElement,
  formatCount,
  formatQuantity,
  getElement,
  updateDefinitions,
  updateText,
} from "./dom.js";
import { Histogram } from "./histogram.js";
import { loadReplay, pauseReplay } from "./replay.js";

const depthHistogram = new Histogram(getElement("depth-histogram"), "Moves from the start");
const distanceHistogram = new Histogram(getElement("distance-histogram"), "Moves from the goal");

const isActive = (job) => job.state === "queued" || job.state === "running";
const showError = (error) => updateText(getElement("job-request-error"), error.message);
const formatMebibytes = (byteCount) => `${(byteCount / 2 ** 20).toFixed(1)} MiB`;

function listFigures({ result, progress }) {
  if (result) {
    const unsolvedText = result.solvable === null ? "no goal" : "unsolvable";
    return [
      ["Optimal moves", result.solvable ? formatCount(result.optimal_moves) : unsolvedText],
      ["Reachable positions", formatCount(result.reachable_positions)],
      ["Goal positions", formatCount(result.goal_positions)],
      ["Greatest depth", formatCount(result.depth_histogram.length - 1)],
    ];
  }
  if (!progress) return [];
  return [
    ["Positions so far", formatCount(progress.positions_so_far)],
    ["Depth so far", formatCount(progress.depth)],
    ["Nodes in use", progress.node_count],
  ];
}

function listDetails(job, puzzle) {
  const details = [
    ["Puzzle", `${puzzle.kind}, ${puzzle.metric} metric`],
    ["Submitted", new Date(job.submitted_at).toLocaleString()],
    ["Pieces never moved", job.unmoved_pieces && (job.unmoved_pieces.join(" ") || "none")],
  ];
  const { statistics } = job;
  if (!statistics || job.from_stored_result) return details;
  return [
    ...details,
    ["Search time", `${statistics.elapsed_seconds.toFixed(3)} s`],
    ["Sent between nodes", formatMebibytes(statistics.bytes_sent)],
    ["Peak node memory", formatMebibytes(statistics.peak_node_memory_bytes)],
    ["Recoveries", statistics.recoveries],
  ];
}

function getNote(job) {
  if (job.from_stored_result)
    return "An earlier job solved this puzzle; this is its stored result.";
  const notes = {
    queued: job.waiting_reason ?? "The job is waiting in the queue.",
    running: "The search is unfinished. These figures are progress, not a result.",
    cancelled: "The job was cancelled and has no result.",
  };
  return notes[job.state] ?? "";
}

function showDepthHistogram({ result, progress }) {
  const counts = result?.depth_histogram ?? progress?.unfinished_histogram;
  getElement("depth-card").hidden = !counts;
  if (!counts) return;
  getElement("depth-card").classList.toggle("unfinished", !result);
  getElement("depth-heading").textContent = result
    ? "Positions at each depth"
    : "Unfinished: positions at each depth so far";
  depthHistogram.showCounts(counts, { markedIndex: result?.optimal_moves, isFinal: !!result });
}

function showHardestStart(hardestStart, puzzle) {
  getElement("hardest-panels").hidden = !hardestStart;
  if (!hardestStart) return;
  const pieces = puzzle.pieces.map((piece, index) => {
    const shift = hardestStart.position[index] - piece.cells[0];
    return { ...piece, cells: piece.cells.map((cell) => cell + shift) };
  });
  getElement("hardest-heading").textContent =
    `Hardest start: ${formatQuantity(hardestStart.optimal_moves, "move")}`;
  const board = new Board({ ...puzzle, pieces }, "Hardest start");
  getElement("hardest-board").replaceChildren(board.element);
  distanceHistogram.showCounts(hardestStart.distance_histogram, { isFinal: true });
}

async function downloadImage(jobId, image) {
  const response = await sendRequest(`${getJobPath(jobId)}/${image}.svg`);
  const url = URL.createObjectURL(await response.blob());
  createElement("a", { href: url, download: `${jobId}-${image}.svg` }).click();
  URL.revokeObjectURL(url);
}

function showDownloads({ id, result }) {
  const images = ["start", result?.solvable && "solution", result && "histogram"];
  const buttons = images.filter(Boolean).map((image) => {
    const button = createElement("button", { type: "button" }, `${image}.svg`);
    button.addEventListener("click", () => downloadImage(id, image).catch(showError));
    return button;
  });
  getElement("job-downloads").replaceChildren(...buttons);
}

function showJob(job, puzzle, hasStateChanged) {
  updateText(getElement("job-request-error"), "");
  updateText(getElement("job-note"), getNote(job));
  updateDefinitions(getElement("job-figures"), listFigures(job));
  getElement("job-panels").hidden = false;
  showDepthHistogram(job);
  if (!hasStateChanged) return;

  document.title = `${job.name || job.id} - neroli`;
  getElement("job-name").textContent = job.name || job.id;
  getElement("job-state").textContent = job.state;
  getElement("job-state").className = `badge ${job.state}`;
  getElement("job-error").textContent = job.error ?? "";
  getElement("cancel-job").hidden = !isActive(job);
  updateDefinitions(getElement("job-details"), listDetails(job, puzzle));
  loadReplay(puzzle, job.result?.solution ?? [], job.card_notation);
  showHardestStart(job.hardest_start, puzzle);
  showDownloads(job);
}

function resetView(jobId) {
  getElement("job-name").textContent = `Job ${jobId}`;
  getElement("job-link").href = `#/jobs/${jobId}`;
  for (const id of ["job-state", "job-request-error", "job-error", "job-note", "job-figures"]) {
    getElement(id).replaceChildren();
  }
  for (const id of ["cancel-job", "job-panels", "hardest-panels"]) getElement(id).hidden = true;
}

// Shows the job and updates it until it ends or `signal` aborts.
export function watchJob(jobId, signal) {
  resetView(jobId);
  signal.addEventListener("abort", pauseReplay);
  const path = getJobPath(jobId);
  const cancelJob = () => sendRequest(`${path}/cancel`, { method: "POST" }).catch(showError);
  getElement("cancel-job").addEventListener("click", cancelJob, { signal });

  let puzzle = null;
  let shownState = null;
  const update = async () => {
    puzzle ??= await requestJson(`${path}/puzzle`, { signal });
    const job = await requestJson(path, { signal });
    showJob(job, puzzle, job.state !== shownState);
    shownState = job.state;
    return !isActive(job);
  };
  poll({ signal, intervalMs: 400, update, showError });
}
