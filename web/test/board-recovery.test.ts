import assert from "node:assert/strict";
import { test } from "node:test";
import type { BoardOperation, Stroke } from "../src/lib";
import { getUnsavedPart, listSurvivingOperations } from "../src/page/board-recovery";

function createStroke(id: string, ...positions: number[]): Stroke {
  return { id, color: 0, width: 4, points: positions.map((x) => [x, 0, 128]) };
}

function createDraw(id: string, page = 0): BoardOperation {
  return { kind: "draw", page, stroke: createStroke(id, 1) };
}

test("a pending undo or clear reverts only earlier pending operations of its page, and is not repeated", () => {
  const [first, otherPage, last] = [createDraw("1"), createDraw("2", 1), createDraw("4")];
  const undo: BoardOperation = { kind: "undo", page: 0 };
  assert.deepEqual(listSurvivingOperations([first, createDraw("3"), createDraw("3"), otherPage, undo]), [
    first,
    otherPage,
  ]);
  assert.deepEqual(listSurvivingOperations([first, otherPage, { kind: "clear", page: 0 }, last]), [otherPage, last]);
  assert.deepEqual(listSurvivingOperations([undo, first]), [first]);
});

test("only the points that the class lacks are sent again, joined to its last one", () => {
  const pending = createStroke("1", 3, 4, 5);
  assert.deepEqual(getUnsavedPart(pending, undefined), pending);
  assert.deepEqual(getUnsavedPart(pending, createStroke("1", 1, 2)), createStroke("1", 2, 3, 4, 5));
  assert.deepEqual(getUnsavedPart(pending, createStroke("1", 1, 2, 3, 4)), createStroke("1", 4, 5));
  assert.equal(getUnsavedPart(pending, createStroke("1", 1, 2, 3, 4, 5)), undefined);
});
