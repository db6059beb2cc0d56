// The rules of a resolved puzzle (ResolvedPuzzle in docs/openapi.yaml): legal steps, groups and goals.

export const ORIGIN = { row: 0, column: 0 };
export const DIRECTION_STEPS = {
  U: { row: -1, column: 0 },
  D: { row: 1, column: 0 },
  L: { row: 0, column: -1 },
  R: { row: 0, column: 1 },
};
export const OPPOSITE_DIRECTIONS = { U: "D", D: "U", L: "R", R: "L" };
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

  // Whether the pieces `labels` can move by one cell together. Stops do not restrict a step.
  isLegalStep(labels, direction) {
    const { pieces, walls } = this.#puzzle;
    const members = labels.map((label) => this.#getPiece(label));
    const otherCells = pieces.flatMap((piece) =>
      members.includes(piece) ? [] : this.#getCells(piece),
    );
    const isHorizontal = DIRECTION_STEPS[direction].row === 0;
    return members.every((piece) => {
      if (!(isHorizontal ? piece.moves_horizontally : piece.moves_vertically)) return false;
      const blockedCells = new Set([null, ...walls, ...piece.closed_cells, ...otherCells]);
      const cells = this.#getCells(piece);
      const newCells = cells.map((cell) => this.#findNeighbor(cell, direction));
      const isSpanned = (cell, side) =>
        this.#hasThinWall(cell, side) && newCells.includes(this.#findNeighbor(cell, side));
      return (
        !cells.some((cell) => this.#hasThinWall(cell, direction)) &&
        !newCells.some(
          (cell) => blockedCells.has(cell) || isSpanned(cell, "R") || isSpanned(cell, "D"),
        )
      );
    });
  }

  isOnStop(label) {
    const piece = this.#getPiece(label);
    return piece.stops?.includes(this.#getCells(piece)[0]) ?? true;
  }

  // Returns the labels of the pieces that `label` can carry: those wholly between its cells.
  listPocketPieces(label) {
    if (!this.#puzzle.carry) return [];
    const carrierCells = new Set(this.#getCells(this.#getPiece(label)));
    const facesCarrier = (cell, direction) =>
      cell !== null &&
      (carrierCells.has(cell) || facesCarrier(this.#findNeighbor(cell, direction), direction));
    const isInPocket = (cell) =>
      ["LR", "UD"].some((axis) => [...axis].every((direction) => facesCarrier(cell, direction)));
    return this.#puzzle.pieces
      .filter((piece) => piece.label !== label && this.#getCells(piece).every(isInPocket))
      .map((piece) => piece.label);
  }

  // Returns the labels that `label` pushes, itself first, or null if none could push them all back.
  findPushedGroup(label, direction) {
    const cellLabels = new Map(
      this.#puzzle.pieces.flatMap((piece) =>
        this.#getCells(piece).map((cell) => [cell, piece.label]),
      ),
    );
    const collectPushed = (pusher, pushDirection) => {
      const labels = new Set([pusher]);
      for (const member of labels) {
        for (const cell of this.#getCells(this.#getPiece(member))) {
          labels.add(cellLabels.get(this.#findNeighbor(cell, pushDirection)) ?? member);
        }
      }
      return labels;
    };
    const group = [...collectPushed(label, direction)];
    const pushesBack = (member) => {
      const labels = collectPushed(member, OPPOSITE_DIRECTIONS[direction]);
      return group.every((other) => labels.has(other));
    };
    return group.some(pushesBack) ? group : null;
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

  #getPiece(label) {
    return this.#puzzle.pieces.find((piece) => piece.label === label);
  }

  // Returns null at the board's border.
  #findNeighbor(cell, direction) {
    const { row_count: rowCount, column_count: columnCount } = this.#puzzle;
    const coordinates = getCellCoordinates(this.#puzzle, cell);
    const { row, column } = addCoordinates(coordinates, DIRECTION_STEPS[direction]);
    const isOnBoard = row >= 0 && row < rowCount && column >= 0 && column < columnCount;
    return isOnBoard ? row * columnCount + column : null;
  }

  #hasThinWall(cell, direction) {
    const { right_thin_walls: rightWalls, bottom_thin_walls: bottomWalls } = this.#puzzle;
    const firstCell = "RD".includes(direction) ? cell : this.#findNeighbor(cell, direction);
    return ("LR".includes(direction) ? rightWalls : bottomWalls).includes(firstCell);
  }

  #getCells(piece) {
    const { row, column } = this.getOffset(piece.label);
    return piece.cells.map((cell) => cell + row * this.#puzzle.column_count + column);
  }
}
