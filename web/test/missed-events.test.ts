/** The teacher's board controls after a snapshot, which can skip the other device's changes. They run on a mock of the DOM. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Session, SessionEvent, Stroke } from "../src/lib";
import { BoardChanges } from "../src/page/board/changes";
import { BoardPages } from "../src/page/board/pages";
import type { ClassStorage } from "../src/page/room/class-storage";
import type { Room } from "../src/page/room/room";

function createMockElement(): object {
  return { dataset: {}, setAttribute() {}, append() {}, appendChild: createMockElement };
}

Object.assign(globalThis, { document: { createElement: createMockElement, createElementNS: createMockElement } });
Object.defineProperty(globalThis, "localStorage", { value: { getItem: () => null, removeItem() {} } });

function createStroke(id: string): Stroke {
  return { id, color: 0, width: 1, points: [] } as unknown as Stroke;
}

/** Returns the controls of a laptop that has joined on page 0. Its operations stay in the queue. */
function createLaptop(state: "live" | "waiting") {
  const session = { id: "1", browsePage() {}, getNextSequence: () => 1, readUndoHistory: () => new Promise(() => {}) };
  const storage = { loadRecord() {}, storeRecord() {} } as unknown as ClassStorage;
  const board = { listStrokeIds: () => [], getStroke: createStroke };
  const room = { notices: { hide() {}, show() {} }, boardArea: { board } } as unknown as Room;
  const changes = new BoardChanges(session as unknown as Session, room, undefined as never, storage);
  changes.queue.close();
  const pages = new BoardPages(session as unknown as Session, changes, storage, room.notices);
  const emitEvent = (event: object) => {
    for (const target of [changes, pages]) target.handleEvent(event as SessionEvent);
  };
  const emitBoard = (page: number, pageCount: number, strokes: Stroke[] = [], isLoading = false) =>
    emitEvent({ type: "board", page, pageCount, deletedPages: [], strokes, isLoading });
  emitEvent({ type: "lifecycle", state, needsStart: state === "waiting" });
  emitEvent({ type: "snapshot", index: 1 });
  emitBoard(0, 1);
  const cancelUpload = () => {
    pages.deleteUnfilledPages();
    return changes.queue.entries.flatMap(({ operation }) => (operation.kind === "deletePage" ? operation.page : []));
  };
  return { changes, pages, emitEvent, emitBoard, cancelUpload };
}

for (const state of ["live", "waiting"] as const)
  test(`a canceled upload keeps a reserved page that the tablet has written on in a ${state} class`, () => {
    const { pages, emitEvent, emitBoard, cancelUpload } = createLaptop(state);
    pages.reservePages(3);
    emitBoard(4, 5);
    emitBoard(2, 5);
    emitEvent({ type: "draw", stroke: createStroke("7") });
    emitBoard(4, 5);
    assert.deepEqual(cancelUpload(), [1, 3]);
  });

test("a canceled upload deletes no page that was reserved before a snapshot", () => {
  const { pages, emitEvent, emitBoard, cancelUpload } = createLaptop("live");
  pages.reservePages(3);
  emitEvent({ type: "snapshot", index: 2000 });
  emitBoard(4, 5);
  assert.deepEqual(cancelUpload(), []);
  pages.reservePages(2);
  emitBoard(7, 8);
  assert.deepEqual(cancelUpload(), [5, 6]);
});

for (const hasSnapshot of [false, true])
  test(`an undo ${hasSnapshot ? "after a snapshot predicts no" : "predicts the"} removal of the laptop's stroke`, () => {
    const { changes, emitEvent, emitBoard } = createLaptop("live");
    changes.history.startStroke(0, createStroke("5"));
    emitBoard(0, 1, [], true);
    emitBoard(0, 1, [createStroke("5")]);
    if (hasSnapshot) {
      emitEvent({ type: "snapshot", index: 2000 });
      emitBoard(0, 1, [], true);
      emitBoard(0, 1, [createStroke("5"), createStroke("6")]);
    }
    changes.undo.undoGesture(0);
    assert.deepEqual(changes.queue.entries.at(-1)?.undoEffect?.removedIds, hasSnapshot ? undefined : ["5"]);
  });
