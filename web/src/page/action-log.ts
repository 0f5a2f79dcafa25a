/** The recent actions of a teacher or moderator, each with its state: pending, saved, or refused and why. */

import type { Answer } from "../lib";
import { createElement, setText } from "./dom";
import { describeRefusal } from "./errors";
import { getString } from "./strings";

const MAX_ENTRY_COUNT = 20;
const DELAY_NOTICE_MS = 2000;

export type StateSetter = (state: "pending" | "saved" | "refused", text: string) => void;

export class ActionLog {
  readonly #list = createElement("div", { role: "log", tabindex: "0", "aria-labelledby": "actions-title" });
  readonly element = createElement(
    "section",
    { class: "panel actions", hidden: "" },
    createElement("h2", { id: "actions-title" }, getString("action.title")),
    this.#list,
  );

  /** Adds an entry without a state, and returns the function that sets it. */
  addEntry(description: string): StateSetter {
    const stateElement = createElement("span", { class: "state" });
    this.#list.prepend(createElement("p", {}, createElement("span", {}, description), " ", stateElement));
    this.#list.children[MAX_ENTRY_COUNT]?.remove();
    this.element.hidden = false;
    return (state, text) => {
      stateElement.dataset.state = state;
      setText(stateElement, text);
    };
  }

  /** Shows the progress of a request, and resolves with whether it was accepted. */
  async trackRequest(description: string, answerPromise: Promise<Answer>): Promise<boolean> {
    const setState = this.addEntry(description);
    setState("pending", getString("action.pending"));
    const timerId = setTimeout(() => setState("pending", getString("action.delayed")), DELAY_NOTICE_MS);
    const refusal = await describeRefusal(answerPromise);
    clearTimeout(timerId);
    setState(refusal === undefined ? "saved" : "refused", refusal ?? getString("action.saved"));
    return refusal === undefined;
  }
}
