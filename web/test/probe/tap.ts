/** The tests' AudioWorklet: a source of generated speech, and an observer of what a node puts out. */

import { getPeak, SAMPLES_PER_MS } from "../../src/shared/audio";
import { detectSyllable, generateSample, HOP_MS, type Observation, type VoiceName, WINDOW_SIZE } from "./speech";

const BATCH_SIZE = 10;

registerProcessor(
  "test-speech",
  class extends AudioWorkletProcessor {
    #voice: VoiceName | undefined;

    constructor() {
      super();
      this.port.onmessage = ({ data }) => {
        this.#voice = data;
      };
    }

    process(_inputs: Float32Array[][], outputs: Float32Array[][]): boolean {
      const output = outputs[0]?.[0] as Float32Array;
      for (let index = 0; this.#voice && index < output.length; index++) {
        output[index] = generateSample(this.#voice, (currentFrame + index) / SAMPLES_PER_MS);
      }
      return true;
    }
  },
);

registerProcessor(
  "test-tap",
  class extends AudioWorkletProcessor {
    readonly #window = new Float32Array(WINDOW_SIZE);
    readonly #batch: Observation[] = [];
    #unobservedLength = 0;

    process(inputs: Float32Array[][]): boolean {
      const input = inputs[0]?.[0] ?? new Float32Array(128);
      this.#window.copyWithin(0, input.length).set(input, WINDOW_SIZE - input.length);
      this.#unobservedLength += input.length;
      if (this.#unobservedLength < HOP_MS * SAMPLES_PER_MS) return true;
      this.#unobservedLength -= HOP_MS * SAMPLES_PER_MS;
      this.#batch.push({
        timeMs: Date.now(),
        teacher: detectSyllable("teacher", this.#window),
        student: detectSyllable("student", this.#window),
        secondStudent: detectSyllable("secondStudent", this.#window),
        peak: getPeak(this.#window),
      });
      if (this.#batch.length === BATCH_SIZE) this.port.postMessage(this.#batch.splice(0));
      return true;
    }
  },
);
