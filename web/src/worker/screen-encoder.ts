/** Encodes a shared screen as VP8 simulcast for text: the lower layers give up frame rate, not legibility. */

import type { VideoInput } from "./participant";
import { type LayerSettings, scaleSize } from "./video-encoder";

const LAYERS: LayerSettings[] = [
  { pixelCount: 1280 * 720, framerate: 2, bitrate: 150_000 },
  { pixelCount: 1600 * 900, framerate: 5, bitrate: 450_000 },
  { pixelCount: 1920 * 1080, framerate: 10, bitrate: 1_200_000 },
];
const TICK_MS = 100;
/** Relays keep a keyframe for 4.5 s. */
const KEYFRAME_INTERVAL_MS = 3000;
/** A layer without a new picture publishes an empty frame this often, so that relays go on offering it. */
const EMPTY_FRAME_INTERVAL_MS = 180;
/** A changed picture is encoded this many times, and each pass sharpens what the bit rate blurred. */
const PASS_COUNT = 3;

interface Layer {
  encoder: VideoEncoder;
  settings: LayerSettings;
  /** The output of the current tick. */
  output: { payload: Uint8Array; isKeyframe: boolean } | undefined;
  remainingPassCount: number;
  encodedAtMs: number;
  publishedAtMs: number;
  /** -Infinity while the layer needs a keyframe. */
  keyframeAtMs: number;
  /** The last picture that was published if it is a keyframe. */
  keyframe: Uint8Array | undefined;
}

function areEqual(first: Uint32Array, second: Uint32Array): boolean {
  if (first.length !== second.length) return false;
  for (let index = 0; index < first.length; index++) if (first[index] !== second[index]) return false;
  return true;
}

export class ScreenEncoder {
  readonly #publishFrame: (input: VideoInput) => boolean;
  readonly #handleError: (error: unknown) => void;
  #layers: Layer[] = [];
  #sourceSize = "";
  /** The newest captured frame that no tick has taken yet. */
  #captured: VideoFrame | undefined;
  /** The pixels of the last frame that a tick has taken, and a buffer for the next. */
  #pixels = [new Uint32Array(), new Uint32Array()] as const;
  #isClosed = false;

  /** `publishFrame` returns false if the frame was not sent, after which the layer needs a keyframe. */
  constructor(publishFrame: (input: VideoInput) => boolean, handleError: (error: unknown) => void) {
    this.#publishFrame = publishFrame;
    this.#handleError = handleError;
    void this.#runTicks();
  }

  /** Takes a captured frame, which the caller closes. A still screen need not deliver any. */
  encodeFrame(source: VideoFrame): void {
    this.#captured?.close();
    this.#captured = source.clone();
  }

  close(): void {
    this.#isClosed = true;
  }

  async #runTicks(): Promise<void> {
    let picture: VideoFrame | undefined;
    try {
      while (!this.#isClosed) {
        const startMs = performance.now();
        if (this.#captured !== undefined) {
          picture?.close();
          picture = this.#captured;
          this.#captured = undefined;
          this.#openLayers(picture);
          if (await this.#hasChanged(picture)) for (const layer of this.#layers) layer.remainingPassCount = PASS_COUNT;
        }
        if (picture !== undefined) await this.#encodeLayers(picture, startMs);
        await new Promise((resolve) => setTimeout(resolve, startMs + TICK_MS - performance.now()));
      }
    } catch (error) {
      this.#handleError(error);
    }
    picture?.close();
    this.#captured?.close();
    this.#closeLayers();
  }

  /** Browsers deliver frames of a still screen too, so only the pixels tell. */
  async #hasChanged(picture: VideoFrame): Promise<boolean> {
    if (picture.format === null) return true;
    const length = Math.ceil(picture.allocationSize() / 4);
    const [previous, spare] = this.#pixels;
    const current = spare.length === length ? spare : new Uint32Array(length);
    await picture.copyTo(current);
    this.#pixels = [current, previous];
    return !areEqual(current, previous);
  }

  /** The layers are published together, because a relay takes one that lags for one that has ended. */
  async #encodeLayers(picture: VideoFrame, captureMs: number): Promise<void> {
    const frame = new VideoFrame(picture, { timestamp: Math.round(captureMs * 1000) });
    const flushes = this.#layers.map((layer) => {
      const { encoder, settings, keyframeAtMs, remainingPassCount } = layer;
      const keyFrame = captureMs - keyframeAtMs >= KEYFRAME_INTERVAL_MS;
      if (keyFrame && layer.keyframe !== undefined && remainingPassCount === 0) {
        // Relays recognize the same bytes, and spare them the viewers who have the picture.
        layer.output = { payload: layer.keyframe, isKeyframe: true };
        return undefined;
      }
      const isDue = captureMs - layer.encodedAtMs >= 1000 / settings.framerate - TICK_MS / 2;
      if (!keyFrame && !(isDue && remainingPassCount > 0)) return undefined;
      layer.encodedAtMs = captureMs;
      encoder.encode(frame, { keyFrame });
      return encoder.flush();
    });
    frame.close();
    await Promise.all(flushes);
    if (!this.#isClosed)
      for (const [index, layer] of this.#layers.entries()) this.#publishLayer(index, layer, captureMs);
  }

  #publishLayer(index: number, layer: Layer, captureMs: number): void {
    const { output } = layer;
    if (output === undefined && captureMs - layer.publishedAtMs < EMPTY_FRAME_INTERVAL_MS) return;
    const { payload, isKeyframe } = output ?? { payload: new Uint8Array(), isKeyframe: false };
    if (output !== undefined) {
      layer.output = undefined;
      layer.keyframe = isKeyframe ? payload : undefined;
      layer.remainingPassCount = isKeyframe ? 0 : layer.remainingPassCount - 1;
      if (isKeyframe) layer.keyframeAtMs = captureMs;
    }
    layer.publishedAtMs = captureMs;
    if (!this.#publishFrame({ captureMs, layer: index, isKeyframe, isDiscardable: false, isScreen: true, payload }))
      layer.keyframeAtMs = -Infinity;
  }

  #closeLayers(): void {
    for (const { encoder } of this.#layers) if (encoder.state !== "closed") encoder.close();
  }

  /** The size changes when the shared window is resized. */
  #openLayers({ displayWidth, displayHeight }: VideoFrame): void {
    if (this.#sourceSize === `${displayWidth}x${displayHeight}`) return;
    this.#sourceSize = `${displayWidth}x${displayHeight}`;
    this.#closeLayers();
    this.#layers = LAYERS.map((settings) => {
      const encoder = new VideoEncoder({
        output(chunk) {
          layer.output = { payload: new Uint8Array(chunk.byteLength), isKeyframe: chunk.type === "key" };
          chunk.copyTo(layer.output.payload);
        },
        // The pending flush rejects with the same error.
        error() {},
      });
      encoder.configure({
        codec: "vp8",
        ...scaleSize(displayWidth, displayHeight, settings.pixelCount),
        framerate: settings.framerate,
        bitrate: settings.bitrate,
        bitrateMode: "constant",
        latencyMode: "realtime",
        contentHint: "text",
      });
      const layer: Layer = {
        encoder,
        settings,
        output: undefined,
        remainingPassCount: 0,
        encodedAtMs: -Infinity,
        publishedAtMs: -Infinity,
        keyframeAtMs: -Infinity,
        keyframe: undefined,
      };
      return layer;
    });
  }
}
