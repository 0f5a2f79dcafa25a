/** Sizes one voice's queue for the jitter between the worker's timer and the audio output. */

import { SAMPLES_PER_MS } from "../shared/audio";

/** The queue length that a frame with the recurring lateness should find. */
const TARGET_MARGIN = 8 * SAMPLES_PER_MS;
/** The most that the queue grows to cover jitter. Beyond it, the delay matters more. */
const MAX_MEAN_MARGIN = 100 * SAMPLES_PER_MS;
/** A lateness recurs if it is seen in two of the last WINDOW_COUNT windows. A single pause thus adds no lasting delay. */
const WINDOW_COUNT = 6;
const WINDOW_FRAME_COUNT = 50;
/** The largest correction in one frame: quick to grow, and 2% to shrink unless the surplus is large. */
const MAX_GROWTH = 2 * SAMPLES_PER_MS;
const MAX_SHRINKAGE = 0.4 * SAMPLES_PER_MS;

/** A frame's margin is the queue length that it would find at the present delay. All lengths are in samples. */
export class MarginController {
  /** The least margin of each window, the current one first. */
  readonly #minMargins = new Float64Array(WINDOW_COUNT).fill(Infinity);
  #windowFrameCount = 0;
  #meanMargin = 0;
  readonly #maxMeanMargin: number;

  /** `burstLength` is the number of samples that the output device takes at once. */
  constructor(burstLength: number) {
    this.#maxMeanMargin = MAX_MEAN_MARGIN + burstLength / 2;
  }

  reset(): void {
    this.#minMargins.fill(Infinity);
    this.#windowFrameCount = this.#meanMargin = 0;
  }

  /** Records that the delay has grown by `length`, or shrunk if it is negative. */
  addDelay(length: number): void {
    for (let index = 0; index < WINDOW_COUNT; index++) (this.#minMargins[index] as number) += length;
    this.#meanMargin += length;
  }

  /** Records the margin of an arriving frame, and returns the number of samples to remove because of it. */
  getCorrection(margin: number): number {
    if (++this.#windowFrameCount > WINDOW_FRAME_COUNT) {
      this.#minMargins.copyWithin(1, 0)[0] = Infinity;
      this.#windowFrameCount = 1;
    }
    this.#minMargins[0] = Math.min(this.#minMargins[0] as number, margin);
    this.#meanMargin += (margin - this.#meanMargin) / 8;
    const surplus = Math.max(this.#getRecurringMargin() - TARGET_MARGIN, this.#meanMargin - this.#maxMeanMargin);
    return Math.min(Math.max(surplus, -MAX_GROWTH), Math.max(MAX_SHRINKAGE, surplus / 16));
  }

  /** Returns the second least of the windows' margins, or the only one. */
  #getRecurringMargin(): number {
    let least = Infinity;
    let second = Infinity;
    for (const margin of this.#minMargins) {
      second = Math.min(second, Math.max(least, margin));
      least = Math.min(least, margin);
    }
    return second === Infinity ? least : second;
  }
}
