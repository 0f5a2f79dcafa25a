/** The expansion of "boardChange" events into "board" events. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { BoardTracker } from "../src/lib/board-tracker";
import type { SessionEvent, Stroke } from "../src/shared/types";

const page = { page: 0, pageCount: 1, deletedPages: [], isLoading: false };
const createStroke = (id: string): Stroke => ({ id, color: 0, width: 1, points: [[1, 2, 3]] });

function createTracker() {
  const log: string[] = [];
  const tracker = new BoardTracker<SessionEvent>((event) => {
    if (event.type === "board") {
      log.push(event.strokes.map(({ id, points }) => id.repeat(points.length)).join(""));
      // A handler owns what it receives.
      for (const stroke of event.strokes) stroke.points.length = 0;
    } else log.push(event.type === "event" ? String(event.index) : event.type);
  });
  tracker.handleEvent({ type: "board", ...page, strokes: [..."abc"].map(createStroke) });
  let index = 0;
  const applyEvent = (event: Parameters<typeof tracker.handleEvent>[0]) => {
    tracker.handleEvent({ type: "event", kind: "board", index: ++index, stampUs: 0 });
    tracker.handleEvent(event);
  };
  return { log, tracker, applyEvent };
}

test("queued erasures yield one page, which precedes the next picture", () => {
  const { log, tracker, applyEvent } = createTracker();
  for (const removedId of "ab") applyEvent({ type: "boardChange", ...page, removedId });
  tracker.handleEvent({ type: "picture", slot: 0, layer: 0, isScreen: false, frame: {} as VideoFrame });
  assert.deepEqual(log, ["abc", "1", "2", "c", "picture"]);
});

test("a page has the points drawn before it, and a restored stroke at its index", async () => {
  const { log, applyEvent } = createTracker();
  applyEvent({ type: "boardChange", ...page, removedId: "b" });
  for (const id of "cd") applyEvent({ type: "draw", stroke: createStroke(id) });
  applyEvent({ type: "boardChange", ...page, inserted: { index: 1, stroke: createStroke("b") } });
  await setTimeout(1);
  assert.deepEqual(log, ["abc", "1", "ac", "2", "draw", "3", "draw", "4", "abccd"]);
});
