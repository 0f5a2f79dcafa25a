/** The dialog in which the teacher writes a quiz. It keeps the draft until the quiz has opened. */

import type { Session } from "../lib";
import { MAX_OPTION_COUNT, MAX_QUIZ_SIZE, MIN_OPTION_COUNT } from "../shared/generated";
import type { ActionLog } from "./action-log";
import { createButton, createElement, createIconButton, setText } from "./dom";
import { describeRefusal } from "./errors";
import { getOptionLetter } from "./quiz-view";
import { formatDuration, getString } from "./strings";

const DEFAULT_OPTION_COUNT = 4;
const DURATIONS_S = [15, 30, 60, 120, 300, 0];
const DEFAULT_DURATION_S = 60;

export class QuizEditor {
  readonly dialog: HTMLDialogElement;
  readonly #session: Session;
  readonly #log: ActionLog;
  readonly #text = createElement("textarea", { rows: "2", dir: "auto", placeholder: getString("quiz.defaultText") });
  readonly #duration = createElement("select");
  readonly #errorText = createElement("p", { class: "error", role: "alert" });
  readonly #openButton = createButton("primary", getString("quiz.open"), () => this.#openQuiz());
  readonly #addButton = createButton("quiet", getString("quiz.addOption"), () => this.#changeOptionCount(1), "plus");
  readonly #removeButton = createIconButton("close", getString("quiz.removeOption"), () => this.#changeOptionCount(-1));
  readonly #rows = Array.from({ length: MAX_OPTION_COUNT }, (_, index) => {
    const letter = getOptionLetter(index);
    const radioLabel = getString("quiz.markCorrect", { letter });
    const radio = createElement("input", { type: "radio", name: "correct", "aria-label": radioLabel });
    const inputLabel = getString("quiz.option", { letter });
    const input = createElement("input", { type: "text", dir: "auto", "aria-label": inputLabel, autocomplete: "off" });
    const label = createElement("label", {}, radio, createElement("span", { class: "letter" }, letter));
    return { letter, radio, input, element: createElement("div", { class: "option-field" }, label, input) };
  });
  #optionCount = DEFAULT_OPTION_COUNT;

  constructor(session: Session, log: ActionLog) {
    this.#log = log;
    this.#session = session;
    for (const seconds of DURATIONS_S) {
      const isDefault = seconds === DEFAULT_DURATION_S;
      this.#duration.add(
        new Option(
          seconds === 0 ? getString("quiz.noLimit") : formatDuration(seconds),
          String(seconds * 1000),
          isDefault,
          isDefault,
        ),
      );
    }
    const form = createElement(
      "form",
      {},
      createElement("h2", { id: "quiz-editor-title" }, getString("quiz.new")),
      createElement("label", { class: "editor-field" }, getString("quiz.question"), this.#text),
      createElement(
        "fieldset",
        {},
        createElement("legend", {}, getString("quiz.optionsHint")),
        ...this.#rows.map(({ element }) => element),
        this.#addButton,
      ),
      createElement("label", { class: "editor-field is-inline" }, getString("quiz.duration"), this.#duration),
      this.#errorText,
      createElement(
        "div",
        { class: "buttons" },
        createButton("secondary", getString("cancel"), () => this.dialog.close()),
        this.#openButton,
      ),
    );
    form.oninput = () => setText(this.#errorText, "");
    // The form has no submit button, so Enter cannot open a quiz that is half written.
    for (const [index, { input }] of this.#rows.entries()) {
      input.onkeydown = ({ key }) => {
        if (key === "Enter") (this.#rows.slice(0, this.#optionCount)[index + 1]?.input ?? this.#duration).focus();
      };
    }
    this.dialog = createElement("dialog", { class: "editor", "aria-labelledby": "quiz-editor-title" }, form);
    this.#changeOptionCount(0);
  }

  #changeOptionCount(change: number): void {
    this.#optionCount += change;
    for (const [index, { element }] of this.#rows.entries()) element.hidden = index >= this.#optionCount;
    const lastRow = this.#rows[this.#optionCount - 1];
    lastRow?.element.append(this.#removeButton);
    this.#removeButton.hidden = this.#optionCount === MIN_OPTION_COUNT;
    this.#addButton.hidden = this.#optionCount === MAX_OPTION_COUNT;
    if (change !== 0) lastRow?.input.focus();
  }

  async #openQuiz(): Promise<void> {
    const rows = this.#rows.slice(0, this.#optionCount);
    const text = this.#text.value.trim() || this.#text.placeholder;
    const options = rows.map(({ input, letter }) => input.value.trim() || letter);
    const correct = rows.findIndex(({ radio }) => radio.checked) + 1;
    const excessShare = 1 - MAX_QUIZ_SIZE / new TextEncoder().encode(text + options.join("")).length;
    if (correct === 0) return setText(this.#errorText, getString("quiz.needsCorrect"));
    if (excessShare > 0) {
      const count = Math.ceil(excessShare * (text + options.join("")).length);
      return setText(this.#errorText, getString("quiz.tooLong", { count }));
    }
    setText(this.#errorText, "");
    this.#openButton.setAttribute("aria-busy", "true");
    const request = { kind: "openQuiz", text, options, correct, durationMs: Number(this.#duration.value) } as const;
    const answerPromise = this.#session.submitRequest(request);
    // The request outlives the dialog, which Cancel only closes.
    void this.#log.trackRequest(getString("quiz.open"), answerPromise);
    const refusal = await describeRefusal(answerPromise);
    this.#openButton.removeAttribute("aria-busy");
    if (refusal !== undefined) return setText(this.#errorText, refusal);
    this.dialog.close();
    this.#text.value = "";
    for (const { input, radio } of this.#rows) [input.value, radio.checked] = ["", false];
  }
}
