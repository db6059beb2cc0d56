// What an edit of the pasted text means for the rest of the design.

import { DEFAULT_FILE_OPTIONS } from "./design.js";
import { trackSelection } from "./pack_selection.js";

const NO_FILE = { fileStem: "", fileExtension: "" };

// Returns the edit {start, oldEnd, newEnd} that turned `oldText` into `newText`. A comparison alone
// cannot locate it in repeated text, so the caller supplies what the caret shows: the edit begins
// at or before `maxStart`, and ends at or after `minNewEnd`.
function locateEdit(oldText, newText, { maxStart, minNewEnd }) {
  let [start, oldEnd, newEnd] = [0, oldText.length, newText.length];
  while (newEnd > minNewEnd && oldText[oldEnd - 1] === newText[newEnd - 1]) {
    --oldEnd;
    --newEnd;
  }
  while (start < Math.min(maxStart, oldEnd, newEnd) && oldText[start] === newText[start]) ++start;
  return { start, oldEnd, newEnd };
}

// Returns the changes of a design that load `text` with the default file options.
export const createFileChanges = (text) => ({
  ...DEFAULT_FILE_OPTIONS,
  ...NO_FILE,
  mode: "paste",
  text,
  textEdit: null,
  selectedRange: null,
  clearedOptions: {},
});

// Returns the changes of `design` that replace its whole text. The old text's file options move to
// `clearedOptions`. Those that were set without a text are meant for the new one.
export function createReplacementChanges(design, text) {
  const options = Object.fromEntries(
    Object.keys(DEFAULT_FILE_OPTIONS).map((name) => [name, design[name]]),
  );
  const keptOptions = design.text.trim() === "" ? options : { clearedOptions: options };
  return { ...createFileChanges(text), ...keptOptions };
}

// Returns the changes of `design` for its edited `text`. `before` and `after` are the {start, end}
// of the text area's selection around the edit.
export function createTextChanges(design, text, { before, after }) {
  const { text: oldText, selectedRange } = design;
  const unselectedText = oldText.slice(0, before.start) + oldText.slice(before.end);
  if (unselectedText.trim() === "" && oldText.trim() !== "") {
    return createReplacementChanges(design, text);
  }
  if (text.trim() === "") return { ...NO_FILE, text, selectedRange: null };
  const bounds = { maxStart: Math.min(before.start, after.start), minNewEnd: after.end };
  const edit = locateEdit(oldText, text, bounds);
  return { text, selectedRange: selectedRange && trackSelection(selectedRange, oldText, edit) };
}
