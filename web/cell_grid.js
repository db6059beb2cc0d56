// Grids of tokens, shown cell by cell: the drawing surface, and text that the node rejected.

import { COLOR_COUNT } from "./board.js";
import { createElement } from "./dom.js";

const SYMBOL_CLASSES = new Map([
  [".", "floor"],
  ["#", "wall"],
  ["-", "gate"],
  ["_", "floor"],
]);
const MAX_SHOWN_LENGTH = 40;

// Sets the text and color of a cell's element.
export function showToken(element, token) {
  const color = `color-${token.codePointAt(0) % COLOR_COUNT}`;
  element.className = `cell ${SYMBOL_CLASSES.get(token) ?? color}`;
  element.textContent = token === "." ? "" : token;
}

// Marks the cell at the 1-based `row` and `column` of `grid`, or the whole row if it has no such
// cell. Without arguments, removes the mark.
export function markInvalidCell(grid, { row, column } = {}) {
  for (const element of grid.querySelectorAll(".invalid")) element.classList.remove("invalid");
  const rowElement = grid.children[row - 1];
  (rowElement?.children[column - 1] ?? rowElement)?.classList.add("invalid");
}

// Returns the grid that an error's `key` names in a puzzle's source text. This only locates the
// error for display; the node does all parsing that affects a result.
function findGridText(text, key) {
  // "goal[2]" is the second goal, and "allowed.A" is the mask of A.
  const [, name, goalNumber = 1, label] = key.match(/^(\w*)(?:\[(\d+)\]|\.(\w+))?/);
  if (text.trimStart().startsWith("{")) {
    const value = JSON.parse(text)[name];
    return typeof value === "string" ? value : value[label ?? goalNumber - 1];
  }
  if (!text.includes("=")) return text;
  const assignment = text.search(new RegExp(`\\b${label ?? name}\\s*=`));
  if (assignment < 0) return "";
  const strings = [...text.slice(assignment).matchAll(/("""|'''|"|')(.*?)\1/gs)];
  return strings[goalNumber - 1]?.[2].replaceAll("\\n", "\n") ?? "";
}

// Returns an element that shows where `error` (with key, row and column) is in `text`, or null.
export function createErrorGrid(text, error) {
  if (!error.row) return null;
  const lines = findGridText(text, error.key ?? "start")
    .split("\n")
    .map((line) => line.trim())
    .filter((line) => line !== "");
  if (error.row > Math.min(lines.length, MAX_SHOWN_LENGTH)) return null;
  const hasSpaces = lines.some((line) => /\s/.test(line));
  const rows = lines.slice(0, MAX_SHOWN_LENGTH).map((line) => {
    const tokens = hasSpaces ? line.split(/\s+/) : [...line];
    const cells = tokens.slice(0, MAX_SHOWN_LENGTH).map((token) => {
      const cell = createElement("span");
      showToken(cell, token);
      return cell;
    });
    return createElement("div", {}, cells);
  });
  const description = `Grid with an error in row ${error.row}`;
  const attributes = { class: "cell-grid", role: "img", "aria-label": description };
  const grid = createElement("div", attributes, rows);
  markInvalidCell(grid, error);
  return grid;
}
