/** Rewrites the unsent operations on the board after another device's change, or after a later operation has made them void. */

import type { BoardOperation } from "../../lib";
import type { QueueEntry } from "./queue";

export function isInsertion(operation: BoardOperation): boolean {
  return operation.kind === "showPage" && operation.afterPage !== undefined;
}

/** Returns whether `operation` shows a page that exists already, and so can reveal its slide. */
export function isTurn(operation: BoardOperation): boolean {
  return operation.kind === "showPage" && operation.afterPage === undefined;
}

/** Returns `entries` without the unsent turns that no operation depends on, if another turn follows. */
export function cancelUnsentTurns(entries: readonly QueueEntry[]): QueueEntry[] {
  const lastKeptIndex = entries.findLastIndex(
    ({ operation, sequence }) =>
      sequence !== undefined || !(isTurn(operation) || operation.kind === "showGrid" || operation.kind === "hideGrid"),
  );
  return entries.filter(({ operation }, index) => index <= lastKeptIndex || !isTurn(operation));
}

/** Maps the present index of a page to its new one. */
export type PageMapper = (page: number) => number;

/** Adds `offset` to the index of each page that one of `entries` creates, in all of them. Returns the mapping. */
export function moveNewPages(entries: readonly QueueEntry[], offset: number): PageMapper {
  const newPages = new Set(entries.flatMap(({ operation }) => (isInsertion(operation) ? operation.page : [])));
  const mapPage = (page: number) => (newPages.has(page) ? page + offset : page);
  for (const entry of entries) {
    const operation = { ...entry.operation, page: mapPage(entry.operation.page) };
    if (operation.kind === "showPage" && operation.afterPage !== undefined)
      operation.afterPage = mapPage(operation.afterPage);
    entry.operation = operation;
  }
  return mapPage;
}

/** Changes the keys of `values` by `mapPage`. A moved value replaces one that stays. */
export function moveMapKeys<Value>(values: Map<number, Value>, mapPage: PageMapper): void {
  const moved = [...values].filter(([page]) => mapPage(page) !== page);
  for (const [page] of moved) values.delete(page);
  for (const [page, value] of moved) values.set(mapPage(page), value);
}

/** Returns `entries` without each undo that reverts one of them, and without what it reverts. */
export function cancelRevertedEntries(entries: readonly QueueEntry[]): QueueEntry[] {
  let remaining: QueueEntry[] = [];
  for (const entry of entries) {
    const { kind, page } = entry.operation;
    const isRevertible = ({ operation }: QueueEntry) =>
      operation.page === page && ["draw", "erase", "clear"].includes(operation.kind);
    const reverted = kind === "undo" ? remaining.findLast(isRevertible)?.operation : undefined;
    if (reverted === undefined) remaining.push(entry);
    else if (reverted.kind !== "draw") {
      const firstIndex = remaining.findLastIndex(
        (other) => isRevertible(other) && !(other.operation.kind === "erase" && other.operation.extendsSweep),
      );
      remaining = remaining.filter((other, index) => index < firstIndex || !isRevertible(other));
    } else
      remaining = remaining.filter(
        ({ operation }) => operation.kind !== "draw" || operation.stroke.id !== reverted.stroke.id,
      );
  }
  return remaining;
}

/**
 * Returns the entries that give the effect of the unsent `later` without `obsolete`, and the number of unsaved operations
 * that are lost. Of `later`, those are the ones that could remove another device's strokes: an undo of an earlier record,
 * and a clear of a page that an obsolete turn selected. So are strokes on that page, unless the teacher sees it as `shownPage`
 * or turns to it again, because it may now hold another device's hidden slide.
 */
export function rebaseEntries(
  obsolete: readonly QueueEntry[],
  later: readonly QueueEntry[],
  shownPage: number | undefined,
): { entries: QueueEntry[]; discardedCount: number } {
  const unseenPage = obsolete.findLast(({ operation }) => operation.kind === "showPage")?.operation.page;
  const remaining = cancelRevertedEntries(later);
  const isSeen =
    (shownPage ?? unseenPage) === unseenPage ||
    later.some(({ operation: { kind, page } }) => kind === "showPage" && page === unseenPage);
  const unsafeKinds = isSeen ? ["clear"] : ["clear", "draw"];
  const entries = remaining.filter(
    ({ operation: { kind, page } }) => kind !== "undo" && (!unsafeKinds.includes(kind) || page !== unseenPage),
  );
  const unsavedCount = obsolete.filter(({ index }) => index === undefined).length;
  return { entries, discardedCount: unsavedCount + remaining.length - entries.length };
}
