/** The teacher's toolbar and keys. They change only the page that the teacher sees. */

import type { Session, SessionEvent, Slide } from "../../lib";
import type { ActionLog } from "../room/action-log";
import type { ClassStorage } from "../room/class-storage";
import type { Room } from "../room/room";
import { renderWhiteSlide } from "../slides/source";
import { allowRepeats } from "../ui/activation";
import { confirmAction } from "../ui/dialog";
import { createElement, createIconButton, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString } from "../ui/strings";
import { BoardChanges } from "./changes";
import { BoardPages } from "./pages";
import { BoardPen } from "./pen";
import { BoardPointer } from "./pointer";
import { createToolButtons } from "./tools";
import { BOARD_ASPECT } from "./view";

/** Presentation remotes send these keys too. */
const PAGE_STEPS: Record<string, number> = { PageUp: -1, ArrowLeft: -1, PageDown: 1, ArrowRight: 1 };

export class BoardEditor {
  readonly toolbar = createElement("div", { class: "toolbar", role: "group", "aria-label": getString("board.tools") });
  readonly changes: BoardChanges;
  readonly pages: BoardPages;
  /** The numbers of the slides' removals that have no answer yet, and of those that have failed. */
  pendingRemovalCount = 0;
  failedRemovalCount = 0;
  readonly #session: Session;
  readonly #log: ActionLog;
  readonly #pen: BoardPen;
  /** Covers the previous page while a turn is pending. */
  readonly #turnCover = createElement("div", { id: "turn-cover", hidden: "" });
  readonly #undoButton = createIconButton("undo", getString("board.undo"), () => this.#pen.undoGesture());
  readonly #redoButton = createIconButton("redo", getString("board.redo"), () => this.#pen.redoGesture());
  readonly #clearButton = createIconButton("trash", getString("board.clear"), () => this.#pen.clearPage());
  readonly #removeSlideButton = createIconButton("slides", getString("slides.remove"), () => this.#removeSlide());
  readonly #groups: HTMLFieldSetElement[];
  /** Those of `#groups` that select the tool and its color. */
  readonly #penGroups: HTMLFieldSetElement[];
  #slide: Slide | undefined;
  #isEnabled = true;
  #isPublic = false;
  /** Set if Tab, and not a click, has moved the focus. */
  #hasKeyboardFocus = false;

  constructor(session: Session, room: Room, log: ActionLog, storage: ClassStorage) {
    this.#session = session;
    this.#log = log;
    this.changes = new BoardChanges(session, room, log, storage);
    this.pages = new BoardPages(session, this.changes, storage, room.notices);
    const pointer = new BoardPointer(session, room.boardArea);
    this.#pen = new BoardPen(room.boardArea.board, this.changes, this.pages, pointer, storage);
    this.#pen.overlay.underlay.before(this.#turnCover);
    this.#removeSlideButton.id = "remove-slide";
    const createGroup = (controls: HTMLElement[]) =>
      allowRepeats(createElement("fieldset", { class: "group" }, ...controls));
    const { writing, colors, further } = createToolButtons(this.#pen);
    this.#penGroups = [writing, colors].map(createGroup);
    const pageButtons = [this.#undoButton, this.#redoButton, this.#clearButton, this.#removeSlideButton];
    this.#groups = [...this.#penGroups, createGroup(pageButtons), createGroup(this.pages.controls)];
    this.toolbar.append(...this.#groups);
    const sideGroups = [createGroup(further), createGroup([this.pages.gridButton])] as const;
    this.#penGroups.push(sideGroups[0]);
    this.#groups.push(...sideGroups);
    room.boardArea.element.prepend(createElement("div", { class: "side-tools" }, ...sideGroups));
    // In the toolbar, its changing width could add a row and move the board under the pen.
    room.facts.prepend(this.changes.saveState);
    document.onkeydown = (event) => this.#handleKey(event);
    document.addEventListener("pointerdown", () => (this.#hasKeyboardFocus = false), {
      capture: true,
      signal: room.signal,
    });
    this.pages.handleChange = () => this.#render();
    this.#render();
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "board") this.#slide = event.slide;
    this.changes.handleEvent(event);
    this.pages.handleEvent(event);
    this.#pen.handleEvent(event);
  }

  /** The board is disabled while a shared screen hides it. */
  setEnabled(isEnabled: boolean): void {
    this.#isEnabled = isEnabled;
    this.#render();
  }

  /** Enables the pen. Students' devices receive every stroke at once, so nothing is written before they are meant to see the board. */
  setPublic(isPublic: boolean): void {
    this.#isPublic = isPublic;
    this.#render();
  }

  /** Stores the unsaved changes for the next page. */
  close(): void {
    this.#pen.finishGesture();
    this.changes.queue.close();
  }

  #render(): void {
    const { page, shownPage, hasBoard } = this.pages;
    for (const group of this.#groups) group.disabled = !this.#isEnabled || !hasBoard;
    for (const group of this.#penGroups) group.disabled ||= !this.#isPublic;
    const isTurning = page !== shownPage;
    // The cover hides the content of an existing page, among which a stroke would land.
    const isContentHidden = isTurning && !this.pages.isOnNewPage();
    this.#pen.setEnabled(this.#isPublic && hasBoard && !isContentHidden);
    this.#turnCover.hidden = hasBoard && !isTurning;
    setText(
      this.#turnCover,
      getString(!hasBoard ? "board.loading" : isContentHidden ? "board.turningPenWaits" : "board.turning", {
        page: this.pages.getPageNumber(),
      }),
    );
    this.#undoButton.disabled = this.#clearButton.disabled = isContentHidden;
    this.#redoButton.disabled = isContentHidden || !this.changes.undo.canRedo(page);
    this.#removeSlideButton.disabled = isTurning || this.#slide === undefined;
    this.#pen.renderOverlay();
  }

  async #removeSlide(): Promise<void> {
    const [page, slide] = [this.pages.shownPage, this.#slide as Slide];
    const [title, label] = [
      getString("slides.confirmRemoval", { page: this.pages.getPageNumber() }),
      getString("slides.remove"),
    ];
    if (!(await confirmAction(title, this.pages.describeRemoval("slides.removalHint"), label))) return;
    const setState = this.#log.addEntry(label);
    setState("pending", getString("action.pending"));
    this.pendingRemovalCount++;
    try {
      await this.#log.trackAction(label, this.#blankPage(page, slide));
      setState("saved", getString("action.saved"));
    } catch (error) {
      this.failedRemovalCount++;
      setState("refused", describeError(error));
    }
    this.pendingRemovalCount--;
  }

  /** A page without a slide has the ratio BOARD_ASPECT. Where that would stretch strokes, a white slide keeps the shape. */
  async #blankPage(page: number, { width, height }: Slide): Promise<void> {
    const { ids, isExact } = this.changes.history.predictStrokeIds(page);
    const isEmpty = isExact && ids.size === 0;
    if (isEmpty || Math.abs(width / height - BOARD_ASPECT) < 0.01) await this.#session.slides.removeSlide(page);
    else await this.#session.slides.setSlide(page, await renderWhiteSlide(width, height));
  }

  #handleKey(event: KeyboardEvent): void {
    const target = event.target as Element;
    this.#hasKeyboardFocus ||= event.key === "Tab";
    // A remote must work wherever a click has left the focus. Only a keyboard's user needs these keys for a list or a field.
    const isRemoteKey = event.key.startsWith("Page") && !this.#hasKeyboardFocus;
    if (!this.#isEnabled || target.closest(isRemoteKey ? "textarea, dialog" : "input, textarea, select, dialog"))
      return;
    const hasModifier = event.ctrlKey || event.metaKey;
    const isScrolling =
      event.key.startsWith("Page") && !isRemoteKey && target.closest('[role="log"], .viewport') !== null;
    const step = hasModifier || event.altKey || isScrolling ? undefined : PAGE_STEPS[event.key];
    if (step !== undefined) {
      event.preventDefault();
      this.pages.turnPage(step);
    } else if (hasModifier && (event.code === "KeyZ" || event.code === "KeyY")) {
      event.preventDefault();
      // The letter decides where a layout swaps the two keys, and the key's position in other scripts.
      const letter = /^[yz]$/i.test(event.key) ? event.key.toUpperCase() : event.code.at(-1);
      (letter === "Y" || event.shiftKey ? this.#redoButton : this.#undoButton).click();
    }
  }
}
