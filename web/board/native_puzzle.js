// Converts a resolved puzzle back to the native format (docs/puzzle-format.md).

import { downloadText } from "../common/dom.js";
import { getCellCoordinates, listClassLabels, subtractCoordinates } from "./position.js";

const listAllCells = (puzzle) => [...Array(puzzle.row_count * puzzle.column_count).keys()];

// Returns a grid's text. `layers` are [token, cells] pairs, of which the last is on top.
function formatLayers(puzzle, layers) {
  const rows = Array.from({ length: puzzle.row_count }, () => Array(puzzle.column_count).fill("."));
  for (const [token, cells] of [["#", puzzle.walls], ...layers]) {
    for (const { row, column } of cells.map((cell) => getCellCoordinates(puzzle, cell))) {
      rows[row][column] = token;
    }
  }
  return formatGrid(rows);
}

// Returns the text of a grid whose `rows` are arrays of tokens.
export function formatGrid(rows) {
  const width = Math.max(...rows.flat().map((token) => token.length));
  const formatRow = (tokens) =>
    tokens.map((token) => token.padEnd(width)).join(width > 1 ? " " : "");
  return rows.map((tokens) => `${formatRow(tokens).trimEnd()}\n`).join("");
}

// Returns the first cell of each piece of `puzzle` in a grid's `text`.
export function listGridAnchors(puzzle, text) {
  const words = text.trim().split(/\s+/);
  const isSpaced = words.length === puzzle.row_count * puzzle.column_count;
  const tokens = isSpaced ? words : [...words.join("")];
  return puzzle.pieces.map((piece) => tokens.indexOf(piece.label));
}

function formatGoal(puzzle, goal) {
  const unplacedLabels = new Map(
    goal.placements.map((placement) => [placement.class, listClassLabels(puzzle, placement.class)]),
  );
  const layers = goal.placements.map((placement) => [
    unplacedLabels.get(placement.class).shift(),
    placement.alternatives[0],
  ]);
  return formatLayers(puzzle, [["_", goal.empty_cells], ...layers]);
}

// Returns {target, exit} if those keys express the goal, which needs an exit in each target's lane.
function deriveExitKeys(puzzle) {
  if (puzzle.exits.length === 0) return null;
  const [placement] = puzzle.goals[0].placements;
  const targets = puzzle.pieces.filter((piece) => piece.class === placement.class);
  const laneAxis = targets[0].moves_horizontally ? "row" : "column";
  const getLane = (cell) => getCellCoordinates(puzzle, cell)[laneAxis];
  const exitLanes = puzzle.exits.map(({ cell }) => getLane(cell));
  if (!targets.every((piece) => exitLanes.includes(getLane(piece.cells[0])))) return null;
  return { target: targets[0].label, exit: puzzle.exits[0].edge };
}

function deriveGoalKeys(puzzle) {
  const goals = puzzle.goals.map((goal) => formatGoal(puzzle, goal));
  return { goal: goals.length === 1 ? goals[0] : goals };
}

function deriveAxisKeys(puzzle) {
  const pieces = puzzle.pieces.filter(
    ({ cells }) => puzzle.kind === "sliding" || cells.length === 1,
  );
  const listLabels = (isListed) => pieces.filter(isListed).map((piece) => piece.label);
  return {
    horizontal: listLabels((piece) => !piece.moves_vertically),
    vertical: listLabels((piece) => !piece.moves_horizontally),
  };
}

// Returns the keys that make exactly the pieces of each class identical. Those of the checked text
// are kept even if they have no effect, because they can get one by the next edit.
function deriveClassKeys(puzzle, namedClasses) {
  const formatRules = ({ cells, moves_horizontally, moves_vertically, closed_cells, stops }) => {
    const coordinates = cells.map((cell) => getCellCoordinates(puzzle, cell));
    const shape = coordinates.map((cell) => subtractCoordinates(cell, coordinates[0]));
    return JSON.stringify([shape, moves_horizontally, moves_vertically, closed_cells, stops]);
  };
  const representatives = [...new Map(puzzle.pieces.map((piece) => [piece.class, piece])).values()];
  const rules = representatives.filter((piece) => !namedClasses.has(piece.class)).map(formatRules);
  const distinct = puzzle.native?.distinct || new Set(rules).size < rules.length;
  const interchangeable = representatives
    .filter((piece) => distinct || namedClasses.has(piece.class))
    .map((piece) => listClassLabels(puzzle, piece.class))
    .filter((labels) => labels.length > 1);
  const isListed = (labels) => interchangeable.some((listed) => listed.includes(labels[0]));
  const statedLists = (puzzle.native?.interchangeable ?? []).filter((labels) => !isListed(labels));
  return { distinct, interchangeable: [...interchangeable, ...statedLists] };
}

// A grid cannot show a gate under a piece, so masks close that cell to the other pieces.
function deriveMasks(puzzle, namedClasses) {
  const coveredCells = new Set(puzzle.pieces.flatMap((piece) => piece.cells));
  const visibleGates = new Set(puzzle.gates.filter((cell) => !coveredCells.has(cell)));
  const needsMask = (piece) =>
    piece.closed_cells.some((cell) => namedClasses.has(piece.class) || !visibleGates.has(cell));
  const formatMask = (piece) =>
    formatLayers(puzzle, [
      ["+", listAllCells(puzzle)],
      ["#", puzzle.walls],
      [".", piece.closed_cells],
    ]);
  return Object.fromEntries(
    puzzle.pieces.filter(needsMask).map((piece) => [piece.label, formatMask(piece)]),
  );
}

function deriveRuleKeys(puzzle) {
  const { right_thin_walls: rightWalls, bottom_thin_walls: bottomWalls } = puzzle;
  const formatMarks = (...layers) => formatLayers(puzzle, [[".", puzzle.walls], ...layers]);
  const corners = rightWalls.filter((cell) => bottomWalls.includes(cell));
  const stoppingPieces = puzzle.pieces.filter((piece) => piece.stops);
  return {
    carry: puzzle.carry,
    thin_walls:
      rightWalls.length + bottomWalls.length > 0 &&
      formatMarks(["R", rightWalls], ["D", bottomWalls], ["+", corners]),
    stops: Object.fromEntries(
      stoppingPieces.map((piece) => [piece.label, formatMarks(["+", piece.stops])]),
    ),
  };
}

// Returns a native JSON object that the node resolves to `puzzle`.
export function deriveNativePuzzle(puzzle) {
  const placements = puzzle.goals.flatMap((goal) => goal.placements);
  const namedClasses = new Set(placements.map((placement) => placement.class));
  const pieceLayers = puzzle.pieces.map((piece) => [piece.label, piece.cells]);
  const native = {
    name: puzzle.name,
    kind: puzzle.kind,
    metric: puzzle.metric,
    start: formatLayers(puzzle, [["-", puzzle.gates], ...pieceLayers]),
    ...(deriveExitKeys(puzzle) ?? deriveGoalKeys(puzzle)),
    ...deriveAxisKeys(puzzle),
    ...deriveClassKeys(puzzle, namedClasses),
    allowed: deriveMasks(puzzle, namedClasses),
    ...deriveRuleKeys(puzzle),
  };
  const isSet = ([, value]) => (typeof value === "object" ? Object.keys(value).length > 0 : value);
  return Object.fromEntries(Object.entries(native).filter(isSet));
}

function formatTomlValue(value) {
  if (Array.isArray(value)) return `[${value.map(formatTomlValue).join(", ")}]`;
  const isGrid = /^[\w #.+\n-]+\n$/.test(value);
  return isGrid ? `"""\n${value}"""` : JSON.stringify(value).replaceAll("\x7f", "\\u007f");
}

// Returns the text of a native JSON object's TOML file.
export function formatToml({ allowed = {}, stops = {}, ...keys }) {
  const masks = Object.entries({ allowed, stops }).flatMap(([key, table]) =>
    Object.entries(table).map(([label, mask]) => [`${key}.${label}`, mask]),
  );
  return [...Object.entries(keys), ...masks]
    .map(([key, value]) => `${key} = ${formatTomlValue(value)}\n`)
    .join("");
}

export const formatPuzzle = (puzzle) => formatToml(deriveNativePuzzle(puzzle));

export const downloadPuzzle = (puzzle) => downloadText(puzzle.name, ".toml", formatPuzzle(puzzle));
