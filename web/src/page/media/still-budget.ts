/** Decides when the data saver receives a shared screen. Between those times, the last picture stays as a still. */

/** 45 MB an hour, with the audio and the board. */
export const BYTES_PER_MS = 12.5;
/** What the budget can save up. It pays for a keyframe of a page of text, and for some changes of it. */
const BURST_SIZE = 150_000;
/** Bounds the age of a still, also where repairs and speakers alone exceed the budget. */
export const MAX_PAUSE_MS = 30_000;

/** A token bucket. A screen that hardly changes stays within it, and is received all the time. */
export class StillBudget {
  isReceiving = true;
  #balance = BURST_SIZE;
  #previous: { nowMs: number; usedSize: number } | undefined;
  #hasPicture = false;
  #pausedMs = 0;

  recordPicture(): void {
    this.#hasPicture = this.isReceiving;
  }

  /** `usedSize` is the session's total of bytes. */
  recordUsage(nowMs: number, usedSize: number): void {
    const previous = this.#previous ?? { nowMs, usedSize };
    this.#previous = { nowMs, usedSize };
    const change = (nowMs - previous.nowMs) * BYTES_PER_MS - (usedSize - previous.usedSize);
    this.#balance = Math.min(this.#balance + change, BURST_SIZE);
    if (this.#hasPicture && this.#balance < 0) {
      this.isReceiving = this.#hasPicture = false;
      this.#pausedMs = nowMs;
    } else if (!this.isReceiving && (this.#balance === BURST_SIZE || nowMs - this.#pausedMs >= MAX_PAUSE_MS)) {
      this.isReceiving = true;
      this.#balance = Math.max(this.#balance, 0);
    }
  }
}
