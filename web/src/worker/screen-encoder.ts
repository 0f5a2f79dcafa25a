/** Encodes a shared screen as VP8 simulcast for text: the lower layers give up frame rate, not legibility. */

import { type ScreenFrame, ScreenSchedule, TICK_MS } from "./screen-schedule";
import { type LayerSettings, scaleSize, type VideoUplink } from "./video-encoder";

const LAYERS: LayerSettings[] = [
  { pixelCount: 1280 * 720, framerate: 2, bitrate: 150_000 },
  { pixelCount: 1600 * 900, framerate: 5, bitrate: 450_000 },
  { pixelCount: 1920 * 1080, framerate: 10, bitrate: 1_200_000 },
];

interface Layer {
  encoder: VideoEncoder;
  schedule: ScreenSchedule;
  /** The encoder's output in the current tick. */
  output: ScreenFrame | undefined;
}

function areEqual(first: Uint32Array, second: Uint32Array): boolean {
  if (first.length !== second.length) return false;
  for (let index = 0; index < first.length; index++) if (first[index] !== second[index]) return false;
  return true;
}

export class ScreenEncoder {
  readonly #uplink: VideoUplink;
  readonly #handleError: (error: unknown) => void;
  #layers: Layer[] = [];
  #sourceSize = "";
  /** The newest captured frame that no tick has taken yet. */
  #captured: VideoFrame | undefined;
  /** The pixels of the last frame that a tick has taken, and a buffer for the next. */
  #pixels = [new Uint32Array(), new Uint32Array()] as const;
  #isClosed = false;

  constructor(uplink: VideoUplink, handleError: (error: unknown) => void) {
    this.#uplink = uplink;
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
          if (await this.#hasChanged(picture)) for (const layer of this.#layers) layer.schedule.recordChange();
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
    this.#openLayers(picture);
    const frame = new VideoFrame(picture, { timestamp: Math.round(captureMs * 1000) });
    const flushes = this.#layers.map((layer) => {
      const type = layer.schedule.chooseEncoding(captureMs);
      layer.output = undefined;
      if (type === undefined) return undefined;
      layer.encoder.encode(frame, { keyFrame: type === "key" });
      return layer.encoder.flush();
    });
    frame.close();
    await Promise.all(flushes);
    if (this.#isClosed) return;
    // On a narrow uplink the schedules skip more pictures. The encoders keep their bitrates, so the text stays legible.
    const bitrates = this.#uplink.getVideoBitrates(LAYERS.map(({ bitrate }) => bitrate));
    for (const [layer, { schedule, output }] of this.#layers.entries()) {
      schedule.bitrate = bitrates[layer] ?? schedule.bitrate;
      schedule.finishTick(captureMs, output, (published) =>
        this.#uplink.publishVideo({ ...published, captureMs, layer, isDiscardable: false, isScreen: true }),
      );
    }
  }

  #closeLayers(): void {
    for (const { encoder } of this.#layers) if (encoder.state !== "closed") encoder.close();
  }

  /** The size changes when the shared window is resized, and a browser may close the idle encoders of a still screen. */
  #openLayers({ displayWidth, displayHeight }: VideoFrame): void {
    const isOpen = this.#layers.every(({ encoder }) => encoder.state === "configured");
    if (isOpen && this.#sourceSize === `${displayWidth}x${displayHeight}`) return;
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
        schedule: new ScreenSchedule(settings.bitrate, settings.framerate),
        output: undefined,
      };
      return layer;
    });
  }
}
