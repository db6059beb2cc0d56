// What an edit of the pasted text means for the rest of the design.

import { DEFAULT_READ_OPTIONS } from "./design.js";

// Returns the lengths of the common prefix, up to `maxPrefix`, and of the remaining common suffix.
function measureCommonEnds(left, right, maxPrefix) {
  const maxLength = Math.min(left.length, right.length);
  let [prefix, suffix] = [0, 0];
  while (prefix < Math.min(maxLength, maxPrefix) && left[prefix] === right[prefix]) ++prefix;
  while (prefix + suffix < maxLength && left.at(-1 - suffix) === right.at(-1 - suffix)) ++suffix;
  return { prefix, suffix };
}

// Returns the offset in `newText` of the character at `offset` of `oldText`. `editStart` locates an
// edit among repeated text. An offset in replaced text stays within the replacement.
export function trackOffset(offset, oldText, newText, editStart = Infinity) {
  const { prefix, suffix } = measureCommonEnds(oldText, newText, editStart);
  if (offset < prefix) return offset;
  if (offset >= oldText.length - suffix) return offset + newText.length - oldText.length;
  return Math.max(prefix, Math.min(offset, newText.length - suffix - 1));
}

// Returns the changes of a design that load another file, to which no earlier option applies.
export const createFileChanges = (text) => ({
  ...DEFAULT_READ_OPTIONS,
  mode: "paste",
  text,
  textName: "",
  fileStem: "",
  fileExtension: "",
  metric: "",
  selectedOffset: null,
});

// Returns the changes of `design` for its edited `text`. `range` is the {start, end} of the old
// text that the edit replaced, or null if that is unknown. Replacing all of the text, or changing
// most of it, loads another file.
export function createTextChanges(design, text, range) {
  const { text: oldText, selectedOffset } = design;
  const isReplaced =
    range !== null && (oldText.slice(0, range.start) + oldText.slice(range.end)).trim() === "";
  const { prefix, suffix } = measureCommonEnds(oldText, text, Infinity);
  const isMostlyNew = 2 * (prefix + suffix) <= Math.min(oldText.length, text.length);
  if ((isReplaced || isMostlyNew) && oldText.trim() !== "") return createFileChanges(text);
  if (selectedOffset === null) return { text };
  return { text, selectedOffset: trackOffset(selectedOffset, oldText, text, range?.start) };
}
