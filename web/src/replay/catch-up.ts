/** Decides when a rewind has reached the live class, and sets the player's rate accordingly. */

import type { Diversion } from "../shared/types";

/** The least audio with which an element plays on. */
const MIN_LAG_SECONDS = 0.35;
/** The live audio resumes in a pause of the speech, or after this timeout. */
const PAUSE_TIMEOUT_MS = 5000;

export class CatchUp {
  readonly #player: { rate: number; readonly isPaused: boolean };
  /** Set while the player is caught up: since when, and its rate before that. */
  #arrival: { timeMs: number; rate: number } | undefined;

  constructor(player: { rate: number; readonly isPaused: boolean }) {
    this.#player = player;
  }

  /** Returns the diversion for a player that is `lagSeconds` behind the newest live frame. */
  updateLag(lagSeconds: number, isSilent: boolean, nowMs: number): Diversion {
    const player = this.#player;
    if (lagSeconds > 2 * MIN_LAG_SECONDS) this.restoreRate();
    if (lagSeconds <= MIN_LAG_SECONDS && !player.isPaused) this.#arrival ??= { timeMs: nowMs, rate: player.rate };
    if (this.#arrival === undefined) return "audioAndVideo";
    player.rate = 1;
    return isSilent || nowMs - this.#arrival.timeMs >= PAUSE_TIMEOUT_MS ? "none" : "untilPause";
  }

  /** Resumes the catch-up of a player that is behind again. At the rate 1 it would keep its lag. */
  restoreRate(): void {
    if (this.#arrival !== undefined) this.#player.rate = this.#arrival.rate;
    this.#arrival = undefined;
  }
}
