// The lines of the pasted text around the location that the node gives for an error.

import { createElement, getElement } from "../common/dom.js";

const CONTEXT_LINE_COUNT = 3;
const CONTEXT_COLUMN_COUNT = 40;

function selectSourceText(offset, length) {
  const textArea = getElement("puzzle-text");
  textArea.setSelectionRange(offset, offset + length);
  textArea.focus();
}

// Returns an element that marks the location of `error` in `text`, or null if it has none.
export function createErrorExcerpt(text, { text_line: errorLine, text_column: errorColumn = 1 }) {
  if (!errorLine) return null;
  const lines = text.split("\n");
  // Columns count code points.
  const sliceLine = (line, start, end) => [...(lines[line - 1] ?? "")].slice(start, end).join("");
  const markedText = sliceLine(errorLine, errorColumn - 1, errorColumn);
  const start = Math.max(0, errorColumn - CONTEXT_COLUMN_COUNT);
  const end = errorColumn + CONTEXT_COLUMN_COUNT;
  const markedLine = [
    sliceLine(errorLine, start, errorColumn - 1),
    createElement("mark", {}, markedText || " "),
    sliceLine(errorLine, errorColumn, end),
  ];
  const list = createElement("ol", { class: "excerpt scroll" });
  const lastLine = Math.min(lines.length, errorLine + CONTEXT_LINE_COUNT);
  for (let line = Math.max(1, errorLine - CONTEXT_LINE_COUNT); line <= lastLine; ++line) {
    const content = line === errorLine ? markedLine : sliceLine(line, start, end);
    list.append(createElement("li", { value: line }, content));
  }

  const precedingLines = [
    ...lines.slice(0, errorLine - 1),
    sliceLine(errorLine, 0, errorColumn - 1),
  ];
  const button = createElement("button", { type: "button" }, "Go to the error");
  button.addEventListener("click", () =>
    selectSourceText(precedingLines.join("\n").length, markedText.length),
  );
  return createElement("div", {}, [list, button]);
}
