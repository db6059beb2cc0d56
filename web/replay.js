// The animated replay of a solution, with its step controls.

import { Board } from "./board.js";
import { createElement, getElement } from "./dom.js";

const DIRECTIONS = { U: [-1, 0], D: [1, 0], L: [0, -1], R: [0, 1] };
const ORIGIN = { row: 0, column: 0 };
const PAUSE_BETWEEN_MOVES_MS = 120;

let board = null;
let moves = []; // Each is {piece, offsets, caption}; offsets are those of Board.movePiece.
let playedCount = 0;
let playTimer = null;

function traceMoves(solution, captions) {
  const pieceOffsets = new Map();
  return solution.map(({ piece, path }, index) => {
    const offsets = [pieceOffsets.get(piece) ?? ORIGIN];
    for (const letter of path) {
      const { row, column } = offsets.at(-1);
      offsets.push({ row: row + DIRECTIONS[letter][0], column: column + DIRECTIONS[letter][1] });
    }
    pieceOffsets.set(piece, offsets.at(-1));
    return { piece, offsets, caption: captions[index] };
  });
}

const getDurationMs = (move) => 120 + 110 * Math.min(move.offsets.length - 1, 8);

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
  list.scrollTop = item ? item.offsetTop - (list.clientHeight - item.offsetHeight) / 2 : 0;
}

// Shows the position after `count` moves. A change by one move is animated.
function showPosition(count) {
  if (count < 0 || count > moves.length) return;
  if (Math.abs(count - playedCount) === 1) {
    const move = moves[Math.min(count, playedCount)];
    const offsets = count > playedCount ? move.offsets : move.offsets.toReversed();
    board.movePiece(move.piece, offsets, getDurationMs(move));
  } else {
    const pieceOffsets = new Map(moves.map((move) => [move.piece, ORIGIN]));
    for (const move of moves.slice(0, count)) pieceOffsets.set(move.piece, move.offsets.at(-1));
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
  const delayMs = getDurationMs(moves[playedCount - 1]) + PAUSE_BETWEEN_MOVES_MS;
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

// Shows the start of `puzzle`. `captions` has one string per move of `solution`.
export function loadReplay(puzzle, solution = [], captions = []) {
  pauseReplay();
  board = new Board(puzzle, "Board");
  moves = traceMoves(solution, captions);
  playedCount = 0;
  getElement("replay-board").replaceChildren(board.element);
  getElement("replay-heading").textContent = moves.length > 0 ? "Optimal solution" : "Start";
  getElement("replay-controls").hidden = moves.length === 0;
  getElement("move-slider").max = moves.length;
  getElement("move-list").replaceChildren();
  moves.forEach((move, index) => {
    // The slider is the keyboard's way to a move, so these are not tab stops.
    const button = createElement("button", { type: "button", tabindex: -1 }, move.caption);
    button.addEventListener("click", () => seekPosition(index + 1));
    getElement("move-list").append(createElement("li", {}, button));
  });
  updateControls();
}

getElement("first-move").addEventListener("click", () => seekPosition(0));
getElement("previous-move").addEventListener("click", () => seekPosition(playedCount - 1));
getElement("next-move").addEventListener("click", () => seekPosition(playedCount + 1));
getElement("last-move").addEventListener("click", () => seekPosition(moves.length));
getElement("move-slider").addEventListener("input", (event) =>
  seekPosition(event.target.valueAsNumber),
);
getElement("play-moves").addEventListener("click", () =>
  playTimer === null ? startReplay() : pauseReplay(),
);
