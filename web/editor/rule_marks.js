// The thin walls and stops of a drawing, as pure functions. `marks` maps a layer to the keys of its
// cells. A layer is "right" or "bottom", for thin walls on that edge, or "stops:" and a label.

import { formatGrid } from "../board/native_puzzle.js";

const STOP_LAYER_PREFIX = "stops:";
export const WALL_LAYERS = ["right", "bottom"];
const WALL_TOKENS = [".", "R", "D", "+"]; // Bit i of the index is WALL_LAYERS[i].

const formatCellKey = ({ row, column }) => `${row},${column}`;

export const getStopLayer = (label) => STOP_LAYER_PREFIX + label;
export const isStopLayer = (layer) => layer.startsWith(STOP_LAYER_PREFIX);
export const hasMark = (marks, layer, cell) => marks[layer]?.includes(formatCellKey(cell)) ?? false;

// Marks the cells of `path`, or unmarks them if the first one is marked.
export function toggleMarks(marks, layer, path) {
  const pathKeys = path.map(formatCellKey);
  const otherKeys = (marks[layer] ?? []).filter((key) => !pathKeys.includes(key));
  const keys = hasMark(marks, layer, path[0]) ? otherKeys : [...otherKeys, ...pathKeys];
  return { ...marks, [layer]: keys };
}

// Returns `marks` with the keys for which `isKept(key, layer)` holds.
const selectMarks = (marks, isKept) =>
  Object.fromEntries(
    Object.entries(marks).map(([layer, keys]) => [layer, keys.filter((key) => isKept(key, layer))]),
  );

export function eraseThinWalls(marks, cells) {
  const keys = cells.map(formatCellKey);
  return selectMarks(marks, (key, layer) => isStopLayer(layer) || !keys.includes(key));
}

function isInGrid(key, grid) {
  const [row, column] = key.split(",");
  return grid[row]?.[column] !== undefined;
}

export const cropMarks = (marks, grid) => selectMarks(marks, (key) => isInGrid(key, grid));

export const countHiddenMarks = (marks, grid) =>
  Object.values(marks)
    .flat()
    .filter((key) => !isInGrid(key, grid)).length;

// Returns `marks` without the stops of pieces that are not in `labels`.
export function filterMarks(marks, labels) {
  const layers = [...WALL_LAYERS, ...labels.map(getStopLayer)];
  return Object.fromEntries(Object.entries(marks).filter(([layer]) => layers.includes(layer)));
}

// Returns the native keys `thin_walls` and `stops`, where they have a mark inside `grid`.
export function exportMarks(marks, grid, labels) {
  const formatCells = (getToken) =>
    formatGrid(grid.map((tokens, row) => tokens.map((_, column) => getToken({ row, column }))));
  const isMarked = (text) => /[^.\n]/.test(text);
  const thinWalls = formatCells(
    (cell) => WALL_TOKENS[hasMark(marks, "right", cell) + 2 * hasMark(marks, "bottom", cell)],
  );
  const formatStops = (label) =>
    formatCells((cell) => (hasMark(marks, getStopLayer(label), cell) ? "+" : "."));
  const stops = labels
    .map((label) => [label, formatStops(label)])
    .filter(([, text]) => isMarked(text));
  return {
    ...(isMarked(thinWalls) && { thin_walls: thinWalls }),
    ...(stops.length > 0 && { stops: Object.fromEntries(stops) }),
  };
}

export function importMarks({ thin_walls: thinWalls = "", stops = {} }) {
  const listKeys = (text, tokens) =>
    text
      .split("\n")
      .flatMap((line, row) =>
        [...line].flatMap((token, column) =>
          tokens.includes(token) ? [formatCellKey({ row, column })] : [],
        ),
      );
  return Object.fromEntries([
    ["right", listKeys(thinWalls, "R+")],
    ["bottom", listKeys(thinWalls, "D+")],
    ...Object.entries(stops).map(([label, text]) => [getStopLayer(label), listKeys(text, "+")]),
  ]);
}
