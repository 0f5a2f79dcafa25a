/** Encodes the microphone's frames as Opus. */

import { type CapturedAudio, getPeak, SAMPLE_RATE } from "../shared/audio";
import { FRAME_DURATION_MS } from "../shared/generated";
import { CaptureClock } from "./capture-clock";
import type { AudioInput } from "./participant";

const BITS_PER_SECOND = 32_000;
/** Listeners may trim a frame that is marked silent, so the threshold (-44 dBFS peak) is below any speech. */
const SILENCE_PEAK = 0.006;
/** The frames after speech that still count as speech, for fading consonants and the encoder's lookahead. */
const HANGOVER_FRAME_COUNT = 4;

export class MicrophoneEncoder {
  readonly #clock = new CaptureClock();
  readonly #encoder: AudioEncoder;
  /** The frames inside the encoder. Without discontinuous transmission, each yields one packet. */
  readonly #pending: Omit<AudioInput, "payload">[] = [];
  #quietFrameCount = 0;
  #timestamp = 0;

  constructor(publishFrame: (input: AudioInput) => void, handleError: (error: DOMException) => void) {
    this.#encoder = new AudioEncoder({
      output: (chunk) => {
        const payload = new Uint8Array(chunk.byteLength);
        chunk.copyTo(payload);
        const frame = this.#pending.shift();
        if (frame !== undefined) publishFrame({ ...frame, payload });
      },
      error: handleError,
    });
    const opus = { frameDuration: FRAME_DURATION_MS * 1000, application: "voip", usedtx: false };
    this.#encoder.configure({
      codec: "opus",
      sampleRate: SAMPLE_RATE,
      numberOfChannels: 1,
      bitrate: BITS_PER_SECOND,
      opus,
    });
  }

  encodeFrame({ endTimeMs, samples }: CapturedAudio): void {
    if (this.#encoder.state !== "configured") return;
    this.#quietFrameCount = getPeak(samples) < SILENCE_PEAK ? this.#quietFrameCount + 1 : 0;
    this.#pending.push({
      captureMs: this.#clock.convertTimestamp(endTimeMs, performance.now()) - FRAME_DURATION_MS,
      isSilent: this.#quietFrameCount > HANGOVER_FRAME_COUNT,
    });
    const data = new AudioData({
      format: "f32-planar",
      sampleRate: SAMPLE_RATE,
      numberOfChannels: 1,
      numberOfFrames: samples.length,
      timestamp: this.#timestamp,
      data: samples,
    });
    this.#timestamp += FRAME_DURATION_MS * 1000;
    this.#encoder.encode(data);
    data.close();
  }

  close(): void {
    if (this.#encoder.state !== "closed") this.#encoder.close();
  }
}
