// The animated replay of a solution, with its step controls.

import { createElement, getElement, handleClicks } from "../common/dom.js";
import { Board } from "./board.js";
import { ORIGIN, Position } from "./position.js";

const PAUSE_BETWEEN_MOVES_MS = 120;

let board = null;
let moves = []; // Each is {piece, paths, caption}; paths maps labels to the offsets of Board.movePiece.
let playedCount = 0;
let playTimer = null;

// Plays `solution` on `position`, and returns its moves.
function traceMoves(position, solution, captions) {
  return solution.map(({ piece, with: others = [], path }, index) => {
    const tracePiece = (label) => [
      position.getOffset(label),
      ...[...path].map((direction) => position.stepPiece(label, direction)),
    ];
    const paths = new Map([piece, ...others].map((label) => [label, tracePiece(label)]));
    return { piece, paths, caption: captions[index] };
  });
}

const scaleBySpeed = (milliseconds) => milliseconds / Number(getElement("replay-speed").value);
const getDurationMs = ({ piece, paths }) =>
  scaleBySpeed(120 + 110 * Math.min(paths.get(piece).length - 1, 8));

function updateControls() {
  const status =
    playedCount === 0
      ? `Start, ${moves.length} to go`
      : `Move ${playedCount} of ${moves.length}: ${moves[playedCount - 1].caption}`;
  getElement("replay-status").textContent = status;
  getElement("move-slider").value = playedCount;
  getElement("move-slider").ariaValueText = status;

  const list = getElement("move-list");
  list.querySelector("[aria-current]")?.removeAttribute("aria-current");
  const item = list.children[playedCount - 1];
  item?.setAttribute("aria-current", "step");
  if (list.matches(":hover")) return; // Scrolling would put another move under the pointer.
  list.scrollTop = item ? item.offsetTop - (list.clientHeight - item.offsetHeight) / 2 : 0;
}

// Shows the position after `count` moves. A change by one move is animated.
function showPosition(count) {
  if (count < 0 || count > moves.length) return;
  if (Math.abs(count - playedCount) === 1) {
    const move = moves[Math.min(count, playedCount)];
    for (const [label, offsets] of move.paths) {
      board.movePiece(
        label,
        count > playedCount ? offsets : offsets.toReversed(),
        getDurationMs(move),
      );
    }
    board.showStops(move.piece);
  } else {
    const pieceOffsets = new Map([...board.pieceElements.keys()].map((label) => [label, ORIGIN]));
    for (const move of moves.slice(0, count)) {
      for (const [label, offsets] of move.paths) pieceOffsets.set(label, offsets.at(-1));
    }
    for (const [piece, offset] of pieceOffsets) board.movePiece(piece, [offset]);
  }
  playedCount = count;
  updateControls();
}

export function pauseReplay() {
  clearTimeout(playTimer);
  playTimer = null;
  getElement("play-moves").textContent = "Play";
  getElement("replay-status").ariaLive = "polite";
}

function playNextMove() {
  showPosition(playedCount + 1);
  const delayMs = getDurationMs(moves[playedCount - 1]) + scaleBySpeed(PAUSE_BETWEEN_MOVES_MS);
  playTimer = setTimeout(playedCount < moves.length ? playNextMove : pauseReplay, delayMs);
}

function startReplay() {
  if (playedCount === moves.length) showPosition(0);
  getElement("play-moves").textContent = "Pause";
  getElement("replay-status").ariaLive = "off";
  playNextMove();
}

function seekPosition(count) {
  pauseReplay();
  showPosition(count);
}

// Shows the start of `puzzle`, with the goal that `solution` reaches. `captions` name its moves.
export function loadReplay(puzzle, { solution, captions, heading }) {
  pauseReplay();
  board = new Board(puzzle, "Board");
  const position = new Position(puzzle);
  moves = traceMoves(position, solution, captions);
  const goalIndex = position.findGoalIndex();
  if (goalIndex >= 0) board.showGoal(goalIndex);
  playedCount = 0;
  getElement("replay-board").replaceChildren(board.element);
  getElement("replay-heading").textContent = moves.length > 0 ? heading : "Start";
  getElement("replay-controls").hidden = moves.length === 0;
  getElement("move-slider").max = moves.length;
  getElement("move-list").replaceChildren();
  moves.forEach((move, index) => {
    // The slider is the keyboard's way to a move, so these are not tab stops.
    const content = [createElement("small", {}, `${index + 1}. `), move.caption];
    const button = createElement("button", { type: "button", tabindex: -1 }, content);
    button.addEventListener("click", () => seekPosition(index + 1));
    getElement("move-list").append(createElement("li", {}, button));
  });
  updateControls();
}

handleClicks("first-move", () => seekPosition(0));
handleClicks("previous-move", () => seekPosition(playedCount - 1));
handleClicks("next-move", () => seekPosition(playedCount + 1));
handleClicks("last-move", () => seekPosition(moves.length));
getElement("move-slider").addEventListener("input", (event) =>
  seekPosition(event.target.valueAsNumber),
);
handleClicks("play-moves", () => (playTimer === null ? startReplay() : pauseReplay()));
