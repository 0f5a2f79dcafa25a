/**
 * One slot's audio between the decoder and the output, without browser APIs. It changes the speed by
 * removing or repeating whole pitch periods, which keeps the pitch, and conceals a missing frame by
 * repeating the last period with a fade.
 */

import { SAMPLES_PER_MS } from "../shared/audio";
import { MarginController } from "./margin";

/** The length of a crossfade and of the segments that are compared. */
const OVERLAP = 6 * SAMPLES_PER_MS;
/** The range of a splice. It holds a multiple of every pitch period down to 72 Hz, and fits in a frame with OVERLAP. */
const MIN_LAG = 5 * SAMPLES_PER_MS;
const MAX_LAG = 14 * SAMPLES_PER_MS;
const COARSE_STEP = 4;
const MIN_RATE = 0.8;
const MAX_RATE = 1.25;
/** Concealment reaches exact silence after this long, so a muted speaker leaves no noise. */
export const FADE_LENGTH = 50 * SAMPLES_PER_MS;
/** The margin of the first frame, before anything is known about the jitter. */
const INITIAL_MARGIN = 30 * SAMPLES_PER_MS;
/** A longer queue means that the output was suspended, and is discarded. A shorter stall is caught up. */
const MAX_QUEUE_LENGTH = 900 * SAMPLES_PER_MS;
/** An underrun this long ends a talk spurt: the next frame starts with INITIAL_MARGIN. */
const IDLE_LENGTH = 250 * SAMPLES_PER_MS;
/** Holds the longest queue, concealment before a frame, a frame of 120 ms and the history that a splice reads. */
const CAPACITY = 1 << 16;
const INDEX_MASK = CAPACITY - 1;

export class Voice {
  readonly #buffer = new Float32Array(CAPACITY);
  /** Positions in the ring. They only grow. */
  #readIndex = CAPACITY;
  #writeIndex = CAPACITY;
  /** The samples generated since the last frame, and the period that they repeat. */
  #concealedLength = IDLE_LENGTH;
  readonly #period = new Float32Array(MAX_LAG);
  #periodLength = MIN_LAG;
  /** Samples that are to be removed (positive) or added. A splice leaves it from 0 to MAX_LAG. */
  #excessLength = 0;
  readonly #margin: MarginController;

  /** `burstLength` is the number of samples that the output device takes at once. */
  constructor(burstLength: number) {
    this.#margin = new MarginController(burstLength);
  }

  get queueLength(): number {
    return this.#writeIndex - this.#readIndex;
  }

  /** Appends `samples`, scaled to last their duration / `rate`, after a concealed gap of `gapLength` samples. */
  addFrame(samples: Float32Array, rate: number, gapLength: number): void {
    if (this.#concealedLength >= IDLE_LENGTH || this.queueLength > MAX_QUEUE_LENGTH) {
      this.#restart();
    } else {
      // An underrun beyond the gap is jitter, and has added to the delay.
      this.#margin.addDelay(Math.max(this.#concealedLength - gapLength, 0));
      this.#conceal(Math.min(gapLength, IDLE_LENGTH) - this.#concealedLength);
    }

    const getRemovedLength = (speed: number) => samples.length * (1 - 1 / speed);
    const requestedLength = getRemovedLength(rate) + this.#margin.getCorrection(this.queueLength - this.#excessLength);
    const removedLength = Math.min(Math.max(requestedLength, getRemovedLength(MIN_RATE)), getRemovedLength(MAX_RATE));
    this.#margin.addDelay(getRemovedLength(rate) - removedLength);
    this.#excessLength += removedLength;

    const start = this.#writeIndex;
    for (let index = 0; index < samples.length; index++) {
      let sample = samples[index] as number;
      if (this.#concealedLength > 0 && index < OVERLAP) {
        sample += (this.#getConcealedSample(this.#concealedLength + index) - sample) * (1 - index / OVERLAP);
      }
      this.#buffer[this.#writeIndex++ & INDEX_MASK] = sample;
    }
    this.#concealedLength = 0;
    if (samples.length < MAX_LAG + OVERLAP) return;
    if (this.#excessLength < 0) this.#repeatPeriod(start);
    else if (removedLength > 0 && this.#excessLength >= MIN_LAG) this.#removePeriod(start);
  }

  /** Adds the next samples to `output`. */
  mixInto(output: Float32Array): void {
    if (this.#concealedLength >= IDLE_LENGTH && this.queueLength === 0) return;
    this.#conceal(output.length - this.queueLength);
    for (let index = 0; index < output.length; index++) {
      output[index] = (output[index] as number) + this.#getSample(this.#readIndex++);
    }
  }

  /** Drops the queued samples. Concealment fades out the last ones that were played. */
  discardQueue(): void {
    this.#margin.addDelay(-this.queueLength);
    this.#writeIndex = this.#readIndex;
  }

  #restart(): void {
    this.#buffer.fill(0);
    this.#writeIndex = this.#readIndex + INITIAL_MARGIN;
    this.#concealedLength = IDLE_LENGTH;
    this.#excessLength = 0;
    this.#margin.reset();
  }

  #getSample(index: number): number {
    return this.#buffer[index & INDEX_MASK] as number;
  }

  /** Returns the lag at which the OVERLAP samples from `start` best match those after (1) or before (-1) them. */
  #findLag(start: number, direction: 1 | -1): number {
    const search = (first: number, last: number, step: number) => {
      let bestLag = first;
      let bestScore = -Infinity;
      for (let lag = first; lag <= last; lag += step) {
        let product = 0;
        let energy = 1e-9;
        for (let index = start; index < start + OVERLAP; index += step) {
          const candidate = this.#getSample(index + direction * lag);
          product += candidate * this.#getSample(index);
          energy += candidate * candidate;
        }
        const score = product / Math.sqrt(energy);
        if (score > bestScore) [bestLag, bestScore] = [lag, score];
      }
      return bestLag;
    };
    const lag = search(MIN_LAG, MAX_LAG, COARSE_STEP);
    return search(Math.max(lag - COARSE_STEP, MIN_LAG), Math.min(lag + COARSE_STEP, MAX_LAG), 1);
  }

  /** Replaces the OVERLAP samples from `start` by a fade from them to those from `source`. */
  #crossfade(start: number, source: number): void {
    // A source that overlaps the target must be read before it is written.
    const isBackward = source < start;
    for (let step = 0; step < OVERLAP; step++) {
      const index = isBackward ? OVERLAP - 1 - step : step;
      const sample = this.#getSample(start + index);
      this.#buffer[(start + index) & INDEX_MASK] =
        sample + ((this.#getSample(source + index) - sample) * index) / OVERLAP;
    }
  }

  #removePeriod(start: number): void {
    const lag = this.#findLag(start, 1);
    if (lag > this.#excessLength) return;
    this.#crossfade(start, start + lag);
    this.#writeIndex -= lag;
    for (let index = start + OVERLAP; index < this.#writeIndex; index++) {
      this.#buffer[index & INDEX_MASK] = this.#getSample(index + lag);
    }
    this.#excessLength -= lag;
  }

  #repeatPeriod(start: number): void {
    const lag = this.#findLag(start, -1);
    this.#writeIndex += lag;
    for (let index = this.#writeIndex - 1; index >= start + OVERLAP; index--) {
      this.#buffer[index & INDEX_MASK] = this.#getSample(index - lag);
    }
    this.#crossfade(start, start - lag);
    this.#excessLength += lag;
  }

  #getConcealedSample(offset: number): number {
    if (offset >= FADE_LENGTH) return 0;
    return (this.#period[offset % this.#periodLength] as number) * (1 - (offset / FADE_LENGTH) ** 2);
  }

  /** Appends `length` concealed samples, if it is positive. */
  #conceal(length: number): void {
    if (length > 0 && this.#concealedLength === 0) {
      this.#periodLength = this.#findLag(this.#writeIndex - OVERLAP, -1);
      for (let index = 0; index < this.#periodLength; index++) {
        this.#period[index] = this.#getSample(this.#writeIndex - this.#periodLength + index);
      }
    }
    for (let count = 0; count < length; count++) {
      this.#buffer[this.#writeIndex++ & INDEX_MASK] = this.#getConcealedSample(this.#concealedLength++);
    }
  }
}
