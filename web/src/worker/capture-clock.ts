/** Maps a device's timestamps to the worker's clock. */

const WINDOW_MS = 300;
/** A larger error is a pause of the device's clock, and is corrected at once. */
const STEP_THRESHOLD_MS = 15;
/** A smaller error is drift, and is corrected by this much in each window: 1,000 ppm. */
const MAX_SLEW_MS = 0.3;

/** The offset is the least observed delivery delay, so scheduling jitter does not reach the capture times. */
export class CaptureClock {
  #offsetMs = Infinity;
  #windowOffsetMs = Infinity;
  #windowEndMs = 0;

  /** Returns the local time of `deviceMs`, a timestamp that was delivered at `nowMs`. */
  convertTimestamp(deviceMs: number, nowMs: number): number {
    this.#windowOffsetMs = Math.min(this.#windowOffsetMs, nowMs - deviceMs);
    this.#offsetMs = Math.min(this.#offsetMs, this.#windowOffsetMs);
    if (nowMs >= this.#windowEndMs) {
      const errorMs = this.#windowOffsetMs - this.#offsetMs;
      this.#offsetMs += errorMs > STEP_THRESHOLD_MS ? errorMs : Math.min(errorMs, MAX_SLEW_MS);
      this.#windowOffsetMs = nowMs - deviceMs;
      this.#windowEndMs = nowMs + WINDOW_MS;
    }
    return deviceMs + this.#offsetMs;
  }
}

/** Keeps the mean frame rate whatever the camera's, without a burst after a pause or a gap after a forced keyframe. */
export function getNextDueTime(dueMs: number, captureMs: number, intervalMs: number): number {
  return Math.min(Math.max(dueMs + intervalMs, captureMs + 0.25 * intervalMs), captureMs + intervalMs);
}
