/** The teacher's button that adds the pages of PDFs and images to the board, one at a time. */

import { JoinError, type Session, type SessionEvent } from "../../lib";
import { prefetchAssets } from "../../lib/assets";
import type { Gateways } from "../../lib/gateways";
import { MAX_PAGE_COUNT } from "../../shared/generated";
import type { BoardPages } from "../board/pages";
import { hasErrorCode } from "../link";
import type { ClassStorage } from "../room/class-storage";
import type { Room } from "../room/room";
import { deferActivation } from "../ui/activation";
import { createButton, createElement, createIconButton, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString, language } from "../ui/strings";
import { openSlideSource, renderSlide, SlideError } from "./source";

/** The waits before each repetition of an upload that the network or floor control did not answer. */
const RETRY_DELAYS_MS = [1000, 3000, 6000];
const BOARD_POLL_INTERVAL_MS = 100;

function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export class SlideUpload {
  readonly element = createElement("div", { class: "group slide-upload" });
  /** Counts the reports of missing or damaged slides. */
  problemCount = 0;
  readonly #gateways: Gateways;
  readonly #session: Session;
  readonly #room: Room;
  readonly #pages: BoardPages;
  readonly #storage: ClassStorage;
  readonly #input = createElement("input", {
    id: "slide-files",
    type: "file",
    accept: "application/pdf,image/*",
    multiple: "",
    hidden: "",
  });
  readonly #openButton = createButton("tool", getString("slides.open"), () => this.#input.click(), "slides");
  readonly #progress = createElement("span", { id: "slide-progress", hidden: "" });
  readonly #cancelButton = createIconButton("close", getString("slides.cancel"), () => {
    // Without a connection, this page cannot know whether the other device has written on those pages.
    if (this.#isBoardCurrent()) this.#pages.deleteUnfilledPages();
    this.cancelUpload();
  });
  /** The files that are not finished. The first is being added. */
  readonly #files: File[] = [];
  /** Undefined while nothing is uploaded. */
  #controller: AbortController | undefined;
  /** The page that the notice "addedSlides" names. */
  #offeredPage: number | undefined;

  constructor(gateways: Gateways, session: Session, room: Room, pages: BoardPages, storage: ClassStorage) {
    prefetchAssets("pdf.js", "pdf-worker.js");
    this.#gateways = gateways;
    this.#session = session;
    this.#room = room;
    this.#pages = pages;
    this.#storage = storage;
    const names = storage.loadRecord("pendingFiles")?.join(", ");
    if (names) room.notices.showMessage("interruptedSlides", getString("slides.interrupted", { names }));
    this.#storeFileNames();
    this.#cancelButton.hidden = true;
    this.#openButton.title = getString("slides.hint");
    this.element.append(this.#input, this.#openButton, this.#progress, this.#cancelButton);
    this.#input.onchange = () => {
      void this.#addFiles(Array.from(this.#input.files ?? []));
      this.#input.value = "";
    };
    // A file that is dropped anywhere would otherwise replace the page, and end the lesson.
    room.element.ondragover = (event) => event.preventDefault();
    room.element.ondrop = (event) => {
      event.preventDefault();
      void this.#addFiles(Array.from(event.dataTransfer?.files ?? []));
    };
  }

  handleEvent(event: SessionEvent): void {
    if (event.type !== "board" || this.#offeredPage === undefined) return;
    if (event.page === this.#offeredPage || event.deletedPages.includes(this.#offeredPage))
      this.#room.notices.hide("addedSlides");
  }

  isUploading(): boolean {
    return this.#files.length > 0;
  }

  cancelUpload(): void {
    this.#files.splice(1);
    this.#controller?.abort();
  }

  #storeFileNames(): void {
    this.#storage.storeRecord(
      "pendingFiles",
      this.#files.map(({ name }) => name),
    );
  }

  /** Lets the teacher turn to the first page of an upload. A file can hold solutions, so the upload itself turns no page. */
  #offerPage(name: string, page: number): void {
    if (this.#offeredPage !== undefined) return;
    this.#offeredPage = page;
    const { notices } = this.#room;
    notices.showMessage("addedSlides", getString("slides.added", { name }), {
      label: getString("slides.show"),
      handleClick: () => this.#pages.showPage(page),
    });
  }

  #setController(controller: AbortController | undefined): void {
    const hadFocus = this.element.contains(document.activeElement);
    this.#controller = controller;
    this.#openButton.classList.toggle("is-replaced", controller !== undefined);
    this.#progress.hidden = this.#cancelButton.hidden = controller === undefined;
    deferActivation(controller ? this.#cancelButton : this.#openButton);
    if (hadFocus) (controller ? this.#cancelButton : this.#openButton).focus();
  }

  /** Adds `files` in the order of their names, after those that wait. It stops at the first failure, and keeps the pages before it. */
  async #addFiles(files: File[]): Promise<void> {
    this.#files.push(...files.sort((a, b) => a.name.localeCompare(b.name, language, { numeric: true })));
    this.#storeFileNames();
    if (this.#controller !== undefined || files.length === 0) return;
    for (const key of ["slides", "blankSlides", "addedSlides"]) this.#room.notices.hide(key);
    this.#offeredPage = undefined;
    for (let fileIndex = 0, file = this.#files[0]; file !== undefined; fileIndex++, file = this.#files[0]) {
      const signal = this.#ensureSignal();
      try {
        await this.#addFile(file, fileIndex, signal);
      } catch (error) {
        if (!signal.aborted) this.#showFailure(file.name, error, this.#files.splice(1).length);
      }
      this.#pages.releasePages();
      this.#files.shift();
      this.#storeFileNames();
    }
    this.#setController(undefined);
  }

  /** A file that is added after a cancellation needs a new controller. */
  #ensureSignal(): AbortSignal {
    if (this.#controller?.signal.aborted === false) return this.#controller.signal;
    const controller = new AbortController();
    this.#setController(controller);
    return controller.signal;
  }

  #showFailure(name: string, error: unknown, skippedCount: number): void {
    const reason = hasErrorCode(error, "refused") ? getString("slides.full") : describeError(error);
    const text = error instanceof SlideError ? error.message : getString("slides.failed", { name, reason });
    const skipped = skippedCount > 0 ? ` ${getString("slides.skipped", { count: skippedCount })}` : "";
    this.#reportProblem("slides", text + skipped);
  }

  #reportProblem(key: string, text: string): void {
    this.problemCount++;
    this.#room.notices.showMessage(key, text);
  }

  /** An upload fills the pages behind the last one, so it needs the class's present number of pages. */
  #isBoardCurrent(): boolean {
    return this.#pages.isPageCountKnown() && this.#room.state.isConnected();
  }

  /** `fileIndex` is the number of finished files, which the progress of a file with one page counts. */
  async #addFile(file: File, fileIndex: number, signal: AbortSignal): Promise<void> {
    setText(this.#progress, getString("slides.opening"));
    const { name } = file;
    const source = await openSlideSource(file, this.#gateways);
    try {
      const count = source.pageCount;
      const blankPages: number[] = [];
      while (!this.#isBoardCurrent() && !signal.aborted) await sleep(BOARD_POLL_INTERVAL_MS);
      let page = this.#pages.reservePages(count);
      if (page + count > MAX_PAGE_COUNT)
        throw new SlideError(getString("slides.tooManyPages", { name, count, free: MAX_PAGE_COUNT - page }));
      for (let index = 0; index < count; index++, page++) {
        const progress =
          count === 1 ? { page: fileIndex + 1, count: fileIndex + this.#files.length } : { page: index + 1, count };
        setText(this.#progress, getString("slides.progress", progress));
        const { image, isBlank } = await renderSlide(source, index).catch((error) => {
          if (error.name === "NetworkError") throw error;
          console.warn(error);
          throw new SlideError(getString("slides.renderFailed", { name, page: index + 1 }));
        });
        if (isBlank) {
          blankPages.push(index + 1);
          this.#reportProblem(
            "blankSlides",
            getString("slides.blank", { name, count: blankPages.length, page: blankPages[0] as number }),
          );
        }
        const startMs = performance.now();
        while (!(await this.#uploadImage(page, image, signal))) {
          if (++page + count - index > MAX_PAGE_COUNT)
            throw new SlideError(getString("slides.failed", { name, reason: getString("slides.full") }));
          this.#pages.extendReservation();
        }
        this.#pages.recordFilledPage(page);
        if (index === 0) this.#offerPage(name, page);
        // The upload shares the teacher's uplink with the sound, so it leaves that idle for half of the time.
        await sleep(Math.min(performance.now() - startMs, RETRY_DELAYS_MS[0] as number));
      }
      const defects = await source.findDefects?.();
      if (defects?.isDamaged || defects?.hasSkippedContent)
        this.#reportProblem(
          `damagedSlides/${name}`,
          getString(defects.isDamaged ? "slides.incomplete" : "slides.skippedContent", { name }),
        );
    } finally {
      source.close();
    }
  }

  /** Resolves with false if another device has created `page`. */
  async #uploadImage(page: number, image: Blob, signal: AbortSignal): Promise<boolean> {
    signal.throwIfAborted();
    for (let attempt = 0; ; attempt++) {
      try {
        const { id } = await this.#session.slides.addSlide(page, image, signal);
        this.#room.boardArea.addSlide(id, image);
        return true;
      } catch (error) {
        if (hasErrorCode(error, "page_taken")) return false;
        const delayMs = RETRY_DELAYS_MS[attempt];
        if (error instanceof JoinError && error.code !== "unavailable") throw error;
        this.#pages.recordUnconfirmedPage(page);
        if (signal.aborted || delayMs === undefined) throw error;
        await sleep(delayMs);
      }
    }
  }
}
