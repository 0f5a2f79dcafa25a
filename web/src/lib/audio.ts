/** The session's AudioContext, with the player and the recorder of worklet/main.ts. */

import { SAMPLE_RATE } from "../shared/audio";
import { loadAssetUrl } from "./assets";

const ASSUMED_OUTPUT_LATENCY_MS = 30;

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

export class AudioGraph {
  readonly context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });
  /** Suspending the context instead would also stop the frames that carry upstream datagrams. */
  readonly #volume = new GainNode(this.context);
  #recorder: AudioWorkletNode | undefined;
  #microphone: MediaStreamAudioSourceNode | undefined;
  #isRecording = false;

  /** Starts the output. Call it from a user gesture. */
  start(): void {
    if (audioSession?.type === "auto") setAudioSessionType("playback");
    // It rejects only if the context closes first.
    this.context.resume().catch(() => {});
  }

  /** Adds the player, and returns the port that takes decoded frames. */
  async startPlayer(): Promise<MessagePort> {
    await this.context.audioWorklet.addModule(await loadAssetUrl("worklet.js"));
    const player = new AudioWorkletNode(this.context, "classroom-player", {
      numberOfInputs: 0,
      processorOptions: { burstLength: this.context.baseLatency * SAMPLE_RATE },
      outputChannelCount: [1],
    });
    player.connect(this.#volume).connect(this.context.destination);
    return openChannel(player);
  }

  /** Replaces the recorder's input. If this starts the recording, it returns the port that yields the frames. */
  setMicrophone(track: MediaStreamTrack | undefined, isRecording: boolean): MessagePort | undefined {
    if (this.#recorder === undefined) {
      const options = {
        channelCount: 1,
        channelCountMode: "explicit",
        outputChannelCount: [1],
      } satisfies AudioWorkletNodeOptions;
      this.#recorder = new AudioWorkletNode(this.context, "classroom-recorder", options);
      // Its output is silent. The connection makes every browser run it.
      this.#recorder.connect(this.context.destination);
    }
    this.#microphone?.disconnect();
    this.#microphone = track && this.context.createMediaStreamSource(new MediaStream([track]));
    this.#microphone?.connect(this.#recorder);
    this.#recorder.port.postMessage("microphoneChanged");
    if (isRecording === this.#isRecording) return undefined;
    this.#isRecording = isRecording;
    if (isRecording) return openChannel(this.#recorder);
    this.#recorder.port.postMessage(null);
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
    this.context.close().catch(() => {});
  }
}
