// The editor view. The node checks the pasted or drawn puzzle after each change.

import { deriveNativePuzzle, downloadPuzzle, formatToml } from "../board/native_puzzle.js";
import { openGame } from "../board/play.js";
import { poll } from "../common/api.js";
import { bindAction, getElement, handleClicks } from "../common/dom.js";
import { createIdempotencyKey, solvePack, solvePuzzle } from "../jobs/job_requests.js";
import { designEvents, getDesign, updateDesign } from "./design.js";
import { createCheckRequest, fetchEntries } from "./design_check.js";
import { handleHistoryKey, readJobOptions, showDesignForm } from "./design_form.js";
import { exportDrawing, importDrawing } from "./drawing.js";
import { showDrawing } from "./drawing_panel.js";
import { showForecast } from "./forecast.js";
import { showPreview } from "./preview.js";
import { createFileChanges } from "./text_edits.js";

const EXAMPLE = {
  name: "Huarong Dao",
  metric: "piece",
  start: "ABBC\nABBC\nDEEF\nDGHF\nI..J\n",
  goal: "....\n....\n....\n.BB.\n.BB.\n",
};
const PUZZLE_BUTTON_IDS = ["submit-puzzle", "play-design", "download-design", "edit-as-drawing"];

// The check of the current design: {requestText, controller, completion, entries}. `entries` is
// null until the promise `completion` resolves.
let check = null;
// Equal for repeated attempts to submit one design, so that they create each job once.
let idempotencyKey = null;

const getSelectedEntry = () =>
  check.entries.find(({ line }) => line >= getDesign().selectedLine) ?? check.entries.at(-1);

// The buttons stay enabled during a check, so that no click is lost; their actions wait for it.
function showCheck() {
  const isInvalid = check.entries !== null && !getSelectedEntry()?.puzzle;
  for (const id of PUZZLE_BUTTON_IDS) getElement(id).disabled = isInvalid;
  getElement("preview-board").ariaBusy = check.entries === null;
  if (check.entries) showPreview(check.entries, getSelectedEntry());
  showForecast(check.entries ? getSelectedEntry()?.puzzle : undefined);
}

function startCheck(request, requestText) {
  check?.controller.abort();
  const { promise: completion, resolve } = Promise.withResolvers();
  check = { requestText, controller: new AbortController(), completion, entries: null };
  const { signal } = check.controller;
  signal.addEventListener("abort", resolve);
  const showEntries = (entries) => {
    signal.throwIfAborted();
    check.entries = entries;
    showCheck();
    resolve();
    return true;
  };
  poll({
    signal,
    intervalMs: 2000,
    update: async () => showEntries(await fetchEntries(request, signal)),
    showError: (error) => showEntries([{ error: error.details ?? error }]),
  });
}

function showDesign() {
  idempotencyKey = createIdempotencyKey();
  getElement("editor-error").textContent = "";
  showDesignForm(getDesign());
  showDrawing(getDesign());
  const request = createCheckRequest(getDesign());
  const requestText = JSON.stringify(request);
  if (requestText !== check?.requestText || check.controller.signal.aborted) {
    startCheck(request, requestText);
  }
  showCheck();
}

// Shows the editor until `signal` aborts.
export function watchDesign(signal) {
  designEvents.addEventListener("change", showDesign, { signal });
  window.addEventListener("keydown", handleHistoryKey, { signal });
  signal.addEventListener("abort", () => check.controller.abort());
  showDesign();
}

const loadText = (text, changes = {}) => updateDesign({ ...createFileChanges(text), ...changes });

// Opens a resolved puzzle in the editor: as a drawing if the tools can express it, or else as text.
export function editPuzzle(puzzle) {
  const native = deriveNativePuzzle(puzzle);
  const drawingChanges = importDrawing(native);
  if (drawingChanges) updateDesign(drawingChanges);
  else loadText(formatToml(native));
  location.hash = "#/";
}

// Runs `action` on a click, once the design has been checked, unless it changes before that.
function bindCheckedAction(buttonId, action) {
  bindAction(buttonId, "editor-error", async () => {
    const { completion, controller } = check;
    await completion;
    if (!controller.signal.aborted) await action();
  });
}

function bindPuzzleAction(buttonId, action) {
  bindCheckedAction(buttonId, async () => {
    const puzzle = getSelectedEntry()?.puzzle;
    if (puzzle) await action(puzzle);
  });
}

bindCheckedAction("submit-pack", () => {
  const pack = {
    name: getDesign().textName.trim() || getDesign().fileStem || "Pack",
    entries: check.entries,
  };
  return solvePack(pack, readJobOptions(), idempotencyKey);
});
bindPuzzleAction("submit-puzzle", ({ native }) =>
  solvePuzzle(native, readJobOptions(), idempotencyKey),
);
bindPuzzleAction("play-design", (puzzle) => openGame(puzzle, { editPuzzle }));
bindPuzzleAction("download-design", downloadPuzzle);
bindPuzzleAction("edit-as-drawing", (puzzle) => {
  const changes = importDrawing(deriveNativePuzzle(puzzle));
  if (!changes)
    throw new Error("This puzzle has labels or rules for which there is no drawing tool.");
  updateDesign(changes);
});
handleClicks("edit-as-text", () =>
  loadText(formatToml(exportDrawing(getDesign())), { metric: getDesign().metric }),
);
handleClicks("load-example", () => loadText(formatToml(EXAMPLE)));
handleClicks("open-file", () => getElement("puzzle-file").click());
getElement("puzzle-file").addEventListener("change", async ({ target: input }) => {
  const [file] = input.files;
  // A <textarea> has only line feeds.
  if (file)
    loadText((await file.text()).replace(/\r\n?/g, "\n"), {
      fileStem: file.name.replace(/\.\w+$/, ""),
    });
  input.value = "";
});
