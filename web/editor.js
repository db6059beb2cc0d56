// The new-puzzle view. The node checks the pasted or drawn puzzle after each change.

import { poll, requestJson, sleep } from "./api.js";
import { Board } from "./board.js";
import { createErrorGrid } from "./cell_grid.js";
import { createElement, formatQuantity, getElement, updateText } from "./dom.js";
import { drawingEvents, exportDrawing, markDrawingError } from "./drawing.js";

const CHECK_DELAY_MS = 150;
const EXAMPLE = `name = "Huarong Dao"
metric = "piece"
start = """
ABBC
ABBC
DEEF
DGHF
I..J
"""
goal = """
....
....
....
.BB.
.BB.
"""
`;

let checkController = new AbortController();
let entries = []; // Of the latest reply from /v1/check.
// Equal for repeated attempts to submit one input, so that they create one job.
let idempotencyKey = null;

const getModeInput = (mode) => document.querySelector(`[name=input-mode][value=${mode}]`);
const isDrawing = () => getModeInput("draw").checked;
const getPuzzleText = () => (isDrawing() ? exportDrawing() : getElement("puzzle-text").value);
const getSelectedEntry = () => entries[getElement("pack-entry").selectedIndex];

function getReadOptions() {
  const fields = isDrawing() ? [] : [...new FormData(getElement("read-options"))];
  return Object.fromEntries(fields.map(([name, value]) => [name, value.trim()]));
}

function renewIdempotencyKey() {
  idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
}

function summarizePuzzle(puzzle) {
  return [
    `${puzzle.row_count} × ${puzzle.column_count} ${puzzle.kind} puzzle`,
    formatQuantity(puzzle.pieces.length, "piece"),
    `${puzzle.metric} metric`,
    puzzle.goals.length > 0 ? formatQuantity(puzzle.goals.length, "goal") : "no goal",
  ].join(", ");
}

function showSelectedEntry() {
  const { puzzle, error, warnings = [] } = getSelectedEntry() ?? {};
  renewIdempotencyKey();
  getElement("submit-puzzle").disabled = !puzzle;
  const placeholder = error ? "" : "Paste or draw a puzzle.";
  updateText(getElement("preview-summary"), puzzle ? summarizePuzzle(puzzle) : placeholder);
  updateText(getElement("preview-error"), error?.message ?? "");
  getElement("preview-warnings").replaceChildren(
    ...warnings.map((warning) => createElement("p", { class: "notice" }, warning)),
  );
  markDrawingError(isDrawing() ? error : undefined);
  const canLocateError = error && !isDrawing() && entries.length === 1;
  const errorGrid = canLocateError ? createErrorGrid(getPuzzleText(), error) : null;
  const board = puzzle ? new Board(puzzle, "Start").element : errorGrid;
  getElement("preview-board").replaceChildren(board ?? "");
}

function showEntries(newEntries) {
  entries = newEntries;
  const options = entries.map(({ line, puzzle }) =>
    createElement("option", {}, `line ${line}: ${puzzle ? puzzle.name : "error"}`),
  );
  getElement("pack-entry").replaceChildren(...options);
  getElement("pack-row").hidden = entries.length <= 1;
  showSelectedEntry();
}

// Asks the node how it reads the current input, and shows the reply.
export async function checkPuzzle() {
  checkController.abort();
  checkController = new AbortController();
  const { signal } = checkController;
  getElement("submit-puzzle").disabled = true;
  const body = getPuzzleText();
  if (body.trim() === "") {
    showEntries([]);
    return;
  }
  const query = { ...getReadOptions(), metric: getElement("metric").value, name: "Untitled" };
  const headers = { "Content-Type": "text/plain" };
  const update = async () => {
    const reply = await requestJson("v1/check", { method: "POST", query, headers, body, signal });
    showEntries(reply.entries);
    return true;
  };
  const showError = (error) => showEntries([{ error: error.details ?? error }]);
  await sleep(CHECK_DELAY_MS);
  poll({ signal, intervalMs: 2000, update, showError });
}

async function submitPuzzle() {
  const button = getElement("submit-puzzle");
  button.disabled = true;
  try {
    const job = await requestJson("v1/jobs", {
      method: "POST",
      query: { hardest_start: getElement("find-hardest-start").checked },
      headers: { "Content-Type": "application/json", "Idempotency-Key": idempotencyKey },
      body: JSON.stringify(getSelectedEntry().puzzle.native),
    });
    location.hash = `#/jobs/${job.id}`;
  } catch (error) {
    const advice = error.isRetryable ? " The job is not known to be accepted; try again." : "";
    getElement("preview-error").textContent = error.message + advice;
    button.disabled = !getSelectedEntry()?.puzzle;
  }
}

function showInputMode() {
  getElement("paste-panel").hidden = isDrawing();
  getElement("draw-panel").hidden = !isDrawing();
  checkPuzzle();
}

function editText(text) {
  getElement("puzzle-text").value = text;
  getElement("read-options").reset();
  getModeInput("paste").checked = true;
  showInputMode();
  getElement("puzzle-text").focus();
}

for (const id of ["puzzle-text", "read-options"]) {
  getElement(id).addEventListener("input", checkPuzzle);
}
getElement("metric").addEventListener("change", checkPuzzle);
drawingEvents.addEventListener("change", checkPuzzle);
getElement("input-mode").addEventListener("change", showInputMode);
getElement("pack-entry").addEventListener("change", showSelectedEntry);
getElement("find-hardest-start").addEventListener("change", renewIdempotencyKey);
getElement("load-example").addEventListener("click", () => editText(EXAMPLE));
getElement("edit-as-text").addEventListener("click", () => editText(exportDrawing()));
getElement("submit-puzzle").addEventListener("click", submitPuzzle);
