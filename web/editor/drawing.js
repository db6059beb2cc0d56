// The drawing of a design, as pure functions. A grid is an array of rows, each an array of tokens.

import { formatGrid } from "../board/native_puzzle.js";
import { addCoordinates, subtractCoordinates } from "../board/position.js";
import { cropMarks, exportMarks, filterMarks, importMarks } from "./rule_marks.js";

const MAX_SIDE = 32;
// X, x, o and 0 are omitted because other formats give them a special meaning.
const NEW_PIECE_LABELS = [..."ABCDEFGHIJKLMNOPQRSTUVWYZabcdefghijklmnpqrstuvwyz123456789"];
const DRAWABLE_KEYS = ["name", "kind", "metric", "start", "goal", "target", "exit"];
const RULE_KEYS = ["carry", "distinct", "thin_walls", "stops"];
export const AXES = ["horizontal", "vertical"];

// A stroke or key that cannot apply. The message is for the user.
export class DrawingError extends Error {}

export const isLabel = (token) => /^[A-Za-z0-9]$/.test(token);
export const listLabels = (grid) => [...new Set(grid.flat().filter(isLabel))].sort();

const getToken = (grid, { row, column }) => grid[row]?.[column];
const isValidSide = (text) => /^\d+$/.test(text) && text >= 1 && text <= MAX_SIDE;

const listCells = (grid, token) =>
  grid
    .flatMap((tokens, row) => tokens.map((_, column) => ({ row, column })))
    .filter((cell) => getToken(grid, cell) === token);

const resizeGrid = (rows, height, width) =>
  Array.from({ length: height }, (_, row) =>
    Array.from({ length: width }, (_, column) => rows[row]?.[column] ?? "."),
  );

const joinRows = (grid) => grid.map((tokens) => tokens.join(""));

// Returns the visible {start, goal} grids of `design`. While a size is invalid, the stored one applies.
export function getGrids({ rowCount, columnCount, startRows, goalRows }) {
  const height = isValidSide(rowCount) ? rowCount : startRows.length || 1;
  const width = isValidSide(columnCount) ? columnCount : (startRows[0]?.length ?? 1);
  return { start: resizeGrid(startRows, height, width), goal: resizeGrid(goalRows, height, width) };
}

// Returns the stored `rows` with their visible cells replaced by `grid`.
function overlayGrid(rows, grid) {
  const height = Math.max(rows.length, grid.length);
  const width = Math.max(rows[0]?.length ?? 0, grid[0].length);
  return resizeGrid(rows, height, width).map((tokens, row) =>
    tokens.map((token, column) => grid[row]?.[column] ?? token),
  );
}

// Returns the {start, goal} tokens of the drawn cells beyond the size of `design`.
export function listHiddenTokens(design) {
  const blankGrid = getGrids(design).start.map((tokens) => tokens.fill("."));
  const listTokens = (rows) =>
    overlayGrid(rows, blankGrid)
      .flat()
      .filter((token) => token !== ".");
  return { start: listTokens(design.startRows), goal: listTokens(design.goalRows) };
}

export const eraseLabels = (grid, labels) =>
  grid.map((tokens) => tokens.map((token) => (labels.includes(token) ? "." : token)));

// Returns the changes of `design` that store the rows. An erased piece also leaves the goal, and
// loses its axis, stops and role as the target, so that the next piece with its label inherits nothing.
function createRowChanges(design, start, goal) {
  const labels = listLabels(start);
  const erasedLabels = listLabels([...design.startRows.join("")]).filter(
    (label) => !labels.includes(label),
  );
  return {
    startRows: joinRows(start),
    goalRows: joinRows(eraseLabels(goal, erasedLabels)),
    drawingTarget: labels.includes(design.drawingTarget) ? design.drawingTarget : "",
    drawingAxes: Object.fromEntries(
      Object.entries(design.drawingAxes).filter(([label]) => labels.includes(label)),
    ),
    drawingMarks: filterMarks(design.drawingMarks, labels),
  };
}

// Returns the changes of `design` that replace its visible grids and keep its hidden cells. A goal
// has each piece once, so a piece that changes in `goal` loses its hidden cells there.
export function createGridChanges(design, { start, goal }) {
  const oldGoal = getGrids(design).goal;
  const changedLabels = listLabels([...oldGoal, ...goal]).filter(
    (label) => JSON.stringify(listCells(oldGoal, label)) !== JSON.stringify(listCells(goal, label)),
  );
  const goalRows = eraseLabels(overlayGrid(design.goalRows, oldGoal), changedLabels);
  return createRowChanges(
    design,
    overlayGrid(design.startRows, start),
    overlayGrid(goalRows, goal),
  );
}

// Returns the changes of `design` that discard its hidden cells.
export function createCropChanges(design) {
  const { start, goal } = getGrids(design);
  const drawingMarks = cropMarks(design.drawingMarks, start);
  return createRowChanges({ ...design, drawingMarks }, start, goal);
}

export function fillCells(grid, cells, token) {
  const filledGrid = structuredClone(grid);
  for (const { row, column } of cells) filledGrid[row][column] = token;
  return filledGrid;
}

// Extends the piece at the first cell of `path`, or adds one whose label is not in
// `reservedLabels`. Stops at the first obstacle.
export function drawPiece(grid, path, reservedLabels) {
  const usedLabels = [...listLabels(grid), ...reservedLabels];
  const firstToken = getToken(grid, path[0]);
  const label = isLabel(firstToken)
    ? firstToken
    : NEW_PIECE_LABELS.find((candidate) => !usedLabels.includes(candidate));
  if (!label) {
    throw new DrawingError(
      `All ${NEW_PIECE_LABELS.length} labels of the Piece tool are in use. For more pieces, ` +
        "choose Edit as text, and separate labels of several characters with spaces.",
    );
  }
  const obstacleIndex = path.findIndex((cell) => ![".", label].includes(getToken(grid, cell)));
  if (obstacleIndex === 0) throw new DrawingError("Erase this cell before you draw a piece on it.");
  return fillCells(grid, obstacleIndex < 0 ? path : path.slice(0, obstacleIndex), label);
}

// Moves the piece `label`, shaped like `cells`, so that `handle` is on the last cell of `path` at
// which the piece fits.
function placePiece(grid, path, { label, cells, handle }) {
  const isFree = (cell) => [".", label].includes(getToken(grid, cell));
  const placedCells = path
    .map((destination) => subtractCoordinates(destination, handle))
    .map((shift) => cells.map((cell) => addCoordinates(cell, shift)))
    .findLast((candidate) => candidate.every(isFree));
  if (!placedCells) throw new DrawingError(`Piece ${label} does not fit there.`);
  return fillCells(fillCells(grid, listCells(grid, label), "."), placedCells, label);
}

export function movePiece(grid, path, hiddenTokens) {
  const label = getToken(grid, path[0]);
  if (!isLabel(label)) throw new DrawingError("The Move tool must start on a piece.");
  if (hiddenTokens.includes(label)) {
    throw new DrawingError(`Piece ${label} cannot move while some of its cells are hidden.`);
  }
  return placePiece(grid, path, { label, cells: listCells(grid, label), handle: path[0] });
}

// Returns the goal with the first cell of the start's piece `label` at the end of `path`.
export function placeGoalPiece({ start, goal }, path, label) {
  const cells = listCells(start, label);
  return placePiece(goal, path, { label, cells, handle: cells[0] });
}

// Walls and gates are no conditions of a goal.
const isBlankGrid = (grid) => grid.flat().every((token) => ".#-".includes(token));

export const needsTarget = (design) =>
  design.drawingKind === "parking" && isBlankGrid(getGrids(design).goal);

// Returns the labels of the cars whose shape does not determine their axis.
export function listOneCellCars(design) {
  if (design.drawingKind !== "parking") return [];
  const { start } = getGrids(design);
  return listLabels(start).filter((label) => listCells(start, label).length === 1);
}

// Returns what the user must correct before the node can check the drawing, or undefined.
export function findDrawingProblem(design) {
  for (const [name, text] of Object.entries({
    Rows: design.rowCount,
    Columns: design.columnCount,
  })) {
    if (!isValidSide(text)) return `${name} must be an integer from 1 to ${MAX_SIDE}.`;
  }
  const labels = listLabels(getGrids(design).start);
  if (needsTarget(design) && labels.length > 0 && !labels.includes(design.drawingTarget)) {
    return "Choose the target: the car that must reach the exit.";
  }
  const label = listOneCellCars(design).find((car) => !design.drawingAxes[car]);
  return label && `Choose the axis of car ${label}, which has only one cell.`;
}

// Returns the drawing as a native JSON object.
export function exportDrawing(design) {
  const { start, goal } = getGrids(design);
  const native = { name: design.drawingName, kind: design.drawingKind, start: formatGrid(start) };
  if (design.drawingMetric) native.metric = design.drawingMetric;
  if (design.drawingCarry) native.carry = true;
  if (design.drawingDistinct) native.distinct = true;
  Object.assign(native, exportMarks(design.drawingMarks, start, listLabels(start)));
  for (const axis of AXES) {
    const labels = listOneCellCars(design).filter((label) => design.drawingAxes[label] === axis);
    if (labels.length > 0) native[axis] = labels;
  }
  if (needsTarget(design))
    return { ...native, target: design.drawingTarget, exit: design.drawingExit };
  return isBlankGrid(goal) ? native : { ...native, goal: formatGrid(goal) };
}

// Returns the changes of a design that draw `native`, or null if the tools cannot express it.
export function importDrawing(native) {
  const { start, goal = "" } = native;
  const drawableKeys = [...DRAWABLE_KEYS, ...RULE_KEYS, ...(native.kind === "parking" ? AXES : [])];
  const hasDrawableKeys = Object.keys(native).every((key) => drawableKeys.includes(key));
  if (!hasDrawableKeys || start.includes(" ") || Array.isArray(goal) || /^[.#\n]+$/.test(goal)) {
    return null;
  }
  const startRows = start.trim().split("\n");
  return {
    mode: "draw",
    drawingMetric: native.metric,
    drawingName: native.name ?? "",
    drawingKind: native.kind,
    drawingTarget: native.target ?? "",
    drawingExit: native.exit ?? "right",
    drawingAxes: Object.fromEntries(
      AXES.flatMap((axis) => (native[axis] ?? []).map((label) => [label, axis])),
    ),
    drawingCarry: native.carry ?? false,
    drawingDistinct: native.distinct ?? false,
    drawingMarks: importMarks(native),
    rowCount: String(startRows.length),
    columnCount: String(startRows[0].length),
    startRows,
    goalRows: goal.replaceAll("#", ".").trim().split("\n"),
  };
}
