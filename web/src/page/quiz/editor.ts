/** The dialog in which the teacher writes a quiz. It keeps the draft until its handler has accepted it. */

import type { PreparedQuiz } from "../../lib";
import { MAX_OPTION_COUNT, MAX_QUIZ_SIZE, MIN_OPTION_COUNT, type QuizKind } from "../../shared/generated";
import { runBusy } from "../ui/activation";
import { createButton, createElement, createIconButton, setText } from "../ui/dom";
import { formatDuration, getString, type StringKey } from "../ui/strings";
import { createTextWithFormulas, hasFormula } from "./formulas";
import { getOptionCode, getOptionLetter } from "./view";

const QUIZ_KINDS: QuizKind[] = ["single", "multiple", "numeric", "poll"];
const DEFAULT_OPTION_COUNT = 4;
const DURATIONS_S = [15, 30, 60, 120, 300, 0];
const DEFAULT_DURATION_S = 60;

/** Opens or saves a quiz. Resolves with the reason for a failure, or with undefined. */
export type QuizHandler = (quiz: PreparedQuiz) => Promise<string | undefined>;

function createField(key: StringKey, control: HTMLElement, isInline = false): HTMLElement {
  return createElement("label", { class: `editor-field${isInline ? " is-inline" : ""}` }, getString(key), control);
}

export class QuizEditor {
  readonly dialog: HTMLDialogElement;
  readonly #handleQuiz: QuizHandler;
  readonly #form = createElement("form");
  readonly #submitButton: HTMLButtonElement;
  readonly #kind = createElement(
    "select",
    {},
    ...QUIZ_KINDS.map((kind) => new Option(getString(`quiz.kind.${kind}`), kind)),
  );
  readonly #preview = createElement("p", { class: "user-text", dir: "auto" });
  readonly #optionFields = createElement("fieldset");
  readonly #optionsHint = createElement("legend");
  readonly #number = createElement("input", { type: "text", dir: "ltr", autocomplete: "off" });
  readonly #tolerance = createElement("input", { type: "text", dir: "ltr", autocomplete: "off", placeholder: "0" });
  readonly #numberFields = createElement(
    "div",
    { class: "editor-row" },
    createField("quiz.number", this.#number),
    createField("quiz.tolerance", this.#tolerance),
  );
  readonly #marks = createElement("input", {
    type: "number",
    min: "0.01",
    max: "100",
    step: "0.01",
    value: "1",
    required: "",
  });
  readonly #penalty = createElement("input", { type: "number", min: "0", max: "100", step: "0.01", value: "0" });
  readonly #marksFields = createElement(
    "fieldset",
    { class: "editor-row" },
    createField("quiz.marks", this.#marks),
    createField("quiz.penalty", this.#penalty),
  );
  /** Its value is the index of a page. */
  readonly #pageCheckbox = createElement("input", { type: "checkbox" });
  readonly #text = createElement("textarea", { rows: "2", dir: "auto" });
  readonly #duration = createElement("select");
  readonly #errorText = createElement("p", { class: "error", role: "alert" });
  readonly #addButton = createButton("quiet", getString("quiz.addOption"), () => this.#changeOptionCount(1), "plus");
  readonly #removeButton = createIconButton("close", getString("quiz.removeOption"), () => this.#changeOptionCount(-1));
  readonly #rows = Array.from({ length: MAX_OPTION_COUNT }, (_, index) => {
    const letter = getOptionLetter(index);
    const markerLabel = getString("quiz.markCorrect", { letter });
    const marker = createElement("input", { type: "radio", name: "correct", "aria-label": markerLabel });
    const inputLabel = getString("quiz.option", { letter });
    // An imported option can have several lines, which an `input` would join.
    const input = createElement("textarea", { rows: "1", dir: "auto", "aria-label": inputLabel, autocomplete: "off" });
    const label = createElement("label", {}, marker, createElement("span", { class: "letter" }, letter));
    return { letter, marker, input, element: createElement("div", { class: "option-field" }, label, input) };
  });
  #optionCount = DEFAULT_OPTION_COUNT;

  constructor(titleKey: StringKey, submitKey: StringKey, handleQuiz: QuizHandler) {
    this.#handleQuiz = handleQuiz;
    this.#submitButton = createButton("primary", getString(submitKey), () => this.#submitQuiz());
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
    this.#optionFields.append(this.#optionsHint, ...this.#rows.map(({ element }) => element), this.#addButton);
    const cancelButton = createButton("secondary", getString("cancel"), () => this.dialog.close());
    this.#form.append(
      createElement("h2", {}, getString(titleKey)),
      createField("quiz.question", this.#text),
      createField("quiz.kind", this.#kind, true),
      this.#optionFields,
      this.#numberFields,
      this.#preview,
      this.#marksFields,
      createField("quiz.duration", this.#duration, true),
      this.#errorText,
      createElement("div", { class: "buttons" }, cancelButton, this.#submitButton),
    );
    this.#form.oninput = () => this.#renderFields();
    // The form has no submit button, so Enter cannot open a quiz that is half written.
    for (const [index, { input }] of this.#rows.entries()) {
      input.onkeydown = (event) => {
        if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
        event.preventDefault();
        (this.#rows.slice(0, this.#optionCount)[index + 1]?.input ?? this.#duration).focus();
      };
    }
    this.dialog = createElement("dialog", { class: "editor", "aria-label": getString(titleKey) }, this.#form);
    this.#renderFields();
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

  /** Adds a checkbox that attaches the quiz to `attachedPage` if it has one, and otherwise to `currentPage`. */
  offerPage(currentPage: number, attachedPage: number | undefined): void {
    const page = attachedPage ?? currentPage;
    Object.assign(this.#pageCheckbox, { value: String(page), checked: attachedPage !== undefined });
    const label = getString(page === currentPage ? "prepared.attach" : "prepared.keepPage");
    this.#errorText.before(createElement("label", { class: "option-field" }, this.#pageCheckbox, label));
  }

  fillForm(quiz: PreparedQuiz): void {
    [this.#kind.value, this.#text.value, this.#tolerance.value] = [quiz.quizKind, quiz.text, quiz.tolerance];
    [this.#marks.valueAsNumber, this.#penalty.valueAsNumber] = [quiz.marks || 1, quiz.penalty];
    if (quiz.quizKind === "numeric") this.#number.value = quiz.correct;
    else this.#changeOptionCount(quiz.options.length - this.#optionCount);
    if (!DURATIONS_S.includes(quiz.durationMs / 1000))
      this.#duration.add(
        new Option(getString("quiz.seconds", { count: quiz.durationMs / 1000 }), String(quiz.durationMs)),
      );
    this.#duration.value = String(quiz.durationMs);
    for (const [index, { input }] of this.#rows.entries()) input.value = quiz.options[index] ?? "";
    // Several options can be marked only once this has made checkboxes of them.
    this.#renderFields();
    for (const [index, { marker }] of this.#rows.entries())
      marker.checked = quiz.correct.includes(getOptionCode(index));
  }

  #renderFields(): void {
    this.#text.placeholder = getString(
      this.#kind.value === "poll"
        ? "quiz.defaultPollText"
        : this.#kind.value === "numeric"
          ? "quiz.defaultNumericText"
          : "quiz.defaultText",
    );
    const { quizKind, text, options } = this.#readForm();
    setText(this.#errorText, "");
    for (const { marker, input } of this.#rows) {
      input.rows = input.value.split("\n").length;
      marker.type = quizKind === "multiple" ? "checkbox" : "radio";
      marker.hidden = quizKind === "poll";
      marker.checked &&= !marker.hidden;
    }
    const hintKeys = { single: "optionsHint", multiple: "selectAll", numeric: "options", poll: "options" } as const;
    setText(this.#optionsHint, getString(`quiz.${hintKeys[quizKind]}`));
    this.#optionFields.hidden = quizKind === "numeric";
    this.#numberFields.hidden = quizKind !== "numeric";
    this.#marksFields.hidden = this.#marksFields.disabled = quizKind === "poll";
    const previewText = [text, ...options].filter(hasFormula).join("\n");
    this.#preview.hidden = previewText === "";
    this.#preview.replaceChildren(...createTextWithFormulas(previewText));
  }

  #readForm(): PreparedQuiz {
    const quizKind = this.#kind.value as QuizKind;
    const [isNumeric, isPoll] = [quizKind === "numeric", quizKind === "poll"];
    const rows = this.#rows.slice(0, isNumeric ? 0 : this.#optionCount);
    const codes = rows.map(({ marker }, index) => (marker.checked ? getOptionCode(index) : ""));
    return {
      quizKind,
      text: this.#text.value.trim() || this.#text.placeholder,
      options: rows.map(({ input, letter }) => input.value.trim() || letter),
      correct: isNumeric ? this.#number.value.trim() : codes.join(""),
      tolerance: isNumeric ? this.#tolerance.value.trim() : "",
      marks: isPoll ? 0 : Number(this.#marks.value),
      penalty: isPoll ? 0 : Number(this.#penalty.value),
      durationMs: Number(this.#duration.value),
      page: this.#pageCheckbox.checked ? Number(this.#pageCheckbox.value) : undefined,
    };
  }

  async #submitQuiz(): Promise<void> {
    const quiz = this.#readForm();
    const allText = quiz.text + quiz.options.join("");
    const excessShare = 1 - MAX_QUIZ_SIZE / new TextEncoder().encode(allText).length;
    if (quiz.correct === "" && quiz.quizKind !== "poll")
      return setText(this.#errorText, getString(quiz.quizKind === "numeric" ? "quiz.badNumber" : "quiz.needsCorrect"));
    if (/^[-−]/.test(quiz.tolerance)) return setText(this.#errorText, getString("quiz.negativeTolerance"));
    if (excessShare > 0)
      return setText(this.#errorText, getString("quiz.tooLong", { count: Math.ceil(excessShare * allText.length) }));
    setText(this.#errorText, "");
    if (!this.#form.reportValidity()) return;
    const failure = await runBusy(this.#submitButton, () => this.#handleQuiz(quiz));
    if (failure !== undefined) return setText(this.#errorText, failure);
    this.dialog.close();
    this.#text.value = this.#number.value = this.#tolerance.value = "";
    for (const { input, marker } of this.#rows) [input.value, marker.checked] = ["", false];
    this.#renderFields();
  }
}
