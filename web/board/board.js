// Draws a resolved puzzle (ResolvedPuzzle in docs/openapi.yaml) as SVG.

import { createElement, createSvgElement, updateOptions } from "../common/dom.js";
import { getCellCoordinates, listClassLabels } from "./position.js";

const CELL_SIZE = 40;
const PIECE_INSET = 6;
const FRAME_WIDTH = 4;
const BOARD_MARGIN = 14; // Holds the frame and the exits.
const EDGE_ANGLES = { right: 0, bottom: 90, left: 180, top: 270 };
// On the screen. A board whose cells would be smaller than the minimum scrolls instead.
const MIN_CELL_PIXELS = 24;
const MAX_CELL_PIXELS = 64;
const PREFERRED_BOARD_PIXELS = 310;

function getCellOrigin(puzzle, cell) {
  const { row, column } = getCellCoordinates(puzzle, cell);
  return { x: column * CELL_SIZE, y: row * CELL_SIZE };
}

// Returns a transform whose origin is the center of `cell`, rotated by `angle` degrees.
function formatCellTransform(puzzle, cell, angle) {
  const { x, y } = getCellOrigin(puzzle, cell);
  return `translate(${x + CELL_SIZE / 2} ${y + CELL_SIZE / 2}) rotate(${angle})`;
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
  const fontSize = text.length <= 2 ? 19 : 14;
  return createSvgElement("text", { ...center, class: className, "font-size": fontSize }, text);
}

// Returns arrowheads for a piece that is restricted to an axis that its shape does not imply.
function createAxisMarks(puzzle, piece) {
  const isImplied = puzzle.kind === "parking" && piece.cells.length > 1;
  if (isImplied || piece.moves_horizontally === piece.moves_vertically) return [];
  const transform = formatCellTransform(puzzle, piece.cells[0], piece.moves_horizontally ? 0 : 90);
  return [
    createSvgElement("path", { d: "M-12 -3l-3 3l3 3M12 -3l3 3l-3 3", transform, class: "axis" }),
  ];
}

// Includes the cells that masks make gates: open only to pieces that a goal names. A start has that
// form if a piece covers a gate.
function listGateCells(puzzle) {
  const placements = puzzle.goals.flatMap((goal) => goal.placements);
  const isNamed = (piece) => placements.some((placement) => placement.class === piece.class);
  const unnamedPieces = puzzle.pieces.filter((piece) => !isNamed(piece));
  const isMaskedGate = (cell) => {
    const isClosed = (piece) => piece.closed_cells.includes(cell);
    return unnamedPieces.every(isClosed) && !puzzle.pieces.every(isClosed);
  };
  return [...puzzle.gates, ...(unnamedPieces[0]?.closed_cells.filter(isMaskedGate) ?? [])];
}

function createTerrain(puzzle) {
  const gates = listGateCells(puzzle);
  return Array.from({ length: puzzle.row_count * puzzle.column_count }, (_, cell) => {
    const isWall = puzzle.walls.includes(cell);
    const terrain = isWall ? "wall" : gates.includes(cell) ? "gate" : "floor";
    const size = { width: CELL_SIZE, height: CELL_SIZE };
    return createSvgElement("rect", { ...getCellOrigin(puzzle, cell), ...size, class: terrain });
  });
}

function createThinWalls(puzzle) {
  const traceEdges = (cells, formatEdge) =>
    cells.map((cell) => formatEdge(getCellOrigin(puzzle, cell)));
  return [
    ...traceEdges(puzzle.right_thin_walls, ({ x, y }) => `M${x + CELL_SIZE} ${y}v${CELL_SIZE}`),
    ...traceEdges(puzzle.bottom_thin_walls, ({ x, y }) => `M${x} ${y + CELL_SIZE}h${CELL_SIZE}`),
  ].map((d) => createSvgElement("path", { d, class: "thin-wall" }));
}

// Returns a dot in the corner of each cell on which a move of `piece` can end.
function createStopMarks(puzzle, piece) {
  return piece.stops.map((cell) => {
    const { x, y } = getCellOrigin(puzzle, cell);
    const center = { cx: x + CELL_SIZE - 9, cy: y + 9 };
    return createSvgElement("circle", { ...center, r: 4, fill: piece.color, class: "stop" });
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

// True if `goal` fills most of the board with single cells, as in a tile puzzle, where outlines
// would cover the board.
function isDenseGoal(puzzle, { placements }) {
  const cellCount = puzzle.row_count * puzzle.column_count - puzzle.walls.length;
  const isTile = (placement) => placement.alternatives[0].length === 1;
  return placements.filter(isTile).length > Math.max(2, cellCount / 2);
}

// Returns a small label in the corner of the cell where each piece of `goal` belongs.
function createGoalLabels(puzzle, goal) {
  return goal.placements.flatMap((placement) => {
    const labels = listClassLabels(puzzle, placement.class);
    const text = labels.slice(0, 2).join("/") + (labels.length > 2 ? "…" : "");
    return placement.alternatives.map((cells) => {
      const { x, y } = getCellOrigin(puzzle, cells[0]);
      return createSvgElement("text", { x: x + 5, y: y + 8, class: "goal-label" }, text);
    });
  });
}

function createGoalMarks(puzzle, goal) {
  const outlinedPlacements = isDenseGoal(puzzle, goal) ? [] : goal.placements;
  return [
    ...outlinedPlacements
      .flatMap((placement) => placement.alternatives)
      .map((cells) => createGoalOutline(puzzle, cells)),
    ...(goal.placements.length > 1 || puzzle.goals.length > 1
      ? createGoalLabels(puzzle, goal)
      : []),
    ...goal.empty_cells.map((cell) => createLabel(puzzle, cell, "×", "must-be-empty")),
  ];
}

function createExit(puzzle, { cell, edge }) {
  const transform = formatCellTransform(puzzle, cell, EDGE_ANGLES[edge]);
  return createSvgElement("g", { class: "exit", transform }, [
    createSvgElement("rect", { x: 19, y: -18, width: FRAME_WIDTH + 1, height: 36, class: "floor" }),
    createSvgElement("path", { d: "M22 -10l11 10l-11 10z" }),
  ]);
}

function createPiece(puzzle, piece) {
  const attributes = { class: "piece", color: piece.color, "data-label": piece.label };
  return createSvgElement("g", attributes, [
    createSvgElement("path", { d: traceCells(puzzle, piece.cells) }),
    createLabel(puzzle, piece.cells[0], piece.label, "label"),
    ...createAxisMarks(puzzle, piece),
  ]);
}

// Returns an <svg> with everything that does not move.
function createEmptyBoard(puzzle, description) {
  const { row_count: rowCount, column_count: columnCount } = puzzle;
  const getBox = (margin) => ({
    x: -margin,
    y: -margin,
    width: columnCount * CELL_SIZE + 2 * margin,
    height: rowCount * CELL_SIZE + 2 * margin,
  });
  const viewBox = getBox(BOARD_MARGIN);
  const attributes = {
    class: columnCount > 16 ? "board wide" : "board",
    viewBox: Object.values(viewBox).join(" "),
    role: "group",
    "aria-label": `${description}: ${rowCount} rows, ${columnCount} columns`,
  };
  const svg = createSvgElement("svg", attributes, [
    createSvgElement("rect", { ...getBox(FRAME_WIDTH), rx: 7, class: "frame" }),
    ...createTerrain(puzzle),
    ...puzzle.exits.map((exit) => createExit(puzzle, exit)),
  ]);
  const formatWidth = (cellPixels) => `${(viewBox.width / CELL_SIZE) * cellPixels}px`;
  svg.style.width = formatWidth(Math.min(PREFERRED_BOARD_PIXELS / rowCount, MAX_CELL_PIXELS));
  svg.style.minWidth = formatWidth(MIN_CELL_PIXELS);
  return svg;
}

// Shows one goal and the stops of one piece at a time, each with a selector.
export class Board {
  pieceElements; // By label. Read-only.
  #puzzle;
  #svg;
  #goalLayer = createSvgElement("g", { class: "goal-layer" });
  #goalSelect = createElement("select", { "aria-label": "Goal to show" });
  #stopLayer = createSvgElement("g", { class: "stop-layer" });
  #stopSelect = createElement("select", { "aria-label": "Stops to show" });

  constructor(puzzle, description) {
    this.#puzzle = puzzle;
    this.pieceElements = new Map(
      puzzle.pieces.map((piece) => [piece.label, createPiece(puzzle, piece)]),
    );
    this.#svg = createEmptyBoard(puzzle, description);
    this.#svg.append(...this.pieceElements.values(), ...createThinWalls(puzzle));
    this.#svg.append(this.#goalLayer, this.#stopLayer);
    const goalCount = puzzle.goals.length;
    updateOptions(
      this.#goalSelect,
      puzzle.goals.map((_, index) => [index, `Goal ${index + 1} of ${goalCount}`]),
    );
    this.#goalSelect.hidden = goalCount <= 1;
    this.#goalSelect.addEventListener("change", () =>
      this.showGoal(this.#goalSelect.selectedIndex),
    );
    this.element = createElement("div", { class: "board-container" }, [
      createElement("div", { class: "scroll" }, this.#svg),
      this.#goalSelect,
    ]);
    if (goalCount > 0) this.showGoal(0);
    this.#addStopSelector(puzzle.pieces.filter((piece) => piece.stops).map((piece) => piece.label));
  }

  #addStopSelector(labels) {
    if (labels.length === 0) return;
    updateOptions(
      this.#stopSelect,
      labels.map((label) => [label, `Stops of ${label}`]),
    );
    this.#stopSelect.addEventListener("change", () => this.showStops(this.#stopSelect.value));
    this.element.append(this.#stopSelect);
    this.showStops(labels[0]);
  }

  // Does nothing for a piece that stops anywhere.
  showStops(label) {
    const piece = this.#puzzle.pieces.find((candidate) => candidate.label === label);
    if (!piece.stops) return;
    this.#stopSelect.value = label;
    this.#stopLayer.replaceChildren(...createStopMarks(this.#puzzle, piece));
  }

  showGoal(goalIndex) {
    this.#goalSelect.selectedIndex = goalIndex;
    this.#goalLayer.replaceChildren(
      ...createGoalMarks(this.#puzzle, this.#puzzle.goals[goalIndex]),
    );
  }

  // Returns the fractional {row, column} of a pointer event.
  locatePointer({ clientX, clientY }) {
    const point = new DOMPoint(clientX, clientY).matrixTransform(
      this.#svg.getScreenCTM().inverse(),
    );
    return { row: point.y / CELL_SIZE, column: point.x / CELL_SIZE };
  }

  // Moves a piece through `offsets`, each a {row, column} relative to its start.
  movePiece(label, offsets, durationMs = 0) {
    const element = this.pieceElements.get(label);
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
