/** Evaluates the sound that a page put out against what the speaker's page put in. */

import { HOP_MS, type Observation, type VoiceName } from "../probe/speech";

/** A shorter run of one syllable is a transition or a click. */
const MIN_RUN_LENGTH = 3;

export interface Syllable {
  /** The position in the sentence. */
  index: number;
  startMs: number;
  /** The duration in the audio output, with any silence that interrupts the syllable. */
  durationMs: number;
  /** The longest silence within the syllable or, inside a sentence, before it. */
  gapMs: number;
}

export function findSyllables(observations: Observation[], voice: VoiceName): Syllable[] {
  const syllables: Syllable[] = [];
  let startIndex = 0;
  let silentCount = 0;
  let maxSilentCount = 0;
  for (const [hopIndex, observation] of observations.entries()) {
    const index = observation[voice];
    silentCount = index === -1 ? silentCount + 1 : 0;
    maxSilentCount = Math.max(maxSilentCount, silentCount);
    let last = syllables.at(-1);
    if (index === -1) continue;
    if (index !== last?.index) {
      const run = observations.slice(hopIndex, hopIndex + MIN_RUN_LENGTH);
      if (run.length < MIN_RUN_LENGTH || run.some((next) => next[voice] !== index)) continue;
      const isAfterPause = last === undefined || index < last.index;
      if (isAfterPause) maxSilentCount = 0;
      last = { index, startMs: observation.timeMs, durationMs: 0, gapMs: 0 };
      syllables.push(last);
      startIndex = hopIndex;
    }
    last.durationMs = (hopIndex - startIndex + 1) * HOP_MS;
    last.gapMs = Math.max(last.gapMs, maxSilentCount * HOP_MS);
    maxSilentCount = 0;
  }
  return syllables;
}

export function getPercentile(values: number[], fraction: number): number {
  return values.toSorted((a, b) => a - b)[Math.min(Math.floor(values.length * fraction), values.length - 1)] ?? NaN;
}

export interface Verdict {
  syllableCount: number;
  skippedCount: number;
  repeatedCount: number;
  maxGapMs: number;
  /** From the start of a syllable at the microphone to its start at the output. It must be under 1.5 s. */
  delayP50Ms: number;
  delayP99Ms: number;
}

/** Evaluates the syllables of `voice` that were heard from `startMs` to `endMs`. */
export function evaluateSpeech(
  spoken: Observation[],
  heard: Observation[],
  voice: VoiceName,
  startMs: number,
  endMs: number,
): Verdict {
  const sources = findSyllables(spoken, voice);
  const syllables = findSyllables(heard, voice).filter(
    (syllable) => syllable.startMs >= startMs && syllable.startMs < endMs,
  );
  // Each heard syllable is the newest spoken one with its index.
  const sourceIndexes = syllables.map(({ index, startMs }) =>
    sources.findLastIndex((source) => source.index === index && source.startMs <= startMs),
  );
  const delays = syllables.map(
    ({ startMs }, index) => startMs - (sources[sourceIndexes[index] as number]?.startMs ?? -Infinity),
  );
  const steps = sourceIndexes.slice(1).map((sourceIndex, index) => sourceIndex - (sourceIndexes[index] as number));
  return {
    syllableCount: syllables.length,
    skippedCount: steps.reduce((sum, step) => sum + Math.max(step - 1, 0), 0),
    repeatedCount: steps.filter((step) => step <= 0).length,
    maxGapMs: Math.max(0, ...syllables.map(({ gapMs }) => gapMs)),
    delayP50Ms: getPercentile(delays, 0.5),
    delayP99Ms: getPercentile(delays, 0.99),
  };
}
