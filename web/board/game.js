// A puzzle that is played step by step: joins the steps into the moves of its metric.

import { OPPOSITE_DIRECTIONS, Position } from "./position.js";

const isSameGroup = (left, right) =>
  left.length === right.length && left.every((label) => right.includes(label));

function isLoop(path) {
  const countSteps = (direction) => path.filter((step) => step === direction).length;
  return countSteps("U") === countSteps("D") && countSteps("L") === countSteps("R");
}

export class Game {
  position;
  moves = []; // Each is {group, path}: the labels of its pieces, and its directions.
  carriedLabels = new Set(); // The pieces that the carrier takes along while they are in its pocket.
  #carrier = null;
  #puzzle;
  #onStep;

  // `onStep(label, [oldOffset, newOffset])` is called for each piece that moves.
  constructor(puzzle, onStep) {
    this.#puzzle = puzzle;
    this.#onStep = onStep;
    this.position = new Position(puzzle);
  }

  // A piece that can carry others becomes the carrier, at first of all of them.
  selectPiece(label) {
    const pocketLabels = this.position.listPocketPieces(label);
    if (label === this.#carrier || pocketLabels.length === 0) return;
    this.#carrier = label;
    this.carriedLabels = new Set(pocketLabels);
  }

  listCarriablePieces() {
    return this.#carrier === null ? [] : this.position.listPocketPieces(this.#carrier);
  }

  // Returns the label of a piece that is between its stops, so that the last move must continue.
  findPassingPiece() {
    return this.moves.at(-1)?.group.find((label) => !this.position.isOnStop(label));
  }

  // Returns false, and changes nothing, if `label` cannot move in `direction`.
  playStep(label, direction) {
    const group = this.#listGroups(label, direction).find((labels) =>
      this.position.isLegalStep(labels, direction),
    );
    if (!group) return false;
    if (this.#puzzle.carry && (group.length > 1 || label === this.#carrier)) {
      this.#carrier = group[0];
      this.carriedLabels = new Set(group.slice(1));
    }
    this.#stepGroup(group, direction);
    return true;
  }

  undoMove() {
    const { group, path } = this.moves.at(-1);
    for (const direction of path.toReversed()) {
      this.#stepGroup(group, OPPOSITE_DIRECTIONS[direction]);
    }
  }

  // Returns the groups that `label` may take in `direction`, the preferred one first.
  #listGroups(label, direction) {
    if (this.findPassingPiece()) {
      const { group, path } = this.moves.at(-1);
      const isBack = path.at(-1) === OPPOSITE_DIRECTIONS[direction];
      return group.includes(label) && (isBack || this.#canExtend(path, direction)) ? [group] : [];
    }
    if (this.#puzzle.metric === "push") {
      const group = this.position.findPushedGroup(label, direction);
      return group ? [group] : [];
    }
    const pocketLabels = this.position.listPocketPieces(label);
    const isChosen = (other) => label === this.#carrier && this.carriedLabels.has(other);
    return [pocketLabels.filter(isChosen), pocketLabels].map((others) => [label, ...others]);
  }

  #canExtend(path, direction) {
    const { metric } = this.#puzzle;
    return metric === "piece" || (metric !== "step" && path.at(-1) === direction);
  }

  // Extends the last move where the metric counts both steps as one. A step back cancels the last,
  // and a move that returns to its start is none.
  #stepGroup(group, direction) {
    for (const label of group) {
      this.#onStep(label, [
        this.position.getOffset(label),
        this.position.stepPiece(label, direction),
      ]);
    }
    const lastMove = this.moves.at(-1);
    const path = lastMove && isSameGroup(lastMove.group, group) ? lastMove.path : null;
    if (path?.at(-1) === OPPOSITE_DIRECTIONS[direction]) {
      path.pop();
    } else if (path && this.#canExtend(path, direction)) {
      path.push(direction);
    } else {
      this.moves.push({ group, path: [direction] });
    }
    if (isLoop(this.moves.at(-1).path)) this.moves.pop();
  }
}
