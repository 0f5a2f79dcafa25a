/**
 * Turns the teacher's gestures into operations, and reverts each gesture as a whole. The class's board keeps one undo record
 * for each new stroke, sweep and clear, and only a page's newest MAX_UNDO_DEPTH. This history mirrors those records.
 */

import type { Stroke } from "../../lib";
import { MAX_OPERATION_POINT_COUNT, MAX_UNDO_DEPTH } from "../../shared/generated";
import type { ClassStorage } from "../room/class-storage";
import type { BoardQueue, UndoEffect } from "./queue";
import { moveMapKeys, type PageMapper } from "./rebase";

/** Bounds the stored erased strokes. On the pages that were edited before these, a reloaded page cannot predict an undo. */
const MAX_STORED_PAGE_COUNT = 4;

interface Gesture {
  /** What an undo does for each of the gesture's records that the board still has, oldest first. Null is unknown. */
  records: (UndoEffect | null)[];
  /** The strokes of an eraser's sweep. An undo draws those again that no record restores. */
  erasedStrokes: Stroke[];
}

export interface PageHistory {
  /** Oldest first. */
  gestures: Gesture[];
  /** Set if the board's records below those of `gestures` belong to no gesture that an undo should revert. */
  isComplete: boolean;
}

/** Returns the IDs of the strokes that the board on this page has on `page`, or undefined if that is not shown or is loading. */
export type StrokeLister = (page: number) => Iterable<string> | undefined;

export function createStrokeId(): string {
  return String(crypto.getRandomValues(new BigUint64Array(1))[0]);
}

export class BoardHistory {
  readonly #queue: BoardQueue;
  readonly #storage: ClassStorage;
  readonly #listStrokeIds: StrokeLister;
  /** The page that was edited last is last. */
  readonly #pages: Map<number, PageHistory>;
  /** The gesture that further erased strokes join. */
  #sweep: Gesture | undefined;

  constructor(queue: BoardQueue, storage: ClassStorage, listStrokeIds: StrokeLister) {
    this.#queue = queue;
    this.#storage = storage;
    this.#listStrokeIds = listStrokeIds;
    // Only a recovery finds out whether the stored history is still the board's.
    this.#pages = new Map(queue.isRecovering() ? storage.loadRecord("boardHistory") : []);
    this.#storePages();
  }

  /**
   * Returns the strokes that `page` has once the queue is empty. `isExact` is false if there may be more or fewer.
   * `uncertainIds` are those that an undo with an unknown effect may remove.
   */
  predictStrokeIds(page: number): { ids: Set<string>; uncertainIds: Set<string>; isExact: boolean } {
    const current = this.#listStrokeIds(page);
    const prediction = { ids: new Set(current), uncertainIds: new Set<string>(), isExact: current !== undefined };
    const { ids } = prediction;
    for (const { operation, undoEffect } of this.#queue.entries) {
      if (operation.page !== page) continue;
      if (operation.kind === "draw") ids.add(operation.stroke.id);
      else if (operation.kind === "erase") ids.delete(operation.strokeId);
      else if (operation.kind === "clear") ids.clear();
      else if (operation.kind === "undo" && undoEffect === undefined) {
        prediction.isExact = false;
        prediction.uncertainIds = new Set(ids);
      }
      for (const id of undoEffect?.removedIds ?? []) ids.delete(id);
      for (const id of undoEffect?.restoredIds ?? []) ids.add(id);
    }
    return prediction;
  }

  /** Draws the first points of a new stroke. */
  startStroke(page: number, stroke: Stroke): void {
    this.#addRecord(page, this.#addGesture(page), { removedIds: [stroke.id], restoredIds: [] });
    this.drawPoints(page, stroke);
    this.#storePages();
  }

  /** Appends the points of `stroke` to the stroke with its ID. */
  drawPoints(page: number, stroke: Stroke): void {
    for (let start = 0; start < stroke.points.length; start += MAX_OPERATION_POINT_COUNT) {
      const points = stroke.points.slice(start, start + MAX_OPERATION_POINT_COUNT);
      this.#queue.addOperation({ kind: "draw", page, stroke: { ...stroke, points } });
    }
  }

  /** Erases those of `strokes` that no queued operation removes, and returns whether there are any. A sweep lasts until `endSweep`. */
  eraseStrokes(page: number, strokes: readonly Stroke[]): boolean {
    const { ids, uncertainIds } = this.predictStrokeIds(page);
    const erased = strokes.filter(({ id }) => ids.delete(id));
    if (erased.length === 0) return false;
    if (this.#sweep === undefined || this.#sweep !== this.#pages.get(page)?.gestures.at(-1))
      this.#sweep = this.#addGesture(page);
    for (const stroke of erased) {
      this.#sweep.erasedStrokes.push(structuredClone(stroke));
      // The erasure of a stroke that is already gone leaves no record, so an undo for it would revert something else.
      const isUncertain = uncertainIds.has(stroke.id);
      if (isUncertain) this.#sweep.records = [];
      const [effect] = this.#sweep.records;
      if (effect) effect.restoredIds.push(stroke.id);
      else if (!isUncertain) this.#addRecord(page, this.#sweep, { removedIds: [], restoredIds: [stroke.id] });
      this.#queue.addOperation({ kind: "erase", page, strokeId: stroke.id, extendsSweep: effect !== undefined });
    }
    this.#storePages();
    return true;
  }

  endSweep(): void {
    this.#sweep = undefined;
  }

  /** Returns false if the page is known to be empty. */
  clearPage(page: number): boolean {
    const { ids, isExact } = this.predictStrokeIds(page);
    // The board keeps no record for the clearing of an empty page.
    if (isExact && ids.size === 0) return false;
    this.#addRecord(page, this.#addGesture(page), isExact ? { removedIds: [], restoredIds: [...ids] } : null);
    this.#queue.addOperation({ kind: "clear", page });
    this.#storePages();
    return true;
  }

  undoGesture(page: number): void {
    const history = this.#editPage(page);
    const { records, erasedStrokes } = history.gestures.pop() ?? {
      records: history.isComplete ? [] : [null],
      erasedStrokes: [],
    };
    for (const effect of [...records].reverse()) this.#queue.addOperation({ kind: "undo", page }, effect ?? undefined);
    const unrestored = erasedStrokes.slice(0, erasedStrokes.length - (records[0]?.restoredIds.length ?? 0));
    for (const stroke of unrestored) this.drawPoints(page, { ...stroke, id: createStrokeId() });
    // A further undo would take the drawn strokes away again.
    if (unrestored.length > 0) this.#pages.set(page, { gestures: [], isComplete: true });
    this.#storePages();
  }

  /** Forgets the gestures of `page`, or of every page, whose records on the board are no longer known. */
  discardGestures(page?: number): void {
    if (page === undefined) this.#pages.clear();
    else this.#pages.delete(page);
    this.#storePages();
  }

  movePages(mapPage: PageMapper): void {
    moveMapKeys(this.#pages, mapPage);
    this.#storePages();
  }

  #editPage(page: number): PageHistory {
    const history = this.#pages.get(page) ?? { gestures: [], isComplete: false };
    this.#pages.delete(page);
    this.#pages.set(page, history);
    return history;
  }

  #addGesture(page: number): Gesture {
    const gesture = { records: [], erasedStrokes: [] };
    this.#editPage(page).gestures.push(gesture);
    return gesture;
  }

  #addRecord(page: number, gesture: Gesture, effect: UndoEffect | null): void {
    const { gestures } = this.#editPage(page);
    gesture.records.push(effect);
    while (gestures.reduce((count, { records }) => count + records.length, 0) > MAX_UNDO_DEPTH) {
      const oldest = gestures[0] as Gesture;
      oldest.records.shift();
      if (oldest.records.length === 0) gestures.shift();
    }
  }

  #storePages(): void {
    this.#storage.storeRecord("boardHistory", [...this.#pages].slice(-MAX_STORED_PAGE_COUNT));
  }
}
