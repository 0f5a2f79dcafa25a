/** The dialog in which a student writes to the teacher and reads the replies. It keeps the draft until the question is saved. */

import type { Session, SessionEvent } from "../../lib";
import type { ClassStorage } from "../room/class-storage";
import type { Room } from "../room/room";
import { createButton, createElement, setLabel, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { getString } from "../ui/strings";
import { OwnQuestions } from "./own-questions";
import { getQuestionSettings, MAX_TEXT_LENGTH } from "./view";

export class QuestionEditor {
  readonly button = createButton("secondary", getString("question.ask"), () => this.#openDialog(), "question");
  readonly #session: Session;
  readonly #room: Room;
  readonly #dialog: HTMLDialogElement;
  readonly #text = createElement("textarea", { rows: "4", dir: "auto", maxlength: String(MAX_TEXT_LENGTH) });
  readonly #lengthText = createElement("span", { class: "length", "aria-hidden": "true" });
  readonly #errorText = createElement("p", { class: "error", role: "alert" });
  readonly #sendButton = createButton("primary", getString("question.send"), () => this.#sendQuestion());
  readonly #ownList = createElement("ol", {
    class: "own-questions",
    "aria-label": getString("question.own"),
    tabindex: "0",
  });
  readonly #ownQuestions: OwnQuestions;
  #isPaused = false;

  constructor(session: Session, room: Room, storage: ClassStorage) {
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
      this.#ownList,
    );
    this.#dialog.onclose = () => this.#resetError();
    room.element.append(this.#dialog);
    this.#render();
    this.#ownQuestions = new OwnQuestions(session, this.#ownList, storage.loadRecord("waitingQuestions") ?? [], {
      handleRead: (waitingIds) => storage.storeRecord("waitingQuestions", waitingIds),
      handleClosure: ({ status }) => {
        if (status === "answered" && !this.#dialog.open)
          room.notices.showMessage("reply", getString("question.hasReply"), {
            label: getString("question.read"),
            handleClick: () => this.#openDialog(),
          });
      },
    });
  }

  /** The dialog gives way to what has a time limit. */
  handleEvent(event: SessionEvent): void {
    if ((event.type === "phase" && event.phase === "invited") || (event.type === "event" && event.kind === "quizOpen"))
      this.#dialog.close();
    if (event.type === "status") void this.#ownQuestions.pollQuestions();
    const isPaused = getQuestionSettings(event)?.isPaused ?? this.#isPaused;
    if (isPaused === this.#isPaused) return;
    this.#isPaused = isPaused;
    this.#resetError();
    this.#render();
  }

  #resetError(): void {
    setText(this.#errorText, this.#isPaused ? getString("refusal.questionsPaused") : "");
  }

  #openDialog(): void {
    this.#room.notices.hide("reply");
    this.#dialog.showModal();
    this.#ownQuestions.refresh();
  }

  #render(): void {
    this.#sendButton.disabled = this.#isPaused || this.#text.value.trim() === "";
    setText(this.#lengthText, getString("question.length", { count: this.#text.value.length, limit: MAX_TEXT_LENGTH }));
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
    this.#ownQuestions.refresh();
    this.#render();
    this.#dialog.close();
    this.#room.notices.showBriefly("question", refusal ?? getString("question.sent"));
  }
}
