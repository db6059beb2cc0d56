// Binds the editor's named controls, and its Undo and Redo, to the design.

import { getElement, handleClicks } from "../common/dom.js";
import { getDesign, getHistoryStatus, redoChange, undoChange, updateDesign } from "./design.js";
import { createTextChanges } from "./text_edits.js";

const TYPING_PAUSE_MS = 1000;

const form = getElement("design-form");
let lastTyping = {}; // {control, inputType, timeStamp}; also the merge key of a run of keystrokes.
let selectionBeforeInput = null; // {start, end} in the text, from "beforeinput" until "input".

function getMergeKey({ target: control, inputType, timeStamp }) {
  if (!/^(insert(Composition)?Text|deleteContent)/.test(inputType)) return null;
  const continuesTyping =
    control === lastTyping.control &&
    inputType === lastTyping.inputType &&
    timeStamp - lastTyping.timeStamp < TYPING_PAUSE_MS;
  if (!continuesTyping) lastTyping = { control, inputType };
  lastTyping.timeStamp = timeStamp;
  return lastTyping;
}

// Returns the {start, end} of the text that the current input event has replaced, or null.
function takeReplacedRange({ target: textArea, inputType }) {
  const selection = selectionBeforeInput;
  selectionBeforeInput = null;
  if (!selection || !inputType || inputType === "insertFromDrop") return null;
  // Backspace deletes before the selection.
  return { start: Math.min(selection.start, textArea.selectionStart), end: selection.end };
}

function readControl(event) {
  const { name, type, value, checked } = event.target;
  if (!name) return;
  const changes =
    name === "text"
      ? createTextChanges(getDesign(), value, takeReplacedRange(event))
      : { [name]: type === "checkbox" ? checked : value };
  updateDesign(changes, getMergeKey(event));
}

export function showDesignForm(design) {
  for (const control of form.querySelectorAll("[name]")) {
    const value = design[control.name] ?? "";
    if (control.type === "checkbox") control.checked = value;
    else if (control.type === "radio") control.checked = control.value === value;
    else if (control.value !== value) control.value = value;
  }
  // A stored option must not apply unseen.
  const details = form.querySelector("details");
  details.open ||= [...details.querySelectorAll("[name]")].some(({ name }) => design[name]);
  getElement("paste-panel").hidden = design.mode !== "paste";
  getElement("draw-panel").hidden = design.mode !== "draw";
  const { canUndo, canRedo, isStored } = getHistoryStatus();
  getElement("undo-change").disabled = !canUndo;
  getElement("redo-change").disabled = !canRedo;
  getElement("storage-warning").hidden = isStored;
}

// A Number could round an integer of 16 digits.
const readNumber = ({ value, valueAsNumber }) =>
  /^\d{16,}$/.test(value) ? BigInt(value) : valueAsNumber;

// Returns the job options that are set, as keys of a batch entry. Throws if one is invalid.
export function readJobOptions() {
  const options = {};
  for (const control of getElement("job-options").querySelectorAll("[name]")) {
    if (!control.validity.valid) {
      throw new Error(`${control.labels[0].textContent.trim()}: ${control.validationMessage}`);
    }
    const typedValues = { checkbox: control.checked, number: readNumber(control) };
    const value = typedValues[control.type] ?? control.value.trim();
    if (value) options[control.name] = value;
  }
  return options;
}

export function handleHistoryKey(event) {
  const key = event.key?.toLowerCase();
  if (!(event.ctrlKey || event.metaKey) || !["y", "z"].includes(key)) return;
  if (getElement("play-dialog").open || event.target.closest("aside input")) return;
  event.preventDefault();
  if (key === "y" || event.shiftKey) redoChange();
  else undoChange();
}

for (const type of ["input", "change"]) form.addEventListener(type, readControl, { capture: true });
getElement("puzzle-text").addEventListener("beforeinput", ({ target: textArea }) => {
  selectionBeforeInput = { start: textArea.selectionStart, end: textArea.selectionEnd };
});
form.addEventListener("submit", (event) => event.preventDefault());
handleClicks("undo-change", undoChange);
handleClicks("redo-change", redoChange);
