/** The teacher's gestures on the board. A stroke appears at once on an overlay, until the class's own copy replaces it. */

import type { Point, SessionEvent, Stroke } from "../../lib";
import type { ClassStorage } from "../room/class-storage";
import type { BoardChanges } from "./changes";
import { createStrokeId } from "./history";
import type { BoardPages } from "./pages";
import type { BoardPointer } from "./pointer";
import { listShapePoints, SHAPES, type Shape } from "./shapes";
import { BOARD_ASPECT, BoardView, MAX_COORDINATE } from "./view";

export type Tool = "pen" | "highlighter" | "eraser" | "pointer" | "scroll" | Shape;

const HIGHLIGHTER = { color: 0xffd500, width: 36, isHighlight: true };
const ERASER_RADIUS = 14;
/** Viewers see a stroke grow in steps of this duration. */
const SEND_INTERVAL_MS = 60;

/** One step is under a pixel of a 4K screen. Points on this grid take a byte less each in the delta encoding. */
const GRID_STEP = 16;

export interface StylusState {
  /** Set once a stylus has touched the board, after which a touch counts as the palm. */
  ignoresTouch: boolean;
  /** Set from a stylus's contact until a touch has completed a stroke. Meanwhile no touch erases, whatever `ignoresTouch` is. */
  isInUse: boolean;
}

/** The movement of one pointer from contact to release. */
interface Gesture {
  pointerId: number;
  isTouch: boolean;
  /** Whether the gesture has queued an operation. */
  hasChangedBoard: boolean;
  page: number;
  tool: Tool;
  /** Undefined for the eraser and the pointer. A shape's points are replaced until the release. */
  stroke: Stroke | undefined;
  /** The number of the stroke's points that have been queued. */
  sentCount: number;
  /** The board's position at the contact. A notice or a new page can move it, which must not bend the stroke. */
  bounds: DOMRect;
  firstPoint: Point;
  lastPoint: Point;
}

function isShape(tool: Tool): tool is Shape {
  return SHAPES.includes(tool as Shape);
}

function readPoint({ clientX, clientY, pressure, pointerType }: PointerEvent, bounds: DOMRect): Point {
  const scale = (fraction: number, maximum: number) => Math.round(Math.min(Math.max(fraction, 0), 1) * maximum);
  const scaleToGrid = (fraction: number) => GRID_STEP * scale(fraction, Math.floor(MAX_COORDINATE / GRID_STEP));
  return [
    scaleToGrid((clientX - bounds.left) / bounds.width),
    scaleToGrid((clientY - bounds.top) / bounds.height),
    scale(pointerType === "pen" ? pressure : 0.5, 255),
  ];
}

export class BoardPen {
  readonly overlay = new BoardView();
  style = { color: 0, width: 0, tool: "pen" as Tool };
  readonly #stylus: StylusState;
  readonly #storage: ClassStorage;
  readonly #board: BoardView;
  readonly #changes: BoardChanges;
  readonly #pages: BoardPages;
  readonly #pointer: BoardPointer;
  #gesture: Gesture | undefined;
  #isEnabled = false;
  #timerId: ReturnType<typeof setInterval> | undefined;

  constructor(
    board: BoardView,
    changes: BoardChanges,
    pages: BoardPages,
    pointer: BoardPointer,
    storage: ClassStorage,
  ) {
    this.#storage = storage;
    this.#stylus = storage.loadRecord("stylus") ?? { ignoresTouch: false, isInUse: false };
    this.#pointer = pointer;
    this.#board = board;
    this.#changes = changes;
    this.#pages = pages;
    changes.handleMovedPages = (mapPage) => {
      if (this.#gesture !== undefined) this.#gesture.page = mapPage(this.#gesture.page);
    };
    const { canvas } = this.overlay;
    canvas.className = "overlay";
    board.canvas.after(this.overlay.underlay, canvas);
    canvas.onpointerdown = (event) => this.#startGesture(event);
    canvas.onpointermove = (event) => this.#continueGesture(event);
    // The system cancels a touch that it has recognized as a palm.
    canvas.onpointercancel = ({ pointerId }) => this.#gesture?.pointerId === pointerId && this.#revertTouch();
    canvas.onlostpointercapture = (event) => this.#endGesture(event);
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "board")
      this.overlay.setAspect(event.slide ? event.slide.width / event.slide.height : BOARD_ASPECT);
  }

  updateStylus(change: Partial<StylusState>): void {
    const previous = JSON.stringify(this.#stylus);
    Object.assign(this.#stylus, change);
    if (JSON.stringify(this.#stylus) !== previous) this.#storage.storeRecord("stylus", this.#stylus);
  }

  /** A disabled pen starts no gesture. */
  setEnabled(isEnabled: boolean): void {
    this.#isEnabled = isEnabled;
    this.overlay.canvas.classList.toggle("is-disabled", !isEnabled);
  }

  /** Shows the pending and restored strokes of the page that is drawn on, and hides every stroke that a queued operation removes. */
  renderOverlay(): void {
    const remainingIds = this.#changes.history.predictStrokeIds(this.#pages.shownPage).ids;
    this.#board.setHiddenStrokes(this.#board.listStrokeIds().filter((id) => !remainingIds.has(id)));
    const { page } = this.#pages;
    const { ids, isExact } = this.#changes.history.predictStrokeIds(page);
    if (this.#gesture?.stroke !== undefined && this.#gesture.page === page) ids.add(this.#gesture.stroke.id);
    this.#changes.pendingStrokes = this.#collectPendingStrokes();
    const restored = isExact
      ? this.#changes.undo.listRestoredStrokes(page).filter(({ id }) => !this.#board.getStroke(id))
      : [];
    const strokes = [...this.#changes.pendingStrokes.values(), ...restored].filter(({ id }) => ids.delete(id));
    if (String(strokes.map(({ id }) => id)) !== String(this.overlay.listStrokeIds()))
      this.overlay.replaceStrokes(structuredClone(strokes));
  }

  clearPage(): void {
    this.finishGesture();
    if (this.#changes.history.clearPage(this.#pages.page)) this.#changes.undo.discardRedoSteps(this.#pages.page);
  }

  undoGesture(): void {
    this.finishGesture();
    this.#changes.undo.undoGesture(this.#pages.page);
  }

  redoGesture(): void {
    this.finishGesture();
    this.#changes.undo.redoGesture(this.#pages.page);
  }

  /** Ends the gesture in progress, if there is one. */
  finishGesture(): void {
    clearInterval(this.#timerId);
    if (this.#gesture !== undefined) this.#sendPoints(this.#gesture);
    this.#gesture = undefined;
    this.#changes.history.endSweep();
    this.renderOverlay();
  }

  #collectPendingStrokes(): Map<string, Stroke> {
    const active = this.#gesture?.stroke;
    const strokes = new Map<string, Stroke>();
    for (const { operation } of this.#changes.queue.entries) {
      if (operation.kind !== "draw") continue;
      const { id, points } = operation.stroke;
      const known = this.#changes.pendingStrokes.get(id);
      strokes.set(id, known ?? { ...operation.stroke, points: [...(strokes.get(id)?.points ?? []), ...points] });
    }
    return active === undefined ? strokes : strokes.set(active.id, active);
  }

  #startGesture(event: PointerEvent): void {
    // Button 5 is the eraser end of a stylus.
    if ((event.button !== 0 && event.button !== 5) || !this.#isEnabled) return;
    if (event.pointerType === "pen") {
      this.updateStylus({ ignoresTouch: true, isInUse: true });
      this.#revertTouch();
    }
    const isTouch = event.pointerType === "touch";
    const isPalm = isTouch && (this.style.tool === "eraser" ? this.#stylus.isInUse : this.#stylus.ignoresTouch);
    if (this.#gesture !== undefined || isPalm) return;
    this.overlay.canvas.setPointerCapture(event.pointerId);
    const { tool: selectedTool, ...ink } = this.style;
    const tool = event.button === 5 ? "eraser" : selectedTool;
    const stroke =
      tool === "eraser" || tool === "pointer"
        ? undefined
        : { id: createStrokeId(), ...(tool === "highlighter" ? HIGHLIGHTER : ink), points: [] };
    const bounds = this.overlay.canvas.getBoundingClientRect();
    const lastPoint = readPoint(event, bounds);
    const gesture = {
      pointerId: event.pointerId,
      isTouch,
      hasChangedBoard: false,
      page: this.#pages.page,
      tool,
      stroke,
      sentCount: 0,
      bounds,
      firstPoint: lastPoint,
      lastPoint,
    };
    this.#gesture = gesture;
    this.#addPoint(gesture, lastPoint);
    if (stroke !== undefined) this.#changes.pendingStrokes.set(stroke.id, stroke);
    if (!isShape(tool)) this.#timerId = setInterval(() => this.#sendPoints(gesture), SEND_INTERVAL_MS);
  }

  /** Ends the gesture in progress and reverts it, if it is a touch. */
  #revertTouch(): void {
    const gesture = this.#gesture;
    if (!gesture?.isTouch) return;
    this.#gesture = undefined;
    if (gesture.hasChangedBoard) this.#changes.history.undoGesture(gesture.page);
    this.finishGesture();
  }

  #recordChange(gesture: Gesture): void {
    gesture.hasChangedBoard = true;
    this.#changes.undo.discardRedoSteps(gesture.page);
  }

  #continueGesture(event: PointerEvent): void {
    if (this.#gesture?.pointerId !== event.pointerId) return;
    const coalesced = isShape(this.#gesture.tool) ? [] : (event.getCoalescedEvents?.() ?? []);
    for (const sample of coalesced.length > 0 ? coalesced : [event])
      this.#addPoint(this.#gesture, readPoint(sample, this.#gesture.bounds), event.shiftKey);
  }

  #endGesture(event: PointerEvent): void {
    if (this.#gesture?.pointerId !== event.pointerId) return;
    if (this.#gesture.isTouch && this.#gesture.stroke !== undefined) this.updateStylus({ isInUse: false });
    this.finishGesture();
  }

  #addPoint(gesture: Gesture, point: Point, isConstrained = false): void {
    const { tool, bounds, firstPoint } = gesture;
    if (tool === "pointer") {
      this.#pointer.showPoint(point);
    } else if (isShape(tool) && gesture.stroke !== undefined) {
      const options = { aspect: bounds.width / bounds.height, hasGrid: this.#pages.hasGrid(), isConstrained };
      gesture.stroke.points = listShapePoints(tool, firstPoint, point, options);
      this.overlay.replaceStrokes([]);
      this.renderOverlay();
    } else if (gesture.stroke !== undefined) {
      gesture.stroke.points.push(point);
      if (gesture.page === this.#pages.page) this.overlay.appendPoints({ ...gesture.stroke, points: [point] });
    } else if (gesture.page === this.#pages.page) {
      this.#erasePath(gesture, point);
    }
    gesture.lastPoint = point;
  }

  /** Erases along the path from the previous sample, so that a fast movement skips no stroke. */
  #erasePath(gesture: Gesture, [endX, endY]: Point): void {
    const { page } = gesture;
    const [startX, startY] = gesture.lastPoint;
    const views = page === this.#pages.shownPage ? [this.#board, this.overlay] : [this.overlay];
    const stepCount = Math.ceil(Math.hypot(endX - startX, endY - startY) / (MAX_COORDINATE / 100)) || 1;
    const strokes: Stroke[] = [];
    for (let step = 1; step <= stepCount; step++) {
      const share = step / stepCount;
      const point: Point = [startX + (endX - startX) * share, startY + (endY - startY) * share, 0];
      for (const view of views)
        for (const id of view.findStrokes(point, ERASER_RADIUS))
          strokes.push(this.overlay.getStroke(id) ?? (view.getStroke(id) as Stroke));
    }
    if (this.#changes.history.eraseStrokes(page, strokes)) this.#recordChange(gesture);
  }

  #sendPoints(gesture: Gesture): void {
    const { page, stroke, sentCount } = gesture;
    if (gesture.tool === "pointer") this.#pointer.sendPoint(page, gesture.lastPoint);
    if (stroke === undefined) return;
    gesture.sentCount = stroke.points.length;
    this.#recordChange(gesture);
    if (sentCount === 0) this.#changes.history.startStroke(page, stroke);
    else this.#changes.history.drawPoints(page, { ...stroke, points: stroke.points.slice(sentCount) });
  }
}
