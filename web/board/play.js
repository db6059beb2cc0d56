// The dialog in which a puzzle is played by hand, with the pointer or the keyboard.

import { createElement, getElement, handleClicks } from "../common/dom.js";
import { formatQuantity } from "../common/format.js";
import { Board } from "./board.js";
import { Game } from "./game.js";
import {
  ARROW_KEY_DIRECTIONS,
  listDirectionsToward,
  replaceStart,
  subtractCoordinates,
} from "./position.js";

const STEP_DURATION_MS = 70;

let dialog = null; // {puzzle, board, game, optimalMoves, editPuzzle}

function createCarryControl(label) {
  const checkbox = createElement("input", { type: "checkbox", value: label });
  checkbox.checked = dialog.game.carriedLabels.has(label);
  return createElement("label", {}, [checkbox, ` Carry ${label}`]);
}

function showGameStatus() {
  const { board, game, optimalMoves } = dialog;
  const passingLabel = game.findPassingPiece();
  const goalIndex = passingLabel ? -1 : game.position.findGoalIndex();
  const isSolved = goalIndex >= 0;
  if (isSolved) board.showGoal(goalIndex);
  if (passingLabel) board.showStops(passingLabel);
  const status = getElement("play-status");
  status.textContent = [
    `${isSolved ? "Solved in " : ""}${formatQuantity(game.moves.length, "move")}.`,
    passingLabel && `Piece ${passingLabel} must go on to one of its stops.`,
    Number.isInteger(optimalMoves) && `The optimum is ${optimalMoves}.`,
  ]
    .filter(Boolean)
    .join(" ");
  status.classList.toggle("solved", isSolved);
  for (const id of ["undo-move", "restart-game"]) getElement(id).disabled = game.moves.length === 0;
  getElement("edit-position").disabled = Boolean(passingLabel);
  getElement("carried-pieces").replaceChildren(
    ...game.listCarriablePieces().map(createCarryControl),
  );
}

function animateStep(label, offsets) {
  dialog.board.movePiece(label, offsets, STEP_DURATION_MS);
}

// Returns false, and changes nothing, if the step is illegal.
function playStep(piece, direction) {
  const isLegal = dialog.game.playStep(piece, direction);
  if (isLegal) showGameStatus();
  return isLegal;
}

// Moves `piece` toward a fractional offset from its start, until it arrives or is blocked.
function dragPiece(piece, { row, column }) {
  const destination = { row: Math.round(row), column: Math.round(column) };
  let hasMoved = true;
  while (hasMoved) {
    const directions = listDirectionsToward(dialog.game.position.getOffset(piece), destination);
    hasMoved = directions.some((direction) => playStep(piece, direction));
  }
}

function bindPieceControls(element, piece) {
  const { board, game } = dialog;
  let dragOrigin = null; // Where the pointer would be with the piece at its start.
  Object.assign(element, { tabIndex: 0, role: "button", ariaLabel: `Piece ${piece}` });
  for (const type of ["focus", "pointerdown"]) {
    element.addEventListener(type, () => {
      game.selectPiece(piece);
      board.showStops(piece);
      showGameStatus();
    });
  }
  element.addEventListener("pointerdown", (event) => {
    dragOrigin = subtractCoordinates(board.locatePointer(event), game.position.getOffset(piece));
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

// `editPuzzle(puzzle)` is called if the user takes the position as a new start. The game goes on
// if it returns or resolves to false.
export function openGame(puzzle, { optimalMoves, editPuzzle }) {
  const board = new Board(puzzle, "Board");
  dialog = { puzzle, board, game: new Game(puzzle, animateStep), optimalMoves, editPuzzle };
  board.pieceElements.forEach(bindPieceControls);
  getElement("play-heading").textContent = puzzle.name;
  getElement("play-board").replaceChildren(board.element);
  showGameStatus();
  getElement("play-dialog").showModal();
}

handleClicks("undo-move", () => {
  dialog.game.undoMove();
  showGameStatus();
});
handleClicks("restart-game", () => openGame(dialog.puzzle, dialog));
handleClicks("close-game", () => getElement("play-dialog").close());
handleClicks("edit-position", async () => {
  const puzzle = replaceStart(dialog.puzzle, dialog.game.position.listAnchors());
  if (await dialog.editPuzzle(puzzle)) getElement("play-dialog").close();
});
getElement("carried-pieces").addEventListener("change", ({ target: { value, checked } }) =>
  checked ? dialog.game.carriedLabels.add(value) : dialog.game.carriedLabels.delete(value),
);
