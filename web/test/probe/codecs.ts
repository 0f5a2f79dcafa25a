/** Runs the worker's encoders in a page, with inputs that a desktop browser does not produce by itself. */

import { type CapturedAudio, getPeak, SAMPLE_RATE } from "../../src/shared/audio";
import { FRAME_DURATION_MS } from "../../src/shared/generated";
import { MicrophoneEncoder } from "../../src/worker/audio-encoder";
import { Media } from "../../src/worker/media";
import type { AudioInput, VideoInput } from "../../src/worker/participant";
import { ScreenEncoder } from "../../src/worker/screen-encoder";
import { CameraEncoder } from "../../src/worker/video-encoder";

type Source = "microphone" | "camera" | "screen";

const reclaimers: (() => void)[] = [];
for (const name of ["AudioEncoder", "VideoEncoder"] as const) {
  const Native = globalThis[name] as typeof VideoEncoder;
  class Reclaimable extends Native {
    constructor(init: VideoEncoderInit) {
      super(init);
      reclaimers.push(() => {
        if (this.state === "closed") return;
        this.close();
        init.error(new DOMException("the codec was reclaimed", "QuotaExceededError"));
      });
    }
  }
  Object.assign(globalThis, { [name]: Reclaimable });
}

/** A publisher whose pictures are 320 by 180 pixels, and black but for the top left quarter. */
class Publisher {
  readonly #source: Source;
  readonly #recorder = new MessageChannel();
  readonly #canvas = new OffscreenCanvas(320, 180);
  #output: Uint8Array | Error | undefined;
  readonly #media = new Media(false, new MessageChannel().port1, "", {
    emit: (event) => {
      if (event.type === "encoderFailure") this.#output = new Error(event.message);
    },
    publishAudio: ({ payload }) => {
      this.#output ??= payload;
    },
    getVideoBitrates: (nominal) => nominal,
    publishVideo: ({ payload, isKeyframe }) => {
      if (isKeyframe) this.#output ??= payload;
      return true;
    },
  });

  constructor(source: Source) {
    this.#source = source;
    const context = this.#canvas.getContext("2d", { alpha: false }) as OffscreenCanvasRenderingContext2D;
    context.fillStyle = "white";
    context.fillRect(0, 0, 160, 90);
    this.#media.setOnStage(true);
    this.#media.attachRecorders([this.#recorder.port1]);
    void this.#media.setCamera(undefined, source === "screen");
  }

  /** Captures until an audio frame or a keyframe is published, and throws if a failure is reported first. */
  async waitForPayload(orientation = {}): Promise<Uint8Array> {
    for (let attempt = 0; this.#output === undefined && attempt < 1000; attempt++) {
      if (this.#source === "microphone") {
        const samples = new Float32Array((SAMPLE_RATE * FRAME_DURATION_MS) / 1000);
        this.#recorder.port2.postMessage({ endTimeMs: performance.now(), samples } satisfies CapturedAudio);
      } else {
        const timestamp = performance.now() * 1000;
        this.#media.encodeCameraFrame(new VideoFrame(this.#canvas, { timestamp, ...orientation }));
      }
      await new Promise((resolve) => setTimeout(resolve, FRAME_DURATION_MS));
    }
    const output = this.#output ?? new Error(`the ${this.#source} published nothing`);
    this.#output = undefined;
    if (output instanceof Error) throw output;
    return output;
  }

  close(): void {
    this.#media.setOnStage(false);
    void this.#media.setCamera(undefined, false);
  }
}

/** Returns the size of the picture that a viewer decodes from `keyframe`, and its white corner. */
async function describeKeyframe(keyframe: Uint8Array): Promise<string> {
  const frame = await new Promise<VideoFrame>((output, error) => {
    const decoder = new VideoDecoder({ output, error });
    decoder.configure({ codec: "vp8", optimizeForLatency: true });
    decoder.decode(new EncodedVideoChunk({ type: "key", timestamp: 0, data: keyframe }));
  });
  const context = new OffscreenCanvas(2, 2).getContext("2d") as OffscreenCanvasRenderingContext2D;
  context.drawImage(frame, 0, 0, 2, 2);
  const pixels = context.getImageData(0, 0, 2, 2).data;
  const corners = ["top left", "top right", "bottom left", "bottom right"];
  const description = `${frame.displayWidth}x${frame.displayHeight} ${corners.filter((_, index) => (pixels[4 * index] ?? 0) > 128)}`;
  frame.close();
  return description;
}

/** Returns the bitrate of `packets`, and the largest sample that they decode to. */
async function describePackets(packets: Uint8Array[]): Promise<{ kbps: number; peak: number }> {
  let peak = 0;
  const output = (data: AudioData) => {
    const samples = new Float32Array(data.numberOfFrames);
    data.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    peak = Math.max(peak, getPeak(samples));
    data.close();
  };
  const decoder = new AudioDecoder({ output, error() {} });
  decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 });
  for (const data of packets) decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data }));
  await decoder.flush();
  return {
    kbps: (8 * packets.reduce((sum, { length }) => sum + length, 0)) / packets.length / FRAME_DURATION_MS,
    peak,
  };
}

Object.assign(globalThis, {
  /** Encodes a second of a sawtooth wave whose pitch and level vary like those of a voice. */
  async measureAudioLayers(): Promise<object[]> {
    const [frameCount, frameSize, inputs] = [50, (SAMPLE_RATE * FRAME_DURATION_MS) / 1000, [] as AudioInput[]];
    await new Promise<void>((resolve, reject) => {
      const encoder = new MicrophoneEncoder((input) => inputs.push(input) === frameCount && resolve(), reject);
      for (let frameIndex = 0; frameIndex <= frameCount; frameIndex++) {
        const samples = Float32Array.from({ length: frameSize }, (_, index) => {
          const seconds = (frameIndex * frameSize + index) / SAMPLE_RATE;
          return (((140 * seconds + 2 * Math.sin(20 * seconds) + 2) % 1) - 0.5) * (0.5 + 0.3 * Math.sin(30 * seconds));
        });
        encoder.encodeFrame(samples, frameIndex * FRAME_DURATION_MS);
      }
    });
    const layers = [
      inputs.map(({ payload }) => payload),
      inputs.map(({ payload, lowPayload }) => lowPayload ?? payload),
    ];
    return Promise.all(layers.map(describePackets));
  },

  /** Returns the bitrate of a moving picture, in kbit/s, for each of `bitrates` that the uplink allows in turn. All frames must decode. */
  async measureCameraBitrates(bitrates: number[]): Promise<number[]> {
    const [framesPerBitrate, intervalMs, inputs] = [60, 1000 / 15, [] as VideoInput[]];
    const canvas = new OffscreenCanvas(320, 180);
    const context = canvas.getContext("2d", { alpha: false }) as OffscreenCanvasRenderingContext2D;
    let [allowedBitrate, nowMs] = [0, performance.now()];
    const uplink = {
      publishVideo: (input: VideoInput) => inputs.push(input) > 0,
      getVideoBitrates: () => [allowedBitrate],
    };
    const encoder = new CameraEncoder(false, uplink, () => {});
    for (let index = 0; index < framesPerBitrate * bitrates.length; index++) {
      allowedBitrate = bitrates[Math.floor(index / framesPerBitrate)] as number;
      for (let bar = 0; bar < 16; bar++) {
        context.fillStyle = `hsl(${bar * 50 + index * 3} 70% ${50 + 30 * Math.sin(bar + index / 3)}%)`;
        context.fillRect(bar * 20, 90 + 70 * Math.sin(bar * bar + index / 5), 20, 40);
      }
      const frame = new VideoFrame(canvas, { timestamp: 1000 * nowMs });
      // The encoder's clock is virtual, so that the test takes as long as the encoding.
      performance.now = () => nowMs;
      encoder.encodeFrame(frame);
      Reflect.deleteProperty(performance, "now");
      frame.close();
      nowMs += intervalMs;
      while (inputs.length <= index) await new Promise((resolve) => setTimeout(resolve, 1));
    }
    encoder.close();
    const decoder = new VideoDecoder({ output: (frame) => frame.close(), error() {} });
    decoder.configure({ codec: "vp8" });
    for (const { isKeyframe, payload } of inputs.filter(({ isDiscardable }) => !isDiscardable))
      decoder.decode(new EncodedVideoChunk({ type: isKeyframe ? "key" : "delta", timestamp: 0, data: payload }));
    await decoder.flush();
    return bitrates.map((_, index) => {
      const settled = inputs.slice((index + 0.5) * framesPerBitrate, (index + 1) * framesPerBitrate);
      return (8 * settled.reduce((sum, { payload }) => sum + payload.length, 0)) / settled.length / intervalMs;
    });
  },

  /** Returns how many of a changing screen's first frames update the picture, if the uplink allows `share` of the bitrates. */
  async countScreenUpdates(share: number): Promise<number> {
    const [frameCount, inputs] = [15, [] as VideoInput[]];
    const canvas = new OffscreenCanvas(320, 180);
    const context = canvas.getContext("2d", { alpha: false }) as OffscreenCanvasRenderingContext2D;
    const uplink = {
      publishVideo: (input: VideoInput) => inputs.push(input) > 0,
      getVideoBitrates: (nominal: number[]) => nominal.map((bitrate) => share * bitrate),
    };
    const encoder = new ScreenEncoder(uplink, () => {});
    for (let index = 0; inputs.length < frameCount; index++) {
      context.fillStyle = `hsl(${index * 40} 70% 50%)`;
      context.fillRect(0, 0, 160, 90);
      const frame = new VideoFrame(canvas, { timestamp: 1000 * performance.now() });
      encoder.encodeFrame(frame);
      frame.close();
      await new Promise((resolve) => setTimeout(resolve, 50));
    }
    encoder.close();
    return inputs.filter(({ isKeyframe, payload }) => !isKeyframe && payload.length > 0).length;
  },

  async describeOrientations(orientations: object[]): Promise<string[]> {
    const publisher = new Publisher("camera");
    const descriptions = [];
    for (const orientation of orientations) {
      descriptions.push(await describeKeyframe(await publisher.waitForPayload(orientation)));
    }
    publisher.close();
    return descriptions;
  },

  async publishAfterReclamation(source: Source): Promise<void> {
    const publisher = new Publisher(source);
    await publisher.waitForPayload();
    for (const reclaimEncoder of reclaimers.splice(0)) reclaimEncoder();
    await publisher.waitForPayload();
    publisher.close();
    if (reclaimers.length === 0) throw new Error(`the ${source} has no new encoder`);
  },
});
