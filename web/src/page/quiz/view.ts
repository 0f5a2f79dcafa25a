/** What every role sees of a quiz: its text, the time left, and the options with their share of the answers. */

import type { Quiz, QuizResults } from "../../lib";
import { createElement, createIcon, setText } from "../ui/dom";
import { formatNumber, formatShare, getString, language } from "../ui/strings";
import { createTextWithFormulas } from "./formulas";

/** From this time before the close, the countdown is highlighted. */
const URGENT_DURATION_S = 5;

const OPTION_CODES = "ABCDEF";

export function getOptionLetter(index: number): string {
  return [...getString("quiz.letters")][index] ?? "";
}

/** A quiz about the board has only letters. One option that equals its letter, such as the blood group B, is a text. */
export function hasOnlyLetters(options: readonly string[]): boolean {
  return options.every((text, index) => text === getOptionLetter(index));
}

/** Returns the letter by which the text of an answer names the option at `index`, in every language. */
export function getOptionCode(index: number): string {
  return OPTION_CODES.charAt(index);
}

export function formatMarks(marks: number): string {
  return marks.toLocaleString(language);
}

/** Returns the text of an answer with the option letters of the page's language, and with its tolerance. */
export function describeAnswer(text: string, toleranceText = "", describeOption = getOptionLetter): string {
  if (/^[A-F]/.test(text)) return [...text].map((code) => describeOption(OPTION_CODES.indexOf(code))).join(", ");
  return toleranceText === "" ? text : `${text} ± ${toleranceText}`;
}

/** Returns what to tell a person whose number `Session.submitRequest` has rejected with `error`, or undefined for another error. */
export function describeInvalidNumber(error: unknown): string | undefined {
  if (/comma is ambiguous/.test(String(error))) return getString("quiz.ambiguousNumber");
  return /expected (one|a) number/.test(String(error)) ? getString("quiz.badNumber") : undefined;
}

function describeRules({ quizKind, marks, penalty }: Quiz): string {
  if (quizKind === "poll") return getString("quiz.isPoll");
  const values = { marks: formatMarks(marks), penalty: formatMarks(0 - penalty) };
  const scoring = marks === 1 && penalty === 0 ? "" : getString("quiz.scoring", values);
  return quizKind === "multiple" ? `${getString("quiz.selectAll")} ${scoring}` : scoring;
}

export class QuizView {
  readonly timer = createElement("span", { class: "quiz-timer", role: "timer", "aria-live": "off" });
  readonly element: HTMLFieldSetElement;
  /** A numeric keyboard would lack the minus sign or the exponent on some phones. */
  readonly numberInput = createElement("input", {
    type: "text",
    dir: "ltr",
    autocomplete: "off",
    maxlength: "40",
    enterkeyhint: "send",
    "aria-label": getString("quiz.yourNumber"),
    placeholder: getString("quiz.yourNumber"),
  });
  quiz: Quiz;
  readonly #correctNumber = createElement("p");
  readonly #rows: { element: HTMLElement; input: HTMLInputElement; figure: HTMLElement; note: HTMLElement }[];
  #positionUs = 0;
  /** The `performance.now()` at which this device's countdown ends. It is undefined without one. */
  #endsAtMs: number | undefined;

  constructor(quiz: Quiz) {
    this.quiz = quiz;
    this.#rows = quiz.options.map((text, index) => {
      const letter = getOptionLetter(index);
      const type = quiz.quizKind === "multiple" ? "checkbox" : "radio";
      const input = createElement("input", { type, name: "choice", class: "visually-hidden" });
      const figure = createElement("span", { class: "figure" });
      const note = createElement("span", { class: "visually-hidden" });
      const element = createElement(
        "label",
        { class: "quiz-option" },
        input,
        createElement("span", { class: "letter" }, letter),
        createElement(
          "span",
          { class: "user-text", dir: "auto" },
          ...createTextWithFormulas(hasOnlyLetters(quiz.options) ? "" : text),
        ),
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
      createElement(
        "legend",
        { class: isUntitled ? "visually-hidden" : "user-text", dir: "auto" },
        ...createTextWithFormulas(quiz.text),
      ),
      ...this.#rows.map(({ element }) => element),
    );
    const rules = describeRules(quiz);
    if (quiz.quizKind === "numeric") this.element.append(this.numberInput);
    if (rules !== "") this.element.append(createElement("p", {}, rules));
    this.element.classList.toggle("is-letters-only", quiz.quizKind === "single" && hasOnlyLetters(quiz.options));
  }

  /** The letters of the selected options, or the number as it was typed. */
  get choiceText(): string {
    const codes = this.#rows.map(({ input }, index) => (input.checked ? getOptionCode(index) : ""));
    return codes.join("") + this.numberInput.value.trim();
  }

  set choiceText(text: string) {
    if (this.quiz.quizKind === "numeric") this.numberInput.value = text;
    for (const [index, { input }] of this.#rows.entries()) input.checked = text.includes(getOptionCode(index));
  }

  /** Gives the person the quiz's whole duration from now. It is for a page that has seen the quiz open. */
  startCountdown(): void {
    if (this.quiz.durationMs > 0) this.#endsAtMs = performance.now() + this.quiz.durationMs;
  }

  hasTimeLeft(): boolean {
    return this.#endsAtMs !== undefined && performance.now() < this.#endsAtMs;
  }

  /** A page that has missed the opening only estimates the time, so it offers the quiz until the close or the result. */
  isOpen(): boolean {
    return this.quiz.phase === "open" && (this.#endsAtMs === undefined || this.hasTimeLeft());
  }

  #getRemainingMs(): number {
    if (this.#endsAtMs !== undefined) return this.#endsAtMs - performance.now();
    const { closesAtUs, durationMs } = this.quiz;
    return this.#positionUs === 0 ? 0 : Math.min((closesAtUs - this.#positionUs) / 1000, durationMs);
  }

  showTime(positionUs = this.#positionUs): void {
    this.#positionUs = positionUs;
    const seconds = Math.max(Math.ceil(this.#getRemainingMs() / 1000), 0);
    this.timer.hidden = !this.isOpen() || seconds === 0;
    this.timer.classList.toggle("is-urgent", seconds <= URGENT_DURATION_S);
    setText(this.timer, `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`);
  }

  showResults(results: QuizResults, unit: "count" | "share"): void {
    const total = results.answerCount || 1;
    if (this.quiz.quizKind === "numeric") {
      const correct = describeAnswer(results.correctText, results.toleranceText);
      const share = unit === "share" ? ` (${formatShare(results.correctCount / total)})` : "";
      setText(this.#correctNumber, getString("quiz.correctNumber", { correct }) + share);
      this.numberInput.replaceWith(this.#correctNumber);
    }
    this.element.classList.add("has-results");
    for (const [index, { element, figure, note }] of this.#rows.entries()) {
      const count = results.counts[index] ?? 0;
      const isCorrect = results.correctText.includes(getOptionCode(index));
      element.classList.toggle("is-correct", isCorrect);
      element.style.setProperty("--share", `${(100 * count) / total}%`);
      setText(note, isCorrect ? getString("quiz.correctOption") : "");
      setText(figure, unit === "count" ? formatNumber(count) : formatShare(count / total));
    }
  }
}
