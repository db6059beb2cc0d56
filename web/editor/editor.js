// The editor view. The node checks the pasted or drawn puzzle after each change.

import { deriveNativePuzzle, downloadPuzzle, formatToml } from "../board/native_puzzle.js";
import { openGame } from "../board/play.js";
import { ActionGroup } from "../common/actions.js";
import { poll, sleep } from "../common/api.js";
import { downloadText, getElement, handleClicks, updateText } from "../common/dom.js";
import { solvePack, solvePuzzle } from "../jobs/job_requests.js";
import {
  designEvents,
  getDesign,
  getHistoryStatus,
  pinDesignToTab,
  updateDesign,
} from "./design.js";
import { createCheckRequest, fetchEntries } from "./design_check.js";
import { confirmConversion, confirmPackReplacement } from "./design_copies.js";
import { handleHistoryKey, showDesignForm } from "./design_form.js";
import { exportDrawing, importDrawing } from "./drawing.js";
import { showDrawing } from "./drawing_panel.js";
import { showForecast } from "./forecast.js";
import { createOptionChanges, readJobOptions } from "./job_options.js";
import { findSelectedEntry } from "./pack_selection.js";
import { showPreview, updatePackSelector } from "./preview.js";
import { createFileChanges, createReplacementChanges } from "./text_edits.js";

const EXAMPLE = {
  name: "Huarong Dao",
  metric: "piece",
  start: "ABBC\nABBC\nDEEF\nDGHF\nI..J\n",
  goal: "....\n....\n....\n.BB.\n.BB.\n",
};
const PUZZLE_BUTTON_IDS = ["submit-puzzle", "play-design", "edit-as-drawing"];

// The check of the current design: {requestText, controller, completion, entries}. `entries` is
// null until the promise `completion` resolves.
let check = null;
const actions = new ActionGroup("editor-error");

// A reply of the node can move the buttons, so it waits for the click of one that is pressed. A
// touch screen dispatches that click shortly after "pointerup".
const CLICK_DELAY_MS = 300;
let pressCompletion = null;
getElement("editor-bar").addEventListener("pointerdown", () => {
  const { promise, resolve } = Promise.withResolvers();
  const controller = new AbortController();
  for (const type of ["pointerup", "pointercancel", "contextmenu", "keydown"]) {
    window.addEventListener(type, resolve, { signal: controller.signal });
  }
  pressCompletion = promise.then(() => controller.abort()).then(() => sleep(CLICK_DELAY_MS));
});
const waitForPress = () => pressCompletion;

const getSelectedEntry = () => findSelectedEntry(check.entries, getDesign().selectedRange);

const isPackShown = () => check.entries?.length > 1;

// Without the browser's storage, a download is the only copy of a pack.
const downloadsWholePack = () => isPackShown() && !getHistoryStatus().isStored;

// The buttons stay enabled during a check, so that no click is lost; their actions wait for it.
function showCheck() {
  const isInvalid = check.entries !== null && !getSelectedEntry()?.puzzle;
  for (const id of PUZZLE_BUTTON_IDS) getElement(id).disabled = isInvalid;
  getElement("download-design").disabled = check.entries?.length === 0;
  updateText(getElement("download-design"), downloadsWholePack() ? "Download all" : "Download");
  getElement("preview-board").ariaBusy = check.entries === null;
  if (check.entries) showPreview(check.entries, getSelectedEntry());
  updatePackSelector(getDesign().text);
  showForecast(check.entries ? getSelectedEntry()?.puzzle : undefined, waitForPress);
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
    update: async () => showEntries(await fetchEntries(request, signal).finally(waitForPress)),
    showError: (error) => showEntries([{ error: error.details ?? error }]),
  });
}

function showDesign() {
  actions.resetActions();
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
  signal.addEventListener("abort", () => {
    check.controller.abort();
    actions.resetActions();
  });
  pinDesignToTab();
  showDesign();
}

const loadText = (text, changes = {}) =>
  updateDesign({ ...createReplacementChanges(getDesign(), text), ...changes });

// Returns the changes that show `puzzle` as a drawing if the tools can express it, or else as text.
function createPuzzleChanges(puzzle) {
  const native = deriveNativePuzzle(puzzle);
  return importDrawing(native) ?? createFileChanges(formatToml(native));
}

// If the node does not answer, the text can be a pack.
const canTextBePack = (design) =>
  fetchEntries(createCheckRequest({ ...design, mode: "paste" })).then(
    (entries) => entries.length > 1,
    () => true,
  );

// Opens a job's resolved puzzle in the editor, with the job options `options`. Returns false if the
// user keeps a pack instead.
export async function editPuzzle(puzzle, options) {
  const changes = createPuzzleChanges(puzzle);
  if (changes.mode === "paste" && (await canTextBePack(getDesign())) && !confirmPackReplacement())
    return false;
  const unrelatedCopies = { hasOwnText: true, hasOwnDrawing: true, newerMode: "" };
  updateDesign({ ...changes, ...createOptionChanges(options), ...unrelatedCopies });
  location.hash = "#/";
  return true;
}

// Like editPuzzle, for a position of the shown puzzle.
function useAsStart(puzzle) {
  const changes = createPuzzleChanges(puzzle);
  const isConfirmed =
    changes.mode === getDesign().mode
      ? !isPackShown() || confirmPackReplacement()
      : confirmConversion(getDesign());
  if (isConfirmed) updateDesign(changes);
  return isConfirmed;
}

// Applies `changes`, which replace the other copy with the shown one. Of a pack, they have only one
// puzzle.
function convertDesign(changes) {
  if (!confirmConversion(getDesign())) return;
  updateDesign({ ...changes, hasOwnText: isPackShown(), hasOwnDrawing: false, newerMode: "" });
}

// Runs `action(signal)` on a click, once the design is checked, unless it changes before that.
function bindCheckedAction(buttonId, action) {
  actions.bindAction(buttonId, async (signal) => {
    await check.completion;
    if (!signal.aborted) await action(signal);
  });
}

function bindPuzzleAction(buttonId, action) {
  bindCheckedAction(buttonId, async (signal) => {
    const puzzle = getSelectedEntry()?.puzzle;
    if (puzzle) await action(puzzle, signal);
  });
}

bindCheckedAction("submit-pack", (signal) => {
  const pack = {
    name: getDesign().textName.trim() || getDesign().fileStem || "Pack",
    entries: check.entries,
  };
  return solvePack(pack, readJobOptions(getDesign()), signal);
});
bindPuzzleAction("submit-puzzle", ({ native }, signal) =>
  solvePuzzle(native, readJobOptions(getDesign()), signal),
);
bindPuzzleAction("play-design", (puzzle) => openGame(puzzle, { editPuzzle: useAsStart }));
// A design that the node has not read, because it is invalid or the node is down, is saved as it is.
bindCheckedAction("download-design", () => {
  const [design, puzzle] = [getDesign(), getSelectedEntry()?.puzzle];
  if (puzzle && !downloadsWholePack()) {
    downloadPuzzle(puzzle);
  } else if (design.mode === "draw") {
    downloadText(design.drawingName, ".toml", formatToml(exportDrawing(design)));
  } else {
    downloadText(design.textName || design.fileStem, design.fileExtension || ".txt", design.text);
  }
});
bindPuzzleAction("edit-as-drawing", (puzzle) => {
  const changes = importDrawing(deriveNativePuzzle(puzzle));
  if (!changes)
    throw new Error("This puzzle has labels or rules for which there is no drawing tool.");
  convertDesign(changes);
});
handleClicks("edit-as-text", () =>
  convertDesign(createFileChanges(formatToml(exportDrawing(getDesign())))),
);
handleClicks("load-example", () => loadText(formatToml(EXAMPLE)));
handleClicks("open-file", () => getElement("puzzle-file").click());
getElement("puzzle-file").addEventListener("change", async ({ target: input }) => {
  const [file] = input.files;
  if (!file) return;
  try {
    // A <textarea> has only line feeds.
    loadText((await file.text()).replace(/\r\n?/g, "\n"), {
      fileStem: file.name.replace(/\.\w+$/, ""),
      fileExtension: file.name.match(/.(\.\w+)$/)?.[1].toLowerCase() ?? "",
    });
  } catch (error) {
    getElement("editor-error").textContent = `Cannot read ${file.name}: ${error.message}`;
  }
  input.value = "";
});
