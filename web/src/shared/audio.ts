/** The audio format, and the messages between the worker and the AudioWorklet. */

import { FRAME_DURATION_MS } from "./generated";

export const SAMPLE_RATE = 48000;
export const SAMPLES_PER_MS = SAMPLE_RATE / 1000;
export const FRAME_SIZE = FRAME_DURATION_MS * SAMPLES_PER_MS;

/** A decoded frame that is due. */
export interface DecodedAudio {
  slot: number;
  samples: Float32Array<ArrayBuffer>;
  /** The frame is time-scaled to last its duration / rate. */
  rate: number;
  /** The time before this frame in which playout waited for it, or passed over lost frames. */
  gapMs: number;
}

/** A message from the worker to the player: a frame, or the slots whose queued samples must not be played. */
export type PlayerInput = DecodedAudio | { mutedSlots: number[] };

/** What the player measured since its previous report. */
export interface PlayerReport {
  /** The mean time that a frame waited for the output. */
  queueDelayMs: number;
  /** The peak amplitude of each slot, from 0 to 1. */
  levels: number[];
}

/** One frame from the microphone. */
export interface CapturedAudio {
  /** The time of the end of the frame on the AudioContext's clock. */
  endTimeMs: number;
  samples: Float32Array<ArrayBuffer>;
}

export function getPeak(samples: Float32Array): number {
  let peak = 0;
  for (const sample of samples) peak = Math.max(peak, Math.abs(sample));
  return peak;
}
