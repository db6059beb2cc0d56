// The dialog in which a puzzle is played by hand, with the pointer or the keyboard.

import { getElement, handleClicks } from "../common/dom.js";
import { formatQuantity } from "../common/format.js";
import { Board } from "./board.js";
import {
  ARROW_KEY_DIRECTIONS,
  Position,
  listDirectionsToward,
  replaceStart,
  subtractCoordinates,
} from "./position.js";

const OPPOSITE_DIRECTIONS = { U: "D", D: "U", L: "R", R: "L" };
const STEP_DURATION_MS = 70;

// {puzzle, board, position, moves, optimalMoves, editPuzzle}; a move is {piece, path}.
let game = null;

// Extends the last move where the metric counts both steps as one. A step back cancels the last.
function recordStep(piece, direction) {
  const { moves, puzzle } = game;
  const path = moves.at(-1)?.piece === piece ? moves.at(-1).path : [];
  const isStraight = path.at(-1) === direction;
  if (path.at(-1) === OPPOSITE_DIRECTIONS[direction]) {
    path.pop();
    if (path.length === 0) moves.pop();
  } else if (
    puzzle.metric === "piece" ? path.length > 0 : puzzle.metric === "slide" && isStraight
  ) {
    path.push(direction);
  } else {
    moves.push({ piece, path: [direction] });
  }
}

function showGameStatus() {
  const { board, position, moves, optimalMoves } = game;
  const goalIndex = position.findGoalIndex();
  const isSolved = goalIndex >= 0;
  if (isSolved) board.showGoal(goalIndex);
  const optimum = Number.isInteger(optimalMoves) ? ` The optimum is ${optimalMoves}.` : "";
  const status = getElement("play-status");
  status.textContent = `${isSolved ? "Solved in " : ""}${formatQuantity(moves.length, "move")}.${optimum}`;
  status.classList.toggle("solved", isSolved);
  for (const id of ["undo-move", "restart-game"]) getElement(id).disabled = moves.length === 0;
}

// Returns false, and changes nothing, if the step is illegal.
function playStep(piece, direction) {
  const { board, position } = game;
  if (!position.isLegalStep(piece, direction)) return false;
  const offsets = [position.getOffset(piece), position.stepPiece(piece, direction)];
  board.movePiece(piece, offsets, STEP_DURATION_MS);
  recordStep(piece, direction);
  showGameStatus();
  return true;
}

function undoMove() {
  const { piece, path } = game.moves.at(-1);
  for (const direction of path.toReversed()) playStep(piece, OPPOSITE_DIRECTIONS[direction]);
}

// Moves `piece` toward a fractional offset from its start, until it arrives or is blocked.
function dragPiece(piece, { row, column }) {
  const destination = { row: Math.round(row), column: Math.round(column) };
  let hasMoved = true;
  while (hasMoved) {
    const directions = listDirectionsToward(game.position.getOffset(piece), destination);
    hasMoved = directions.some((direction) => playStep(piece, direction));
  }
}

function bindPieceControls(element, piece) {
  const { board, position } = game;
  let dragOrigin = null; // Where the pointer would be with the piece at its start.
  Object.assign(element, { tabIndex: 0, role: "button", ariaLabel: `Piece ${piece}` });
  element.addEventListener("pointerdown", (event) => {
    dragOrigin = subtractCoordinates(board.locatePointer(event), position.getOffset(piece));
    element.setPointerCapture(event.pointerId);
  });
  element.addEventListener("pointermove", (event) => {
    if (!element.hasPointerCapture(event.pointerId)) return;
    dragPiece(piece, subtractCoordinates(board.locatePointer(event), dragOrigin));
  });
  // Browsers ignore touch-action inside an SVG. A swipe beside the pieces still scrolls.
  element.addEventListener("touchstart", (event) => event.preventDefault(), { passive: false });
  element.addEventListener("keydown", (event) => {
    if (!(event.key in ARROW_KEY_DIRECTIONS)) return;
    event.preventDefault();
    playStep(piece, ARROW_KEY_DIRECTIONS[event.key]);
  });
}

// `editPuzzle(puzzle)` is called if the user takes the position as a new start.
export function openGame(puzzle, { optimalMoves, editPuzzle }) {
  const board = new Board(puzzle, "Board");
  game = { puzzle, board, position: new Position(puzzle), moves: [], optimalMoves, editPuzzle };
  board.pieceElements.forEach(bindPieceControls);
  getElement("play-heading").textContent = puzzle.name;
  getElement("play-board").replaceChildren(board.element);
  showGameStatus();
  getElement("play-dialog").showModal();
}

handleClicks("undo-move", undoMove);
handleClicks("restart-game", () => openGame(game.puzzle, game));
handleClicks("close-game", () => getElement("play-dialog").close());
handleClicks("edit-position", () => {
  getElement("play-dialog").close();
  game.editPuzzle(replaceStart(game.puzzle, game.position.listAnchors()));
});
