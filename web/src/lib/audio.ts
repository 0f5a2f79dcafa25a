/** The session's AudioContexts, with the player and the recorders of worklet/main.ts. */

import { SAMPLE_RATE } from "../shared/audio";
import { loadAssetUrl } from "./assets";

const ASSUMED_OUTPUT_LATENCY_MS = 30;
/** The time between two attempts to reopen an output device that has failed. */
const REOPEN_INTERVAL_MS = 1000;
const CONTEXT_OPTIONS = { sampleRate: SAMPLE_RATE, latencyHint: "interactive" } as const;

/** Safari's Audio Session API. */
const audioSession = (globalThis.navigator as { audioSession?: { type: string } } | undefined)?.audioSession;

/** Selects the mode of iOS's audio. "playback" ignores the silent switch and continues in the background, but forbids capture. */
export function setAudioSessionType(type: "playback" | "play-and-record"): void {
  if (audioSession !== undefined) audioSession.type = type;
}

/** Gives `node` one end of a new channel, and returns the other, which is for the worker. */
function openChannel(node: AudioWorkletNode): MessagePort {
  const { port1, port2 } = new MessageChannel();
  node.port.postMessage(port1, [port1]);
  return port2;
}

/** Cuts a microphone's sound into frames, at the pace of one context. */
class Recorder {
  readonly node: AudioWorkletNode;
  readonly #context: AudioContext;
  #microphone: MediaStreamAudioSourceNode | undefined;

  constructor(context: AudioContext) {
    this.#context = context;
    this.node = new AudioWorkletNode(context, "classroom-recorder", {
      channelCount: 1,
      channelCountMode: "explicit",
      outputChannelCount: [1],
    });
    // Its output is silent. The connection makes every browser run it.
    this.node.connect(context.destination);
  }

  setMicrophone(track: MediaStreamTrack | undefined): void {
    this.#microphone?.disconnect();
    this.#microphone = track && this.#context.createMediaStreamSource(new MediaStream([track]));
    this.#microphone?.connect(this.node);
    this.node.port.postMessage("microphoneChanged");
  }
}

export class AudioGraph {
  /** Plays the class. It stops whenever the output device does, as during a phone call. */
  readonly context = new AudioContext(CONTEXT_OPTIONS);
  /**
   * Paces what the session sends: the carrier's frames, and the microphone while `context` is stopped. It uses no device. In a
   * browser without such contexts it is `context` itself (journal/decisions/audio-output-failures.md).
   */
  readonly upstreamContext =
    "sinkId" in this.context
      ? new AudioContext({ ...CONTEXT_OPTIONS, sinkId: { type: "none" } } as AudioContextOptions)
      : this.context;
  readonly #contexts = [...new Set([this.context, this.upstreamContext])];
  /** Suspending `context` instead would stop the player's reports, and in some browsers the upstream. */
  readonly #volume = new GainNode(this.context);
  /** One for each of `#contexts`. */
  #recorders: Recorder[] | undefined;
  #isRecording = false;

  constructor() {
    // Chromium suspends a context whose device has failed, and never resumes it. A failed attempt causes the next event.
    this.context.addEventListener("error", () => setTimeout(() => this.#reopenOutput(), REOPEN_INTERVAL_MS));
  }

  /** Starts the output. Call it from a user gesture. */
  start(): void {
    if (audioSession?.type === "auto") setAudioSessionType("playback");
    // It rejects only if a context closes first, or its device fails.
    this.resume().catch(() => {});
  }

  async resume(): Promise<void> {
    await Promise.all(this.#contexts.map((context) => context.resume()));
  }

  /** After a failed attempt, `resume` alone takes the device for open and does nothing. */
  #reopenOutput(): void {
    if (this.context.state !== "suspended") return;
    this.context.suspend().catch(() => {});
    this.start();
  }

  /** Adds the player, and returns the port that takes decoded frames. */
  async startPlayer(): Promise<MessagePort> {
    const url = await loadAssetUrl("worklet.js");
    await Promise.all(this.#contexts.map(({ audioWorklet }) => audioWorklet.addModule(url)));
    const player = new AudioWorkletNode(this.context, "classroom-player", {
      numberOfInputs: 0,
      processorOptions: { burstLength: this.context.baseLatency * SAMPLE_RATE },
      outputChannelCount: [1],
    });
    player.connect(this.#volume).connect(this.context.destination);
    return openChannel(player);
  }

  /** Replaces the recorders' input. If this starts the recording, it returns the ports that yield their frames, the output's first. */
  setMicrophone(track: MediaStreamTrack | undefined, isRecording: boolean): MessagePort[] | undefined {
    this.#recorders ??= this.#contexts.map((context) => new Recorder(context));
    for (const recorder of this.#recorders) recorder.setMicrophone(track);
    if (isRecording === this.#isRecording) return undefined;
    this.#isRecording = isRecording;
    if (isRecording) return this.#recorders.map(({ node }) => openChannel(node));
    for (const { node } of this.#recorders) node.port.postMessage(null);
    return undefined;
  }

  setMuted(isMuted: boolean): void {
    this.#volume.gain.value = isMuted ? 0 : 1;
  }

  getOutputLatencyMs(): number {
    // Reading outputLatency can deadlock Firefox, whose baseLatency is 0 (journal/decisions/browser-playout.md).
    if (this.context.baseLatency === 0) return ASSUMED_OUTPUT_LATENCY_MS;
    // Safari has outputLatency from version 18.4.
    return Math.round((this.context.baseLatency + (this.context.outputLatency ?? 0)) * 1000);
  }

  close(): void {
    // It rejects only if the context is closed already.
    for (const context of this.#contexts) context.close().catch(() => {});
  }
}
