/** Separates the unsent operations on the board from earlier ones that another device has made obsolete. */

import type { QueueEntry } from "./board-queue";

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
