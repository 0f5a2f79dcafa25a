/**
 * Keeps echo out of a microphone until the browser's echo canceller has converged. Before that, the canceller can pass the
 * loudspeaker's sound at full level. So input that begins during output is held back until it is known whether it contains that
 * output, and speech is then sent late (journal/bugs/k53-echo-suppressor.md).
 */

import { getPeak, SAMPLES_PER_MS } from "../shared/audio";
import { measureEcho, SignalHistory } from "./echo-detector";

/** -34 dBFS. Quieter output teaches the canceller nothing, and its echo is inaudible. */
const AUDIBLE_PEAK = 0.02;
/** The audible output after which the canceller has converged. */
const CONVERGENCE_LENGTH = 1200 * SAMPLES_PER_MS;
/**
 * Exceeds the echo of CONVERGENCE_LENGTH of output. More input than this is a person who speaks between the echoes of short
 * sounds, such as typing, which take half a minute to add up to CONVERGENCE_LENGTH.
 */
const MAX_SILENCED_LENGTH = 1500 * SAMPLES_PER_MS;
/** -40 dBFS, which a quiet speaker exceeds. */
const SPEECH_PEAK = 0.01;
/** Covers the echo's delay and reverberation, and a pause between words. */
const HANGOVER_LENGTH = 500 * SAMPLES_PER_MS;
/** The held frames are examined once MIN_AUDIBLE_FRAME_COUNT of them exceed SPEECH_PEAK, including the oldest. */
const MAX_HELD_FRAME_COUNT = 13;
const MIN_AUDIBLE_FRAME_COUNT = 5;
/** Another voice stays below this correlation, and an echo exceeds it unless reverberation dominates. */
const MIN_ECHO_CORRELATION = 0.095;
/** The level below which a late frame is skipped doubles in this many frames, so that the delay also ends in steady noise. */
const SKIP_DOUBLING_FRAME_COUNT = 100;

/** The side that became audible first. It stays until it has been quiet for HANGOVER_LENGTH. */
type ActiveSide = "none" | "input" | "output";

function isSpeechLevel(frame: Float32Array): boolean {
  return getPeak(frame) > SPEECH_PEAK;
}

export class EchoSuppressor {
  #audibleOutputLength = 0;
  #silencedInputLength = 0;
  #activeSide: ActiveSide = "none";
  #quietLength = 0;
  #gain = 1;
  readonly #inputHistory = new SignalHistory(1);
  readonly #outputHistory = new SignalHistory(2);
  #hasFoundEcho = false;
  /** The silenced frames that may yet turn out to be speech, and the frames that wait to be sent. The oldest is first. */
  #heldFrames: Float32Array[] = [];
  #lateFrames: Float32Array[] = [];
  #skippedPeak = SPEECH_PEAK;

  /** Starts over, for a microphone that has just been opened. */
  restart(): void {
    this.#audibleOutputLength = this.#silencedInputLength = this.#gain = 0;
    [this.#hasFoundEcho, this.#heldFrames, this.#lateFrames] = [false, [], []];
    if (this.#activeSide === "input") this.#activeSide = "none";
  }

  /** Records what the loudspeaker is given. */
  observeOutput(samples: Float32Array): void {
    if (this.#isAdapting()) this.#outputHistory.addSamples(samples);
    if (this.#observeSide("output", samples)) this.#audibleOutputLength += samples.length;
  }

  /** Replaces a frame of the microphone with the one to send, or with silence, with a fade at each change. */
  processInput(samples: Float32Array): void {
    this.#observeSide("input", samples);
    if (this.#isAdapting()) this.#inputHistory.addSamples(samples);
    if (this.#isSilencing()) this.#holdFrame(samples);
    else if (this.#lateFrames.length > 0) this.#lateFrames.push(samples.slice());
    const gain = this.#lateFrames.length === 0 && this.#isSilencing() ? 0 : 1;
    if (this.#lateFrames.length > 0) samples.set(this.#takeLateFrame());
    if (gain === 1 && this.#gain === 1) return;
    for (let index = 0; index < samples.length; index++) {
      (samples[index] as number) *= this.#gain + ((gain - this.#gain) * (index + 1)) / samples.length;
    }
    this.#gain = gain;
  }

  /** An examination that has begun is finished. */
  #isAdapting(): boolean {
    const isEarly = this.#audibleOutputLength < CONVERGENCE_LENGTH && this.#silencedInputLength < MAX_SILENCED_LENGTH;
    return isEarly || this.#heldFrames.length > 0;
  }

  #isSilencing(): boolean {
    return this.#heldFrames.length > 0 || (this.#isAdapting() && this.#activeSide === "output");
  }

  #holdFrame(samples: Float32Array): void {
    if (isSpeechLevel(samples)) this.#silencedInputLength += samples.length;
    if (this.#hasFoundEcho || (this.#heldFrames.length === 0 && !isSpeechLevel(samples))) return;
    if (this.#heldFrames.push(samples.slice()) < MAX_HELD_FRAME_COUNT) return;
    const frames = this.#heldFrames.splice(0);
    const [, secondAudible, ...laterAudible] = frames.filter(isSpeechLevel);
    if (2 + laterAudible.length < MIN_AUDIBLE_FRAME_COUNT) {
      if (secondAudible !== undefined) this.#heldFrames = frames.slice(frames.indexOf(secondAudible));
    } else if (measureEcho(this.#inputHistory, this.#outputHistory) >= MIN_ECHO_CORRELATION) {
      this.#hasFoundEcho = true;
    } else {
      this.#lateFrames.push(...frames);
      [this.#activeSide, this.#quietLength, this.#skippedPeak] = ["input", 0, SPEECH_PEAK];
    }
  }

  /** Skips every second quiet frame, which shortens the pauses until the delay is gone. */
  #takeLateFrame(): Float32Array {
    this.#skippedPeak *= 2 ** (1 / SKIP_DOUBLING_FRAME_COUNT);
    const frame = this.#lateFrames.shift() as Float32Array;
    return getPeak(frame) < this.#skippedPeak ? (this.#lateFrames.shift() ?? frame) : frame;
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
