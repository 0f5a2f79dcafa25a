/**
 * Finds the loudspeaker's sound in the microphone's by cross-correlation. Two voices of a similar pitch correlate too, so both
 * signals are first whitened by linear prediction. Only the residual's signs are kept, which makes the level irrelevant.
 */

/** The signals are analyzed at 12 kHz. */
const DECIMATION = 4;
/** The last 256 ms of the input are compared with the output up to 512 ms earlier, in words of 32 signs. */
const WINDOW_WORD_COUNT = 96;
const DELAY_WORD_COUNT = 192;
const HISTORY_LENGTH = 32 * (WINDOW_WORD_COUNT + DELAY_WORD_COUNT + 1);
const PREDICTOR_ORDER = 32;
/** Gives the predictor a memory of about 30 ms. */
const FORGETTING_FACTOR = 0.997;
const DITHER_PEAK = 5e-5;

/** The recent signs of a signal's prediction residual. */
export class SignalHistory {
  readonly #signs = new Uint8Array(HISTORY_LENGTH);
  /** The state of each stage of an adaptive lattice filter. */
  readonly #backwardErrors = new Float64Array(PREDICTOR_ORDER);
  readonly #correlations = new Float64Array(PREDICTOR_ORDER);
  readonly #energies = new Float64Array(PREDICTOR_ORDER);
  #sampleCount = 0;
  #sum = 0;
  #randomState: number;

  /** `seed` starts a dither, without which two silent signals would correlate. Compared histories need different seeds. */
  constructor(seed: number) {
    this.#randomState = seed;
  }

  addSamples(samples: Float32Array): void {
    for (let index = 0; index < samples.length; index++) {
      this.#sum += samples[index] as number;
      if (++this.#sampleCount % DECIMATION !== 0) continue;
      this.#randomState = (Math.imul(this.#randomState, 1664525) + 1013904223) | 0;
      const residual = this.#computeResidual(this.#sum + (DITHER_PEAK * this.#randomState) / 2 ** 31);
      this.#signs[(this.#sampleCount / DECIMATION) % HISTORY_LENGTH] = residual > 0 ? 1 : 0;
      this.#sum = 0;
    }
  }

  /** Returns the signs as bits, from the newest, which is the lowest bit of the first word. */
  packSigns(wordCount: number): Int32Array {
    const [words, newest] = [new Int32Array(wordCount), Math.floor(this.#sampleCount / DECIMATION) + HISTORY_LENGTH];
    for (let age = 0; age < 32 * wordCount; age++)
      (words[age >> 5] as number) |= (this.#signs[(newest - age) % HISTORY_LENGTH] as number) << age;
    return words;
  }

  #computeResidual(sample: number): number {
    let forward = sample;
    let backward = sample;
    for (let stage = 0; stage < PREDICTOR_ORDER; stage++) {
      const delayed = this.#backwardErrors[stage] as number;
      const correlation = FORGETTING_FACTOR * (this.#correlations[stage] as number) + 2 * forward * delayed;
      const energy = FORGETTING_FACTOR * (this.#energies[stage] as number) + forward * forward + delayed * delayed;
      const reflection = correlation / (energy || 1);
      this.#backwardErrors[stage] = backward;
      this.#correlations[stage] = correlation;
      this.#energies[stage] = energy;
      backward = delayed - reflection * forward;
      forward -= reflection * delayed;
    }
    return forward;
  }
}

function countBits(word: number): number {
  const pairs = word - ((word >>> 1) & 0x55555555);
  const nibbles = (pairs & 0x33333333) + ((pairs >>> 2) & 0x33333333);
  return Math.imul((nibbles + (nibbles >>> 4)) & 0x0f0f0f0f, 0x01010101) >>> 24;
}

/** Returns the highest correlation of `input` with `output` at any delay, from 0 to 1. */
export function measureEcho(input: SignalHistory, output: SignalHistory): number {
  const inputWords = input.packSigns(WINDOW_WORD_COUNT);
  const outputWords = output.packSigns(HISTORY_LENGTH / 32);
  let maxCorrelation = 0;
  for (let delay = 0; delay < 32 * DELAY_WORD_COUNT; delay++) {
    let differenceCount = 0;
    for (let index = 0; index < WINDOW_WORD_COUNT; index++) {
      const low = (outputWords[index + (delay >> 5)] as number) >>> delay;
      const high = ((outputWords[index + (delay >> 5) + 1] as number) << 1) << (31 - (delay & 31));
      differenceCount += countBits((inputWords[index] as number) ^ (low | high));
    }
    maxCorrelation = Math.max(maxCorrelation, Math.abs(1 - differenceCount / (16 * WINDOW_WORD_COUNT)));
  }
  return maxCorrelation;
}
