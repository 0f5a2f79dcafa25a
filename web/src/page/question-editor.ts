/** The dialog in which a student writes to the teacher. It keeps the draft until the question is saved. */

import type { Session, SessionEvent } from "../lib";
import { MAX_QUESTION_SIZE } from "../shared/generated";
import { createButton, createElement, setLabel, setText } from "./dom";
import { describeRefusal } from "./errors";
import type { Room } from "./room";
import { getString } from "./strings";

/** In UTF-16 code units, each of which takes at most 3 bytes of UTF-8. */
const MAX_LENGTH = MAX_QUESTION_SIZE / 3;

export class QuestionEditor {
  readonly button = createButton("secondary", getString("question.ask"), () => this.#dialog.showModal(), "question");
  readonly #session: Session;
  readonly #room: Room;
  readonly #dialog: HTMLDialogElement;
  readonly #text = createElement("textarea", { rows: "4", dir: "auto", maxlength: String(MAX_LENGTH) });
  readonly #lengthText = createElement("span", { class: "length", "aria-hidden": "true" });
  readonly #errorText = createElement("p", { class: "error", role: "alert" });
  readonly #sendButton = createButton("primary", getString("question.send"), () => this.#sendQuestion());

  constructor(session: Session, room: Room) {
    this.#session = session;
    this.#room = room;
    this.button.id = "ask";
    setLabel(this.button, getString("question.askTitle"));
    this.#text.oninput = () => this.#render();
    this.#dialog = createElement(
      "dialog",
      { class: "editor", "aria-labelledby": "question-editor-title" },
      createElement("h2", { id: "question-editor-title" }, getString("question.askTitle")),
      createElement("label", { class: "editor-field" }, getString("question.hint"), this.#text, this.#lengthText),
      this.#errorText,
      createElement(
        "div",
        { class: "buttons" },
        createButton("secondary", getString("cancel"), () => this.#dialog.close()),
        this.#sendButton,
      ),
    );
    this.#dialog.onclose = () => setText(this.#errorText, "");
    room.element.append(this.#dialog);
    this.#render();
  }

  /** The dialog gives way to what has a time limit. */
  handleEvent(event: SessionEvent): void {
    if ((event.type === "phase" && event.phase === "invited") || (event.type === "event" && event.kind === "quizOpen"))
      this.#dialog.close();
  }

  #render(): void {
    this.#sendButton.disabled = this.#text.value.trim() === "";
    setText(this.#lengthText, getString("question.length", { count: this.#text.value.length, limit: MAX_LENGTH }));
  }

  async #sendQuestion(): Promise<void> {
    this.#text.readOnly = true;
    this.#sendButton.setAttribute("aria-busy", "true");
    const request = { kind: "askQuestion", text: this.#text.value.trim() } as const;
    const refusal = await describeRefusal(this.#session.submitRequest(request));
    this.#text.readOnly = false;
    this.#sendButton.removeAttribute("aria-busy");
    if (refusal !== undefined && this.#dialog.open) return setText(this.#errorText, refusal);
    if (refusal === undefined) this.#text.value = "";
    this.#render();
    this.#dialog.close();
    this.#room.notices.showBriefly("question", refusal ?? getString("question.sent"));
  }
}
