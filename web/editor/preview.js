// Shows how the node read the design: the selected puzzle's board, or the error with its location.

import { Board } from "../board/board.js";
import { createElement, getElement, updateOptions, updateText } from "../common/dom.js";
import { formatCount, formatQuantity } from "../common/format.js";
import { getDesign, updateDesign } from "./design.js";
import { markDrawingError } from "./drawing_panel.js";
import { createErrorExcerpt } from "./error_excerpt.js";
import { getEntryRange } from "./pack_selection.js";

const MAX_LISTED_LINE_COUNT = 5;

// The {entries, text} that the selector lists. During a check, the design has a newer text.
let listedPack = null;

function summarizePuzzle(puzzle) {
  return [
    `${puzzle.row_count} × ${puzzle.column_count} ${puzzle.kind} puzzle`,
    formatQuantity(puzzle.pieces.length, "piece"),
    `${puzzle.metric} metric`,
    ...(puzzle.carry ? ["carrying"] : []),
    puzzle.goals.length > 0 ? formatQuantity(puzzle.goals.length, "goal") : "no goal",
  ].join(", ");
}

// Returns a button for each value of the read option that would settle the error.
function createCandidateButtons({ option, candidates = [] }) {
  return candidates.map((value) => {
    const button = createElement(
      "button",
      { type: "button" },
      `Use ${option.replace("_", " ")} ${value}`,
    );
    button.addEventListener("click", () => updateDesign({ [option]: String(value) }));
    return button;
  });
}

function showEntry({ puzzle, error, warnings = [] }) {
  const isDrawing = getDesign().mode === "draw";
  const placeholder = error ? "" : "Paste or draw a puzzle.";
  updateText(getElement("preview-summary"), puzzle ? summarizePuzzle(puzzle) : placeholder);
  updateText(getElement("preview-error"), error?.message ?? "");
  getElement("option-candidates").replaceChildren(
    ...(error && !isDrawing ? createCandidateButtons(error) : []),
  );
  getElement("preview-warnings").replaceChildren(
    ...warnings.map((warning) => createElement("p", { class: "notice" }, warning)),
  );
  markDrawingError(isDrawing ? error : undefined);
  const excerpt = error && !isDrawing ? createErrorExcerpt(getDesign().text, error) : null;
  const board = puzzle ? new Board(puzzle, "Start").element : excerpt;
  getElement("preview-board").replaceChildren(board ?? "");
}

// Returns a sentence about the `entries` of a pack, which have `problem`, or "" if there are none.
function describeProblem(entries, problem) {
  if (entries.length === 0) return "";
  const lines = entries.slice(0, MAX_LISTED_LINE_COUNT).map(({ line }) => `line ${line}`);
  if (entries.length > lines.length) lines.push("…");
  return `This pack has ${formatQuantity(entries.length, "puzzle")} with ${problem}: ${lines.join(", ")}.`;
}

function showPackProblems(entries) {
  const sentences = [
    describeProblem(
      entries.filter((entry) => entry.error),
      "an error",
    ),
    describeProblem(
      entries.filter((entry) => entry.warnings?.length > 0),
      "a warning",
    ),
  ];
  updateText(getElement("pack-problems"), entries.length > 1 ? sentences.join(" ").trim() : "");
}

// `entries` are those of a reply from /v1/check. `selectedEntry` is undefined if there are none.
export function showPreview(entries, selectedEntry) {
  listedPack = { entries, text: getDesign().text };
  // The elements of a JSON array can share a line.
  const options = entries.map(({ line, puzzle }, index) => [
    line === entries[index - 1]?.line ? `${line}-${index}` : line,
    `line ${line}: ${puzzle?.name ?? "error"}`,
  ]);
  updateOptions(getElement("pack-entry"), options, options[entries.indexOf(selectedEntry)]?.[0]);
  for (const id of ["pack-row", "submit-pack"]) getElement(id).hidden = entries.length <= 1;
  updateText(getElement("submit-pack"), `Solve all ${formatCount(entries.length)}`);
  showPackProblems(entries);
  showEntry(selectedEntry ?? {});
}

// The selector's entries have no location in a newer `text`, so it is disabled until that is checked.
export function updatePackSelector(text) {
  getElement("pack-entry").disabled = text !== listedPack?.text;
}

getElement("pack-entry").addEventListener("change", ({ target: { selectedIndex } }) => {
  const selectedRange = getEntryRange(listedPack.entries, selectedIndex, listedPack.text);
  updateDesign({ selectedRange }, "selectedRange");
});
