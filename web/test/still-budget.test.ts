import assert from "node:assert/strict";
import { test } from "node:test";
import { BYTES_PER_MS, MAX_PAUSE_MS, StillBudget } from "../src/page/media/still-budget";

const HOUR_MS = 3_600_000;
const STEP_MS = 250;
const KEYFRAME_SIZE = 80_000;

/** The rates are in bytes per millisecond. Each new subscription costs a keyframe. */
function simulateHour(audioRate: number, screenRate: number) {
  const budget = new StillBudget();
  let [usedSize, pauseMs, maxPauseMs] = [KEYFRAME_SIZE, 0, 0];
  for (let nowMs = 0; nowMs < HOUR_MS; nowMs += STEP_MS) {
    usedSize += audioRate * STEP_MS;
    if (budget.isReceiving) {
      usedSize += screenRate * STEP_MS + (pauseMs > 0 ? KEYFRAME_SIZE : 0);
      budget.recordPicture();
    }
    pauseMs = budget.isReceiving ? 0 : pauseMs + STEP_MS;
    maxPauseMs = Math.max(maxPauseMs, pauseMs);
    budget.recordUsage(nowMs, usedSize);
  }
  return { rate: usedSize / HOUR_MS, maxPauseMs };
}

test("a screen that hardly changes is received without a pause", () => {
  assert.equal(simulateHour(4, 2).maxPauseMs, 0);
});

test("a screen that changes all the time stays within the budget", () => {
  const { rate } = simulateHour(4, 19);
  assert.ok(rate > 0.9 * BYTES_PER_MS && rate < 1.01 * BYTES_PER_MS, `the rate is ${rate} bytes/ms`);
});

test("stills are renewed where the audio alone exceeds the budget", () => {
  assert.equal(simulateHour(20, 19).maxPauseMs, MAX_PAUSE_MS);
});
