// The drawing tools. A drawing is a start grid and a goal grid, exported as a native puzzle.

import { markInvalidCell } from "./cell_grid.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { EditableGrid } from "./editable_grid.js";

// X, x, o and 0 are omitted because other formats give them a special meaning.
const NEW_PIECE_LABELS = [..."ABCDEFGHIJKLMNOPQRSTUVWYZabcdefghijklmnpqrstuvwyz123456789"];

const isLabel = (token) => /^[A-Za-z0-9]$/.test(token);

// Dispatches "change" when the drawing changes.
export const drawingEvents = new EventTarget();

const startGrid = new EditableGrid(getElement("start-grid"), {
  startStroke: startPaintingStart,
  onChange: reportChange,
});
const goalGrid = new EditableGrid(getElement("goal-grid"), {
  startStroke: startPaintingGoal,
  onChange: reportChange,
});

const listLabels = () => [...new Set(startGrid.rows.flat().filter(isLabel))].sort();

function startPaintingStart(firstCell) {
  let token = getElement("start-tool").value;
  if (token === "piece") {
    const labels = listLabels();
    token = startGrid.getToken(firstCell);
    if (!isLabel(token)) token = NEW_PIECE_LABELS.find((label) => !labels.includes(label)) ?? token;
  }
  return (cell) => startGrid.setToken(cell, token);
}

function startPaintingGoal() {
  const token = getElement("goal-tool").value;
  if (!isLabel(token)) return (cell) => goalGrid.setToken(cell, token);
  // The whole piece follows the pointer by its first cell.
  const shape = startGrid.listCells(token);
  return (anchor) => {
    for (const cell of goalGrid.listCells(token)) goalGrid.setToken(cell, ".");
    const [rowShift, columnShift] = [anchor.row - shape[0].row, anchor.column - shape[0].column];
    for (const { row, column } of shape) {
      goalGrid.setToken({ row: row + rowShift, column: column + columnShift }, token);
    }
  };
}

function updateGoalTools() {
  const select = getElement("goal-tool");
  const selectedLabel = isLabel(select.value) ? select.value : null;
  const labels = listLabels();
  const tools = [
    ...labels.map((label) => [label, `Piece ${label}`]),
    ["_", "Must be empty"],
    [".", "Erase"],
  ];
  updateChildren(
    select,
    tools.map(([value, text]) => createElement("option", { value }, text)),
  );
  if (labels.includes(selectedLabel)) select.value = selectedLabel;
}

function reportChange() {
  updateGoalTools();
  drawingEvents.dispatchEvent(new Event("change"));
}

function resizeGrids() {
  const inputs = [getElement("row-count"), getElement("column-count")];
  if (!inputs.every((input) => input.value !== "" && input.validity.valid)) return;
  for (const grid of [startGrid, goalGrid]) grid.resize(...inputs.map((input) => +input.value));
  reportChange();
}

// Returns the drawing as TOML, or "" if it has no piece.
export function exportDrawing() {
  if (listLabels().length === 0) return "";
  const formatGrid = (grid) => `"""\n${grid.rows.map((row) => row.join("")).join("\n")}\n"""`;
  const lines = [
    `name = ${JSON.stringify(getElement("drawing-name").value)}`,
    `kind = "${getElement("drawing-kind").value}"`,
    `start = ${formatGrid(startGrid)}`,
  ];
  const hasGoal = goalGrid.rows.flat().some((token) => token !== ".");
  if (hasGoal) lines.push(`goal = ${formatGrid(goalGrid)}`);
  return `${lines.join("\n")}\n`;
}

// Marks the cell that `error` names, or removes the mark if it is undefined.
export function markDrawingError(error) {
  const isInGoal = error?.key?.startsWith("goal");
  markInvalidCell(startGrid.element, isInGoal ? undefined : error);
  markInvalidCell(goalGrid.element, isInGoal ? error : undefined);
}

for (const id of ["row-count", "column-count"]) {
  getElement(id).addEventListener("change", resizeGrids);
}
for (const id of ["drawing-name", "drawing-kind"]) {
  getElement(id).addEventListener("input", reportChange);
}
getElement("clear-drawing").addEventListener("click", () => {
  for (const grid of [startGrid, goalGrid]) {
    for (const cell of grid.listCells()) grid.setToken(cell, ".");
  }
});
resizeGrids();
