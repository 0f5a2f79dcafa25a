/** Lets a student look at the pages that the class was shown earlier, in place of the live board. The sound goes on meanwhile. */

import type { ClassOptions } from "../lib/classes";
import { fetchNotes, fetchNotesPage } from "../lib/notes";
import { allowRepeats } from "./activation";
import { BoardArea } from "./board-area";
import { createButton, createElement, createIconButton } from "./dom";
import { describeError } from "./errors";
import { hasErrorCode } from "./link";
import type { Room } from "./room";
import { getString } from "./strings";

export class NotesBrowser {
  readonly #options: ClassOptions;
  readonly #room: Room;
  readonly #area = new BoardArea(false, "notes-");
  readonly #previousButton = createIconButton("previous", getString("board.previous"), () => this.#turnPage(-1));
  readonly #nextButton = createIconButton("next", getString("board.next"), () => this.#turnPage(1));
  readonly #followButton = createButton("primary", getString("notes.follow"), () => this.close());
  /** The number of the page that the next turn starts from. */
  #number = 0;
  /** Identifies the newest turn, so that a slow reply shows no page after a later turn or after Follow the teacher. */
  #generation = 0;

  constructor(options: ClassOptions, room: Room) {
    this.#options = options;
    this.#room = room;
    this.#area.element.classList.add("notes");
    const buttons = [allowRepeats(this.#previousButton), allowRepeats(this.#nextButton), this.#followButton];
    room.boardArea.element.after(createElement("div", { class: "notes buttons" }, ...buttons), this.#area.element);
  }

  /** Shows the page before the one with `currentNumber`, or else the first one. */
  async open(currentNumber: number): Promise<void> {
    // A shared screen hides the current page too.
    this.#number = this.#room.isScreenShared ? currentNumber + 1 : currentNumber;
    await this.#turnPage(-1);
    this.#followButton.focus();
  }

  close(): void {
    this.#generation++;
    this.#room.element.classList.remove("is-browsing");
    this.#room.notesButton.focus();
  }

  async #turnPage(step: -1 | 1): Promise<void> {
    const generation = ++this.#generation;
    const { notices, boardArea, element } = this.#room;
    notices.hide("notes");
    try {
      const entries = await fetchNotes(this.#options);
      const entry =
        step < 0
          ? (entries.findLast(({ number }) => number < this.#number) ?? entries[0])
          : (entries.find(({ number }) => number > this.#number) ?? entries.at(-1));
      if (entry === undefined) return notices.showBriefly("notes", getString("notes.empty"));
      const content = await fetchNotesPage(this.#options, entry.page, boardArea.slideFiles);
      if (generation !== this.#generation) return;
      this.#number = entry.number;
      this.#area.discardSlides();
      if (content.slide) this.#area.addSlide(content.slide.id, content.slide.image);
      const pageCount = Math.max(boardArea.countPages(), entry.number);
      this.#area.showPage({ ...content, page: entry.number - 1, pageCount, deletedPages: [], isLoading: false });
      // Next page stays enabled, because the teacher can show further pages meanwhile.
      this.#previousButton.disabled = entry === entries[0];
      element.classList.add("is-browsing");
    } catch (error) {
      const isMissing = hasErrorCode(error, "not_found") || hasErrorCode(error, "refused");
      if (generation === this.#generation)
        notices.showMessage("notes", isMissing ? getString("notes.missing") : describeError(error));
    }
  }
}
