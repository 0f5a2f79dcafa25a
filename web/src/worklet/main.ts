/**
 * The AudioWorklet's entry point. The first message to each processor is a port to the worker, so no
 * sample passes through the main thread.
 */

import {
  type CapturedAudio,
  type DecodedAudio,
  FRAME_SIZE,
  getPeak,
  type PlayerInput,
  type PlayerReport,
  SAMPLES_PER_MS,
} from "../shared/audio";
import { SLOT_COUNT } from "../shared/generated";
import { EchoSuppressor } from "./echo-suppressor";
import { Voice } from "./voice";

const REPORT_INTERVAL = 250 * SAMPLES_PER_MS;

/** Each AudioContext has its own global scope, with one player and one recorder. */
const echoSuppressor = new EchoSuppressor();

/** Mixes the slots' voices. */
class Player extends AudioWorkletProcessor {
  readonly #voices: Voice[];
  readonly #levels = new Array<number>(SLOT_COUNT).fill(0);
  #workerPort: MessagePort | undefined;
  #queueDelayMs = 0;
  #reportedFrame = currentFrame;

  constructor({ processorOptions }: { processorOptions: { burstLength: number } }) {
    super();
    this.#voices = Array.from({ length: SLOT_COUNT }, () => new Voice(processorOptions.burstLength));
    this.port.onmessage = ({ data: port }: MessageEvent<MessagePort>) => {
      this.#workerPort = port;
      port.onmessage = ({ data }: MessageEvent<PlayerInput>) => {
        if ("samples" in data) this.#addFrame(data);
        else for (const slot of data.mutedSlots) (this.#voices[slot] as Voice).discardQueue();
      };
    };
  }

  #addFrame({ slot, samples, rate, gapMs }: DecodedAudio): void {
    const voice = this.#voices[slot] as Voice;
    this.#queueDelayMs += (voice.queueLength / SAMPLES_PER_MS - this.#queueDelayMs) / 16;
    this.#levels[slot] = Math.max(this.#levels[slot] as number, getPeak(samples));
    voice.addFrame(samples, rate, Math.round(gapMs * SAMPLES_PER_MS));
  }

  process(_inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
    const output = outputs[0]?.[0] as Float32Array;
    output.fill(0);
    for (const voice of this.#voices) voice.mixInto(output);
    echoSuppressor.observeOutput(output);
    if (currentFrame - this.#reportedFrame >= REPORT_INTERVAL) {
      this.#reportedFrame = currentFrame;
      this.#workerPort?.postMessage({ queueDelayMs: this.#queueDelayMs, levels: this.#levels } satisfies PlayerReport);
      this.#levels.fill(0);
    }
    return true;
  }
}

/** Cuts the microphone's samples into frames. With no microphone connected, they are silent. */
class Recorder extends AudioWorkletProcessor {
  #workerPort: MessagePort | undefined;
  #samples = new Float32Array(FRAME_SIZE);
  #length = 0;

  constructor() {
    super();
    // null stops the frames.
    this.port.onmessage = ({ data }: MessageEvent<MessagePort | null | "microphoneChanged">) => {
      if (data === "microphoneChanged") return echoSuppressor.restart();
      this.#workerPort?.close();
      this.#workerPort = data ?? undefined;
    };
  }

  process(inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
    if (this.#workerPort === undefined) return true;
    const input = inputs[0]?.[0];
    const quantumSize = outputs[0]?.[0]?.length ?? 0;
    for (let index = 0; index < quantumSize; index++) {
      this.#samples[this.#length++] = input?.[index] ?? 0;
      if (this.#length < FRAME_SIZE) continue;
      echoSuppressor.processInput(this.#samples);
      const frame: CapturedAudio = { endTimeMs: (currentFrame + index + 1) / SAMPLES_PER_MS, samples: this.#samples };
      this.#workerPort.postMessage(frame, [frame.samples.buffer]);
      this.#samples = new Float32Array(FRAME_SIZE);
      this.#length = 0;
    }
    return true;
  }
}

registerProcessor("classroom-player", Player);
registerProcessor("classroom-recorder", Recorder);
