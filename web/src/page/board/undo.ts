/**
 * Undo and Redo. The teacher must see an undo's effect before floor control has saved it, or would press again. BoardHistory
 * knows the effect on this browser's gestures. The session's copy of the board supplies the others, and the strokes to restore.
 */

import type { Session, Stroke, UndoStep } from "../../lib";
import { type BoardHistory, createStrokeId } from "./history";
import type { BoardQueue, QueueEntry, UndoEffect } from "./queue";
import { cancelRevertedEntries, moveMapKeys, type PageMapper } from "./rebase";

const NO_EFFECT: UndoEffect = { removedIds: [], restoredIds: [] };

/**
 * Returns the effect of an undo that follows the `queued` entries of a page whose saved history is `steps`, or undefined if
 * that depends on an entry with an unknown effect. `steps` may or may not include the oldest entries.
 */
export function findUndoEffect(steps: readonly UndoStep[], queued: readonly QueueEntry[]): UndoEffect | undefined {
  const revertedEffects = queued
    .filter(({ operation }) => operation.kind === "undo")
    .map(({ undoEffect }) => undoEffect);
  const isRevertible = ({ operation }: QueueEntry) => ["draw", "erase", "clear"].includes(operation.kind);
  if (revertedEffects.includes(undefined) || cancelRevertedEntries(queued).some(isRevertible)) return undefined;
  // At most one step of a history removes a given stroke, and at most one restores it.
  const removedIds = new Set(revertedEffects.flatMap((effect) => effect?.removedIds));
  const restoredIds = new Set(revertedEffects.flatMap((effect) => effect?.restoredIds));
  const next = steps.find(
    (step) =>
      !step.removedIds.some((id) => removedIds.has(id)) && !step.restoredStrokes.some(({ id }) => restoredIds.has(id)),
  );
  return next ? { removedIds: next.removedIds, restoredIds: next.restoredStrokes.map(({ id }) => id) } : NO_EFFECT;
}

export interface UndoHost {
  /** Returns the whole of a stroke that the teacher's screen has, saved or not. */
  findStroke(id: string): Stroke | undefined;
  /** Called when the effect of a queued undo has become known. */
  handleChange(): void;
}

export class BoardUndo {
  readonly #session: Pick<Session, "readUndoHistory">;
  readonly #queue: BoardQueue;
  readonly #history: BoardHistory;
  readonly #host: UndoHost;
  /** By ID, the strokes that an undo has removed or can restore. */
  readonly #strokes = new Map<string, Stroke>();
  /** The queued undos for which the saved history has been read. */
  readonly #resolvedEntries = new WeakSet<QueueEntry>();
  /** By page, the undos that Redo can revert, the newest last. An effect is undefined until it is known. */
  readonly #redoSteps = new Map<number, { effect: UndoEffect | undefined }[]>();
  /** By the ID of a stroke that Redo has drawn again, the ID of its copy. */
  readonly #copyIds = new Map<string, string>();

  constructor(session: Pick<Session, "readUndoHistory">, queue: BoardQueue, history: BoardHistory, host: UndoHost) {
    this.#session = session;
    this.#queue = queue;
    this.#history = history;
    this.#host = host;
  }

  undoGesture(page: number): void {
    const queued = this.#queue.entries.filter(({ operation }) => operation.page === page);
    const entryCount = this.#queue.entries.length;
    this.#history.undoGesture(page);
    const [entry, ...further] = this.#queue.entries.slice(entryCount);
    if (entry === undefined) return;
    if (entry.operation.kind !== "undo" || further.length > 0) {
      this.discardRedoSteps(page);
      return;
    }
    const step = { effect: entry.undoEffect };
    this.#redoSteps.set(page, [...(this.#redoSteps.get(page) ?? []), step]);
    this.#retainRemovedStrokes(step.effect);
    if (step.effect !== undefined) return;
    // The queue sends the undo in a microtask, so this read precedes it.
    void this.#readHistory(entry, (steps) => {
      step.effect = entry.undoEffect = findUndoEffect(steps, queued);
      this.#retainRemovedStrokes(step.effect);
      this.#queue.storeChangedEntries();
    });
  }

  canRedo(page: number): boolean {
    return this.#listRedoSteps(page).at(-1)?.effect !== undefined;
  }

  /** Repeats the gesture that the newest undo of `page` has reverted. */
  redoGesture(page: number): void {
    if (!this.canRedo(page)) return;
    const steps = this.#listRedoSteps(page);
    const { removedIds, restoredIds } = steps.pop()?.effect ?? NO_EFFECT;
    this.#redoSteps.set(page, steps);
    for (const stroke of this.#findStrokes(removedIds)) {
      const copy = { ...structuredClone(stroke), id: createStrokeId() };
      this.#copyIds.set(stroke.id, copy.id);
      this.#strokes.set(copy.id, copy);
      this.#history.startStroke(page, copy);
    }
    const erasedIds = new Set(restoredIds.map((id) => this.#findNewestCopy(id)));
    if (erasedIds.size === 0) return;
    const { ids, isExact } = this.#history.predictStrokeIds(page);
    if (isExact && [...ids].every((id) => erasedIds.has(id))) this.#history.clearPage(page);
    else this.#history.eraseStrokes(page, this.#findStrokes([...erasedIds]));
    this.#history.endSweep();
  }

  /** Call it at a new gesture on `page`, or without a page if the board's history is no longer known. */
  discardRedoSteps(page?: number): void {
    if (page === undefined) this.#redoSteps.clear();
    else this.#redoSteps.delete(page);
  }

  movePages(mapPage: PageMapper): void {
    moveMapKeys(this.#redoSteps, mapPage);
  }

  /** Returns the strokes that queued undos restore on the loaded `page`. `handleChange` follows if some must be read first. */
  listRestoredStrokes(page: number): Stroke[] {
    return this.#queue.entries.flatMap((entry) => {
      const ids = entry.operation.page === page ? (entry.undoEffect?.restoredIds ?? []) : [];
      const strokes = this.#findStrokes(ids);
      if (strokes.length < ids.length && !this.#resolvedEntries.has(entry)) void this.#readHistory(entry);
      return strokes;
    });
  }

  #findNewestCopy(id: string): string {
    const copyId = this.#copyIds.get(id);
    return copyId === undefined ? id : this.#findNewestCopy(copyId);
  }

  #listRedoSteps(page: number) {
    return (this.#redoSteps.get(page) ?? []).filter(({ effect }) => effect !== NO_EFFECT);
  }

  #findStrokes(ids: readonly string[]): Stroke[] {
    return ids.flatMap((id) => this.#host.findStroke(id) ?? this.#strokes.get(id) ?? []);
  }

  #retainRemovedStrokes(effect: UndoEffect | undefined): void {
    for (const stroke of this.#findStrokes(effect?.removedIds ?? [])) this.#strokes.set(stroke.id, stroke);
  }

  async #readHistory(entry: QueueEntry, handleSteps?: (steps: UndoStep[]) => void): Promise<void> {
    this.#resolvedEntries.add(entry);
    const steps = await this.#session.readUndoHistory(entry.operation.page);
    if (steps === undefined) return;
    for (const stroke of steps.flatMap(({ restoredStrokes }) => restoredStrokes)) this.#strokes.set(stroke.id, stroke);
    handleSteps?.(steps);
    this.#host.handleChange();
  }
}
