// The drawing tools, and the start and goal grids that they edit.

import { getElement, handleClicks, updateOptions, updateText } from "../common/dom.js";
import { getDesign, updateDesign } from "./design.js";
import {
  createGridChanges,
  drawPiece,
  fillCells,
  getGrids,
  isLabel,
  listLabels,
  movePiece,
  needsTarget,
  placeGoalPiece,
} from "./drawing.js";
import { EditableGrid } from "./editable_grid.js";

const GOAL_TOOL_HINTS = {
  "": "Choose a piece above, then click where it must end up. Other pieces may end anywhere.",
  _: "Click the cells that must be empty at the end.",
  ".": "Click a piece or a mark to remove it from the goal.",
};

function applyStartTool(design, path) {
  const { start, goal } = getGrids(design);
  const tool = getElement("start-tool").value;
  if (tool === "piece") return drawPiece(start, path, [...listLabels(goal), design.drawingTarget]);
  return tool === "move" ? movePiece(start, path) : fillCells(start, path, tool);
}

function applyGoalTool(design, path) {
  const grids = getGrids(design);
  const tool = getElement("goal-tool").value;
  if (tool === "") return grids.goal;
  if (isLabel(tool)) return placeGoalPiece(grids, path, tool);
  // A goal holds only whole pieces.
  const erasedLabels = path.map(({ row, column }) => grids.goal[row][column]).filter(isLabel);
  const eraseLabel = (token) => (erasedLabels.includes(token) ? "." : token);
  return fillCells(
    grids.goal.map((tokens) => tokens.map(eraseLabel)),
    path,
    tool,
  );
}

// `name` is "start" or "goal". `applyTool(design, path)` returns that grid after a stroke.
function createGrid(name, applyTool) {
  const storeGrid = (design, grid, mergeKey) =>
    updateDesign(createGridChanges(design, { ...getGrids(design), [name]: grid }), mergeKey);
  return new EditableGrid(getElement(`${name}-grid`), {
    startStroke() {
      const [design, mergeKey] = [getDesign(), Symbol("stroke")];
      return (path) => storeGrid(design, applyTool(design, path), mergeKey);
    },
    typeToken(cell, token) {
      storeGrid(getDesign(), fillCells(getGrids(getDesign())[name], [cell], token));
    },
  });
}

const startGrid = createGrid("start", applyStartTool);
const goalGrid = createGrid("goal", applyGoalTool);

function showGoalToolHint() {
  const tool = getElement("goal-tool").value;
  const pieceHint = `Click where the top left cell of piece ${tool} must end up.`;
  updateText(getElement("goal-hint"), GOAL_TOOL_HINTS[tool] ?? pieceHint);
}

export function showDrawing(design) {
  const { start, goal } = getGrids(design);
  const pieceOptions = [
    ["", "Choose…"],
    ...listLabels(start).map((label) => [label, `Piece ${label}`]),
  ];
  const goalTool = getElement("goal-tool");
  updateOptions(
    goalTool,
    [...pieceOptions, ["_", "Must be empty"], [".", "Erase"]],
    goalTool.value,
  );
  showGoalToolHint();
  updateOptions(getElement("drawing-target"), pieceOptions, design.drawingTarget);
  getElement("target-options").hidden = design.drawingKind !== "parking";
  getElement("target-options").disabled = !needsTarget(design);
  startGrid.showRows(start, needsTarget(design) ? design.drawingTarget : null);
  goalGrid.showRows(goal, null);
}

// Marks the cell that `error` names, or removes the mark if it is undefined.
export function markDrawingError(error) {
  const isInGoal = error?.key?.startsWith("goal");
  startGrid.markInvalidCell(isInGoal ? undefined : error);
  goalGrid.markInvalidCell(isInGoal ? error : undefined);
}

getElement("goal-tool").addEventListener("change", showGoalToolHint);
handleClicks("clear-drawing", () =>
  updateDesign({ startRows: [], goalRows: [], drawingTarget: "", drawingMetric: "" }),
);
