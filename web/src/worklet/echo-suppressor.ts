/**
 * Makes a microphone half-duplex until the browser's echo canceller has converged. Before that, the canceller can pass
 * the loudspeaker's sound at full level, so no level detector tells it from speech (journal/browser-playout.md).
 */

import { getPeak, SAMPLES_PER_MS } from "../shared/audio";

/** -34 dBFS. Quieter output teaches the canceller nothing, and its echo is inaudible. */
const AUDIBLE_PEAK = 0.02;
/** The audible output after which the canceller has converged. */
const CONVERGENCE_LENGTH = 1200 * SAMPLES_PER_MS;
/**
 * Exceeds the echo of CONVERGENCE_LENGTH of output. More input than this is a person who speaks between short sounds, such as
 * typing, which take half a minute to add up to CONVERGENCE_LENGTH.
 */
const MAX_SILENCED_LENGTH = 1500 * SAMPLES_PER_MS;
/** -40 dBFS, which a quiet speaker exceeds. */
const SPEECH_PEAK = 0.01;
/** Covers the echo's delay and reverberation, and a pause between words. */
const HANGOVER_LENGTH = 500 * SAMPLES_PER_MS;

/** The side that became audible first. It stays until it has been quiet for HANGOVER_LENGTH. */
type ActiveSide = "none" | "input" | "output";

export class EchoSuppressor {
  #audibleOutputLength = 0;
  #silencedInputLength = 0;
  #activeSide: ActiveSide = "none";
  #quietLength = 0;
  #gain = 1;

  /** Starts over, for a microphone that has just been opened. */
  restart(): void {
    this.#audibleOutputLength = this.#silencedInputLength = this.#gain = 0;
    if (this.#activeSide === "input") this.#activeSide = "none";
  }

  /** Records what the loudspeaker is given. */
  observeOutput(samples: Float32Array): void {
    if (this.#observeSide("output", samples)) this.#audibleOutputLength += samples.length;
  }

  /** Silences a frame of the microphone in place if it may be echo, with a fade at each change. */
  processInput(samples: Float32Array): void {
    this.#observeSide("input", samples);
    const isAdapting =
      this.#audibleOutputLength < CONVERGENCE_LENGTH && this.#silencedInputLength < MAX_SILENCED_LENGTH;
    const gain = isAdapting && this.#activeSide === "output" ? 0 : 1;
    if (gain === 0 && getPeak(samples) > SPEECH_PEAK) this.#silencedInputLength += samples.length;
    if (gain === 1 && this.#gain === 1) return;
    for (let index = 0; index < samples.length; index++) {
      (samples[index] as number) *= this.#gain + ((gain - this.#gain) * (index + 1)) / samples.length;
    }
    this.#gain = gain;
  }

  /** Returns whether `samples` are audible. */
  #observeSide(side: ActiveSide, samples: Float32Array): boolean {
    const isAudible = getPeak(samples) > AUDIBLE_PEAK;
    if (isAudible && this.#activeSide === "none") this.#activeSide = side;
    if (this.#activeSide !== side) return isAudible;
    this.#quietLength = isAudible ? 0 : this.#quietLength + samples.length;
    if (this.#quietLength > HANGOVER_LENGTH) this.#activeSide = "none";
    return isAudible;
  }
}
