// Asks the node how it reads a design.

import { formatToml } from "../board/native_puzzle.js";
import { requestJson, sleep } from "../common/api.js";
import { DEFAULT_READ_OPTIONS } from "./design.js";
import { exportDrawing, findDrawingProblem, getGrids, listLabels } from "./drawing.js";
import { locateEntries } from "./pack_selection.js";

const CHECK_DELAY_MS = 150;

// Returns the media type of an extension from which the command line recognizes a format, unless
// edits have given `text` another format. The node applies "text/csv" only to a text with a header.
function selectMediaType(extension, text) {
  if (extension === ".toml" && /^[ \t]*["']?\w+["']?[ \t]*=/m.test(text)) return "application/toml";
  if (extension === ".json" && /^\s*[[{]/.test(text)) return "application/json";
  return [".csv", ".tsv"].includes(extension) ? "text/csv" : undefined;
}

// Returns {body, query, name, mediaType} for /v1/check, or {problem} if the drawing is not ready.
export function createCheckRequest(design) {
  if (design.mode === "paste") {
    const options = Object.keys(DEFAULT_READ_OPTIONS).map((key) => [key, design[key].trim()]);
    // The node reads a car list's board size from `name`, so that must not be the typed one.
    const query = { ...Object.fromEntries(options), metric: design.metric, name: design.fileStem };
    const mediaType = selectMediaType(design.fileExtension, design.text);
    return { body: design.text, query, name: design.textName.trim(), mediaType };
  }
  const problem = findDrawingProblem(design);
  if (problem) return { problem };
  const hasPiece = listLabels(getGrids(design).start).length > 0;
  return { body: hasPiece ? formatToml(exportDrawing(design)) : "", query: {} };
}

// Gives `name` to a single puzzle, or to those of a pack that the node has named after `stem`.
function renamePuzzles(entries, stem, name) {
  for (const { puzzle } of entries.filter((entry) => entry.puzzle)) {
    const suffix = puzzle.name.startsWith(stem) ? puzzle.name.slice(stem.length) : "";
    if (entries.length === 1) puzzle.name = name;
    else if (/^(:\d+|\[\d+\])$/.test(suffix)) puzzle.name = name + suffix;
    puzzle.native.name = puzzle.name;
  }
}

// Returns the entries of `request`, after a delay in which the next keystroke can abort `signal`.
export async function fetchEntries({ problem, body, query, name, mediaType }, signal) {
  if (problem) return [{ error: { message: problem } }];
  if (body.trim() === "") return [];
  await sleep(CHECK_DELAY_MS);
  const stem = query.name || "Untitled";
  const { entries } = await requestJson("v1/check", {
    method: "POST",
    query: { ...query, name: stem },
    headers: { "Content-Type": mediaType ?? "text/plain" },
    body,
    signal,
  });
  if (name) renamePuzzles(entries, stem, name);
  return locateEntries(entries, body);
}
