// Binds the editor's named controls, and its Undo and Redo, to the design.

import { getElement, handleClicks, updateText } from "../common/dom.js";
import { OPTION_TITLES } from "../common/option_titles.js";
import { getDesign, getHistoryStatus, redoChange, undoChange, updateDesign } from "./design.js";
import { createModeChanges, describeOutdatedCopy, getMetricKey } from "./design_copies.js";
import { createTextChanges } from "./text_edits.js";

const TYPING_PAUSE_MS = 1000;

const form = getElement("design-form");
let lastTyping = {}; // {control, inputType, timeStamp}; also the merge key of a run of keystrokes.
let selectionBeforeInput = null; // {start, end} in the text at the last "beforeinput".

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

const readSelection = (textArea) => ({
  start: textArea.selectionStart,
  end: textArea.selectionEnd,
});

// `typing` is the merge key of the edit.
function readText({ target: textArea, inputType }, typing) {
  const design = getDesign();
  const after = readSelection(textArea);
  // Without an input type, a script has assigned the whole value. A drop replaces no selection.
  let before = (inputType && selectionBeforeInput) || { start: 0, end: design.text.length };
  if (inputType === "insertFromDrop") before = { start: after.start, end: after.start };
  if (typing) typing.firstSelection ??= before;
  return {
    ...createTextChanges(design, textArea.value, { before, after }),
    textEdit: { before: typing?.firstSelection ?? before, after },
  };
}

const getDesignKey = (design, name) => (name === "metric" ? getMetricKey(design.mode) : name);

function readControl(event) {
  const { name, type, value, checked } = event.target;
  // The text's "change" event follows its edits, and is not one itself.
  if (!name || (name === "text" && event.type === "change")) return;
  const [design, mergeKey] = [getDesign(), getMergeKey(event)];
  if (name === "text") updateDesign(readText(event, mergeKey), mergeKey);
  else if (name === "mode") updateDesign(createModeChanges(design, value));
  else
    updateDesign({ [getDesignKey(design, name)]: type === "checkbox" ? checked : value }, mergeKey);
}

// Returns the [name, value] of each option that a new text has cleared, unless it is set again.
const listClearedOptions = (design) =>
  Object.entries(design.clearedOptions).filter(([name, value]) => value && !design[name]);

function showFileStatus(design) {
  const titles = listClearedOptions(design).map(([name]) => OPTION_TITLES[name]);
  getElement("cleared-options").hidden = titles.length === 0 || design.mode !== "paste";
  updateText(getElement("cleared-titles"), `The new text has cleared ${titles.join(", ")}.`);
  updateText(getElement("file-name"), design.fileStem + design.fileExtension);
}

export function showDesignForm(design) {
  for (const control of form.querySelectorAll("[name]")) {
    const value = design[getDesignKey(design, control.name)] ?? "";
    if (control.type === "checkbox") control.checked = value;
    else if (control.type === "radio") control.checked = control.value === value;
    else if (control.value !== value) control.value = value;
  }
  // A stored option must not apply unseen.
  const details = form.querySelector("details");
  details.open ||= [...details.querySelectorAll("[name]")].some(({ name }) => design[name]);
  showFileStatus(design);
  updateText(getElement("outdated-copy"), describeOutdatedCopy(design));
  getElement("paste-panel").hidden = design.mode !== "paste";
  getElement("draw-panel").hidden = design.mode !== "draw";
  const { canUndo, canRedo, isStored } = getHistoryStatus();
  getElement("undo-change").disabled = !canUndo;
  getElement("redo-change").disabled = !canRedo;
  getElement("storage-warning").hidden = isStored;
}

// An assigned text has its caret at the end, so these two restore the selection of the edit.
function selectText(selection) {
  if (selection) getElement("puzzle-text").setSelectionRange(selection.start, selection.end);
}

function undoEdit() {
  const { text, textEdit } = getDesign();
  undoChange();
  if (getDesign().text !== text) selectText(textEdit?.before);
}

function redoEdit() {
  const { text } = getDesign();
  redoChange();
  if (getDesign().text !== text) selectText(getDesign().textEdit?.after);
}

export function handleHistoryKey(event) {
  const key = event.key?.toLowerCase();
  if (!(event.ctrlKey || event.metaKey) || !["y", "z"].includes(key)) return;
  if (getElement("play-dialog").open || event.target.closest("aside input")) return;
  event.preventDefault();
  if (key === "y" || event.shiftKey) redoEdit();
  else undoEdit();
}

for (const type of ["input", "change"]) form.addEventListener(type, readControl, { capture: true });
form.addEventListener("beforeinput", (event) => {
  // The browser's own history, in its menus, does not know the design's other changes.
  const changeHistory = { historyUndo: undoEdit, historyRedo: redoEdit }[event.inputType];
  if (changeHistory) {
    event.preventDefault();
    changeHistory();
  } else if (event.target.name === "text") {
    selectionBeforeInput = readSelection(event.target);
  }
});
form.addEventListener("submit", (event) => event.preventDefault());
handleClicks("restore-options", () =>
  updateDesign({ ...Object.fromEntries(listClearedOptions(getDesign())), clearedOptions: {} }),
);
handleClicks("dismiss-options", () => updateDesign({ clearedOptions: {} }));
handleClicks("undo-change", undoEdit);
handleClicks("redo-change", redoEdit);
