/** Makes one sequence of microphone frames from the two recorders of lib/audio.ts. */

import { FRAME_DURATION_MS } from "../shared/generated";
import { CaptureClock } from "./capture-clock";

/** Exceeds the frames that an output device renders in one burst. A stall of the whole machine adds none. */
export const MAX_BACKUP_LEAD_FRAME_COUNT = 12;

/**
 * The primary recorder runs beside the player, so it has the sound card's clock and suppresses echo. It stops with the output
 * device. The backup recorder's frames replace it meanwhile, when there is no echo either.
 */
export class RecorderSelector {
  #primaryClock = new CaptureClock();
  readonly #backupClock = new CaptureClock();
  /** The number of the backup's frames since the primary's last. A burst counts as one. */
  #backupLeadCount = 0;
  #lastBackupArrivalMs = -Infinity;
  #lastBackupCaptureMs = -Infinity;

  /** Takes a frame that ends at `endTimeMs` of its context. Returns its local capture time, or undefined if it is not to be sent. */
  selectFrame(isBackup: boolean, endTimeMs: number, nowMs: number): number | undefined {
    const clock = isBackup ? this.#backupClock : this.#primaryClock;
    const captureMs = clock.convertTimestamp(endTimeMs, nowMs) - FRAME_DURATION_MS;
    if (!isBackup) {
      this.#backupLeadCount = 0;
      return captureMs > this.#lastBackupCaptureMs ? captureMs : undefined;
    }
    // After a stall of this thread, one port's queued frames can all precede the other's.
    if (nowMs - this.#lastBackupArrivalMs >= FRAME_DURATION_MS / 4) this.#backupLeadCount++;
    this.#lastBackupArrivalMs = nowMs;
    if (this.#backupLeadCount <= MAX_BACKUP_LEAD_FRAME_COUNT) return undefined;
    // The primary's clock has paused, so its offset is unknown.
    this.#primaryClock = new CaptureClock();
    this.#lastBackupCaptureMs = captureMs;
    return captureMs;
  }
}
