// Draws a resolved puzzle (ResolvedPuzzle in docs/openapi.yaml) as SVG.

import { createSvgElement } from "./dom.js";

const CELL_SIZE = 40;
const PIECE_INSET = 6;
export const COLOR_COUNT = 8;

function getCellOrigin(puzzle, cell) {
  const x = (cell % puzzle.column_count) * CELL_SIZE;
  return { x, y: Math.floor(cell / puzzle.column_count) * CELL_SIZE };
}

// Returns path data that covers `cells`: an inset rectangle per 1x1, 1x2, 2x1 and 2x2 block.
function traceCells(puzzle, cells) {
  const members = new Set(cells);
  let path = "";
  for (const cell of cells) {
    const { x, y } = getCellOrigin(puzzle, cell);
    const isLastColumn = (cell + 1) % puzzle.column_count === 0;
    for (const height of [1, 2]) {
      for (const width of isLastColumn ? [1] : [1, 2]) {
        const bottomLeft = cell + (height - 1) * puzzle.column_count;
        const corners = [cell + width - 1, bottomLeft, bottomLeft + width - 1];
        if (!corners.every((corner) => members.has(corner))) continue;
        const [dx, dy] = [width, height].map((length) => length * CELL_SIZE - 2 * PIECE_INSET);
        path += `M${x + PIECE_INSET} ${y + PIECE_INSET}h${dx}v${dy}h${-dx}z`;
      }
    }
  }
  return path;
}

function createLabel(puzzle, cell, text, className) {
  const { x, y } = getCellOrigin(puzzle, cell);
  const center = { x: x + CELL_SIZE / 2, y: y + CELL_SIZE / 2 };
  const fontSize = text.length <= 2 ? 15 : 10;
  return createSvgElement("text", { ...center, class: className, "font-size": fontSize }, text);
}

// Returns arrowheads for a piece that is restricted to an axis that its shape does not imply.
function createAxisMarks(puzzle, piece) {
  const isImplied = puzzle.kind === "parking" && piece.cells.length > 1;
  if (isImplied || piece.moves_horizontally === piece.moves_vertically) return [];
  const { x, y } = getCellOrigin(puzzle, piece.cells[0]);
  const angle = piece.moves_horizontally ? 0 : 90;
  const transform = `translate(${x + CELL_SIZE / 2} ${y + CELL_SIZE / 2}) rotate(${angle})`;
  return [
    createSvgElement("path", { d: "M-12 -3l-3 3l3 3M12 -3l3 3l-3 3", transform, class: "axis" }),
  ];
}

function createTerrain(puzzle) {
  return Array.from({ length: puzzle.row_count * puzzle.column_count }, (_, cell) => {
    const isWall = puzzle.walls.includes(cell);
    const terrain = isWall ? "wall" : puzzle.gates.includes(cell) ? "gate" : "floor";
    const size = { width: CELL_SIZE, height: CELL_SIZE };
    return createSvgElement("rect", { ...getCellOrigin(puzzle, cell), ...size, class: terrain });
  });
}

// Returns a dashed line along the boundary of `cells`.
function createGoalOutline(puzzle, cells) {
  const edges = new Set();
  for (const cell of cells) {
    const { x, y } = getCellOrigin(puzzle, cell);
    const [right, bottom] = [x + CELL_SIZE, y + CELL_SIZE];
    const cellEdges = [
      `M${x} ${y}H${right}`,
      `M${x} ${bottom}H${right}`,
      `M${x} ${y}V${bottom}`,
      `M${right} ${y}V${bottom}`,
    ];
    // An edge that two cells share is interior.
    for (const edge of cellEdges) if (!edges.delete(edge)) edges.add(edge);
  }
  return createSvgElement("path", { d: [...edges].join(""), class: "goal" });
}

// True if `goal` places most classes, as in a tile puzzle, where outlines would cover the board.
function isDenseGoal(puzzle, goal) {
  const classCount = new Set(puzzle.pieces.map((piece) => piece.class)).size;
  return goal.placements.length > Math.max(1, classCount / 2);
}

// Returns a small label in the corner of the cell where each piece of `goal` belongs.
function createGoalLabels(puzzle, goal) {
  return goal.placements.flatMap((placement) => {
    const { label } = puzzle.pieces.find((piece) => piece.class === placement.class);
    return placement.alternatives.map((cells) => {
      const { x, y } = getCellOrigin(puzzle, cells[0]);
      return createSvgElement("text", { x: x + 9, y: y + 8, class: "goal-label" }, label);
    });
  });
}

export class Board {
  #pieceElements = new Map();

  constructor(puzzle, description) {
    const labeledGoal = puzzle.goals.find((goal) => goal.placements.length > 1);
    const placements = puzzle.goals
      .filter((goal) => !isDenseGoal(puzzle, goal))
      .flatMap((goal) => goal.placements);
    for (const piece of puzzle.pieces) {
      const isTarget = placements.some((placement) => placement.class === piece.class);
      const color = isTarget ? "target" : `color-${piece.class % COLOR_COUNT}`;
      const attributes = { class: `piece ${color}`, "data-label": piece.label };
      const element = createSvgElement("g", attributes, [
        createSvgElement("path", { d: traceCells(puzzle, piece.cells) }),
        createLabel(puzzle, piece.cells[0], piece.label, "label"),
        ...createAxisMarks(puzzle, piece),
      ]);
      this.#pieceElements.set(piece.label, element);
    }
    const [width, height] = [puzzle.column_count * CELL_SIZE, puzzle.row_count * CELL_SIZE];
    const attributes = {
      class: "board",
      viewBox: `-4 -4 ${width + 8} ${height + 8}`,
      role: "img",
      "aria-label": `${description}: ${puzzle.row_count} rows, ${puzzle.column_count} columns`,
    };
    const frame = { x: -4, y: -4, width: width + 8, height: height + 8, rx: 7, class: "frame" };
    const emptyCells = puzzle.goals.flatMap((goal) => goal.empty_cells);
    this.element = createSvgElement("svg", attributes, [
      createSvgElement("rect", frame),
      ...createTerrain(puzzle),
      ...emptyCells.map((cell) => createLabel(puzzle, cell, "×", "must-be-empty")),
      ...this.#pieceElements.values(),
      ...placements
        .flatMap((placement) => placement.alternatives)
        .map((cells) => createGoalOutline(puzzle, cells)),
      ...(labeledGoal ? createGoalLabels(puzzle, labeledGoal) : []),
    ]);
  }

  // Moves a piece through `offsets`, each a {row, column} relative to its start.
  movePiece(label, offsets, durationMs = 0) {
    const element = this.#pieceElements.get(label);
    const transforms = offsets.map(
      ({ row, column }) => `translate(${column * CELL_SIZE}px, ${row * CELL_SIZE}px)`,
    );
    for (const animation of element.getAnimations()) animation.cancel();
    element.style.transform = transforms.at(-1);
    if (durationMs > 0 && !matchMedia("(prefers-reduced-motion)").matches) {
      element.animate({ transform: transforms }, { duration: durationMs, easing: "ease-in-out" });
    }
  }
}
