/** Decodes the video streams, delayed by as much as the audio output delays the sound. */

import type { DueVideo } from "../shared/messages";
import type { Picture } from "../shared/types";

/** A cached keyframe interval of 4 s fits. A decoder with more frames waiting is too slow or hangs, and restarts at a keyframe. */
const MAX_DECODE_QUEUE_SIZE = 128;
/** After this many failures without a picture between them, both kinds of decoder have failed twice. */
const MAX_FAILURE_COUNT = 4;
/** Releases the decoder of a layer or speaker that is no longer received. */
const IDLE_TIMEOUT_MS = 10_000;
/** A browser may close a codec that has been idle for 10 s. The next frame then opens a new one. */
export const RECLAMATION_ERROR_NAME = "QuotaExceededError";

/** `playoutIndex` orders pictures, because capture times start lower again when the class clock steps back. */
type QueuedVideo = DueVideo & { playoutIndex: number };

/**
 * Selects the kind of the next decoder. Each failure changes to the other kind, because a phone's hardware decoder can be
 * faulty, and it can lack a software decoder for H.264. It outlasts a VideoDecoders, of which a replay makes one for each seek.
 */
let prefersSoftware = false;

interface Stream {
  decoder: VideoDecoder;
  codec: string;
  isSoftware: boolean;
  /** The number of frames that the decoder was given since its last picture. */
  inputCount: number;
  /** The frames inside the decoder that are to be shown or are of a screen, by capture time. */
  displayed: Map<number, QueuedVideo>;
  lastFrameMs: number;
  /** The capture time of the newest frame that the decoder was given. */
  newestCaptureUs: number;
  /** The newest picture of a screen if it was not shown. An empty frame can still show it. */
  hidden: VideoFrame | undefined;
}

/** Returns the codec of a keyframe: H.264 if it starts with an Annex B start code and its SPS, otherwise VP8. */
export function detectCodec(keyframe: Uint8Array): string {
  if (keyframe.subarray(0, 4).join() !== "0,0,0,1") return "vp8";
  return `avc1.${Array.from(keyframe.subarray(5, 8), (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

function isOverloaded({ decoder, inputCount }: Stream): boolean {
  return Math.max(decoder.decodeQueueSize, inputCount) > MAX_DECODE_QUEUE_SIZE;
}

/** One decoder for each stream, because two layers of one slot interleave around a switch. */
export class VideoDecoders {
  /** Frames are delayed before decoding, because a hardware decoder stalls if its output is held. */
  delayMs = 0;
  readonly #queue: { frame: QueuedVideo; dueMs: number }[] = [];
  readonly #streams = new Map<string, Stream>();
  /** By slot, the `playoutIndex` of the last picture shown. */
  readonly #shownIndexes = new Map<number, number>();
  readonly #handlePicture: (picture: Picture) => void;
  readonly #handlePlayability: (isPlayable: boolean) => void;
  #frameCount = 0;
  /** The number of decoders that have failed since the last picture. */
  #failureCount = 0;

  /** `handlePlayability` gets false once no kind of decoder yields a picture, and true at the next picture. */
  constructor(handlePicture: (picture: Picture) => void, handlePlayability: (isPlayable: boolean) => void) {
    this.#handlePicture = handlePicture;
    this.#handlePlayability = handlePlayability;
  }

  playFrame(frame: DueVideo): void {
    // An empty frame carries only an event index, or repeats the picture of a screen.
    if (frame.payload.length > 0 || frame.isScreen)
      this.#queue.push({
        frame: { ...frame, playoutIndex: ++this.#frameCount },
        dueMs: performance.now() + this.delayMs,
      });
  }

  /** Decodes the frames whose delay has passed, and returns the time in milliseconds until the next. */
  advance(): number {
    const nowMs = performance.now();
    for (let next = this.#queue[0]; next !== undefined; next = this.#queue[0]) {
      if (next.dueMs > nowMs) return next.dueMs - nowMs;
      this.#queue.shift();
      this.#decodeFrame(next.frame, nowMs);
    }
    return Infinity;
  }

  closeIdleStreams(): void {
    for (const [key, stream] of this.#streams) {
      if (performance.now() - stream.lastFrameMs > IDLE_TIMEOUT_MS) this.#closeStream(key);
    }
  }

  close(): void {
    for (const key of this.#streams.keys()) this.#closeStream(key);
  }

  #decodeFrame(frame: QueuedVideo, nowMs: number): void {
    const key = `${frame.slot}/${frame.grant}/${frame.incarnation}/${frame.layer}`;
    let stream = this.#streams.get(key);
    if (frame.payload.length === 0) {
      if (stream !== undefined) this.#repeatPicture(stream, frame, nowMs);
      return;
    }
    const codec = frame.isKeyframe ? detectCodec(frame.payload) : stream?.codec;
    if (stream?.decoder.state === "configured" && isOverloaded(stream)) {
      stream.decoder.close();
      this.#recordFailure(stream);
    }
    if (stream?.decoder.state !== "configured" || stream.codec !== codec) {
      this.#closeStream(key);
      if (!frame.isKeyframe) return;
      stream = this.#openStream(key, codec as string);
    }
    stream.inputCount++;
    stream.lastFrameMs = nowMs;
    stream.newestCaptureUs = frame.captureUs;
    stream.hidden?.close();
    stream.hidden = undefined;
    if (frame.isDisplayed || frame.isScreen) stream.displayed.set(frame.captureUs, frame);
    try {
      const type = frame.isKeyframe ? "key" : "delta";
      stream.decoder.decode(new EncodedVideoChunk({ type, timestamp: frame.captureUs, data: frame.payload }));
    } catch {
      // The publisher marked a frame as a keyframe that is none.
      this.#closeStream(key);
    }
  }

  #recordFailure({ isSoftware }: Stream): void {
    prefersSoftware = !isSoftware;
    if (++this.#failureCount === MAX_FAILURE_COUNT) this.#handlePlayability(false);
  }

  #repeatPicture(stream: Stream, frame: QueuedVideo, nowMs: number): void {
    const { hidden } = stream;
    stream.lastFrameMs = nowMs;
    if (hidden === undefined || !frame.isDisplayed) return;
    stream.hidden = undefined;
    this.#showPicture(frame, hidden);
  }

  #showPicture({ slot, layer, isScreen, playoutIndex }: QueuedVideo, frame: VideoFrame): void {
    // The decoders of two layers finish in any order.
    if (playoutIndex <= (this.#shownIndexes.get(slot) ?? 0)) {
      frame.close();
      return;
    }
    this.#shownIndexes.set(slot, playoutIndex);
    this.#handlePicture({ slot, layer, isScreen, frame });
  }

  #openStream(key: string, codec: string): Stream {
    const displayed = new Map<number, QueuedVideo>();
    const decoder = new VideoDecoder({
      output: (frame) => {
        if (this.#failureCount >= MAX_FAILURE_COUNT) this.#handlePlayability(true);
        this.#failureCount = stream.inputCount = 0;
        const due = displayed.get(frame.timestamp);
        for (const captureUs of displayed.keys()) if (captureUs <= frame.timestamp) displayed.delete(captureUs);
        if (due?.isDisplayed) this.#showPicture(due, frame);
        else if (due?.captureUs === stream.newestCaptureUs) stream.hidden = frame;
        else frame.close();
      },
      // An error closes the decoder, and the next keyframe replaces it.
      error: ({ name }) => name === RECLAMATION_ERROR_NAME || this.#recordFailure(stream),
    });
    const hardwareAcceleration = prefersSoftware ? "prefer-software" : "no-preference";
    decoder.configure({ codec, optimizeForLatency: true, hardwareAcceleration });
    const stream: Stream = {
      decoder,
      codec,
      isSoftware: prefersSoftware,
      inputCount: 0,
      displayed,
      lastFrameMs: 0,
      newestCaptureUs: 0,
      hidden: undefined,
    };
    this.#streams.set(key, stream);
    return stream;
  }

  #closeStream(key: string): void {
    const { decoder, hidden } = this.#streams.get(key) ?? {};
    hidden?.close();
    if (decoder !== undefined && decoder.state !== "closed") decoder.close();
    this.#streams.delete(key);
  }
}
