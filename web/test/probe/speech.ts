/**
 * Generated speech that can be read back after Opus and time scaling. A voice has a fixed pitch, and each
 * syllable of a sentence stresses the next harmonic. The voices stress separate bands.
 */

export const SYLLABLE_COUNT = 12;
export const SYLLABLE_MS = 100;
export const PAUSE_MS = 300;
export const SENTENCE_INTERVAL_MS = SYLLABLE_COUNT * SYLLABLE_MS + PAUSE_MS;
/** The interval between observations. */
export const HOP_MS = 10;
export const AMPLITUDE = 0.2;

export const VOICES = {
  teacher: { pitchHz: 125, firstHarmonic: 4 },
  student: { pitchHz: 187.5, firstHarmonic: 12 },
  secondStudent: { pitchHz: 250, firstHarmonic: 19 },
};

export type VoiceName = keyof typeof VOICES;

/** One hop of sound: the wall-clock time at which it was rendered, each voice's syllable or -1, and the peak. */
export type Observation = { timeMs: number; peak: number } & Record<VoiceName, number>;

/** Returns the sample of `voice` at `timeMs` since its first sentence. */
export function generateSample(voice: VoiceName, timeMs: number): number {
  const { pitchHz, firstHarmonic } = VOICES[voice];
  const offsetMs = timeMs % SENTENCE_INTERVAL_MS;
  const syllable = Math.floor(offsetMs / SYLLABLE_MS);
  if (syllable >= SYLLABLE_COUNT) return 0;
  const phase = (2 * Math.PI * pitchHz * timeMs) / 1000;
  const edgeMs = Math.min(offsetMs % SYLLABLE_MS, SYLLABLE_MS - (offsetMs % SYLLABLE_MS));
  const formant = Math.min(edgeMs / 2, 1) * Math.sin((firstHarmonic + syllable) * phase);
  return AMPLITUDE * (0.4 * Math.sin(phase) + formant);
}

/** The analysis window: two pitch periods of the teacher, three or four of a student. */
export const WINDOW_SIZE = 768;

/** Returns the syllable of `voice` in `samples`, which are WINDOW_SIZE long at 48 kHz, or -1. */
export function detectSyllable(voice: VoiceName, samples: Float32Array): number {
  const { pitchHz, firstHarmonic } = VOICES[voice];
  let bestSyllable = -1;
  let bestAmplitude = AMPLITUDE / 5;
  for (let syllable = 0; syllable < SYLLABLE_COUNT; syllable++) {
    // The Goertzel algorithm, with a triangular window.
    const coefficient = 2 * Math.cos((2 * Math.PI * pitchHz * (firstHarmonic + syllable)) / 48000);
    let current = 0;
    let previous = 0;
    for (let index = 0; index < WINDOW_SIZE; index++) {
      const weight = 1 - Math.abs((2 * index) / WINDOW_SIZE - 1);
      const next = weight * (samples[index] as number) + coefficient * current - previous;
      previous = current;
      current = next;
    }
    const amplitude = (4 * Math.sqrt(current ** 2 + previous ** 2 - coefficient * current * previous)) / WINDOW_SIZE;
    if (amplitude > bestAmplitude) [bestSyllable, bestAmplitude] = [syllable, amplitude];
  }
  return bestSyllable;
}
