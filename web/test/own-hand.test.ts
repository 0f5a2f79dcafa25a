/** When the student's page reads its hand again. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as runPendingTasks } from "node:timers/promises";
import type { Session, SessionEvent } from "../src/lib";
import type { ClassStorage } from "../src/page/room/class-storage";

test("a page that was frozen learns that its hand has been lowered", async (t) => {
  Object.defineProperty(globalThis, "navigator", { value: { languages: ["en"] } });
  const { OwnHand } = await import("../src/page/stage/own-hand");
  t.mock.timers.enable({ apis: ["Date"] });
  const session = { getNextSequence: () => 1, submitRequest: async () => ({ outcome: "accepted", hands: [] }) };
  const storage = { loadRecord() {}, storeRecord() {} };
  const hand = new OwnHand(session as unknown as Session, storage as unknown as ClassStorage, () => {});
  await hand.setRaised(true);
  for (const intervalMs of [250, 250, 60_000]) {
    t.mock.timers.tick(intervalMs);
    for (let count = 0; count < 2; count++)
      hand.handleEvent({ type: "status", handCount: 3, hasQuorum: true } as SessionEvent);
    await runPendingTasks();
    assert.equal(hand.isRaised, intervalMs === 250, `after an interval of ${intervalMs} ms`);
  }
});
