// A design has a text and a drawing, of which its mode selects one. Neither replaces input of the
// other without a question.

const hasContent = (design, mode) =>
  mode === "paste" ? design.text.trim() !== "" : /[^.]/.test(design.startRows.join(""));

const hasOwnInput = (design, mode) =>
  hasContent(design, mode) && (mode === "paste" ? design.hasOwnText : design.hasOwnDrawing);

const getOtherMode = (mode) => (mode === "paste" ? "draw" : "paste");

export const getMetricKey = (mode) => (mode === "paste" ? "metric" : "drawingMetric");

// Returns the changes of `design` that show `mode`. A metric that was chosen before any input is
// meant for the first one.
export function createModeChanges(design, mode) {
  const isBlank = !hasContent(design, "paste") && !hasContent(design, "draw");
  return { mode, ...(isBlank && { [getMetricKey(mode)]: design[getMetricKey(design.mode)] }) };
}

// Returns a warning if the shown copy lacks later edits of the other one, or else "".
export function describeOutdatedCopy(design) {
  const { mode } = design;
  const isConverted = hasContent(design, mode) && !hasOwnInput(design, mode);
  if (!isConverted || design.newerMode !== getOtherMode(mode)) return "";
  return mode === "paste"
    ? "This text lacks your later changes under Draw. To get them, choose Edit as text there."
    : "This drawing lacks your later changes under Paste. To get them, choose Edit as a drawing there.";
}

export const confirmPackReplacement = () =>
  confirm("Replace the whole pack under Paste with this one puzzle?");

// Returns whether a conversion of the shown copy may replace the other one.
export function confirmConversion(design) {
  if (!hasOwnInput(design, getOtherMode(design.mode))) return true;
  return confirm(
    design.mode === "paste"
      ? "Replace the drawing under Draw? It has input that this text lacks."
      : "Replace the text under Paste? It has input that this drawing lacks.",
  );
}
