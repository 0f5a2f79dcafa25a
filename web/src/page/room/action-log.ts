/** The recent actions of a teacher or moderator, each with its state: pending, saved, or refused and why. */

import type { Answer } from "../../lib";
import { createElement, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import type { Notices } from "../ui/notices";
import { getString } from "../ui/strings";
import type { ClassStorage } from "./class-storage";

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
  refusedRequestCount = 0;
  readonly #storage: ClassStorage;
  readonly #pendingDescriptions = new Map<Promise<unknown>, string>();

  constructor(storage: ClassStorage, notices: Notices) {
    this.#storage = storage;
    const actions = storage.loadRecord("pendingActions")?.join("; ");
    if (actions) notices.showMessage("actions", getString("action.unconfirmed", { actions }));
    this.#storeDescriptions();
  }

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

  /** Is `showRequest`, and tells the next page if this one closes before the answer. */
  trackRequest(description: string, answerPromise: Promise<Answer>): Promise<boolean> {
    return this.trackAction(description, this.showRequest(description, answerPromise));
  }

  /** Tells the next page if this one closes before `action` settles. */
  trackAction<Result>(description: string, action: Promise<Result>): Promise<Result> {
    this.#pendingDescriptions.set(action, description);
    this.#storeDescriptions();
    return action.finally(() => {
      this.#pendingDescriptions.delete(action);
      this.#storeDescriptions();
    });
  }

  hasPendingActions(): boolean {
    return this.#pendingDescriptions.size > 0;
  }

  /** Shows the progress of a request, and resolves with whether it was accepted. */
  async showRequest(description: string, answerPromise: Promise<Answer>): Promise<boolean> {
    const setState = this.addEntry(description);
    setState("pending", getString("action.pending"));
    const timerId = setTimeout(() => setState("pending", getString("action.delayed")), DELAY_NOTICE_MS);
    const refusal = await describeRefusal(answerPromise);
    clearTimeout(timerId);
    if (refusal !== undefined) this.refusedRequestCount++;
    setState(refusal === undefined ? "saved" : "refused", refusal ?? getString("action.saved"));
    return refusal === undefined;
  }

  #storeDescriptions(): void {
    this.#storage.storeRecord("pendingActions", [...this.#pendingDescriptions.values()]);
  }
}
