/**
 * Runs before the page's own script. It replaces the capture devices by generated ones and observes the
 * audio output and the screen, so the page needs no test hook.
 */

import type { Status } from "../../src/lib";
import type { Report } from "../../src/shared/messages";
import { type CameraOptions, createCamera, createNumberReader } from "./camera";
import type { Observation, VoiceName } from "./speech";
import { TAP_URL } from "./tap-url";

export interface ProbeOptions {
  /** Without a voice, the page gets the browser's own devices. */
  voice?: VoiceName;
  /** A recording in base64 that the microphone repeats in place of the voice's syllables. */
  recording?: string;
  /** Runs the generated microphone without the output device, as a real microphone runs. Only Chromium can. */
  hasOwnClock?: boolean;
  camera?: CameraOptions;
  /** Globals to delete, as in an older browser. */
  missingApis?: string[];
  /** Leaves the audio output unobserved, for measurements of CPU time. */
  isUnobserved?: boolean;
  /** Hides the addresses in renewals, through which the page would bypass a paused proxy. */
  keepsEndpoints?: boolean;
}

/** A picture of the teacher on the screen, and the number of strokes that crossed the board's middle row then. */
export interface ShownFrame {
  timeMs: number;
  captureMs: number;
  strokeCount: number;
}

const SENTENCE_PAUSE_SECONDS = 0.4;

declare const probeOptions: ProbeOptions;

const probe = {
  spoken: [] as Observation[],
  heard: [] as Observation[],
  /** The sound of `replayElements`, of which the first has the teacher's. */
  replayed: [] as Observation[],
  replayElements: [] as HTMLAudioElement[],
  shown: [] as ShownFrame[],
  status: undefined as Status | undefined,
  /** The wall-clock times at which floor control acknowledged an event of this page. */
  acknowledgedMs: [] as number[],
  /** The slides whose images the page has been given. */
  slideIds: [] as number[],
  dialedNodes: [] as number[],
  tracks: [] as MediaStreamTrack[],
  /** The context whose output `heard` observes. */
  outputContext: undefined as AudioContext | undefined,
  /** The name of the error with which getUserMedia rejects. */
  deviceError: "",
  countStrokes,
  recordFrames,
};
export type Probe = typeof probe;
Object.assign(globalThis, { probe });

const connect = AudioNode.prototype.connect as (this: AudioNode, destination: AudioNode) => AudioNode;
const taps = new Map<BaseAudioContext, Promise<AudioNode>>();

/** Appends observations of `node` to `observations`. The nodes of one context share a tap, which mixes them. */
async function observeNode(node: AudioNode, observations: Observation[]): Promise<void> {
  const { context } = node;
  const tapPromise =
    taps.get(context) ??
    context.audioWorklet.addModule(TAP_URL).then(() => {
      const tap = new AudioWorkletNode(context, "test-tap");
      tap.port.onmessage = ({ data }) => observations.push(...data);
      connect.call(tap, context.destination);
      return tap;
    });
  taps.set(context, tapPromise);
  connect.call(node, await tapPromise);
}

async function createMicrophone(voice: VoiceName): Promise<MediaStream> {
  const sink = probeOptions.hasOwnClock ? { sinkId: { type: "none" } } : {};
  const context = new AudioContext({ sampleRate: 48000, ...sink });
  addEventListener("click", () => context.resume(), true);
  await context.audioWorklet.addModule(TAP_URL);
  let source: AudioWorkletNode | AudioBufferSourceNode;
  if (probeOptions.recording === undefined) {
    source = new AudioWorkletNode(context, "test-speech", { numberOfInputs: 0, outputChannelCount: [1] });
    source.port.postMessage(voice);
  } else {
    const { buffer } = Uint8Array.from(atob(probeOptions.recording), (char) => char.charCodeAt(0));
    const recording = await context.decodeAudioData(buffer);
    // Without the silence at its end, any few seconds of the loop hold speech.
    const speechLength = recording.getChannelData(0).findLastIndex((sample) => Math.abs(sample) > 0.01);
    const loopEnd = speechLength / recording.sampleRate + SENTENCE_PAUSE_SECONDS;
    source = new AudioBufferSourceNode(context, { loop: true, loopEnd, buffer: recording });
    source.start();
  }
  const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  source.connect(destination);
  await observeNode(source, probe.spoken);
  return destination.stream;
}

function countStrokes(): number {
  const canvas = document.querySelector("#board") as HTMLCanvasElement;
  const context = canvas.getContext("2d") as CanvasRenderingContext2D;
  const { data } = context.getImageData(0, canvas.height / 2, canvas.width, 1);
  return new Uint32Array(data.buffer).filter((pixel, index, row) => pixel !== 0 && !row[index - 1]).length;
}

function recordFrames(): void {
  const readCaptureTime = createNumberReader();
  const recordFrame = (source: CanvasImageSource) => {
    const captureMs = readCaptureTime(source);
    if (captureMs !== probe.shown.at(-1)?.captureMs)
      probe.shown.push({ timeMs: Date.now(), captureMs, strokeCount: countStrokes() });
  };
  const video = document.querySelector("#teacher video") as HTMLVideoElement;
  const canvas = document.querySelector("#teacher canvas") as HTMLCanvasElement | null;
  const schedule = (callback: () => void) =>
    canvas ? requestAnimationFrame(callback) : video.requestVideoFrameCallback(callback);
  schedule(function recordNextFrame() {
    recordFrame(canvas ?? video);
    schedule(recordNextFrame);
  });
}

if (!probeOptions.isUnobserved) {
  AudioNode.prototype.connect = function (this: AudioNode, destination: AudioNode) {
    // A context whose sink is "none" has no output.
    if (
      destination instanceof AudioDestinationNode &&
      typeof (this.context as { sinkId?: unknown }).sinkId !== "object"
    ) {
      probe.outputContext = this.context as AudioContext;
      // A page that shows a replay closes its preloaded context, which aborts the load of the tap.
      observeNode(this, probe.heard).catch(console.warn);
    }
    return connect.call(this, destination);
  } as AudioNode["connect"];
  // The WHEP page and a replay play through media elements.
  const play = HTMLAudioElement.prototype.play;
  let context: AudioContext | undefined;
  HTMLAudioElement.prototype.play = function () {
    // This is the silence that holds the media notification.
    if (this.loop) return play.call(this);
    context ??= new AudioContext({ sampleRate: 48000 });
    void context.resume();
    if (this.srcObject) void observeNode(context.createMediaStreamSource(this.srcObject as MediaStream), probe.heard);
    else if (!probe.replayElements.includes(this)) {
      probe.replayElements.push(this);
      // A reload or a network fault can abort the load of the tap. A test that needs these observations then times out.
      observeNode(context.createMediaElementSource(this), probe.replayed).catch(console.warn);
    }
    return play.call(this);
  };
}

globalThis.Worker = class extends Worker {
  constructor(url: string | URL, options?: WorkerOptions) {
    // The test's server prefixes the script with the deletion of these globals.
    super(probeOptions.missingApis ? `${url}&missing=${probeOptions.missingApis}` : url, options);
    this.addEventListener("message", ({ data }: MessageEvent<Report[]>) => {
      // The worker of PDF.js sends no arrays.
      for (const event of Array.isArray(data) ? data : []) {
        if (event.type === "status") probe.status = event;
        if (event.type === "renewal" && probeOptions.keepsEndpoints) [event.relays, event.cores] = [[], []];
        if (event.type === "dial") probe.dialedNodes.push(event.node);
        if (event.type === "slide") probe.slideIds.push(event.id);
        if (event.type === "answer" && event.index > 0) probe.acknowledgedMs.push(Date.now());
      }
    });
  }
};

const { voice, camera } = probeOptions;
if (voice !== undefined && navigator.mediaDevices !== undefined) {
  let microphone: Promise<MediaStream> | undefined;
  navigator.mediaDevices.getUserMedia = async (constraints) => {
    if (probe.deviceError) throw new DOMException("injected", probe.deviceError);
    if (constraints?.video && camera === undefined) throw new DOMException("injected", "NotFoundError");
    if (constraints?.audio) microphone ??= createMicrophone(voice);
    const stream = constraints?.video
      ? createCamera(camera as CameraOptions)
      : (await (microphone as Promise<MediaStream>)).clone();
    for (const track of stream.getTracks()) Object.defineProperty(track, "label", { value: `Generated ${track.kind}` });
    probe.tracks.push(...stream.getTracks());
    return stream;
  };
}

for (const name of probeOptions.missingApis ?? []) Reflect.deleteProperty(globalThis, name);
