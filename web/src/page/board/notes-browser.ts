/** Lets a student look at the pages that the class was shown earlier, in place of the live board. The sound goes on meanwhile. */

import type { SessionEvent } from "../../lib";
import type { ClassOptions } from "../../lib/classes";
import { fetchNotes, fetchNotesPage } from "../../lib/notes";
import { hasErrorCode } from "../link";
import type { Room } from "../room/room";
import { allowRepeats } from "../ui/activation";
import { createButton, createElement, createIconButton } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString } from "../ui/strings";
import { BoardArea } from "./area";

export class NotesBrowser {
  readonly #options: ClassOptions;
  readonly #room: Room;
  readonly #area = new BoardArea(false, "notes-");
  readonly #previousButton = createIconButton("previous", getString("board.previous"), () => this.#turnPage(-1));
  readonly #nextButton = createIconButton("next", getString("board.next"), () => this.#turnPage(1));
  readonly #followButton = createButton("primary", getString("notes.follow"), () => this.close());
  /** The page that the next turn starts from. Its number applies only if the notes lack its index. */
  #position: { page?: number; number: number } = { number: 0 };
  /** The index of the live board's page. */
  #livePage = 0;
  #isOpen = false;
  /** The newest quiz that has opened. */
  #quizId = 0;
  /** Identifies the newest turn, so that a slow reply shows no page after a later turn or after Follow the teacher. */
  #generation = 0;

  constructor(options: ClassOptions, room: Room) {
    this.#options = options;
    this.#room = room;
    this.#area.element.classList.add("notes");
    const buttons = [allowRepeats(this.#previousButton), allowRepeats(this.#nextButton), this.#followButton];
    room.boardArea.element.after(createElement("div", { class: "notes buttons" }, ...buttons), this.#area.element);
  }

  /** Returns to the live board when a quiz opens, which may refer to it, and when the teacher turns to the browsed page. */
  handleEvent(event: SessionEvent): void {
    if (event.type === "board") this.#livePage = event.page;
    const opensQuiz = event.type === "quiz" && event.phase === "open" && event.id !== this.#quizId;
    if (opensQuiz) this.#quizId = event.id;
    if (this.#isOpen && (opensQuiz || this.#isLive(this.#position.page))) this.close();
  }

  /** Shows the page before `livePage`, whose number is `currentNumber`, or else the first other one. */
  async open(livePage: number, currentNumber: number): Promise<void> {
    this.#livePage = livePage;
    this.#isOpen = true;
    // A shared screen hides the current page too.
    this.#position = { number: this.#room.isScreenShared ? currentNumber + 1 : currentNumber };
    await this.#turnPage(-1);
    this.#followButton.focus();
  }

  #isLive(page: number | undefined): boolean {
    return page === this.#livePage && !this.#room.isScreenShared;
  }

  close(): void {
    this.#isOpen = false;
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
      if (generation !== this.#generation) return;
      const start = (entries.find(({ page }) => page === this.#position.page) ?? this.#position).number;
      const entry =
        step < 0
          ? (entries.filter(({ number }) => number < start).pop() ?? entries.find(({ page }) => !this.#isLive(page)))
          : (entries.find(({ number }) => number > start) ?? entries[entries.length - 1]);
      if (entry === undefined) {
        this.close();
        return notices.showBriefly("notes", getString("notes.empty"));
      }
      // A copy of the live page would not show what the teacher writes next.
      if (this.#isLive(entry.page)) return this.close();
      const content = await fetchNotesPage(this.#options, entry.page, boardArea.slideFiles);
      if (generation !== this.#generation) return;
      this.#position = entry;
      this.#area.discardSlides();
      if (content.slide) this.#area.addSlide(content.slide.id, content.slide.image);
      const pageCount = Math.max(boardArea.countPages(), entry.number);
      this.#area.showPage({ ...content, page: entry.number - 1, pageCount, deletedPages: [], isLoading: false });
      // Next page stays enabled, because the teacher can show further pages meanwhile.
      this.#previousButton.disabled = entry === entries[0];
      element.classList.add("is-browsing");
    } catch (error) {
      const isMissing = hasErrorCode(error, "not_found") || hasErrorCode(error, "refused");
      const key = isMissing ? "notes.missing" : hasErrorCode(error, "invalid_token") ? "notes.expired" : undefined;
      if (generation === this.#generation) notices.showMessage("notes", key ? getString(key) : describeError(error));
    }
  }
}
