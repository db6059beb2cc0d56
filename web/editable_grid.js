// A grid of one-character tokens that is edited with the pointer or the keyboard.

import { showToken } from "./cell_grid.js";
import { createElement } from "./dom.js";

const ARROW_KEYS = { ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1] };

function getCoordinates(element) {
  const { row, column } = element.dataset;
  return row === undefined ? null : { row: Number(row), column: Number(column) };
}

export class EditableGrid {
  rows = []; // Arrays of tokens. Read-only.
  #onChange;
  #paintCell = null;

  // `startStroke(cell)` is called when a stroke begins at {row, column}. It returns the function
  // that is called for each cell of the stroke, the first included.
  constructor(element, { startStroke, onChange }) {
    this.element = element;
    this.#onChange = onChange;
    element.addEventListener("pointerdown", (event) => {
      const cell = getCoordinates(event.target);
      if (!cell || event.button !== 0) return;
      // A touch is captured by the first cell, which would hide the stroke from the others.
      event.target.releasePointerCapture(event.pointerId);
      this.#paintCell = startStroke(cell);
      this.#paintCell(cell);
    });
    element.addEventListener("pointerover", (event) => {
      const cell = getCoordinates(event.target);
      if (cell) this.#paintCell?.(cell);
    });
    for (const type of ["pointerup", "pointercancel"]) {
      window.addEventListener(type, () => (this.#paintCell = null));
    }
    element.addEventListener("click", (event) => {
      const cell = getCoordinates(event.target);
      const isFromKeyboard = event.detail === 0;
      if (cell && isFromKeyboard) startStroke(cell)(cell);
    });
    element.addEventListener("keydown", (event) => this.#handleKey(event));
  }

  // Keeps the tokens that remain inside the grid.
  resize(rowCount, columnCount) {
    this.rows = Array.from({ length: rowCount }, (_, row) =>
      Array.from({ length: columnCount }, (_, column) => this.rows[row]?.[column] ?? "."),
    );
    const createButton = (row, column) => {
      const tabindex = row === 0 && column === 0 ? 0 : -1;
      const attributes = { type: "button", tabindex, "data-row": row, "data-column": column };
      return createElement("button", attributes);
    };
    const rowElements = this.rows.map((tokens, row) => {
      const buttons = tokens.map((_, column) => createButton(row, column));
      return createElement("div", {}, buttons);
    });
    this.element.replaceChildren(...rowElements);
    for (const cell of this.listCells()) this.#showCell(cell);
  }

  // Returns the {row, column} of each cell that holds `token`, or of every cell.
  listCells(token) {
    return this.rows
      .flatMap((tokens, row) => tokens.map((_, column) => ({ row, column })))
      .filter((cell) => token === undefined || this.getToken(cell) === token);
  }

  getToken({ row, column }) {
    return this.rows[row]?.[column];
  }

  // Ignores a cell outside the grid.
  setToken(cell, token) {
    if ([undefined, token].includes(this.getToken(cell))) return;
    this.rows[cell.row][cell.column] = token;
    this.#showCell(cell);
    this.#onChange();
  }

  #getButton({ row, column }) {
    return this.element.children[row]?.children[column];
  }

  #showCell(cell) {
    const token = this.getToken(cell);
    const button = this.#getButton(cell);
    showToken(button, token);
    button.ariaLabel = `Row ${cell.row + 1}, column ${cell.column + 1}: ${token === "." ? "empty" : token}`;
  }

  #handleKey(event) {
    const cell = getCoordinates(event.target);
    if (!cell || event.ctrlKey || event.metaKey) return;
    if (event.key in ARROW_KEYS) {
      const [rowStep, columnStep] = ARROW_KEYS[event.key];
      this.#getButton({ row: cell.row + rowStep, column: cell.column + columnStep })?.focus();
    } else if (/^[\w#.-]$/.test(event.key)) {
      this.setToken(cell, event.key);
    } else if (event.key === "Delete" || event.key === "Backspace") {
      this.setToken(cell, ".");
    } else {
      return;
    }
    event.preventDefault();
  }
}
