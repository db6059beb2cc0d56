// A grid of one-character tokens that reports pointer strokes and typed tokens.

import {
  ARROW_KEY_DIRECTIONS,
  DIRECTION_STEPS,
  addCoordinates,
  listDirectionsToward,
} from "../board/position.js";
import { createElement } from "../common/dom.js";

const SYMBOL_CLASSES = { ".": "floor", "#": "wall", "-": "gate", _: "floor" };
const COLOR_COUNT = 8;

function showToken(button, token) {
  const color = `color-${token.codePointAt(0) % COLOR_COUNT}`;
  button.className = `cell ${SYMBOL_CLASSES[token] ?? color}`;
  button.textContent = token === "." ? "" : token;
}

function getCoordinates(element) {
  const { row, column } = element.dataset;
  return row === undefined ? null : { row: Number(row), column: Number(column) };
}

const isSameCell = (left, right) => left.row === right?.row && left.column === right?.column;

// Extends `path` to `destination` through adjacent cells, because a fast pointer skips some.
// A step back to the previous cell shortens the path.
function extendPath(path, destination) {
  while (!isSameCell(destination, path.at(-1))) {
    const [direction] = listDirectionsToward(path.at(-1), destination);
    const cell = addCoordinates(path.at(-1), DIRECTION_STEPS[direction]);
    if (isSameCell(cell, path.at(-2))) path.pop();
    else path.push(cell);
  }
}

function createCellButton(row, column) {
  const tabindex = row === 0 && column === 0 ? 0 : -1;
  return createElement("button", {
    type: "button",
    tabindex,
    "data-row": row,
    "data-column": column,
  });
}

export class EditableGrid {
  #callbacks;
  #stroke = null; // {path, paintPath} while the pointer is down.
  #isMouse = false;
  #paintsOnClick = false;

  // `startStroke()` returns a function, which is called with the stroke's cells whenever they
  // change. `typeToken(cell, token)` is called for a key. A cell is {row, column}.
  constructor(element, { startStroke, typeToken }) {
    this.element = element;
    this.#callbacks = { startStroke, typeToken };
    element.addEventListener("pointerdown", (event) => this.#handlePointerDown(event));
    // Unlike "pointerdown", this event has the click count that double_clicks.js needs.
    element.addEventListener("mousedown", (event) => this.#isMouse && this.#startStroke(event));
    element.addEventListener("pointerover", (event) => this.#continueStroke(event));
    for (const type of ["pointerup", "pointercancel"]) {
      window.addEventListener(type, () => (this.#stroke = null));
    }
    element.addEventListener("click", (event) => {
      const cell = getCoordinates(event.target);
      const isFromKeyboard = event.detail === 0;
      if (cell && (isFromKeyboard || this.#paintsOnClick)) startStroke()([cell]);
    });
    element.addEventListener("keydown", (event) => this.#handleKey(event));
    new ResizeObserver(() => this.#markOverflow()).observe(element);
  }

  // `rows` are arrays of tokens. The cells of `targetLabel` get the target's color.
  showRows(rows, targetLabel) {
    const { children } = this.element;
    if (children.length !== rows.length || children[0].children.length !== rows[0].length) {
      const createRow = (tokens, row) =>
        createElement(
          "div",
          {},
          tokens.map((_, column) => createCellButton(row, column)),
        );
      this.element.replaceChildren(...rows.map(createRow));
    }
    for (const button of this.element.querySelectorAll("button")) {
      const { row, column } = getCoordinates(button);
      const token = rows[row][column];
      const label = `Row ${row + 1}, column ${column + 1}: ${token === "." ? "empty" : token}`;
      if (button.ariaLabel !== label) showToken(button, token);
      button.ariaLabel = label;
      button.classList.toggle("target", token === targetLabel);
    }
    this.#markOverflow();
  }

  // Adds to each cell the entries of `listMarks(cell)`: a [class, description, isSet] per mark.
  // It follows showRows.
  showMarks(listMarks) {
    for (const button of this.element.querySelectorAll("button")) {
      for (const [className, description, isSet] of listMarks(getCoordinates(button))) {
        if (button.classList.toggle(className, isSet)) button.ariaLabel += `, ${description}`;
      }
    }
  }

  // Marks the cell at the 1-based `row` and `column`. Without an argument, removes the mark.
  markInvalidCell({ row, column } = {}) {
    this.element.querySelector(".invalid")?.classList.remove("invalid");
    this.element.children[row - 1]?.children[column - 1]?.classList.add("invalid");
  }

  #markOverflow() {
    this.element.classList.toggle(
      "overflowing",
      this.element.scrollWidth > this.element.clientWidth,
    );
  }

  #handlePointerDown(event) {
    this.#isMouse = event.pointerType === "mouse";
    // Where the style sheet lets a swipe scroll the grid, only a tap paints.
    this.#paintsOnClick = !this.#isMouse && getComputedStyle(event.target).touchAction !== "none";
    if (this.#isMouse || this.#paintsOnClick) return;
    // A touch is captured by the first cell, which would hide the stroke from the others.
    event.target.releasePointerCapture(event.pointerId);
    this.#startStroke(event);
  }

  #startStroke(event) {
    const cell = getCoordinates(event.target);
    if (!cell || event.button !== 0) return;
    this.#stroke = { path: [cell], paintPath: this.#callbacks.startStroke() };
    this.#continueStroke(event);
  }

  #continueStroke(event) {
    const cell = getCoordinates(event.target);
    if (!cell || !this.#stroke) return;
    extendPath(this.#stroke.path, cell);
    this.#stroke.paintPath(this.#stroke.path);
  }

  #handleKey(event) {
    const cell = getCoordinates(event.target);
    if (!cell || event.ctrlKey || event.metaKey) return;
    if (event.key in ARROW_KEY_DIRECTIONS) {
      const { row, column } = addCoordinates(
        cell,
        DIRECTION_STEPS[ARROW_KEY_DIRECTIONS[event.key]],
      );
      this.element.children[row]?.children[column]?.focus();
    } else if (/^\S$/u.test(event.key)) {
      this.#callbacks.typeToken(cell, event.key);
    } else if (event.key === "Delete" || event.key === "Backspace") {
      this.#callbacks.typeToken(cell, ".");
    } else {
      return;
    }
    event.preventDefault();
  }
}
