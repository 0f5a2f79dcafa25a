/** The evaluation of speech that the browser tests share, on generated observations. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { HOP_MS, type Observation, SENTENCE_INTERVAL_MS, SYLLABLE_COUNT, SYLLABLE_MS } from "./probe/speech";
import { evaluateSpeech, type Verdict } from "./support/syllables";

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

function evaluateDelays(getDelayMs: (timeMs: number) => number): Verdict {
  return evaluateSpeech(
    generateObservations(() => 0),
    generateObservations(getDelayMs),
    "teacher",
    0,
    Infinity,
  );
}

/** Returns the numbers of skipped and repeated syllables. */
function countErrors(getDelayMs: (timeMs: number) => number): number[] {
  const { skippedCount, repeatedCount } = evaluateDelays(getDelayMs);
  return [skippedCount, repeatedCount];
}

test("each omitted syllable is counted", () => {
  assert.deepEqual(
    countErrors((timeMs) => (timeMs >= 9500 && timeMs < 10_000 ? Infinity : 500)),
    [5, 0],
  );
  assert.deepEqual(
    countErrors((timeMs) => (timeMs >= 9900 && timeMs < 10_000 ? Infinity : 500)),
    [1, 0],
  );
});

test("a step back is a repetition", () => {
  assert.deepEqual(
    countErrors((timeMs) => (timeMs < 10_000 ? 500 : 700)),
    [0, 1],
  );
});

test("a misplaced fragment of 40 ms is concealment, and one of 50 ms a repetition", () => {
  for (const [durationMs, repeatedCount] of [
    [40, 0],
    [50, 1],
  ] as const) {
    const getDelayMs = (timeMs: number) => (timeMs >= 10_000 - durationMs && timeMs < 10_000 ? 600 : 500);
    assert.equal(countErrors(getDelayMs)[1], repeatedCount);
  }
});

test("a delay of over a sentence is measured, and is no repetition", () => {
  const getDelayMs = (timeMs: number) => {
    if (timeMs < 9700) return 500;
    return timeMs < 11_000 ? Infinity : Math.max(1800 - (timeMs - 11_000) / 4, 500);
  };
  assert.deepEqual(countErrors(getDelayMs), [0, 0]);
  assert.ok(evaluateDelays(getDelayMs).maxDelayMs > SENTENCE_INTERVAL_MS);
});
