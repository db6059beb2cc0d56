// Buttons with asynchronous actions, whose replies and errors belong to one job, table or design.

import { getElement, handleClicks } from "./dom.js";

export class ActionGroup {
  #errorElement;
  #controller = new AbortController();
  #busyButtons = new Set();
  #failure = null; // {button, error} of the error that is shown.

  // An action's error stays in the element `errorId` until the group's next action. One that an
  // outage caused ends with the outage.
  constructor(errorId) {
    this.#errorElement = getElement(errorId);
    window.addEventListener("recovered", () => {
      if (this.#failure?.error.isRetryable) this.#showFailure(null);
    });
  }

  // Runs `action(signal)` on each click of the button `buttonId`, one at a time. A double click
  // or a held key runs it once. After `signal` has aborted, the action must not change the view.
  bindAction(buttonId, action) {
    const button = getElement(buttonId);
    button.addEventListener("keydown", (event) => {
      if (event.repeat && event.key === "Enter") event.preventDefault();
    });
    handleClicks(buttonId, async ({ detail: clickCount }) => {
      if (clickCount > 1 || this.#busyButtons.has(button)) return;
      const { signal } = this.#controller;
      this.#setBusy(button, true);
      this.#showFailure(null);
      try {
        await action(signal);
      } catch (error) {
        if (!signal.aborted && !button.hidden) this.#showFailure({ button, error });
      }
      if (!signal.aborted) this.#setBusy(button, false);
    });
  }

  // Detaches the pending actions and the error, because the view leaves their subject.
  resetActions() {
    this.#controller.abort();
    this.#controller = new AbortController();
    for (const button of this.#busyButtons) this.#setBusy(button, false);
    this.#showFailure(null);
  }

  // An action that no longer applies is hidden together with its error.
  setAvailable(buttonId, isAvailable) {
    const button = getElement(buttonId);
    button.hidden = !isAvailable;
    if (button.hidden && button === this.#failure?.button) this.#showFailure(null);
  }

  #setBusy(button, isBusy) {
    this.#busyButtons[isBusy ? "add" : "delete"](button);
    button.ariaBusy = isBusy ? "true" : null;
  }

  #showFailure(failure) {
    this.#failure = failure;
    this.#errorElement.textContent = failure?.error.message ?? "";
    if (failure) this.#errorElement.scrollIntoView({ block: "nearest" });
  }
}
