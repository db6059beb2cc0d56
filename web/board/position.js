// The rules of a resolved puzzle (ResolvedPuzzle in docs/openapi.yaml): legal steps and goals.

export const ORIGIN = { row: 0, column: 0 };
export const DIRECTION_STEPS = {
  U: { row: -1, column: 0 },
  D: { row: 1, column: 0 },
  L: { row: 0, column: -1 },
  R: { row: 0, column: 1 },
};
export const ARROW_KEY_DIRECTIONS = {
  ArrowUp: "U",
  ArrowDown: "D",
  ArrowLeft: "L",
  ArrowRight: "R",
};

export const addCoordinates = (left, right) => ({
  row: left.row + right.row,
  column: left.column + right.column,
});

export const subtractCoordinates = (left, right) => ({
  row: left.row - right.row,
  column: left.column - right.column,
});

// Returns the directions that lead from `source` toward `destination`, the longer axis first.
export function listDirectionsToward(source, destination) {
  const { row, column } = subtractCoordinates(destination, source);
  const directions = [row && (row > 0 ? "D" : "U"), column && (column > 0 ? "R" : "L")];
  if (Math.abs(column) > Math.abs(row)) directions.reverse();
  return directions.filter(Boolean);
}

export const getCellCoordinates = (puzzle, cell) => ({
  row: Math.floor(cell / puzzle.column_count),
  column: cell % puzzle.column_count,
});

export const listClassLabels = (puzzle, classIndex) =>
  puzzle.pieces.filter((piece) => piece.class === classIndex).map((piece) => piece.label);

// Returns `puzzle` with another start. `anchors` has the first cell of each of its pieces.
export function replaceStart(puzzle, anchors) {
  const pieces = puzzle.pieces.map((piece, index) => {
    const shift = anchors[index] - piece.cells[0];
    return { ...piece, cells: piece.cells.map((cell) => cell + shift) };
  });
  return { ...puzzle, pieces };
}

// A mutable position, initially the start. Pieces are named by their labels.
export class Position {
  #puzzle;
  #offsets = new Map();

  constructor(puzzle) {
    this.#puzzle = puzzle;
  }

  // Returns the piece's {row, column} relative to its start.
  getOffset(label) {
    return this.#offsets.get(label) ?? ORIGIN;
  }

  // Moves the piece by one cell, legal or not, and returns its new offset.
  stepPiece(label, direction) {
    this.#offsets.set(label, addCoordinates(this.getOffset(label), DIRECTION_STEPS[direction]));
    return this.getOffset(label);
  }

  isLegalStep(label, direction) {
    const { pieces, walls, row_count: rowCount, column_count: columnCount } = this.#puzzle;
    const piece = pieces.find((candidate) => candidate.label === label);
    const step = DIRECTION_STEPS[direction];
    if (!(step.row === 0 ? piece.moves_horizontally : piece.moves_vertically)) return false;
    const otherCells = pieces.flatMap((other) => (other === piece ? [] : this.#getCells(other)));
    const blockedCells = new Set([...walls, ...piece.closed_cells, ...otherCells]);
    return this.#getCells(piece).every((cell) => {
      const { row, column } = addCoordinates(getCellCoordinates(this.#puzzle, cell), step);
      const isOnBoard = row >= 0 && row < rowCount && column >= 0 && column < columnCount;
      return isOnBoard && !blockedCells.has(row * columnCount + column);
    });
  }

  // Returns the index of the first goal that holds, or -1.
  findGoalIndex() {
    const { pieces, goals } = this.#puzzle;
    const coveredCells = new Set(pieces.flatMap((piece) => this.#getCells(piece)));
    const anchorClasses = new Map(pieces.map((piece) => [this.#getCells(piece)[0], piece.class]));
    const isPlaced = (placement) =>
      placement.alternatives.some(([anchor]) => anchorClasses.get(anchor) === placement.class);
    return goals.findIndex(
      (goal) =>
        goal.placements.every(isPlaced) && !goal.empty_cells.some((cell) => coveredCells.has(cell)),
    );
  }

  listAnchors() {
    return this.#puzzle.pieces.map((piece) => this.#getCells(piece)[0]);
  }

  #getCells(piece) {
    const { row, column } = this.getOffset(piece.label);
    return piece.cells.map((cell) => cell + row * this.#puzzle.column_count + column);
  }
}
