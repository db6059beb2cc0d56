// The editor's state, with its undo history. It is stored for this tab, and for tabs opened later.

import {
  MAX_HISTORY_LENGTH,
  isSameDesign,
  loadHistory,
  storeSharedChange,
  storeTabHistory,
} from "./design_storage.js";

export const DEFAULT_READ_OPTIONS = { format: "", kind: "", target: "", board_size: "" };
// The options that belong to one text.
export const DEFAULT_FILE_OPTIONS = { textName: "", ...DEFAULT_READ_OPTIONS, metric: "" };
export const DEFAULT_JOB_OPTIONS = {
  hardest_start: false,
  analyze: false,
  solution_only: false,
  force: false,
  tag: "",
  priority: "",
  max_positions: "",
  max_seconds: "",
  representation: "",
  method: "",
};

// A key that is the name of a control of the editor holds that control's value.
const DEFAULT_DESIGN = {
  mode: "paste",
  text: "",
  fileStem: "", // Of the opened file: the default name.
  fileExtension: "", // Of the opened file, in lower case: it can select the format.
  selectedRange: null, // The {start, end} of a pack's selected puzzle in `text`, or null for the first.
  textEdit: null, // The selections {before, after} of the edit that gave this text, or null.
  // False while the text or the drawing has nothing that was not converted from or to the other.
  hasOwnText: true,
  hasOwnDrawing: true,
  newerMode: "", // Of the copy that was edited last, or "" after a conversion.
  clearedOptions: {}, // The file options of the text that this one replaced.
  ...DEFAULT_FILE_OPTIONS,
  ...DEFAULT_JOB_OPTIONS,
  drawingName: "Drawing",
  drawingKind: "sliding",
  drawingMetric: "", // The control `metric` shows it in that mode.
  drawingTarget: "",
  drawingExit: "right",
  drawingAxes: {}, // "horizontal" or "vertical", by the label of a one-cell car.
  drawingCarry: false,
  drawingDistinct: false,
  drawingMarks: {}, // Thin walls and stops, as in rule_marks.js.
  rowCount: "5",
  columnCount: "4",
  // One string per row. They also keep the hidden cells, beyond rowCount and columnCount.
  startRows: [],
  goalRows: [],
};

// Dispatches "change" after each change of the design.
export const designEvents = new EventTarget();

function restoreDesign(stored) {
  const design = Object.fromEntries(
    Object.entries(DEFAULT_DESIGN).map(([key, value]) => [key, stored[key] ?? value]),
  );
  // In a design of release 0.5.0, `metric` also overrides that of the drawing.
  if (!("newerMode" in stored)) design.drawingMetric = design.metric || design.drawingMetric;
  return design;
}

// The last one is the current design.
const versions = [DEFAULT_DESIGN];
let undoneVersions = [];
let lastMergeKey = null;
let isStored = true;

// Call it once, when the stores hold the items of the user.
export function loadDesign() {
  const storedVersions = loadHistory().map(restoreDesign);
  if (storedVersions.length > 0) versions.splice(0, 1, ...storedVersions);
}

export const getDesign = () => versions.at(-1);

export const getHistoryStatus = () => ({
  canUndo: versions.length > 1,
  canRedo: undoneVersions.length > 0,
  isStored,
});

// Makes a reload show this design, also if another tab changes its own before this one does.
export function pinDesignToTab() {
  isStored = storeTabHistory(versions);
}

function publishChange(previousDesign, mergeKey = null) {
  lastMergeKey = mergeKey;
  const keepsPrevious = [...versions, ...undoneVersions].some((version) =>
    isSameDesign(previousDesign, version),
  );
  const isShared = storeSharedChange(previousDesign, getDesign(), { keepsPrevious });
  isStored = storeTabHistory(versions) && isShared;
  designEvents.dispatchEvent(new Event("change"));
}

// Returns the flags of a design in which `changes` edit the text or the drawing.
function markOwnInput(design, changes) {
  const changedKeys = Object.keys(changes).filter(
    (key) => !isSameDesign({ [key]: changes[key] }, design),
  );
  const isTextKey = (key) => key === "text" || key in DEFAULT_FILE_OPTIONS;
  const isDrawingKey = (key) => /^drawing|^(row|column)Count$|^(start|goal)Rows$/.test(key);
  return {
    ...(changedKeys.some(isTextKey) && { hasOwnText: true, newerMode: "paste" }),
    ...(changedKeys.some(isDrawingKey) && { hasOwnDrawing: true, newerMode: "draw" }),
  };
}

// Consecutive updates with the same `mergeKey`, other than null, are undone together.
export function updateDesign(changes, mergeKey = null) {
  const previousDesign = getDesign();
  const design = { ...previousDesign, ...markOwnInput(previousDesign, changes), ...changes };
  if (isSameDesign(design, previousDesign)) return;
  if (mergeKey !== null && mergeKey === lastMergeKey) versions.pop();
  if (versions.push(design) > MAX_HISTORY_LENGTH) versions.shift();
  undoneVersions = [];
  publishChange(previousDesign, mergeKey);
}

export function undoChange() {
  if (!getHistoryStatus().canUndo) return;
  undoneVersions.push(versions.pop());
  publishChange(undoneVersions.at(-1));
}

export function redoChange() {
  if (!getHistoryStatus().canRedo) return;
  versions.push(undoneVersions.pop());
  publishChange(versions.at(-2));
}
