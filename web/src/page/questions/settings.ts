/** The controls with which the teacher and moderators pause questions and pin an announcement. */

import type { SessionEvent } from "../../lib";
import { createButton, createElement, setButtonText, setText } from "../ui/dom";
import { getString } from "../ui/strings";
import { showTextDialog } from "../ui/text-dialog";
import type { RowActions } from "./rows";
import { getQuestionSettings, limitLineCount } from "./view";

export class QuestionSettingsControls {
  readonly buttons: HTMLElement[];
  /** Shows the pinned announcement, if there is one. */
  readonly announcement: HTMLElement;
  readonly #text = createElement("p", { class: "user-text", dir: "auto" });
  readonly #pauseButton: HTMLButtonElement;
  #settings = { announcement: "", isPaused: false };

  constructor(submitRequest: RowActions["submitRequest"]) {
    const sendText = (text: string) =>
      submitRequest(getString(text === "" ? "action.unpin" : "action.announce"), { kind: "announce", text });
    this.#pauseButton = createButton("quiet", getString("question.pause"), () => {
      const kind = this.#settings.isPaused ? "resumeQuestions" : "pauseQuestions";
      void submitRequest(getString(`action.${kind}`), { kind });
    });
    const announceButton = createButton("quiet", getString("announcement.open"), () =>
      showTextDialog(getString("announcement.title"), getString("announcement.hint"), this.#settings.announcement, [
        { label: getString("announcement.pin"), sendText },
      ]),
    );
    this.buttons = [announceButton, this.#pauseButton];
    this.announcement = createElement(
      "div",
      { id: "announcement", hidden: "" },
      this.#text,
      createButton("small", getString("announcement.unpin"), () => sendText("")),
    );
  }

  handleEvent(event: SessionEvent): void {
    const settings = getQuestionSettings(event);
    if (settings === undefined) return;
    this.#settings = settings;
    this.announcement.hidden = settings.announcement === "";
    setText(this.#text, limitLineCount(settings.announcement));
    setButtonText(this.#pauseButton, getString(settings.isPaused ? "question.resume" : "question.pause"));
  }
}
