/** The teacher's pen and toolbar. A stroke appears at once on an overlay, until the class's own copy replaces it. */

import type { BoardOperation, Point, Session, SessionEvent, Stroke } from "../lib";
import type { ActionLog } from "./action-log";
import { BOARD_ASPECT, BoardView, formatColor, MAX_COORDINATE } from "./board-view";
import { createElement, createIconButton, setLabel, setPressed, setText } from "./dom";
import type { Room } from "./room";
import { describeRefusal, getErrorMessage, getString } from "./strings";

const COLORS = { black: 0x1b2430, blue: 0x1d5fd6, red: 0xd62839, green: 0x14874e, orange: 0xe07b00 };
const THIN_WIDTH = 4;
const THICK_WIDTH = 10;
const ERASER_RADIUS = 14;
/** Viewers see a stroke grow in steps of this duration. */
const SEND_INTERVAL_MS = 60;
/** class.MaxOperationPointCount and class.MaxPageCount. */
const MAX_POINT_COUNT = 180;
export const MAX_PAGE_COUNT = 1024;
/** A board with at least this many pages has a field for the number of a page. */
const MIN_NUMBERED_PAGE_COUNT = 6;
/** Presentation remotes send these keys too. */
const PAGE_STEPS: Record<string, number> = { PageUp: -1, ArrowLeft: -1, PageDown: 1, ArrowRight: 1 };
/** Shorter saves are not shown, so that the indicator does not flicker while the teacher writes. */
const SLOW_SAVE_MS = 600;

/** The movement of one pointer from contact to release. */
interface Gesture {
  pointerId: number;
  page: number;
  /** Holds the points that are not sent yet. Undefined for the eraser. */
  stroke: Stroke | undefined;
  /** The board's position at the contact. A notice or a new page can move it, which must not bend the stroke. */
  bounds: DOMRect;
  lastPoint: Point;
  erasedIds: Set<string>;
  /** The event index of each request, or 0 for a refusal. */
  results: Promise<number>[];
}

export class BoardEditor {
  readonly toolbar = createElement("div", { class: "toolbar", role: "group", "aria-label": getString("board.tools") });
  readonly #session: Session;
  readonly #board: BoardView;
  readonly #log: ActionLog;
  readonly #overlay = new BoardView();
  readonly #saveState = createElement("span", { id: "save-state", class: "state" });
  readonly #pageLabel = createElement("span", { class: "page-label" });
  readonly #previousButton = createIconButton("previous", getString("board.previous"), () =>
    this.showPage(this.#page - 1),
  );
  readonly #nextButton = createIconButton("next", getString("board.next"), () => this.showPage(this.#page + 1));
  readonly #pageInput = createElement("input", { id: "page-number", type: "number", min: "1", placeholder: "#" });
  readonly #removeSlideButton = createIconButton("slides", getString("slides.remove"), () => this.#removeSlide());
  /** For each finished stroke on the overlay, the index of its last event. */
  readonly #lastEventIndexes = new Map<string, number>();
  /** The start times of the unanswered requests, oldest first. */
  readonly #pendingRequests = new Set<{ startMs: number }>();
  #refusal: string | undefined;
  #appliedIndex = 0;
  /** The page that is drawn on. It runs ahead of `#shownPage` while a change of page is pending. */
  #page = 0;
  #shownPage = 0;
  #pageCount = 1;
  #pageChangeCount = 0;
  /** The page after those that an upload is filling, or 0. */
  #reservedEnd = 0;
  /** The page after the last one that an upload has filled, which runs ahead of `#pageCount`. */
  #filledEnd = 0;
  #isShownPageBlank = false;
  #color = COLORS.black;
  #width = THIN_WIDTH;
  #isErasing = false;
  #gesture: Gesture | undefined;
  #timerId: number | undefined;

  constructor(session: Session, room: Room, log: ActionLog) {
    this.#session = session;
    this.#board = room.boardArea.board;
    this.#log = log;
    this.#buildToolbar();
    // In the toolbar, its changing width could add a row and move the board under the pen.
    room.facts.prepend(this.#saveState);
    const { canvas } = this.#overlay;
    canvas.className = "overlay";
    this.#board.canvas.after(canvas);
    canvas.onpointerdown = (event) => this.#startGesture(event);
    canvas.onpointermove = (event) => this.#continueGesture(event);
    canvas.onlostpointercapture = (event) => this.#endGesture(event);
    document.onkeydown = (event) => this.#handleKey(event);
  }

  /** Returns the first of `count` pages after all others, or from a blank last page on. "New page" skips them. */
  reservePages(count: number): number {
    const end = Math.max(this.#getPageCount(), this.#reservedEnd);
    const isReused =
      this.#reservedEnd === 0 && this.#isShownPageBlank && this.#shownPage === end - 1 && this.#filledEnd < end;
    const first = isReused ? end - 1 : end;
    this.#reservedEnd = first + count;
    return first;
  }

  recordFilledPage(page: number): void {
    this.#filledEnd = Math.max(this.#filledEnd, page + 1);
  }

  releasePages(): void {
    this.#reservedEnd = 0;
  }

  #removeSlide(): void {
    const page = this.#shownPage;
    // An undo does not bring it back.
    if (!confirm(getString("slides.confirmRemoval", { page: page + 1 }))) return;
    const setState = this.#log.addEntry(getString("slides.remove"));
    setState("pending", getString("action.pending"));
    this.#session.slides.removeSlide(page).then(
      () => setState("saved", getString("action.saved")),
      (error) => setState("refused", getString("action.refused", { reason: getErrorMessage(error) })),
    );
  }

  #getPageCount(): number {
    return Math.max(this.#pageCount, this.#page + 1, this.#filledEnd);
  }

  #handleKey(event: KeyboardEvent): void {
    if ((event.target as Element).closest("input, textarea, select, dialog")) return;
    const hasModifier = event.ctrlKey || event.metaKey;
    const step = hasModifier || event.altKey ? undefined : PAGE_STEPS[event.key];
    if (step !== undefined) {
      event.preventDefault();
      (step < 0 ? this.#previousButton : this.#nextButton).click();
    } else if (hasModifier && !event.shiftKey && event.code === "KeyZ") {
      event.preventDefault();
      void this.#submit({ kind: "undo", page: this.#page });
    }
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "event" || event.type === "snapshot") {
      this.#appliedIndex = event.index;
      this.#removeAppliedStrokes();
    } else if (event.type === "board") {
      this.#shownPage = event.page;
      this.#pageCount = event.pageCount;
      this.#removeSlideButton.hidden = event.slide === undefined;
      this.#isShownPageBlank = !event.isLoading && event.slide === undefined && event.strokes.length === 0;
      this.#overlay.setAspect(event.slide ? event.slide.width / event.slide.height : BOARD_ASPECT);
      if (this.#pageChangeCount === 0) this.#page = event.page;
      this.#renderPages();
    } else if (event.type === "draw") {
      this.#isShownPageBlank = false;
    } else if (event.type === "status") {
      this.#renderSaveState();
    }
  }

  /** Adds `groups` of controls to the toolbar. */
  addTools(...groups: HTMLElement[]): void {
    this.toolbar.append(...groups);
  }

  #buildToolbar(): void {
    const selectTool = (tool: "pen" | "eraser" | "scroll", color = this.#color) => {
      this.#isErasing = tool === "eraser";
      this.#color = color;
      for (const [name, button] of Object.entries({ pen, eraser, scroll })) setPressed(button, name === tool);
      this.#overlay.canvas.dataset.tool = tool;
      for (const [button, value] of swatches) setPressed(button, value === color);
    };
    const pen = createIconButton("pen", getString("board.pen"), () => selectTool("pen"));
    const eraser = createIconButton("eraser", getString("board.eraser"), () => selectTool("eraser"));
    const scroll = createIconButton("hand", getString("board.scroll"), () => selectTool("scroll"));
    scroll.id = "scroll-tool";
    const swatches = new Map<HTMLElement, number>();
    for (const [name, color] of Object.entries(COLORS)) {
      const button = createElement("button", { type: "button", class: "swatch" });
      setLabel(button, getString(`color.${name as keyof typeof COLORS}`));
      button.style.setProperty("--color", formatColor(color));
      button.onclick = () => selectTool("pen", color);
      swatches.set(button, color);
    }
    const thick = createIconButton("thick", getString("board.thick"), () => {
      this.#width = this.#width === THIN_WIDTH ? THICK_WIDTH : THIN_WIDTH;
      setPressed(thick, this.#width === THICK_WIDTH);
    });
    setPressed(thick, false);
    selectTool("pen");
    const undo = createIconButton("undo", getString("board.undo"), () =>
      this.#submit({ kind: "undo", page: this.#page }),
    );
    const clear = createIconButton("trash", getString("board.clear"), () =>
      this.#submit({ kind: "clear", page: this.#page }),
    );
    const add = createIconButton("plus", getString("board.new"), () =>
      this.showPage(Math.max(this.#getPageCount(), this.#reservedEnd)),
    );
    this.#removeSlideButton.id = "remove-slide";
    this.#removeSlideButton.hidden = true;
    setLabel(this.#pageInput, getString("board.goTo"));
    this.#pageInput.onkeydown = ({ key }) => {
      const number = this.#pageInput.valueAsNumber;
      if (key !== "Enter" || !Number.isInteger(number)) return;
      this.#pageInput.value = "";
      this.#pageInput.blur();
      void this.showPage(Math.min(Math.max(number, 1), this.#getPageCount()) - 1);
    };
    const groups = [
      [pen, eraser, scroll, thick],
      [...swatches.keys()],
      [undo, clear, this.#removeSlideButton],
      [this.#previousButton, this.#pageLabel, this.#nextButton, this.#pageInput, add],
    ];
    this.toolbar.append(...groups.map((group) => createElement("div", { class: "group" }, ...group)));
    this.#renderPages();
  }

  #renderPages(): void {
    const count = this.#getPageCount();
    this.#pageInput.hidden = count < MIN_NUMBERED_PAGE_COUNT;
    setText(this.#pageLabel, getString("board.page", { page: this.#page + 1, count }));
    this.#previousButton.disabled = this.#page === 0;
    this.#nextButton.disabled = this.#page + 1 === count;
  }

  #renderSaveState(): void {
    const [oldest] = this.#pendingRequests;
    const isSlow = oldest !== undefined && performance.now() - oldest.startMs > SLOW_SAVE_MS;
    this.#saveState.dataset.state = this.#refusal ? "refused" : oldest ? "pending" : "saved";
    setText(
      this.#saveState,
      this.#refusal ?? getString(isSlow ? "action.delayed" : oldest ? "board.saving" : "board.saved"),
    );
  }

  async showPage(page: number): Promise<void> {
    if (page >= MAX_PAGE_COUNT) return;
    this.#page = page;
    this.#pageChangeCount++;
    this.#renderPages();
    const index = await this.#submit({ kind: "showPage", page });
    if (--this.#pageChangeCount === 0 && index === 0) this.#page = this.#shownPage;
    this.#renderPages();
  }

  /** Resolves with the index of the operation's event, or 0 if it was refused. */
  async #submit(operation: BoardOperation): Promise<number> {
    const request = { startMs: performance.now() };
    this.#pendingRequests.add(request);
    const answerPromise = this.#session.submitRequest({ kind: "board", operation });
    const refusal = await describeRefusal(answerPromise);
    this.#pendingRequests.delete(request);
    if (refusal !== undefined && refusal !== this.#refusal)
      this.#log.addEntry(getString("board.action"))("refused", refusal);
    this.#refusal = refusal;
    return refusal === undefined ? (await answerPromise).index : 0;
  }

  #readPoint({ clientX, clientY, pressure, pointerType }: PointerEvent, bounds: DOMRect): Point {
    const { left, top, width, height } = bounds;
    const scale = (fraction: number, maximum: number) => Math.round(Math.min(Math.max(fraction, 0), 1) * maximum);
    return [
      scale((clientX - left) / width, MAX_COORDINATE),
      scale((clientY - top) / height, MAX_COORDINATE),
      scale(pointerType === "pen" ? pressure : 0.5, 255),
    ];
  }

  #startGesture(event: PointerEvent): void {
    // Button 5 is the eraser end of a pen. A second contact is usually the palm.
    if (this.#gesture !== undefined || (event.button !== 0 && event.button !== 5)) return;
    this.#overlay.canvas.setPointerCapture(event.pointerId);
    const id = String(crypto.getRandomValues(new BigUint64Array(1))[0]);
    const bounds = this.#overlay.canvas.getBoundingClientRect();
    this.#gesture = {
      bounds,
      pointerId: event.pointerId,
      page: this.#page,
      stroke:
        this.#isErasing || event.button === 5 ? undefined : { id, color: this.#color, width: this.#width, points: [] },
      lastPoint: this.#readPoint(event, bounds),
      erasedIds: new Set(),
      results: [],
    };
    this.#addPoint(this.#gesture, this.#gesture.lastPoint);
    this.#timerId = setInterval(() => this.#sendPoints(), SEND_INTERVAL_MS);
  }

  #continueGesture(event: PointerEvent): void {
    if (this.#gesture?.pointerId !== event.pointerId) return;
    const coalesced = event.getCoalescedEvents?.() ?? [];
    for (const sample of coalesced.length > 0 ? coalesced : [event])
      this.#addPoint(this.#gesture, this.#readPoint(sample, this.#gesture.bounds));
  }

  #addPoint(gesture: Gesture, point: Point): void {
    if (gesture.stroke === undefined) {
      this.#erasePath(gesture, point);
    } else {
      this.#overlay.appendPoints({ ...gesture.stroke, points: [point] });
      if (gesture.stroke.points.push(point) === MAX_POINT_COUNT) this.#sendPoints();
    }
    gesture.lastPoint = point;
  }

  /** Erases along the path from the previous sample, so that a fast movement skips no stroke. */
  #erasePath(gesture: Gesture, [endX, endY]: Point): void {
    const [startX, startY] = gesture.lastPoint;
    const stepCount = Math.ceil(Math.hypot(endX - startX, endY - startY) / (MAX_COORDINATE / 100)) || 1;
    for (let step = 1; step <= stepCount; step++) {
      const point: Point = [
        startX + ((endX - startX) * step) / stepCount,
        startY + ((endY - startY) * step) / stepCount,
        0,
      ];
      for (const strokeId of this.#board.findStrokes(point, ERASER_RADIUS)) {
        if (!gesture.erasedIds.has(strokeId)) void this.#submit({ kind: "erase", page: this.#shownPage, strokeId });
        gesture.erasedIds.add(strokeId);
      }
    }
  }

  #sendPoints(): void {
    const gesture = this.#gesture;
    if (!gesture?.stroke?.points.length) return;
    const stroke = { ...gesture.stroke, points: gesture.stroke.points.splice(0) };
    gesture.results.push(this.#submit({ kind: "draw", page: gesture.page, stroke }));
  }

  async #endGesture(event: PointerEvent): Promise<void> {
    const gesture = this.#gesture;
    if (gesture?.pointerId !== event.pointerId) return;
    clearInterval(this.#timerId);
    this.#sendPoints();
    this.#gesture = undefined;
    if (gesture.stroke === undefined) return;
    this.#lastEventIndexes.set(gesture.stroke.id, Math.max(0, ...(await Promise.all(gesture.results))));
    this.#removeAppliedStrokes();
  }

  #removeAppliedStrokes(): void {
    for (const [id, index] of this.#lastEventIndexes) {
      if (index > this.#appliedIndex) continue;
      this.#lastEventIndexes.delete(id);
      this.#overlay.removeStroke(id);
    }
  }
}
