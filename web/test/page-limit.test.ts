/** A new page on a board that holds no further page between others. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import type { Answer, BoardOperation, FloorRequest } from "../src/lib";
import { BoardQueue } from "../src/page/board/queue";
import type { ClassStorage } from "../src/page/room/class-storage";

for (const hasCapacityAtEnd of [true, false]) {
  test(`a new page beyond the limit ${hasCapacityAtEnd ? "goes to the end with its writing" : "is refused once"}`, async () => {
    const sent: BoardOperation[] = [];
    const submitRequest = async (request: FloorRequest) => {
      const { operation } = request as { operation: BoardOperation };
      sent.push(operation);
      const isRefused = operation.kind === "showPage" && !(hasCapacityAtEnd && operation.afterPage === 11);
      const answer: Partial<Answer> = isRefused
        ? { outcome: "refused", refusal: "limitReached" }
        : { outcome: "accepted", index: 1 };
      return answer as Answer;
    };
    const storage = { loadRecord() {}, storeRecord: () => true, isOwner: () => true } as unknown as ClassStorage;
    let noticeCount = 0;
    const queue = new BoardQueue({ id: "1", submitRequest, getNextSequence: () => sent.length + 1 }, storage, {
      handleChange() {},
      handleResult() {},
      handleObsoleteBoard() {},
      handleAppendedPage: () => noticeCount++,
    });
    const insertion: BoardOperation = { kind: "showPage", page: 12, afterPage: 3 };
    const draw: BoardOperation = {
      kind: "draw",
      page: 12,
      stroke: { id: "1", color: 0, width: 4, points: [[1, 1, 1]] },
    };
    for (const operation of [insertion, draw]) queue.addOperation(operation);
    await setImmediate();
    assert.deepEqual(sent, [insertion, { ...insertion, afterPage: 11 }, ...(hasCapacityAtEnd ? [draw] : [])]);
    assert.deepEqual([noticeCount, queue.listUnsavedEntries()], [1, []]);
  });
}
