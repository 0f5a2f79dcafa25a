/** Evaluates the sound that a page put out against what the speaker's page put in. */

import { HOP_MS, type Observation, SYLLABLE_COUNT, type VoiceName } from "../probe/speech";

/** A shorter run of one syllable is a transition or a click. */
const MIN_RUN_LENGTH = 3;
/** Playout catches up a delay of over a sentence within this time. */
const CATCH_UP_MS = 4000;
/** The concealment of a late frame, by Opus or by the player, can have a wrong pitch and read as another syllable for this long. */
const MAX_CONCEALMENT_MS = 40;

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

/** Removes each fragment of up to MAX_CONCEALMENT_MS that does not belong between its neighbours, and joins a syllable that it split. */
export function removeConcealment(syllables: Syllable[]): Syllable[] {
  const getDistance = (from: Syllable, to: Syllable) => (to.index - from.index + SYLLABLE_COUNT) % SYLLABLE_COUNT;
  const kept: Syllable[] = [];
  for (const [position, syllable] of syllables.entries()) {
    const [previous, next] = [kept.at(-1), syllables[position + 1]];
    const isMisplaced = previous && (next ? getDistance(previous, syllable) >= getDistance(previous, next) : true);
    if (isMisplaced && syllable.durationMs <= MAX_CONCEALMENT_MS) continue;
    if (syllable.index !== previous?.index) kept.push(syllable);
  }
  return kept;
}

/** A heard syllable and its position in the list of spoken ones. */
interface Match extends Syllable {
  sourceIndex: number;
}

/**
 * Each heard syllable is the newest spoken one with its index, unless it is delayed by more than a sentence. That
 * shows as a jump of over a sentence and then a step back. The syllables between them belong to the sentence before.
 */
function matchSyllables(sources: Syllable[], syllables: Syllable[]): Match[] {
  const matches: Match[] = [];
  let sinceJump: Match[] = [];
  for (const syllable of syllables) {
    const { index, startMs } = syllable;
    const previous = matches.at(-1);
    const match = {
      ...syllable,
      sourceIndex: sources.findLastIndex((source) => source.index === index && source.startMs <= startMs),
    };
    matches.push(match);
    const step = match.sourceIndex - (previous ?? match).sourceIndex;
    if (step <= 0) for (const delayed of sinceJump.splice(0)) delayed.sourceIndex -= SYLLABLE_COUNT;
    else if (step > SYLLABLE_COUNT) sinceJump = [match];
    else if (startMs - (sinceJump[0]?.startMs ?? -Infinity) <= CATCH_UP_MS) sinceJump.push(match);
    else sinceJump = [];
  }
  return matches;
}

export interface Verdict {
  syllableCount: number;
  skippedCount: number;
  repeatedCount: number;
  maxGapMs: number;
  /** From the start of a syllable at the microphone to its start at the output. */
  delayP50Ms: number;
  delayP99Ms: number;
  maxDelayMs: number;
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
  const matches = matchSyllables(sources, removeConcealment(findSyllables(heard, voice))).filter(
    (match) => match.startMs >= startMs && match.startMs < endMs,
  );
  const delays = matches.map(({ startMs, sourceIndex }) => startMs - (sources[sourceIndex]?.startMs ?? -Infinity));
  const counts = { skippedCount: 0, repeatedCount: 0 };
  for (const [index, { sourceIndex }] of matches.slice(1).entries()) {
    const missingCount = sourceIndex - (matches[index] as Match).sourceIndex - 1;
    if (missingCount < 0) counts.repeatedCount++;
    else counts.skippedCount += missingCount;
  }
  return {
    syllableCount: matches.length,
    ...counts,
    maxGapMs: Math.max(0, ...matches.map(({ gapMs }) => gapMs)),
    delayP50Ms: getPercentile(delays, 0.5),
    delayP99Ms: getPercentile(delays, 0.99),
    maxDelayMs: Math.max(...delays),
  };
}
