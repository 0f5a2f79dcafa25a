// Encodes speech with Chromium's Opus encoder, and decodes each layer and several mixtures of two layers with Chromium's decoder.
// Run it in web/ as `node --import tsx ../journal/experiments/speech-layers/encode.mts OUTPUT_DIRECTORY SPEECH.wav...`, then score.py.

import { execFileSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { basename, join } from "node:path";
import { launchBrowser } from "../../../web/test/support/browser";

const { buildSync } = createRequire(join(process.cwd(), "package.json"))("esbuild");
const [outputDirectory, ...speechPaths] = process.argv.slice(2);

const pageSource = `
import { MicrophoneEncoder } from "./src/worker/audio-encoder";
const FRAME_SIZE = 960;
const splitFrames = (samples) =>
  Array.from({ length: Math.floor(samples.length / FRAME_SIZE) }, (_, index) => samples.slice(index * FRAME_SIZE, (index + 1) * FRAME_SIZE));

async function encodeAt(frames, bitrate) {
  const packets = [];
  const encoder = new AudioEncoder({ output(chunk) { packets.push(new Uint8Array(chunk.byteLength)); chunk.copyTo(packets.at(-1)); }, error() {} });
  encoder.configure({ codec: "opus", sampleRate: 48000, numberOfChannels: 1, bitrate, opus: { frameDuration: 20000, application: "voip" } });
  for (const [index, data] of frames.entries())
    encoder.encode(new AudioData({ format: "f32-planar", sampleRate: 48000, numberOfChannels: 1, numberOfFrames: FRAME_SIZE, timestamp: index * 20000, data }));
  await encoder.flush();
  return packets.slice(0, frames.length);
}

async function encodeAsPage(frames) {
  const inputs = [];
  const encoder = new MicrophoneEncoder((input) => inputs.push(input), () => {});
  for (const [index, samples] of frames.entries()) encoder.encodeFrame({ endTimeMs: 20 * index, samples });
  while (inputs.length < frames.length) await new Promise((resolve) => setTimeout(resolve, 20));
  const getLow = ({ payload, lowPayload }) => (lowPayload && lowPayload.length < payload.length ? lowPayload : payload);
  return [inputs.map(({ payload }) => payload), inputs.map(getLow)];
}

// A missing packet is left out, and its frame is silent.
async function decodePackets(packets) {
  const samples = new Float32Array(packets.length * FRAME_SIZE), indexes = [];
  const decoder = new AudioDecoder({
    output(data) { data.copyTo(samples.subarray(indexes.shift() * FRAME_SIZE), { planeIndex: 0, format: "f32-planar" }); data.close(); }, error() {},
  });
  decoder.configure({ codec: "opus", sampleRate: 48000, numberOfChannels: 1 });
  for (const [index, data] of packets.entries()) {
    if (!data) continue;
    indexes.push(index);
    decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: index * 20000, data }));
  }
  await decoder.flush();
  return { base64: new Uint8Array(samples.buffer).toBase64(), byteCount: packets.reduce((sum, packet) => sum + (packet?.length ?? 0), 0) };
}

globalThis.processSpeech = async (base64) => {
  const frames = splitFrames(new Float32Array(Uint8Array.fromBase64(base64).buffer)), variants = {};
  for (const kbps of [32, 16, 12, 10, 9, 8]) variants["plain-" + kbps] = await encodeAt(frames, kbps * 1000);
  const [full, low] = await encodeAsPage(frames);
  const draw = (index) => ((Math.imul(index + 1, 0x9e3779b1) ^ Math.imul(index * index, 0x85ebca6b)) >>> 8) / 2 ** 24;
  Object.assign(variants, {
    "page-full": full, "page-low": low,
    "page-switch-every-1s": full.map((packet, index) => (Math.floor(index / 50) % 2 ? low[index] : packet)),
    "page-low-copies-30%": full.map((packet, index) => (draw(index) < 0.3 ? low[index] : packet)),
    "page-full-missing-3%": full.map((packet, index) => (draw(index) < 0.03 ? undefined : packet)),
  });
  const results = {};
  for (const [name, packets] of Object.entries(variants)) results[name] = await decodePackets(packets);
  return results;
};`;

const cleanups: (() => unknown)[] = [];
const page = await (await launchBrowser({ after: (cleanup: () => unknown) => cleanups.push(cleanup) } as never)).newPage();
await page.goto(`file://${process.cwd()}/package.json`);
await page.evaluate(buildSync({ stdin: { contents: pageSource, resolveDir: process.cwd() }, bundle: true, write: false }).outputFiles[0].text);
for (const path of speechPaths) {
  const original = execFileSync("ffmpeg", ["-v", "error", "-i", path, "-ac", "1", "-ar", "48000", "-f", "f32le", "-"], { maxBuffer: 1 << 28 });
  const directory = join(outputDirectory as string, basename(path));
  mkdirSync(directory, { recursive: true });
  writeFileSync(join(directory, "original.f32"), original);
  const results = await page.evaluate((base64) => (globalThis as any).processSpeech(base64), original.toString("base64"));
  for (const [name, { base64, byteCount }] of Object.entries<any>(results)) {
    writeFileSync(join(directory, `${name}.f32`), Buffer.from(base64, "base64"));
    writeFileSync(join(directory, `${name}.size`), String(byteCount));
  }
}
for (const cleanup of cleanups) await cleanup();
