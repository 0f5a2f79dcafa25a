/** The evaluation of speech that the browser tests share, on generated observations. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { HOP_MS, type Observation, SENTENCE_INTERVAL_MS, SYLLABLE_COUNT, SYLLABLE_MS } from "./probe/speech";
import { getStalledMs, type Stall } from "./support/stalls";
import { evaluateSpeech } from "./support/syllables";

const DURATION_MS = 20_000;

/** `getDelayMs` returns the age of the speech that sounds at `timeMs`, or Infinity for silence. */
function generateObservations(getDelayMs: (timeMs: number) => number): Observation[] {
  return Array.from({ length: DURATION_MS / HOP_MS }, (_, hopIndex) => {
    const timeMs = hopIndex * HOP_MS;
    const spokenMs = timeMs - getDelayMs(timeMs);
    const index = spokenMs < 0 ? Infinity : Math.floor((spokenMs % SENTENCE_INTERVAL_MS) / SYLLABLE_MS);
    return { timeMs, peak: 0, teacher: index < SYLLABLE_COUNT ? index : -1, student: -1, secondStudent: -1 };
  });
}

/** Returns the numbers of skipped, stalled and repeated syllables. */
function countErrors(getDelayMs: (timeMs: number) => number, stalls: Stall[]): number[] {
  const [spoken, heard] = [generateObservations(() => 0), generateObservations(getDelayMs)];
  const { skippedCount, stalledCount, repeatedCount } = evaluateSpeech(spoken, heard, "teacher", 0, Infinity, stalls);
  return [skippedCount, stalledCount, repeatedCount];
}

test("overlapping stalls count once, and only within the interval", () => {
  const stalls = [
    { startMs: 700, endMs: 1200 },
    { startMs: 0, endMs: 400 },
    { startMs: 200, endMs: 300 },
    { startMs: 350, endMs: 500 },
  ];
  assert.equal(getStalledMs(stalls, 100, 1000), 700);
});

test("only a recent stall of the same length explains an omission", () => {
  const getDelayMs = (timeMs: number) => (timeMs >= 9500 && timeMs < 10_000 ? Infinity : 500);
  assert.deepEqual(countErrors(getDelayMs, [{ startMs: 9000, endMs: 9500 }]), [0, 5, 0]);
  for (const stalls of [
    [],
    [{ startMs: 9000, endMs: 9400 }],
    [{ startMs: 3000, endMs: 5000 }],
    [{ startMs: 10_100, endMs: 12_000 }],
  ])
    assert.deepEqual(countErrors(getDelayMs, stalls), [5, 0, 0], JSON.stringify(stalls));
});

test("a stall that playout can absorb explains no omission", () => {
  const getDelayMs = (timeMs: number) => (timeMs >= 9900 && timeMs < 10_000 ? Infinity : 500);
  assert.deepEqual(countErrors(getDelayMs, [{ startMs: 9000, endMs: 9390 }]), [1, 0, 0]);
});

test("no stall explains a repeated syllable", () => {
  const getDelayMs = (timeMs: number) => (timeMs < 10_000 ? 500 : 700);
  assert.deepEqual(countErrors(getDelayMs, [{ startMs: 0, endMs: DURATION_MS }]), [0, 0, 1]);
});

test("a misplaced fragment of 40 ms is concealment, and one of 50 ms a repetition", () => {
  for (const [durationMs, repeatedCount] of [
    [40, 0],
    [50, 1],
  ] as const) {
    const getDelayMs = (timeMs: number) => (timeMs >= 10_000 - durationMs && timeMs < 10_000 ? 600 : 500);
    assert.equal(countErrors(getDelayMs, [])[2], repeatedCount);
  }
});

test("a delay of over a sentence is no repetition after a stall, and fails without one", () => {
  const getDelayMs = (timeMs: number) => {
    if (timeMs < 9700) return 500;
    return timeMs < 11_000 ? Infinity : Math.max(1800 - (timeMs - 11_000) / 4, 500);
  };
  assert.deepEqual(countErrors(getDelayMs, [{ startMs: 9700, endMs: 11_000 }]), [0, 0, 0]);
  assert.deepEqual(countErrors(getDelayMs, []), [12, 0, 1]);
});
