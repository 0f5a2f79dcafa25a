import assert from "node:assert/strict";
import { test } from "node:test";
import { VideoDecoders } from "../src/worker/video-decoder";

/** The outputs of the frames that are inside any decoder. */
const pendingOutputs: (() => void)[] = [];

class FakeVideoDecoder {
  readonly state = "configured";
  readonly #init: VideoDecoderInit;

  constructor(init: VideoDecoderInit) {
    this.#init = init;
  }

  configure(): void {}

  decode({ timestamp }: EncodedVideoChunk): void {
    pendingOutputs.push(() => this.#init.output({ timestamp, close() {} } as VideoFrame));
  }
}

class FakeVideoChunk {
  readonly timestamp: number;

  constructor({ timestamp }: EncodedVideoChunkInit) {
    this.timestamp = timestamp;
  }
}

Object.assign(globalThis, { VideoDecoder: FakeVideoDecoder, EncodedVideoChunk: FakeVideoChunk });

test("pictures keep the order of playout, also after the class clock has stepped back", () => {
  const shownCaptures: number[] = [];
  const decoders = new VideoDecoders(({ frame }) => shownCaptures.push(frame.timestamp), Object);
  const playFrame = (layer: number, captureUs: number) => {
    const flags = { isKeyframe: true, isDisplayed: true, isScreen: false };
    decoders.playFrame({
      slot: 0,
      grant: 0,
      incarnation: 1,
      sequence: 0,
      layer,
      captureUs,
      payload: Uint8Array.of(1),
      ...flags,
    });
    decoders.advance();
  };
  playFrame(0, 9000);
  playFrame(1, 9040);
  for (const outputFrame of pendingOutputs.splice(0).reverse()) outputFrame();
  playFrame(1, 1000);
  pendingOutputs.pop()?.();
  assert.deepEqual(shownCaptures, [9040, 1000]);
});
