/** The AudioWorklet's time scaling and concealment, in virtual time. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { FRAME_SIZE, getPeak, SAMPLE_RATE, SAMPLES_PER_MS } from "../src/shared/audio";
import { FRAME_DURATION_MS } from "../src/shared/generated";
import { CaptureClock } from "../src/worker/capture-clock";
import { detectCodec } from "../src/worker/video-decoder";
import { EchoSuppressor } from "../src/worklet/echo-suppressor";
import { FADE_LENGTH, Voice } from "../src/worklet/voice";
import { generateSample, type VoiceName } from "./probe/speech";
import { expectFailure } from "./support/known-bug";

const QUANTUM_SIZE = 128;

interface Schedule {
  pitchHz: number;
  rate: number;
  frameCount: number;
  isLost?(index: number): boolean;
  getJitterMs?(index: number): number;
}

/** Plays a tone of amplitude 0.5, and returns the output and the queue length at each frame's arrival. */
function playTone({ pitchHz, rate, frameCount, isLost, getJitterMs }: Schedule) {
  const voice = new Voice(QUANTUM_SIZE);
  const output = new Float32Array(QUANTUM_SIZE * Math.ceil(((frameCount + 20) * FRAME_SIZE) / rate / QUANTUM_SIZE));
  const queueLengths: number[] = [];
  let index = 0;
  let lostCount = 0;
  for (let offset = 0; offset < output.length; offset += QUANTUM_SIZE) {
    for (
      ;
      index < frameCount && (index * FRAME_DURATION_MS) / rate + (getJitterMs?.(index) ?? 0) <= offset / SAMPLES_PER_MS;
      index++
    ) {
      if (isLost?.(index)) {
        lostCount++;
        continue;
      }
      const getSample = (_: unknown, step: number) =>
        0.5 * Math.sin((2 * Math.PI * pitchHz * (index * FRAME_SIZE + step)) / SAMPLE_RATE);
      queueLengths.push(voice.queueLength);
      voice.addFrame(
        Float32Array.from({ length: FRAME_SIZE }, getSample),
        rate,
        Math.round((lostCount * FRAME_SIZE) / rate),
      );
      lostCount = 0;
    }
    voice.mixInto(output.subarray(offset, offset + QUANTUM_SIZE));
  }
  const endIndex = Math.floor((frameCount * FRAME_SIZE) / rate);
  return { steady: output.subarray(SAMPLE_RATE, endIndex), tail: output.subarray(endIndex), queueLengths };
}

/** Asserts that `samples` have the pitch, no click, and no 15 ms that are quieter than `minPeak`. */
function checkTone(samples: Float32Array, pitchHz: number, minPeak: number): void {
  let cycleCount = 0;
  let maxStep = 0;
  for (let index = 1; index < samples.length; index++) {
    const [previous, current] = [samples[index - 1] as number, samples[index] as number];
    if (previous < 0 && current >= 0) cycleCount++;
    maxStep = Math.max(maxStep, Math.abs(current - previous));
    if (index % 720 === 0)
      assert.ok(getPeak(samples.subarray(index - 720, index)) > minPeak, `a dropout ends at sample ${index}`);
  }
  const measuredHz = (cycleCount * SAMPLE_RATE) / samples.length;
  assert.ok(Math.abs(measuredHz / pitchHz - 1) < 0.01, `the pitch is ${measuredHz} Hz, expected ${pitchHz}`);
  assert.ok(maxStep < (2 * Math.PI * pitchHz) / SAMPLE_RATE, `a step of ${maxStep} is twice the tone's`);
}

for (const rate of [0.81, 0.94, 1, 1.06, 1.24]) {
  test(`rate ${rate} keeps the pitch, the level and a short queue`, () => {
    for (const pitchHz of [83, 131, 220, 347]) {
      const { steady, queueLengths } = playTone({ pitchHz, rate, frameCount: 600 });
      checkTone(steady, pitchHz, 0.45);
      const finalLength = Math.max(...queueLengths.slice(-50));
      assert.ok(finalLength < 32 * SAMPLES_PER_MS, `${pitchHz} Hz: ${finalLength} samples are queued`);
    }
  });
}

test("lost frames are concealed without a click or a change of the delay", () => {
  const { steady, queueLengths } = playTone({
    pitchHz: 131,
    rate: 1,
    frameCount: 600,
    isLost: (index) => index % 10 === 5,
  });
  checkTone(steady, 131, 0.35);
  assert.ok(Math.max(...queueLengths.slice(-50)) < 50 * SAMPLES_PER_MS);
});

test("the margin grows to cover jitter", () => {
  const getJitterMs = (index: number) => (index % 50 === 10 ? 60 : 0);
  const { queueLengths } = playTone({ pitchHz: 131, rate: 1, frameCount: 1000, getJitterMs });
  assert.equal(queueLengths[10], 0);
  assert.ok(Math.min(...queueLengths.slice(100)) > 0, "the queue ran empty again");
});

test("stalls of playout are no jitter, and leave the queue short", () => {
  const isLost = (index: number) => index % 50 >= 10 && index % 50 < 15;
  const { queueLengths } = playTone({ pitchHz: 131, rate: 1, frameCount: 600, isLost });
  assert.ok(Math.max(...queueLengths.slice(-100)) < 32 * SAMPLES_PER_MS);
});

test("the delay of a long pause of the worker is gone within two seconds", () => {
  const getJitterMs = (index: number) => (index === 200 ? 240 : 0);
  const { queueLengths } = playTone({ pitchHz: 131, rate: 1, frameCount: 320, getJitterMs });
  assert.ok(Math.max(...queueLengths.slice(200, 220)) > 150 * SAMPLES_PER_MS);
  assert.ok(Math.max(...queueLengths.slice(300)) < 32 * SAMPLES_PER_MS, `${queueLengths[300]} samples are queued`);
});

test("a voice that stops fades to exact silence", () => {
  const { tail } = playTone({ pitchHz: 131, rate: 1, frameCount: 100 });
  assert.ok(getPeak(tail.subarray(30 * SAMPLES_PER_MS)) > 0.4, "nothing was concealed");
  assert.equal(getPeak(tail.subarray(35 * SAMPLES_PER_MS + FADE_LENGTH)), 0);
});

/** Returns the frame with `index` of an aperiodic signal whose samples are 0.5 or -0.5. */
function generateNoise(index: number): Float32Array {
  const bits = createHash("shake256", { outputLength: FRAME_SIZE }).update(String(index)).digest();
  return Float32Array.from(bits, (byte) => (index < 0 ? 0 : (byte & 1) - 0.5));
}

/** Returns the microphone's peak in each frame, for an input and an output that have the same sound from these frames on. */
function suppressEcho(inputStart: number, outputStart: number): number[] {
  const suppressor = new EchoSuppressor();
  return Array.from({ length: 100 }, (_, index) => {
    suppressor.observeOutput(generateNoise(index - outputStart));
    const input = generateNoise(index - inputStart);
    suppressor.processInput(input);
    return getPeak(input);
  });
}

test("a new microphone returns no echo until the canceller has converged", () => {
  const peaks = suppressEcho(15, 10);
  assert.equal(Math.max(...peaks.slice(0, 65)), 0);
  assert.equal(Math.min(...peaks.slice(75)), 0.5);
});

test("an echo that is inverted, filtered, reflected and clipped is not taken for speech", () => {
  const suppressor = new EchoSuppressor();
  const output = Array.from({ length: 50 }, (_, index) => [...generateNoise(index)]).flat();
  const gainsByDelay = [
    [3001, -1],
    [3004, -0.6],
    [3020, 0.5],
    [3500, 0.5],
    [4777, -0.4],
    [7013, 0.3],
  ] as const;
  const getEcho = (index: number) =>
    gainsByDelay.reduce((sum, [delay, gain]) => sum + gain * (output[index - delay] ?? 0), 0);
  for (let start = 0; start < output.length; start += FRAME_SIZE) {
    suppressor.observeOutput(Float32Array.from(output.slice(start, start + FRAME_SIZE)));
    const input = Float32Array.from({ length: FRAME_SIZE }, (_, offset) => Math.tanh(2 * getEcho(start + offset)) / 4);
    suppressor.processInput(input);
    assert.equal(getPeak(input), 0, `the frame at sample ${start} is audible`);
  }
});

test("a person who speaks first is not silenced by another voice", () => {
  assert.equal(Math.min(...suppressEcho(10, 15).slice(10)), 0.5);
});

test("short repeated sounds silence at most 1.5 s of a new speaker", () => {
  for (const intervalFrameCount of [5, 20, 25]) {
    for (const speechPeak of [0.015, 0.5]) {
      const suppressor = new EchoSuppressor();
      let silencedCount = 0;
      for (let index = 0; index < 2000; index++) {
        suppressor.observeOutput(new Float32Array(FRAME_SIZE / 2).fill(index % intervalFrameCount === 0 ? 0.5 : 0));
        suppressor.observeOutput(new Float32Array(FRAME_SIZE / 2));
        const input = new Float32Array(FRAME_SIZE).fill(speechPeak);
        suppressor.processInput(input);
        if (getPeak(input) === 0) silencedCount++;
      }
      assert.ok(silencedCount <= 75, `${silencedCount} frames are silenced at an interval of ${intervalFrameCount}`);
    }
  }
});

function generateSpeech(voice: VoiceName, index: number): Float32Array {
  return Float32Array.from({ length: FRAME_SIZE }, (_, offset) =>
    generateSample(voice, 20 * (index + offset / FRAME_SIZE)),
  );
}

test("a new speaker who talks over another voice is heard from the first word, and soon without delay", () => {
  const suppressor = new EchoSuppressor();
  suppressor.restart();
  const spoken = Array.from({ length: 200 }, (_, index) => generateSpeech("student", index));
  const sent = spoken.map((frame, index) => {
    suppressor.observeOutput(generateSpeech("teacher", index));
    const input = frame.slice();
    suppressor.processInput(input);
    return input;
  });
  assert.ok(Math.max(...sent.slice(0, 25).map(getPeak)) > 0, "the first 500 ms are silenced");
  // The last sample identifies a frame, also one that is faded in.
  const listAudible = (frames: Float32Array[]) =>
    frames.filter((frame) => getPeak(frame) > 0.05).map((frame) => frame.at(-1));
  assert.deepEqual(listAudible(sent), listAudible(spoken));
  assert.deepEqual(sent.slice(150), spoken.slice(150));
});

test("a new speaker whose canceller still passes another voice is heard from the first word", async () => {
  const suppressor = new EchoSuppressor();
  suppressor.restart();
  const peaks = Array.from({ length: 25 }, (_, index) => {
    suppressor.observeOutput(generateNoise(index));
    const echo = generateNoise(index - 2);
    const input = generateSpeech("student", index).map((sample, offset) => sample + (echo[offset] as number) / 4);
    suppressor.processInput(input);
    return getPeak(input);
  });
  await expectFailure("K53", () => assert.ok(Math.max(...peaks) > 0, "the first 500 ms are silenced"));
});

/** Returns the peak that is sent of 1 s of echo. The reflections together have `gain` times the direct amplitude. */
function measureRoomEcho(roomSeed: number, gain: number): number {
  const [reflectionCount, frameCount, directDelay] = [150, 50, 2 * FRAME_SIZE];
  const bytes = createHash("shake256", { outputLength: 4 * reflectionCount })
    .update(`room ${roomSeed}`)
    .digest();
  const paths = Array.from({ length: reflectionCount }, (_, index) => ({
    delay: directDelay + (bytes.readUInt16LE(4 * index) % (200 * SAMPLES_PER_MS)),
    amplitude: (Math.sign(bytes.readInt16LE(4 * index + 2)) * gain) / Math.sqrt(reflectionCount),
  })).concat({ delay: directDelay, amplitude: 1 });
  const output = Float32Array.from({ length: frameCount * FRAME_SIZE }, (_, offset) =>
    generateSample("teacher", offset / SAMPLES_PER_MS),
  );
  const echo = new Float32Array(output.length);
  for (const { delay, amplitude } of paths) {
    for (let offset = delay; offset < echo.length; offset++) {
      (echo[offset] as number) += (amplitude * (output[offset - delay] as number)) / 8;
    }
  }
  const suppressor = new EchoSuppressor();
  suppressor.restart();
  let peak = 0;
  for (let offset = 0; offset < output.length; offset += FRAME_SIZE) {
    suppressor.observeOutput(output.slice(offset, offset + FRAME_SIZE));
    const input = echo.slice(offset, offset + FRAME_SIZE);
    suppressor.processInput(input);
    peak = Math.max(peak, getPeak(input));
  }
  return peak;
}

test("echo in a room whose reverberation exceeds the direct sound by 12 dB is not sent", async () => {
  assert.equal(measureRoomEcho(0, 0), 0, "echo without reverberation is sent");
  const peak = measureRoomEcho(1, 4);
  await expectFailure("K53", () => assert.ok(peak < 0.02, "the echo is audible"));
});

test("echo that the canceller passes again after a lost device buffer is not sent", async () => {
  const [lossIndex, echoDelayFrameCount] = [250, 5];
  const generateFrame = (index: number) =>
    Float32Array.from({ length: FRAME_SIZE }, (_, offset) =>
      generateSample("teacher", 20 * (index + offset / FRAME_SIZE)),
    );
  const suppressor = new EchoSuppressor();
  suppressor.restart();
  const peaks = Array.from({ length: lossIndex + 50 }, (_, index) => {
    suppressor.observeOutput(generateFrame(index));
    const input = generateFrame(index - echoDelayFrameCount).map((sample) => (index < lossIndex ? 0 : sample / 4));
    suppressor.processInput(input);
    return getPeak(input);
  });
  await expectFailure("K53", () => assert.ok(Math.max(...peaks) < 0.02, "the echo is audible"));
});

test("capture times ignore jitter, and follow drift and a pause of the device", () => {
  const clock = new CaptureClock();
  for (let index = 0; index < 6000; index++) {
    const trueMs = 5000 + index * 20.004 + (index >= 3000 ? 700 : 0);
    const errorMs = clock.convertTimestamp(index * 20, trueMs + ((index * 7) % 5) * 4) - trueMs;
    if (index < 3000 || index > 3040) assert.ok(Math.abs(errorMs) < 1, `frame ${index} is off by ${errorMs} ms`);
  }
});

test("a keyframe identifies its codec", () => {
  assert.equal(detectCodec(Uint8Array.of(0, 0, 0, 1, 0x67, 0x42, 0xc0, 0x0b)), "avc1.42c00b");
  assert.equal(detectCodec(Uint8Array.of(0x50, 0x42, 0, 0x9d, 1, 0x2a)), "vp8");
});

test("an output that stalls for 500 ms discards no speech, and catches up", () => {
  const voice = new Voice(QUANTUM_SIZE);
  const samples = Float32Array.from({ length: FRAME_SIZE }, (_, index) => Math.sin((8 * Math.PI * index) / FRAME_SIZE));
  const addFrames = (frameCount: number, isOutputRunning: boolean) => {
    for (let index = 0; index < frameCount; index++) {
      voice.addFrame(samples, 1, 0);
      if (isOutputRunning) voice.mixInto(new Float32Array(FRAME_SIZE));
    }
  };
  addFrames(100, true);
  addFrames(25, false);
  assert.ok(voice.queueLength > 400 * SAMPLES_PER_MS, `${voice.queueLength} samples are queued after the stall`);
  addFrames(200, true);
  assert.ok(voice.queueLength < 120 * SAMPLES_PER_MS, `${voice.queueLength} samples are queued 4 s later`);
});
