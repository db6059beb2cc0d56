// What an edit of the pasted text means for the rest of the design.

import { DEFAULT_READ_OPTIONS } from "./design.js";

// Returns the lengths of the common prefix and the remaining common suffix of two sequences.
function measureCommonEnds(left, right) {
  const maxLength = Math.min(left.length, right.length);
  let [prefix, suffix] = [0, 0];
  while (prefix < maxLength && left[prefix] === right[prefix]) ++prefix;
  while (prefix + suffix < maxLength && left.at(-1 - suffix) === right.at(-1 - suffix)) ++suffix;
  return { prefix, suffix };
}

// Returns the number that the 1-based `line` of `oldText` has in `newText`.
function trackLine(line, oldText, newText) {
  const [oldLines, newLines] = [oldText.split("\n"), newText.split("\n")];
  const { prefix, suffix } = measureCommonEnds(oldLines, newLines);
  if (line <= prefix) return line;
  if (line > oldLines.length - suffix) return line + newLines.length - oldLines.length;
  const movedIndex = newLines
    .slice(0, newLines.length - suffix)
    .indexOf(oldLines[line - 1], prefix);
  if (movedIndex >= 0) return movedIndex + 1;
  return Math.max(prefix + 1, Math.min(line, newLines.length - suffix));
}

// Returns the changes of a design that load another file, to which no earlier option applies.
export const createFileChanges = (text) => ({
  ...DEFAULT_READ_OPTIONS,
  mode: "paste",
  text,
  textName: "",
  fileStem: "",
  metric: "",
  selectedLine: 0,
});

// Returns the changes of `design` for its edited `text`. Replacing most of it loads another file.
export function createTextChanges(design, text) {
  const { prefix, suffix } = measureCommonEnds(design.text, text);
  const isMostlyNew = 2 * (prefix + suffix) <= Math.min(design.text.length, text.length);
  if (isMostlyNew && design.text.trim() !== "") return createFileChanges(text);
  return { text, selectedLine: trackLine(design.selectedLine, design.text, text) };
}
