/** The teacher's pen and eraser. A stroke appears at once on an overlay, until the class's own copy replaces it. */

import type { Point, SessionEvent, Stroke } from "../lib";
import { MAX_OPERATION_POINT_COUNT } from "../shared/generated";
import type { BoardChanges } from "./board-changes";
import type { BoardPages } from "./board-pages";
import { getUnsavedPart, listSurvivingOperations } from "./board-recovery";
import { BOARD_ASPECT, BoardView, MAX_COORDINATE } from "./board-view";

const ERASER_RADIUS = 14;
/** Viewers see a stroke grow in steps of this duration. */
const SEND_INTERVAL_MS = 60;

/** A stroke on the overlay. */
interface PendingStroke {
  page: number;
  stroke: Stroke;
  sentCount: number;
  /** The event index of each request, or 0 for a refusal. */
  results: Promise<number>[];
  /** The index of its last event, once every request is answered. */
  lastIndex: number;
}

/** The movement of one pointer from contact to release. */
interface Gesture {
  pointerId: number;
  /** Undefined for the eraser. */
  pending: PendingStroke | undefined;
  /** The board's position at the contact. A notice or a new page can move it, which must not bend the stroke. */
  bounds: DOMRect;
  lastPoint: Point;
  erasedCount: number;
}

function createStrokeId(): string {
  return String(crypto.getRandomValues(new BigUint64Array(1))[0]);
}

function readPoint({ clientX, clientY, pressure, pointerType }: PointerEvent, bounds: DOMRect): Point {
  const scale = (fraction: number, maximum: number) => Math.round(Math.min(Math.max(fraction, 0), 1) * maximum);
  return [
    scale((clientX - bounds.left) / bounds.width, MAX_COORDINATE),
    scale((clientY - bounds.top) / bounds.height, MAX_COORDINATE),
    scale(pointerType === "pen" ? pressure : 0.5, 255),
  ];
}

export class BoardPen {
  readonly overlay = new BoardView();
  style = { color: 0, width: 0, isErasing: false };
  readonly #board: BoardView;
  readonly #changes: BoardChanges;
  readonly #pages: BoardPages;
  readonly #pendingStrokes = new Set<PendingStroke>();
  /** The strokes whose erasure is on its way. */
  readonly #erasedIds = new Set<string>();
  /** By page, the number of operations of each gesture, which one undo reverts together. */
  readonly #gestureSizes = new Map<number, number[]>();
  /** An earlier page's strokes, which are sent again once the event `index` is applied. */
  #recovery: { index: number; strokes: PendingStroke[] } | undefined;
  #appliedIndex = 0;
  #isBoardLoading = true;
  #gesture: Gesture | undefined;
  #timerId: number | undefined;

  constructor(board: BoardView, changes: BoardChanges, pages: BoardPages) {
    this.#board = board;
    this.#changes = changes;
    this.#pages = pages;
    const { canvas } = this.overlay;
    canvas.className = "overlay";
    board.canvas.after(canvas);
    canvas.onpointerdown = (event) => this.#startGesture(event);
    canvas.onpointermove = (event) => this.#continueGesture(event);
    canvas.onlostpointercapture = (event) => this.#endGesture(event);
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "event" || event.type === "snapshot") {
      this.#appliedIndex = event.index;
      this.#removeAppliedStrokes();
    } else if (event.type === "board") {
      this.#isBoardLoading = event.isLoading;
      this.overlay.setAspect(event.slide ? event.slide.width / event.slide.height : BOARD_ASPECT);
      for (const id of this.#erasedIds) if (this.#board.getStroke(id) === undefined) this.#erasedIds.delete(id);
    } else if (event.type === "status") {
      this.#finishRecovery();
    }
  }

  /** Shows the pending strokes of the page that is drawn on. */
  renderOverlay(): void {
    const pending = [...this.#pendingStrokes].filter(({ page }) => page === this.#pages.page);
    this.overlay.replaceStrokes(pending.map(({ stroke }) => structuredClone(stroke)));
  }

  clearPage(): void {
    const { page } = this.#pages;
    // The board keeps no undo record for the clearing of an empty page.
    const isEmpty = this.#board.isEmpty() && this.overlay.isEmpty();
    if (!isEmpty) this.#recordGesture(page, 1);
    void this.#changes.submitOperation({ kind: "clear", page });
  }

  undoGesture(): void {
    const { page } = this.#pages;
    const count = this.#gestureSizes.get(page)?.pop() ?? 1;
    this.#erasedIds.clear();
    for (let index = 0; index < count; index++) void this.#changes.submitOperation({ kind: "undo", page });
  }

  /**
   * Shows the strokes that an earlier page left unanswered. Floor control may still commit that page's requests, so they are
   * compared with the board only after a request of this session has taken effect.
   */
  async startRecovery(): Promise<void> {
    const last = this.#changes.inherited.at(-1);
    if (last === undefined) return;
    const strokes = new Map<string, PendingStroke>();
    for (const operation of listSurvivingOperations(this.#changes.inherited)) {
      if (operation.kind === "erase") {
        if (!strokes.delete(operation.strokeId)) void this.#changes.submitOperation(operation);
        continue;
      }
      const { page, stroke } = operation;
      const pending = strokes.get(stroke.id) ?? this.#addStroke(page, { ...stroke, points: [] });
      pending.stroke.points.push(...stroke.points);
      strokes.set(stroke.id, pending);
    }
    this.#recovery = { index: await this.#pages.showPage(last.page), strokes: [...strokes.values()] };
  }

  #finishRecovery(): void {
    if (this.#recovery === undefined || this.#appliedIndex < this.#recovery.index || this.#isBoardLoading) return;
    for (const inherited of this.#recovery.strokes) {
      this.#pendingStrokes.delete(inherited);
      const unsaved = getUnsavedPart(inherited.stroke, this.#board.getStroke(inherited.stroke.id));
      // Under its old ID, a stroke whose points arrive twice would jump back to the first of them.
      if (unsaved) void this.#finishStroke(this.#addStroke(inherited.page, { ...unsaved, id: createStrokeId() }));
    }
    this.#recovery = undefined;
    this.#changes.forgetInherited();
    this.renderOverlay();
  }

  #addStroke(page: number, stroke: Stroke): PendingStroke {
    const pending = { page, stroke, sentCount: 0, results: [], lastIndex: Infinity };
    this.#pendingStrokes.add(pending);
    return pending;
  }

  #recordGesture(page: number, operationCount: number): void {
    if (operationCount > 0) this.#gestureSizes.set(page, [...(this.#gestureSizes.get(page) ?? []), operationCount]);
  }

  #startGesture(event: PointerEvent): void {
    // Button 5 is the eraser end of a pen. A second contact is usually the palm.
    if (this.#gesture !== undefined || (event.button !== 0 && event.button !== 5)) return;
    this.overlay.canvas.setPointerCapture(event.pointerId);
    const { color, width, isErasing } = this.style;
    const stroke = { id: createStrokeId(), color, width, points: [] };
    const pending = isErasing || event.button === 5 ? undefined : this.#addStroke(this.#pages.page, stroke);
    const bounds = this.overlay.canvas.getBoundingClientRect();
    this.#gesture = {
      pointerId: event.pointerId,
      pending,
      bounds,
      lastPoint: readPoint(event, bounds),
      erasedCount: 0,
    };
    this.#addPoint(this.#gesture, this.#gesture.lastPoint);
    if (pending === undefined) return;
    this.#pages.recordStroke();
    this.#timerId = setInterval(() => this.#sendPoints(pending), SEND_INTERVAL_MS);
  }

  #continueGesture(event: PointerEvent): void {
    if (this.#gesture?.pointerId !== event.pointerId) return;
    const coalesced = event.getCoalescedEvents?.() ?? [];
    for (const sample of coalesced.length > 0 ? coalesced : [event])
      this.#addPoint(this.#gesture, readPoint(sample, this.#gesture.bounds));
  }

  #endGesture(event: PointerEvent): void {
    const gesture = this.#gesture;
    if (gesture?.pointerId !== event.pointerId) return;
    clearInterval(this.#timerId);
    this.#gesture = undefined;
    if (gesture.pending === undefined) this.#recordGesture(this.#pages.shownPage, gesture.erasedCount);
    else void this.#finishStroke(gesture.pending);
  }

  #addPoint(gesture: Gesture, point: Point): void {
    if (gesture.pending !== undefined) {
      gesture.pending.stroke.points.push(point);
      this.overlay.appendPoints({ ...gesture.pending.stroke, points: [point] });
    } else if (this.#pages.page === this.#pages.shownPage) {
      this.#erasePath(gesture, point);
    }
    gesture.lastPoint = point;
  }

  /** Erases along the path from the previous sample, so that a fast movement skips no stroke. */
  #erasePath(gesture: Gesture, [endX, endY]: Point): void {
    const [startX, startY] = gesture.lastPoint;
    const stepCount = Math.ceil(Math.hypot(endX - startX, endY - startY) / (MAX_COORDINATE / 100)) || 1;
    for (let step = 1; step <= stepCount; step++) {
      const share = step / stepCount;
      const point: Point = [startX + (endX - startX) * share, startY + (endY - startY) * share, 0];
      for (const strokeId of this.#board.findStrokes(point, ERASER_RADIUS)) {
        if (this.#erasedIds.has(strokeId)) continue;
        this.#erasedIds.add(strokeId);
        gesture.erasedCount++;
        void this.#changes.submitOperation({ kind: "erase", page: this.#pages.shownPage, strokeId }).then((index) => {
          if (index === 0) this.#erasedIds.delete(strokeId);
        });
      }
    }
  }

  #sendPoints(pending: PendingStroke): void {
    const { page, stroke } = pending;
    while (pending.sentCount < stroke.points.length) {
      const points = stroke.points.slice(pending.sentCount, pending.sentCount + MAX_OPERATION_POINT_COUNT);
      pending.sentCount += points.length;
      pending.results.push(this.#changes.submitOperation({ kind: "draw", page, stroke: { ...stroke, points } }));
    }
  }

  async #finishStroke(pending: PendingStroke): Promise<void> {
    this.#sendPoints(pending);
    this.#recordGesture(pending.page, 1);
    pending.lastIndex = Math.max(0, ...(await Promise.all(pending.results)));
    this.#removeAppliedStrokes();
  }

  #removeAppliedStrokes(): void {
    for (const pending of this.#pendingStrokes) {
      if (pending.lastIndex > this.#appliedIndex) continue;
      this.#pendingStrokes.delete(pending);
      this.overlay.removeStroke(pending.stroke.id);
    }
  }
}
