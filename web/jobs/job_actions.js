// The buttons of the job view.

import { deriveNativePuzzle, downloadPuzzle, formatPuzzle } from "../board/native_puzzle.js";
import { openGame } from "../board/play.js";
import { replaceStart } from "../board/position.js";
import { BULK_TIMEOUT_MS, requestText } from "../common/api.js";
import { bindAction, downloadText, getElement } from "../common/dom.js";
import { editPuzzle } from "../editor/editor.js";
import { getProvenSolution, isActiveJob } from "./job_figures.js";
import { createIdempotencyKey, getJobPath, solvePuzzle } from "./job_requests.js";

// The options that a job reports under the name with which they are submitted.
const REPORTED_OPTIONS = [
  "analyze",
  "representation",
  "max_positions",
  "max_seconds",
  "priority",
  "solution_only",
  "tag",
];

let subject = null; // {job, puzzle}
let idempotencyKey = null;

export const getHardestPuzzle = ({ job, puzzle }) => ({
  ...replaceStart(puzzle, job.hardest_start.position),
  name: `${puzzle.name}, hardest start`,
});

export function resetJobActions() {
  idempotencyKey = createIdempotencyKey();
  getElement("job-action-error").textContent = "";
}

export function showJobActions(job, puzzle) {
  subject = { job, puzzle };
  getElement("cancel-job").hidden = !isActiveJob(job);
  getElement("repeat-job").hidden = isActiveJob(job);
  getElement("download-solution").hidden = !job.result?.solvable;
  getElement("download-histogram").hidden = !job.result?.depth_histogram;
}

const bindJobAction = (id, action) => bindAction(id, "job-action-error", () => action(subject));

bindJobAction("cancel-job", async ({ job }) => {
  if (!confirm("Cancel this job? Its search cannot be resumed.")) return;
  await requestText(`${getJobPath(job.id)}/cancel`, { method: "POST" });
});
bindJobAction("repeat-job", ({ job, puzzle }) => {
  const options = {
    ...Object.fromEntries(REPORTED_OPTIONS.map((name) => [name, job[name]])),
    hardest_start: job.hardest_start_requested,
    force: true,
  };
  return solvePuzzle(deriveNativePuzzle(puzzle), options, idempotencyKey);
});
bindJobAction("edit-job", ({ puzzle }) => editPuzzle(puzzle));
bindJobAction("play-job", ({ job, puzzle }) =>
  openGame(puzzle, { optimalMoves: getProvenSolution(job)?.optimal_moves, editPuzzle }),
);
bindJobAction("download-puzzle", ({ puzzle }) => downloadPuzzle(puzzle));
for (const image of ["start", "solution", "histogram"]) {
  bindJobAction(`download-${image}`, async ({ job }) => {
    const svg = await requestText(`${getJobPath(job.id)}/${image}.svg`, {
      timeoutMs: BULK_TIMEOUT_MS,
    });
    downloadText(job.name, `-${image}.svg`, svg);
  });
}

const bindHardestAction = (id, action) =>
  bindJobAction(id, () => action(getHardestPuzzle(subject)));

bindHardestAction("solve-hardest", (puzzle) =>
  solvePuzzle(deriveNativePuzzle(puzzle), { tag: subject.job.tag }, idempotencyKey),
);
bindHardestAction("edit-hardest", editPuzzle);
bindHardestAction("copy-hardest", (puzzle) => navigator.clipboard.writeText(formatPuzzle(puzzle)));
bindHardestAction("download-hardest", downloadPuzzle);
