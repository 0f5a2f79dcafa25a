/** Works out which of the changes that a reloaded page left unanswered must be made again. */

import type { BoardOperation, Stroke } from "../lib";

export type StrokeOperation = Extract<BoardOperation, { kind: "draw" | "erase" }>;

/** Reports whether the effect of `operation` survives a reload. */
export function isRepeatable({ kind }: BoardOperation): boolean {
  return kind === "draw" || kind === "erase" || kind === "showPage";
}

/**
 * Returns the draws and erasures of `operations` that no later undo or clear reverts. An undo or a clear is itself never
 * repeated: it may have taken effect, and would then revert something else.
 */
export function listSurvivingOperations(operations: readonly BoardOperation[]): StrokeOperation[] {
  let surviving: StrokeOperation[] = [];
  for (const operation of operations) {
    const onPage = surviving.filter(({ page }) => page === operation.page);
    const last = onPage.at(-1);
    if (operation.kind === "draw" || operation.kind === "erase") surviving.push(operation);
    else if (operation.kind === "clear") surviving = surviving.filter((earlier) => !onPage.includes(earlier));
    else if (operation.kind === "undo")
      surviving = surviving.filter(
        (earlier) =>
          earlier !== last &&
          !(earlier.kind === "draw" && last?.kind === "draw" && earlier.stroke.id === last.stroke.id),
      );
  }
  return surviving;
}

/** Returns the part of `pending` that `saved`, the class's copy of the same stroke, lacks, from their last common point. */
export function getUnsavedPart(pending: Stroke, saved: Stroke | undefined): Stroke | undefined {
  const end = saved?.points.at(-1);
  if (end === undefined) return pending;
  const savedCount = pending.points.map(String).lastIndexOf(String(end)) + 1;
  if (savedCount === pending.points.length) return undefined;
  return { ...pending, points: [end, ...pending.points.slice(savedCount)] };
}
