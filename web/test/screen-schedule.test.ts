/** The schedule of a shared screen's layer, in virtual time, with the frame sizes of a page of text. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type ScreenFrame, ScreenSchedule, TICK_MS } from "../src/worker/screen-schedule";

const BITRATE = 150_000;
const SIZES = { key: 47_000, delta: 30_000 };
const DURATION_MS = 60_000;

function runSchedule(hasChanged: (nowMs: number) => boolean, isSent = (_: number) => true) {
  const schedule = new ScreenSchedule(BITRATE, 2);
  const published: (ScreenFrame & { nowMs: number })[] = [];
  const encodedAtMs: number[] = [];
  for (let nowMs = 0; nowMs < DURATION_MS; nowMs += TICK_MS) {
    if (hasChanged(nowMs)) schedule.recordChange();
    const type = schedule.chooseEncoding(nowMs);
    if (type !== undefined) encodedAtMs.push(nowMs);
    const encoded = type && { payload: new Uint8Array(SIZES[type]), isKeyframe: type === "key" };
    schedule.finishTick(nowMs, encoded, (frame) => published.push({ ...frame, nowMs }) > 0 && isSent(nowMs));
  }
  return { published, encodedAtMs };
}

function getLongestGapMs(frames: { nowMs: number }[]): number {
  return Math.max(...frames.map(({ nowMs }, index) => (frames[index + 1]?.nowMs ?? DURATION_MS) - nowMs));
}

test("a scrolling screen skips pictures to keep its bit rate", () => {
  const { published } = runSchedule(() => true);
  const bitrate = (8000 * published.reduce((sum, { payload }) => sum + payload.length, 0)) / DURATION_MS;
  assert.ok(bitrate > 0.8 * BITRATE && bitrate < 1.1 * BITRATE, `the layer has ${bitrate} bit/s`);
  assert.equal(getLongestGapMs(published.filter(({ isKeyframe }) => isKeyframe)), 3000);
  assert.ok(getLongestGapMs(published) <= 200);
});

test("a still screen is encoded once, and a change at once", () => {
  const { published, encodedAtMs } = runSchedule((nowMs) => nowMs === 0 || nowMs === 31_000);
  assert.deepEqual([encodedAtMs[0], encodedAtMs[1], encodedAtMs.at(-1)], [0, 31_000, 33_000]);
  const keyframes = published.filter(({ isKeyframe }) => isKeyframe);
  assert.equal(getLongestGapMs(keyframes), 3000);
  assert.equal(new Set(keyframes.map(({ payload }) => payload)).size, 2);
});

test("after a frame that was not sent, nothing is published before a new keyframe", () => {
  const { published } = runSchedule(
    (nowMs) => nowMs === 10_000,
    (nowMs) => nowMs !== 10_000,
  );
  assert.equal(published.find(({ nowMs }) => nowMs > 10_000)?.isKeyframe, true);
});
