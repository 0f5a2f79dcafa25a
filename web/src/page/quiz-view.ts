/** What every role sees of a quiz: its text, the time left, and the options with their share of the answers. */

import type { Quiz, QuizResults } from "../lib";
import { createElement, createIcon, setText } from "./dom";
import { formatNumber, formatShare, getString } from "./strings";

/** From this time before the close, the countdown is highlighted. */
const URGENT_DURATION_S = 5;

export function getOptionLetter(index: number): string {
  return [...getString("quiz.letters")][index] ?? "";
}

export function countAnswers({ counts }: QuizResults): number {
  return counts.reduce((sum, count) => sum + count, 0);
}

export class QuizView {
  readonly timer = createElement("span", { class: "quiz-timer", role: "timer", "aria-live": "off" });
  readonly element: HTMLFieldSetElement;
  quiz: Quiz;
  readonly #rows: { element: HTMLElement; input: HTMLInputElement; figure: HTMLElement; note: HTMLElement }[];
  #positionUs = 0;

  constructor(quiz: Quiz) {
    this.quiz = quiz;
    this.#rows = quiz.options.map((text, index) => {
      const letter = getOptionLetter(index);
      const input = createElement("input", { type: "radio", name: "choice", class: "visually-hidden" });
      const figure = createElement("span", { class: "figure" });
      const note = createElement("span", { class: "visually-hidden" });
      const element = createElement(
        "label",
        { class: "quiz-option" },
        input,
        createElement("span", { class: "letter" }, letter),
        // A quiz about the board has only letters.
        createElement("span", { class: "user-text", dir: "auto" }, text === letter ? "" : text),
        note,
        createIcon("check"),
        figure,
      );
      return { element, input, figure, note };
    });
    const isUntitled = quiz.text === getString("quiz.defaultText");
    this.element = createElement(
      "fieldset",
      { class: "quiz-options", disabled: "" },
      createElement("legend", { class: isUntitled ? "visually-hidden" : "user-text", dir: "auto" }, quiz.text),
      ...this.#rows.map(({ element }) => element),
    );
    this.element.classList.toggle(
      "is-letters-only",
      quiz.options.every((text, index) => text === getOptionLetter(index)),
    );
  }

  /** The number of the selected option, or 0. */
  get choice(): number {
    return this.#rows.findIndex(({ input }) => input.checked) + 1;
  }

  set choice(choice: number) {
    for (const [index, { input }] of this.#rows.entries()) input.checked = index + 1 === choice;
  }

  /** The time runs on the class's timeline, so it ends at the same word of the teacher for everyone. */
  isOpen(): boolean {
    const { phase, closesAtUs } = this.quiz;
    return phase === "open" && (closesAtUs === 0 || this.#positionUs < closesAtUs);
  }

  showTime(positionUs = this.#positionUs): void {
    this.#positionUs = positionUs;
    const { closesAtUs, durationMs } = this.quiz;
    const seconds = Math.ceil(Math.min(closesAtUs - positionUs, durationMs * 1000) / 1e6);
    this.timer.hidden = !this.isOpen() || closesAtUs === 0 || positionUs === 0;
    this.timer.classList.toggle("is-urgent", seconds <= URGENT_DURATION_S);
    setText(this.timer, `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`);
  }

  showResults(results: QuizResults, unit: "count" | "share"): void {
    const total = countAnswers(results) || 1;
    this.element.classList.add("has-results");
    for (const [index, { element, figure, note }] of this.#rows.entries()) {
      const count = results.counts[index] ?? 0;
      const isCorrect = index + 1 === results.correct;
      element.classList.toggle("is-correct", isCorrect);
      element.style.setProperty("--share", `${(100 * count) / total}%`);
      setText(note, isCorrect ? getString("quiz.correctOption") : "");
      setText(figure, unit === "count" ? formatNumber(count) : formatShare(count / total));
    }
  }
}
