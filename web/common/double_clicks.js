// A double click is one intent. Its first click can change the view, so its second must not operate
// the control that is then under the pointer.

const CONTROLS = "a, button, input, label, select, summary, textarea";

let firstControl = null;
let isSuppressed = false;

function suppressEvent(event) {
  if (!isSuppressed || event.detail <= 1) return;
  event.preventDefault();
  event.stopPropagation();
}

function handleMouseDown(event) {
  const control = event.target.closest(CONTROLS);
  if (event.detail <= 1) firstControl = control;
  isSuppressed = control !== null && control !== firstControl;
  suppressEvent(event);
}

export function guardDoubleClicks() {
  window.addEventListener("mousedown", handleMouseDown, { capture: true });
  window.addEventListener("click", suppressEvent, { capture: true });
}
