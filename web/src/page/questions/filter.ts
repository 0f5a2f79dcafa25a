/** The controls that select and sort the groups of waiting questions. */

import type { QuestionQuery } from "../../lib";
import type { QuestionOrder, QuestionView } from "../../shared/generated";
import { createElement, setText } from "../ui/dom";
import { getString } from "../ui/strings";
import { MAX_TEXT_LENGTH } from "./view";

const ORDERS: QuestionOrder[] = ["mostAsked", "oldest", "newest"];

export class QuestionFilter {
  readonly element: HTMLElement;
  readonly #shortlistOption = createElement("option", { value: "shortlist" });
  readonly #view = createElement("select", { id: "question-view", "aria-label": getString("question.view") });
  readonly #order = createElement(
    "select",
    { id: "question-order", "aria-label": getString("question.order") },
    ...ORDERS.map((value) => createElement("option", { value }, getString(`question.order.${value}`))),
  );
  readonly #search = createElement("input", {
    type: "search",
    dir: "auto",
    maxlength: String(MAX_TEXT_LENGTH),
    placeholder: getString("question.search"),
    "aria-label": getString("question.search"),
  });

  constructor(hasBatch: boolean, handleChange: () => void) {
    for (const value of hasBatch ? (["batch", "all"] as const) : (["all"] as const))
      this.#view.append(createElement("option", { value }, getString(`question.view.${value}`)));
    this.#view.append(this.#shortlistOption);
    this.showShortlistCount(0);
    this.#view.onchange = this.#order.onchange = handleChange;
    this.#search.oninput = () => {
      if (this.#view.value === "batch") this.#view.value = "all";
      handleChange();
    };
    this.element = createElement("div", { class: "question-filter" }, this.#view, this.#order, this.#search);
  }

  getQuery(): QuestionQuery {
    const text = this.#search.value.trim();
    return { view: this.#view.value as QuestionView, order: this.#order.value as QuestionOrder, text };
  }

  showShortlistCount(count: number): void {
    setText(this.#shortlistOption, getString("question.view.shortlist", { count }));
  }
}
