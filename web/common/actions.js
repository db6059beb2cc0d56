// Buttons with asynchronous actions, whose replies and errors belong to one job, table or design.

import { createElement, getElement, handleClicks } from "./dom.js";

const MAX_NOTICE_COUNT = 3;

// Reports the outcome of an action whose subject is no longer shown. `content` is as for createElement.
export function addNotice(content, className = "") {
  const button = createElement("button", { type: "button" }, "Dismiss");
  const notice = createElement("p", { class: `notice row ${className}` }, [
    createElement("span", { class: "spacer" }, content),
    button,
  ]);
  button.addEventListener("click", () => notice.remove());
  const list = getElement("action-notices");
  list.replaceChildren(...[...list.children, notice].slice(-MAX_NOTICE_COUNT));
}

const describeAction = (button) =>
  `${button.closest(".view").querySelector("h1").textContent}: "${button.textContent}"`;

export class ActionGroup {
  #errorElement;
  #controller = new AbortController();
  #busyButtons = new Set();
  #failure = null; // {button, error} of the error that is shown.

  // An action's error stays in the element `errorId` until the group's next action. After an outage
  // that caused it, it says only that the action is unconfirmed.
  constructor(errorId) {
    this.#errorElement = getElement(errorId);
    window.addEventListener("recovered", () => {
      if (!this.#failure?.error.isRetryable) return;
      const { button } = this.#failure;
      const error = new Error(`"${button.textContent}" was not confirmed; try again.`);
      this.#showFailure({ button, error });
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
      const description = describeAction(button);
      this.#setBusy(button, true);
      this.#showFailure(null);
      try {
        await action(signal);
      } catch (error) {
        if (signal.aborted) addNotice(`${description} has failed. ${error.message}`, "error");
        else if (!button.hidden) this.#showFailure({ button, error });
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
