import assert from "node:assert/strict";
import { test } from "node:test";
import { CatchUp } from "../src/replay/catch-up";

const TICK_MS = 20;

/** Plays in virtual time from a lag of 3 s, and stalls for `stallMs` once it has caught up. The speech has no pause. */
function simulateRewind(rate: number, stallMs: number) {
  const player = { rate, isPaused: false };
  const catchUp = new CatchUp(player);
  const rates = [rate];
  let [lagMs, stallEndMs] = [3000, 0];
  for (let nowMs = 0; nowMs < 120_000; nowMs += TICK_MS) {
    const diversion = catchUp.updateLag(lagMs / 1000, false, nowMs);
    if (player.rate !== rates.at(-1)) rates.push(player.rate);
    if (diversion === "none") return { isLive: true, rates };
    if (diversion === "untilPause") stallEndMs ||= nowMs + stallMs;
    lagMs += TICK_MS * (nowMs < stallEndMs ? 1 : 1 - player.rate);
  }
  return { isLive: false, rates };
}

test("a rewind that falls behind after it has caught up resumes its rate, and reaches the live class", () => {
  for (const rate of [1.25, 1.5, 2]) {
    assert.deepEqual(simulateRewind(rate, 200), { isLive: true, rates: [rate, 1] });
    for (const stallMs of [400, 3000, 20_000])
      assert.deepEqual(simulateRewind(rate, stallMs), { isLive: true, rates: [rate, 1, rate, 1] });
  }
});

test("a seek restores the rate once, and a rate that the student then selects stays", () => {
  const player = { rate: 1.5, isPaused: false };
  const catchUp = new CatchUp(player);
  assert.deepEqual([catchUp.updateLag(0.3, false, 0), player.rate], ["untilPause", 1]);
  catchUp.restoreRate();
  assert.equal(player.rate, 1.5);
  player.rate = 0.75;
  catchUp.restoreRate();
  assert.deepEqual([catchUp.updateLag(10, false, 20), player.rate], ["audioAndVideo", 0.75]);
});
