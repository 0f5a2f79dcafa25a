/** The teacher's controls that turn, add and delete pages. */

import type { Session, SessionEvent } from "../../lib";
import { MAX_PAGE_COUNT } from "../../shared/generated";
import type { ClassStorage } from "../room/class-storage";
import { confirmAction } from "../ui/dialog";
import { createElement, createIconButton, setLabel, setPressed, setText } from "../ui/dom";
import type { Notices } from "../ui/notices";
import { getString, type StringKey } from "../ui/strings";
import { listPages } from "./area";
import { type BoardChanges, SLOW_SAVE_MS } from "./changes";
import { isInsertion, isTurn } from "./rebase";

export class BoardPages {
  readonly controls: HTMLElement[];
  readonly gridButton = createIconButton("grid", getString("board.grid"), () => this.#setGrid(!this.hasGrid()));
  /** False until the class's board has arrived. Before that, a change would hit a page that the teacher has not seen. */
  hasBoard = false;
  shownPage = 0;
  handleChange: () => void = () => {};
  readonly #session: Session;
  readonly #changes: BoardChanges;
  readonly #storage: ClassStorage;
  readonly #notices: Notices;
  readonly #label = createElement("span", { class: "page-label" });
  readonly #previousButton = createIconButton("previous", getString("board.previous"), () => this.turnPage(-1));
  readonly #nextButton = createIconButton("next", getString("board.next"), () => this.turnPage(1));
  readonly #numberInput = createElement("input", { id: "page-number", type: "number", min: "1", placeholder: "#" });
  readonly #addButton = createIconButton("plus", getString("board.new"), () => this.#addPage());
  readonly #deleteButton = createIconButton("minus", getString("board.delete"), () => this.#deletePage());
  #pageCount = 1;
  /** The pages that are not deleted, in order, without the queued changes. */
  #savedPages = [0];
  #hasShownGrid = false;
  readonly #isTablet: boolean;
  /** The pages that the class has been shown during this browser's sessions, the current one last. */
  #shownPages: number[];
  /** The page after those that an upload is filling, or 0. */
  #reservedEnd = 0;
  #reservedStart = 0;
  /** The pages that have been the current one since the reservation, or undefined if a snapshot may have skipped some. */
  #visitedPages: Set<number> | undefined;
  /** The page after the last one that an upload has filled, which runs ahead of `#pageCount`. */
  #filledEnd = 0;
  /** The page after the last one that an unanswered upload may have filled. */
  #unconfirmedEnd = 0;
  /** The record "unfilledPages" of an earlier page, until it has been acted on. */
  #inheritedPages: [start: number, end: number] | undefined;
  #hasShownSlide = false;
  #hasStarted = false;
  #needsStart = false;
  #hasRequestedStart = false;
  /** The page to which the teacher has turned before the start, on this device alone. */
  #browsedPage: number | undefined;
  #hasRestoredPage = false;
  /** Until this is set, the page after `#pageCount` can hold a slide that an earlier session has uploaded. */
  #hasTakenOver = false;

  constructor(session: Session, changes: BoardChanges, storage: ClassStorage, notices: Notices) {
    this.#session = session;
    this.#notices = notices;
    changes.queue.getFreePage = () => this.#getFreePage();
    // An upload fills the pages between `#pageCount` and a new page with a higher index.
    changes.queue.getPredecessor = (page) => (page > this.#pageCount ? page - 1 : (this.#savedPages.at(-1) as number));
    this.#isTablet = this.#hasTakenOver = session.role === "tablet";
    this.#storage = storage;
    this.#shownPages = storage.loadRecord("shownPages") ?? [];
    this.#inheritedPages = storage.loadRecord("unfilledPages");
    this.#changes = changes;
    setLabel(this.#numberInput, getString("board.goTo"));
    this.#numberInput.onkeydown = ({ key }) => {
      const number = this.#numberInput.valueAsNumber;
      if (key !== "Enter" || !Number.isInteger(number)) return;
      this.#numberInput.value = "";
      this.#numberInput.blur();
      const pages = this.#listPages();
      this.showPage(pages[Math.min(Math.max(number, 1), pages.length) - 1] as number);
    };
    this.controls = [
      this.#previousButton,
      this.#label,
      this.#nextButton,
      this.#numberInput,
      this.#addButton,
      this.#deleteButton,
    ];
    changes.handleChange = () => this.#render();
    this.#render();
  }

  /** The page that is drawn on. It runs ahead of `shownPage` while a turn is pending. */
  get page(): number {
    return this.#browsedPage ?? this.#listQueuedPages("showPage").at(-1) ?? this.shownPage;
  }

  /** Returns the page that a start names. An unsaved new page can still get another index, and is blank in any case. */
  getFirstPage(): number | "none" {
    const isUnsaved = this.#changes.queue
      .listUnsavedEntries()
      .some(({ operation }) => isInsertion(operation) && operation.page === this.page);
    return this.hasBoard && !isUnsaved ? this.page : "none";
  }

  /** Sends every further turn to the class. Call it just before the start is submitted. */
  endBrowsing(): void {
    this.#hasRequestedStart = true;
    this.#browsePage(undefined);
    this.#changes.queue.discardTurns();
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "lifecycle") {
      this.#hasStarted = event.state === "live" || event.state === "away";
      this.#needsStart = event.needsStart;
      if (!this.#needsStart && this.#browsedPage !== undefined) this.#browsePage(undefined);
      this.#recordShownPage();
    }
    if (event.type === "status" && !this.#isTablet && event.hasTakenOver !== this.#hasTakenOver) {
      this.#hasTakenOver = event.hasTakenOver;
      this.#render();
    }
    if (event.type === "status" && this.hasBoard && this.#isBrowsing() && !this.#hasRestoredPage) this.#restorePage();
    if (event.type === "status" && this.#inheritedPages !== undefined && this.isPageCountKnown()) {
      void this.#deleteInheritedPages(this.#inheritedPages);
      this.#inheritedPages = undefined;
    }
    if (event.type === "snapshot") this.#visitedPages = undefined;
    if (event.type !== "board") return;
    this.#visitedPages?.add(event.page);
    this.shownPage = event.page;
    this.#pageCount = event.pageCount;
    this.#savedPages = listPages(event);
    this.#hasShownGrid = event.hasGrid === true;
    this.hasBoard = true;
    this.#recordShownPage();
    this.#hasShownSlide = event.slide !== undefined;
    // The session leaves the browsed page when the queue sends an earlier new page.
    if (this.#browsedPage !== undefined && this.#browsedPage !== event.page)
      this.#browsePage(event.deletedPages.includes(this.#browsedPage) ? undefined : this.#browsedPage);
    this.#render();
  }

  turnPage(step: number): void {
    const page = this.#listPages()[this.getPageNumber() - 1 + step];
    if (page !== undefined) this.showPage(page);
  }

  /** Returns whether `page` exists only through a queued turn, and so has no saved content. */
  isOnNewPage(): boolean {
    return this.page >= this.#getFreePage();
  }

  /** Returns the number by which people know `page`, or 0 if it is deleted. */
  getPageNumber(page = this.page): number {
    return this.#listPages().indexOf(page) + 1;
  }

  /**
   * A `page` that does not exist is created directly behind the present one, so that a turn backward returns there and not to a
   * slide that the class has not seen. It is an insertion also at the end, because floor control then refuses an index that the
   * other device has used.
   */
  showPage(page: number): void {
    const isNew = page >= this.#getPageCount();
    if (this.#isBrowsing() && !isNew) {
      this.#browsePage(page);
      return;
    }
    const operation = { kind: "showPage" as const, page, ...(isNew && { afterPage: this.page }) };
    if (this.#isBrowsing()) this.#browsePage(undefined);
    this.#reportRevealedPages(page);
    this.#changes.queue.addOperation(operation);
  }

  #isBrowsing(): boolean {
    return this.#needsStart && !this.#hasRequestedStart;
  }

  /** Returns to the page that this browser's earlier page was browsing. */
  #restorePage(): void {
    this.#hasRestoredPage = true;
    const page = this.#storage.loadRecord("browsedPage");
    if (page !== undefined && this.#savedPages.includes(page)) this.#browsePage(page);
  }

  #browsePage(page: number | undefined): void {
    this.#browsedPage = page;
    this.#storage.storeRecord("browsedPage", page);
    if (page !== undefined) this.#session.browsePage(page);
    this.#render();
  }

  /** Returns whether `page` has a grid once the queue is empty. */
  hasGrid(): boolean {
    const queued = this.#changes.queue.entries.findLast(
      ({ operation: { kind, page } }) => page === this.page && (kind === "showGrid" || kind === "hideGrid"),
    );
    return queued ? queued.operation.kind === "showGrid" : this.#hasShownGrid && this.page === this.shownPage;
  }

  /** An earlier page's requests can add pages until its session is closed, and an unsaved page can get another index. */
  isPageCountKnown(): boolean {
    const { queue } = this.#changes;
    const hasUnsavedPage = queue.listUnsavedEntries().some(({ operation }) => isInsertion(operation));
    return this.hasBoard && this.#hasTakenOver && !queue.isRecovering() && !hasUnsavedPage;
  }

  /** Returns the first of `count` pages after all others, so the class sees none of them. "New page" skips them. */
  reservePages(count: number): number {
    const first = this.#getEnd();
    this.#visitedPages = new Set();
    this.#reservedStart = first;
    this.#reservedEnd = first + count;
    this.#storeUnfilledPages();
    return first;
  }

  /** Reserves a page in place of a reserved one that another device has created. */
  extendReservation(): void {
    this.#reservedEnd++;
    this.#storeUnfilledPages();
  }

  recordFilledPage(page: number): void {
    this.#filledEnd = Math.max(this.#filledEnd, page + 1);
    this.#storeUnfilledPages();
  }

  #storeUnfilledPages(): void {
    const start = Math.max(this.#reservedStart, this.#filledEnd);
    this.#storage.storeRecord("unfilledPages", start < this.#reservedEnd ? [start, this.#reservedEnd] : undefined);
  }

  /**
   * Deletes the pages that this browser's earlier page had reserved for an upload, if a new page behind them has created them.
   * It spares those that the class was shown, or on which any device has written.
   */
  async #deleteInheritedPages([start, end]: [number, number]): Promise<void> {
    this.#storeUnfilledPages();
    if (this.#pageCount <= end) return;
    const pages = this.#listPages().filter((page) => page >= start && page < end);
    const histories = await Promise.all(pages.map((page) => this.#session.readUndoHistory(page)));
    // The next status repeats this for the pages that have not loaded yet.
    if (histories.includes(undefined)) this.#inheritedPages = [start, end];
    for (const [index, page] of pages.entries()) {
      if (
        histories[index]?.length === 0 &&
        page !== this.page &&
        page !== this.shownPage &&
        !this.#shownPages.includes(page)
      )
        this.#changes.queue.addOperation({ kind: "deletePage", page });
    }
  }

  /** Keeps `page` from being taken for a new one, because it may hold a slide that the class must not see yet. */
  recordUnconfirmedPage(page: number): void {
    this.#unconfirmedEnd = Math.max(this.#unconfirmedEnd, page + 1);
  }

  /** Returns the string `key`, with a warning if the recording has the current page. */
  describeRemoval(key: StringKey): string {
    return (
      getString(key) + (this.#session.isRecorded && this.#hasStarted ? ` ${getString("board.recordingKeeps")}` : "")
    );
  }

  /** Deletes the reserved pages that exist only because a new page lies behind them, and on which no device can have written. */
  deleteUnfilledPages(): void {
    if (this.#visitedPages === undefined || this.#getPageCount() <= this.#reservedEnd) return;
    const keptPages = new Set([...this.#visitedPages, ...this.#listQueuedPages("showPage")]);
    const start = Math.max(this.#reservedStart, this.#filledEnd);
    for (const page of this.#listPages()) {
      if (page >= start && page < this.#reservedEnd && !keptPages.has(page))
        this.#changes.queue.addOperation({ kind: "deletePage", page });
    }
  }

  releasePages(): void {
    this.#reservedEnd = 0;
    this.#storeUnfilledPages();
    this.#render();
  }

  /** Tells the teacher of the sent turns to unseen pages that a turn to `target` comes too late to take back. */
  #reportRevealedPages(target: number): void {
    for (const { operation, sequence, queuedAtMs } of this.#changes.queue.entries) {
      const { page } = operation;
      if (!isTurn(operation) || sequence === undefined || page === target) continue;
      if (page === this.shownPage || this.#shownPages.includes(page)) continue;
      const number = this.getPageNumber(page);
      const isPagingForward = this.getPageNumber(target) > number && Date.now() - queuedAtMs <= SLOW_SAVE_MS;
      if (!isPagingForward)
        this.#notices.showMessage(`revealedPage/${page}`, getString("board.turnTooLate", { page: number }));
    }
  }

  /** Students do not see the pages that the teacher looks at before the start. */
  #recordShownPage(): void {
    if (!this.hasBoard || !this.#hasStarted || this.#shownPages.at(-1) === this.shownPage) return;
    this.#shownPages = [...this.#shownPages.filter((page) => page !== this.shownPage), this.shownPage];
    this.#storage.storeRecord("shownPages", this.#shownPages);
  }

  /** Returns the page to show in place of `page`. A neighbour can be a slide that the class has not seen, so after the start it is the last choice. */
  #selectSuccessor(page: number): number {
    const others = this.#listPages().filter((other) => other !== page);
    const neighbour = others[Math.max(this.getPageNumber(page) - 2, 0)] as number;
    const successor = this.#shownPages.findLast((shown) => others.includes(shown)) ?? this.#getEnd();
    return successor < MAX_PAGE_COUNT && !this.#isBrowsing() ? successor : neighbour;
  }

  async #deletePage(): Promise<void> {
    const { page } = this;
    const title = getString("board.confirmDeletion", { page: this.getPageNumber() });
    const successorNumber = this.getPageNumber(this.#selectSuccessor(page));
    const turn =
      successorNumber > 0
        ? getString("board.deletionTurn", { page: successorNumber })
        : getString("board.deletionNewPage");
    if (
      !(await confirmAction(title, `${this.describeRemoval("board.deletionHint")} ${turn}`, getString("board.delete")))
    )
      return;
    // The current page cannot be deleted. An upload may have reserved further pages during the dialog.
    if (this.page === page) this.showPage(this.#selectSuccessor(page));
    this.#changes.queue.addOperation({ kind: "deletePage", page });
  }

  #setGrid(hasGrid: boolean): void {
    this.#changes.queue.addOperation({ kind: hasGrid ? "showGrid" : "hideGrid", page: this.page });
  }

  /** Adds a page behind the present one, with its grid. A repeated tap adds no second blank page. */
  #addPage(): void {
    if (this.#isOnBlankNewestPage() || this.#getEnd() >= MAX_PAGE_COUNT) return;
    const hasGrid = this.hasGrid();
    this.showPage(this.#getEnd());
    if (hasGrid) this.#setGrid(true);
  }

  #isOnBlankNewestPage(): boolean {
    const { page } = this;
    const { ids, isExact } = this.#changes.history.predictStrokeIds(page);
    const isBlank = ids.size === 0 && (page >= this.#pageCount || (isExact && !this.#hasShownSlide));
    const uploadEnd = Math.max(this.#reservedEnd, this.#filledEnd, this.#unconfirmedEnd);
    return isBlank && page === this.#getEnd() - 1 && page >= uploadEnd;
  }

  #getPageCount(): number {
    return Math.max(this.#pageCount, this.#filledEnd, ...this.#listQueuedPages("showPage").map((page) => page + 1));
  }

  #listPages(): number[] {
    const [pages, operations] = [[...this.#savedPages], this.#changes.queue.entries.map(({ operation }) => operation)];
    for (let page = this.#pageCount, count = this.#getPageCount(); page < count; page++) {
      const creation = operations.find((operation) => operation.page === page);
      const afterPage = creation?.kind === "showPage" ? creation.afterPage : undefined;
      pages.splice(afterPage === undefined ? pages.length : pages.indexOf(afterPage) + 1, 0, page);
    }
    const deletedPages = this.#listQueuedPages("deletePage");
    return pages.filter((page) => !deletedPages.includes(page));
  }

  #listQueuedPages(kind: "showPage" | "deletePage"): number[] {
    return this.#changes.queue.entries.flatMap(({ operation }) => (operation.kind === kind ? operation.page : []));
  }

  #getFreePage(): number {
    return Math.max(this.#pageCount, this.#filledEnd, this.#reservedEnd, this.#unconfirmedEnd);
  }

  #getEnd(): number {
    return Math.max(this.#getPageCount(), this.#getFreePage());
  }

  #render(): void {
    const [page, count] = [this.getPageNumber(), this.#listPages().length];
    setText(this.#label, getString("board.page", { page, count }));
    this.#previousButton.disabled = page === 1;
    this.#nextButton.disabled = page === count;
    // A slide that is uploaded to a deleted page would never be shown.
    const awaitsSlide = this.page >= Math.max(this.#reservedStart, this.#filledEnd) && this.page < this.#reservedEnd;
    this.#addButton.disabled = !this.#hasTakenOver;
    const [deferredPage] = this.#changes.queue.listDeferredPages();
    if (deferredPage === undefined) this.#notices.hide("deferred");
    else this.#notices.show("deferred", getString("board.deferredHint", { page: this.getPageNumber(deferredPage) }));
    setPressed(this.gridButton, this.hasGrid());
    this.#deleteButton.disabled = !this.#hasTakenOver || count === 1 || awaitsSlide || this.page !== this.shownPage;
    this.handleChange();
  }
}
