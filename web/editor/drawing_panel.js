// The drawing tools, and the start and goal grids that they edit.

import {
  createElement,
  getElement,
  handleClicks,
  updateChildren,
  updateOptions,
  updateText,
} from "../common/dom.js";
import { formatQuantity } from "../common/format.js";
import { getDesign, updateDesign } from "./design.js";
import {
  AXES,
  DrawingError,
  createCropChanges,
  createGridChanges,
  drawPiece,
  eraseLabels,
  fillCells,
  getGrids,
  isLabel,
  listHiddenTokens,
  listLabels,
  listOneCellCars,
  movePiece,
  needsTarget,
  placeGoalPiece,
} from "./drawing.js";
import { EditableGrid } from "./editable_grid.js";
import {
  WALL_LAYERS,
  countHiddenMarks,
  eraseThinWalls,
  getStopLayer,
  hasMark,
  isStopLayer,
  toggleMarks,
} from "./rule_marks.js";

const START_TOOLS = [
  ["piece", "Piece"],
  ["move", "Move"],
  ["#", "Wall"],
  ["-", "Gate"],
  [".", "Erase"],
  ...WALL_LAYERS.map((edge) => [edge, `Thin wall, ${edge} edge`]),
];
const GOAL_TOOL_HINTS = {
  "": "Choose a piece above, then click where it must end up. Other pieces may end anywhere.",
  _: "Click the cells that must be empty at the end.",
  ".": "Click a piece or a mark to remove it from the goal.",
};

function applyStartTool(design, path) {
  const { start, goal } = getGrids(design);
  const tool = getElement("start-tool").value;
  const hiddenTokens = listHiddenTokens(design);
  if (tool === "move") return movePiece(start, path, hiddenTokens.start);
  if (tool !== "piece") return fillCells(start, path, tool);
  const reservedLabels = listLabels([...goal, hiddenTokens.start, hiddenTokens.goal]);
  return drawPiece(start, path, [...reservedLabels, design.drawingTarget]);
}

function applyGoalTool(design, path) {
  const grids = getGrids(design);
  const tool = getElement("goal-tool").value;
  if (tool === "") throw new DrawingError("Choose a piece or a tool for the goal first.");
  if (isLabel(tool)) return placeGoalPiece(grids, path, tool);
  // A goal holds only whole pieces.
  const erasedLabels = path.map(({ row, column }) => grids.goal[row][column]).filter(isLabel);
  return fillCells(eraseLabels(grids.goal, erasedLabels), path, tool);
}

function applyToken(name, grid, cell, token) {
  if (name === "goal" && "#-".includes(token)) {
    throw new DrawingError("Draw walls and gates in the start. The goal takes only pieces and _.");
  }
  if (!/^[\w#.-]$/.test(token)) {
    throw new DrawingError(`A cell takes an ASCII letter, a digit, #, -, _ or ., not ${token}.`);
  }
  return fillCells(grid, [cell], token);
}

// `name` is "start" or "goal". `applyTool(design, path)` returns that grid after a stroke.
function createGrid(name, applyTool) {
  // `erasedCells` of the start also lose their thin walls.
  function storeGrid(design, computeGrid, { erasedCells, mergeKey }) {
    let problem = "";
    try {
      const grids = { ...getGrids(design), [name]: computeGrid() };
      const drawingMarks = eraseThinWalls(design.drawingMarks, name === "start" ? erasedCells : []);
      updateDesign(createGridChanges({ ...design, drawingMarks }, grids), mergeKey);
    } catch (error) {
      if (!(error instanceof DrawingError)) throw error;
      problem = error.message;
    }
    updateText(getElement("drawing-error"), problem);
  }
  return new EditableGrid(getElement(`${name}-grid`), {
    startStroke() {
      const [design, mergeKey] = [getDesign(), Symbol("stroke")];
      const tool = getElement(`${name}-tool`).value;
      if (WALL_LAYERS.includes(tool) || isStopLayer(tool)) {
        return (path) =>
          updateDesign({ drawingMarks: toggleMarks(design.drawingMarks, tool, path) }, mergeKey);
      }
      return (path) =>
        storeGrid(design, () => applyTool(design, path), {
          erasedCells: tool === "." ? path : [],
          mergeKey,
        });
    },
    typeToken(cell, token) {
      storeGrid(getDesign(), () => applyToken(name, getGrids(getDesign())[name], cell, token), {
        erasedCells: token === "." ? [cell] : [],
      });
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

function showHiddenCells(design) {
  const cellCount = Object.values(listHiddenTokens(design)).flat().length;
  const markCount = countHiddenMarks(design.drawingMarks, getGrids(design).start);
  const parts = [
    cellCount > 0 && formatQuantity(cellCount, "drawn cell"),
    markCount > 0 && (markCount === 1 ? "1 thin wall or stop" : `${markCount} thin walls or stops`),
  ].filter(Boolean);
  getElement("hidden-cells").hidden = parts.length === 0;
  updateText(
    getElement("hidden-cell-count"),
    `The puzzle omits ${parts.join(" and ")} outside this size.`,
  );
}

function createAxisControl(label) {
  const select = createElement("select", { "data-label": label });
  updateOptions(select, [["", "Choose…"], ...AXES.map((axis) => [axis, axis])]);
  return createElement("label", {}, [`Axis of ${label} `, select]);
}

function showAxes(design) {
  const [container, labels] = [getElement("car-axes"), listOneCellCars(design)];
  container.hidden = labels.length === 0;
  updateChildren(container, labels.map(createAxisControl));
  for (const select of container.querySelectorAll("select")) {
    select.value = design.drawingAxes[select.dataset.label] ?? "";
  }
}

// The stops of a piece are visible while their tool is selected.
function showStartGrid(design) {
  const { start } = getGrids(design);
  const startTool = getElement("start-tool");
  const stopTools = listLabels(start).map((label) => [getStopLayer(label), `Stops of ${label}`]);
  updateOptions(startTool, [...START_TOOLS, ...stopTools], startTool.value);
  const marks = design.drawingMarks;
  startGrid.showRows(start, needsTarget(design) ? design.drawingTarget : null);
  startGrid.showMarks((cell) => [
    ...WALL_LAYERS.map((edge) => [
      `${edge}-wall`,
      `thin wall on the ${edge} edge`,
      hasMark(marks, edge, cell),
    ]),
    ["stop", "stop", isStopLayer(startTool.value) && hasMark(marks, startTool.value, cell)],
  ]);
}

export function showDrawing(design) {
  updateText(getElement("drawing-error"), "");
  showHiddenCells(design);
  showAxes(design);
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
  showStartGrid(design);
  goalGrid.showRows(goal, null);
}

// Marks the cell that `error` names, or removes the mark if it is undefined.
export function markDrawingError(error) {
  const isInGoal = error?.key?.startsWith("goal");
  startGrid.markInvalidCell(isInGoal ? undefined : error);
  goalGrid.markInvalidCell(isInGoal ? error : undefined);
}

getElement("start-tool").addEventListener("change", () => showStartGrid(getDesign()));
getElement("goal-tool").addEventListener("change", showGoalToolHint);
getElement("car-axes").addEventListener("change", ({ target: { dataset, value } }) =>
  updateDesign({ drawingAxes: { ...getDesign().drawingAxes, [dataset.label]: value } }),
);
handleClicks("discard-hidden-cells", () => updateDesign(createCropChanges(getDesign())));
handleClicks("clear-drawing", () =>
  updateDesign({
    startRows: [],
    goalRows: [],
    drawingTarget: "",
    drawingAxes: {},
    drawingCarry: false,
    drawingDistinct: false,
    drawingMarks: {},
  }),
);
