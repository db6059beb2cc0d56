// The buttons of the job view.

import {
  deriveNativePuzzle,
  downloadPuzzle,
  formatPuzzle,
  listGridAnchors,
} from "../board/native_puzzle.js";
import { openGame } from "../board/play.js";
import { replaceStart } from "../board/position.js";
import { ActionGroup } from "../common/actions.js";
import { BULK_TIMEOUT_MS, requestText } from "../common/api.js";
import { copyText, downloadText } from "../common/dom.js";
import { editPuzzle } from "../editor/editor.js";
import { getProvenSolution, isActiveJob } from "./job_figures.js";
import { getJobPath, solvePuzzle } from "./job_requests.js";

// The options that a job reports under the name with which they are submitted.
const REPORTED_OPTIONS = [
  "analyze",
  "force",
  "representation",
  "max_positions",
  "max_seconds",
  "method",
  "priority",
  "solution_only",
  "tag",
];

const MAX_NAME_BYTES = 1024;

let subject = null; // {job, puzzle}
const actions = new ActionGroup("job-action-error");

const getJobOptions = (job) => ({
  ...Object.fromEntries(REPORTED_OPTIONS.map((name) => [name, job[name]])),
  hardest_start: job.hardest_start_requested,
});

// Shortens `name` by whole characters where `suffix` would exceed the limit.
function appendToName(name, suffix) {
  const buffer = new Uint8Array(MAX_NAME_BYTES - suffix.length);
  const { read } = new TextEncoder().encodeInto(name, buffer);
  return name.slice(0, read) + suffix;
}

// The labels are those of `start`; `position` does not tell identical pieces apart.
export const getHardestPuzzle = ({ job, puzzle }) => ({
  ...replaceStart(puzzle, listGridAnchors(puzzle, job.hardest_start.start)),
  name: appendToName(puzzle.name, ", hardest start"),
});

export const resetJobActions = () => actions.resetActions();

export function showJobActions(job, puzzle) {
  subject = { job, puzzle };
  actions.setAvailable("cancel-job", isActiveJob(job));
  actions.setAvailable("repeat-job", !isActiveJob(job));
  actions.setAvailable("download-solution", job.result?.solvable);
  actions.setAvailable("download-histogram", job.result?.depth_histogram);
}

const bindJobAction = (id, action) => actions.bindAction(id, (signal) => action(subject, signal));

bindJobAction("cancel-job", async ({ job }) => {
  if (!confirm("Cancel this job? Its search cannot be resumed.")) return;
  await requestText(`${getJobPath(job.id)}/cancel`, { method: "POST" });
});

// Submits a puzzle of the shown job, unless that job has been deleted since the last update.
async function solveJobPuzzle(puzzle, options, signal) {
  await requestText(`${getJobPath(subject.job.id)}/puzzle`);
  await solvePuzzle(deriveNativePuzzle(puzzle), options, signal);
}

bindJobAction("repeat-job", ({ job, puzzle }, signal) =>
  solveJobPuzzle(puzzle, { ...getJobOptions(job), force: true }, signal),
);
bindJobAction("edit-job", ({ job, puzzle }) => editPuzzle(puzzle, getJobOptions(job)));
bindJobAction("play-job", ({ job, puzzle }) =>
  openGame(puzzle, {
    optimalMoves: getProvenSolution(job)?.optimal_moves,
    editPuzzle: (position) => editPuzzle(position, getJobOptions(job)),
  }),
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

// Calls `action(puzzle, options, signal)`. The hardest start inherits only the job's tag.
const bindHardestAction = (id, action) =>
  bindJobAction(id, ({ job }, signal) =>
    action(getHardestPuzzle(subject), { tag: job.tag }, signal),
  );

bindHardestAction("solve-hardest", solveJobPuzzle);
bindHardestAction("edit-hardest", editPuzzle);
bindHardestAction("copy-hardest", (puzzle) => copyText(formatPuzzle(puzzle)));
bindHardestAction("download-hardest", downloadPuzzle);
