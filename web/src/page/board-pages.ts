/** The teacher's controls that turn and add pages. */

import type { SessionEvent } from "../lib";
import type { BoardChanges } from "./board-changes";
import { createElement, createIconButton, setLabel, setText } from "./dom";
import { getString } from "./strings";

/** class.MaxPageCount. */
export const MAX_PAGE_COUNT = 1024;

export class BoardPages {
  readonly controls: HTMLElement[];
  /** The page that is drawn on. It runs ahead of `shownPage` while a turn is pending. */
  page = 0;
  shownPage = 0;
  handleChange: () => void = () => {};
  readonly #changes: BoardChanges;
  readonly #label = createElement("span", { class: "page-label" });
  readonly #previousButton = createIconButton("previous", getString("board.previous"), () => this.turnPage(-1));
  readonly #nextButton = createIconButton("next", getString("board.next"), () => this.turnPage(1));
  readonly #numberInput = createElement("input", { id: "page-number", type: "number", min: "1", placeholder: "#" });
  #pageCount = 1;
  #pendingTurnCount = 0;
  /** The page after those that an upload is filling, or 0. */
  #reservedEnd = 0;
  /** The page after the last one that an upload has filled, which runs ahead of `#pageCount`. */
  #filledEnd = 0;
  /** Whether `page` is known to have neither a slide nor a stroke. */
  #isBlank = false;

  constructor(changes: BoardChanges) {
    this.#changes = changes;
    setLabel(this.#numberInput, getString("board.goTo"));
    this.#numberInput.onkeydown = ({ key }) => {
      const number = this.#numberInput.valueAsNumber;
      if (key !== "Enter" || !Number.isInteger(number)) return;
      this.#numberInput.value = "";
      this.#numberInput.blur();
      void this.showPage(Math.min(Math.max(number, 1), this.#getPageCount()) - 1);
    };
    const addButton = createIconButton("plus", getString("board.new"), () => this.#addPage());
    this.controls = [this.#previousButton, this.#label, this.#nextButton, this.#numberInput, addButton];
    this.#render();
  }

  handleEvent(event: SessionEvent): void {
    if (event.type !== "board") return;
    this.shownPage = event.page;
    this.#pageCount = event.pageCount;
    if (this.#pendingTurnCount === 0) this.page = event.page;
    if (this.page === event.page)
      this.#isBlank = !event.isLoading && event.slide === undefined && event.strokes.length === 0;
    this.#render();
  }

  recordStroke(): void {
    this.#isBlank = false;
  }

  turnPage(step: number): void {
    const page = this.page + step;
    if (page >= 0 && page < this.#getPageCount()) void this.showPage(page);
  }

  /** Resolves with the index of the turn's event, or 0 if it was refused. */
  async showPage(page: number): Promise<number> {
    this.#isBlank = page >= this.#getPageCount();
    this.page = page;
    this.#pendingTurnCount++;
    this.#render();
    const index = await this.#changes.submitOperation({ kind: "showPage", page });
    this.#pendingTurnCount--;
    if (this.#pendingTurnCount === 0 && index === 0) [this.page, this.#isBlank] = [this.shownPage, false];
    this.#render();
    return index;
  }

  /** Returns the first of `count` pages after all others, or from a blank last page on. "New page" skips them. */
  reservePages(count: number): number {
    const first = this.#isOnBlankLastPage() ? this.page : this.#getEnd();
    this.#reservedEnd = first + count;
    return first;
  }

  recordFilledPage(page: number): void {
    this.#filledEnd = Math.max(this.#filledEnd, page + 1);
  }

  releasePages(): void {
    this.#reservedEnd = 0;
  }

  /** A page cannot be deleted, so none is added after a blank one. */
  #addPage(): void {
    if (!this.#isOnBlankLastPage() && this.#getEnd() < MAX_PAGE_COUNT) void this.showPage(this.#getEnd());
  }

  #isOnBlankLastPage(): boolean {
    return (
      this.#isBlank && this.page === this.#getEnd() - 1 && this.page >= Math.max(this.#reservedEnd, this.#filledEnd)
    );
  }

  #getPageCount(): number {
    return Math.max(this.#pageCount, this.page + 1, this.#filledEnd);
  }

  #getEnd(): number {
    return Math.max(this.#getPageCount(), this.#reservedEnd);
  }

  #render(): void {
    const count = this.#getPageCount();
    setText(this.#label, getString("board.page", { page: this.page + 1, count }));
    this.#previousButton.disabled = this.page === 0;
    this.#nextButton.disabled = this.page + 1 === count;
    this.handleChange();
  }
}
