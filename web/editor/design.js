// The editor's state, with its undo history. It is stored for this tab, and for tabs opened later.

const STORAGE_KEY = "neroli-design";
const MAX_HISTORY_LENGTH = 200;
const MAX_STORED_CHARACTERS = 1_500_000;

export const DEFAULT_READ_OPTIONS = { format: "", kind: "", target: "", board_size: "" };

// A key that is the name of a control of the editor holds that control's value.
const DEFAULT_DESIGN = {
  mode: "paste",
  metric: "",
  text: "",
  textName: "",
  fileStem: "", // Of the opened file: the default name.
  selectedLine: 0, // Of the selected puzzle of a pack.
  ...DEFAULT_READ_OPTIONS,
  drawingName: "Drawing",
  drawingKind: "sliding",
  drawingMetric: "", // Of the puzzle that the drawing began as.
  drawingTarget: "",
  drawingExit: "right",
  rowCount: "5",
  columnCount: "4",
  // One string per row. They keep the cells beyond rowCount and columnCount until the next stroke.
  startRows: [],
  goalRows: [],
};

// Dispatches "change" after each change of the design.
export const designEvents = new EventTarget();

const storedText = sessionStorage.getItem(STORAGE_KEY) ?? localStorage.getItem(STORAGE_KEY);
// The last one is the current design.
const versions = JSON.parse(storedText ?? "[{}]").map((stored) => ({
  ...DEFAULT_DESIGN,
  ...stored,
}));
let undoneVersions = [];
let lastMergeKey = null;
let isStored = true;

export const getDesign = () => versions.at(-1);

export const getHistoryStatus = () => ({
  canUndo: versions.length > 1,
  canRedo: undoneVersions.length > 0,
  isStored,
});

// Stores the design, and as many of its predecessors as MAX_STORED_CHARACTERS allows.
function storeVersions() {
  let text = JSON.stringify(getDesign());
  for (const version of versions.slice(0, -1).reverse()) {
    const versionText = JSON.stringify(version);
    if (versionText.length + text.length > MAX_STORED_CHARACTERS) break;
    text = `${versionText},${text}`;
  }
  try {
    for (const storage of [sessionStorage, localStorage]) storage.setItem(STORAGE_KEY, `[${text}]`);
    isStored = true;
  } catch {
    isStored = false;
  }
}

function publishChange(mergeKey = null) {
  lastMergeKey = mergeKey;
  storeVersions();
  designEvents.dispatchEvent(new Event("change"));
}

// Consecutive updates with the same `mergeKey`, other than null, are undone together.
export function updateDesign(changes, mergeKey = null) {
  const design = { ...getDesign(), ...changes };
  if (JSON.stringify(design) === JSON.stringify(getDesign())) return;
  if (mergeKey !== null && mergeKey === lastMergeKey) versions.pop();
  if (versions.push(design) > MAX_HISTORY_LENGTH) versions.shift();
  undoneVersions = [];
  publishChange(mergeKey);
}

export function undoChange() {
  if (!getHistoryStatus().canUndo) return;
  undoneVersions.push(versions.pop());
  publishChange();
}

export function redoChange() {
  if (!getHistoryStatus().canRedo) return;
  versions.push(undoneVersions.pop());
  publishChange();
}
