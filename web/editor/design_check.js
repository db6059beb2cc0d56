// Asks the node how it reads a design.

import { formatToml } from "../board/native_puzzle.js";
import { requestJson, sleep } from "../common/api.js";
import { DEFAULT_READ_OPTIONS } from "./design.js";
import { exportDrawing, findDrawingProblem, getGrids, listLabels } from "./drawing.js";

const CHECK_DELAY_MS = 150;

// Returns {body, query, name} for /v1/check, or {problem} if the drawing is not ready for it.
export function createCheckRequest(design) {
  const { metric } = design;
  if (design.mode === "paste") {
    const options = Object.keys(DEFAULT_READ_OPTIONS).map((key) => [key, design[key].trim()]);
    const name = design.textName.trim();
    const query = { ...Object.fromEntries(options), metric, name: name || design.fileStem };
    return { body: design.text, query, name };
  }
  const problem = findDrawingProblem(design);
  if (problem) return { problem };
  const hasPiece = listLabels(getGrids(design).start).length > 0;
  return { body: hasPiece ? formatToml(exportDrawing(design)) : "", query: { metric } };
}

// Returns the entries of `request`, after a delay in which the next keystroke can abort `signal`.
export async function fetchEntries({ problem, body, query, name }, signal) {
  if (problem) return [{ error: { message: problem } }];
  if (body.trim() === "") return [];
  await sleep(CHECK_DELAY_MS);
  const { entries } = await requestJson("v1/check", {
    method: "POST",
    query: { ...query, name: query.name || "Untitled" },
    headers: { "Content-Type": "text/plain" },
    body,
    signal,
  });
  // To the node, `query.name` is only a default for a text that has none.
  const puzzle = entries.length === 1 && entries[0].puzzle;
  if (puzzle && name) puzzle.name = puzzle.native.name = name;
  return entries;
}
