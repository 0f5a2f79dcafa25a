/** Plays each slot's Opus frames through a media element, which keeps the pitch at any speed and plays on in the background. */

import { FRAME_DURATION_MS } from "../shared/generated";
import type { Content } from "./format";
import { encodeCluster, encodeHeader, type Packet } from "./webm";

const MEDIA_TYPE = 'audio/webm; codecs="opus"';
const OPUS_SILENCE = Uint8Array.of(0xf8, 0xff, 0xfe);
/** Frames follow each other without a break until they are this far from their capture times. */
const MAX_FRAME_DRIFT_MS = 30;
const MAX_CLUSTER_LENGTH = 200;
/** A speaker's element that is further from the teacher's seeks. A nearer one changes its speed by DRIFT_CORRECTION. */
const MAX_DRIFT_SECONDS = 0.3;
const MIN_DRIFT_SECONDS = 0.04;
const DRIFT_CORRECTION = 0.05;

/** An iPhone has only the managed variant. */
const MediaSourceClass: typeof MediaSource | undefined =
  globalThis.MediaSource ?? Reflect.get(globalThis, "ManagedMediaSource");

export function canPlayAudio(): boolean {
  return MediaSourceClass?.isTypeSupported(MEDIA_TYPE) ?? false;
}

/** The audio of one slot. The element's time is the position in the recording. */
class SlotAudio {
  readonly element = new Audio();
  readonly #operations: ((buffer: SourceBuffer) => void)[] = [(buffer) => buffer.appendBuffer(encodeHeader())];
  #buffer: SourceBuffer | undefined;
  #packets: Packet[] = [];
  /** The end of the added frames. */
  #endMs = 0;
  #hasPacket = false;

  constructor() {
    const source = new (MediaSourceClass as typeof MediaSource)();
    const openBuffer = () => {
      URL.revokeObjectURL(this.element.src);
      this.#buffer = source.addSourceBuffer(MEDIA_TYPE);
      this.#buffer.onupdateend = () => this.#runOperation();
      this.#runOperation();
    };
    source.addEventListener("sourceopen", openBuffer, { once: true });
    this.element.disableRemotePlayback = true;
    this.element.src = URL.createObjectURL(source);
  }

  /** Leaves the time before `position` empty, unless the added frames end near it. */
  skipTo(position: number): void {
    const startMs = Math.floor(position * 1000) - FRAME_DURATION_MS;
    if (startMs - this.#endMs > MAX_FRAME_DRIFT_MS) [this.#endMs, this.#hasPacket] = [startMs, false];
  }

  /** An element stalls at a hole, so missing frames are replaced. */
  addSilence(endPosition: number): void {
    for (; endPosition * 1000 - this.#endMs > MAX_FRAME_DRIFT_MS; this.#endMs += FRAME_DURATION_MS) {
      this.#packets.push({ timeMs: this.#endMs, payload: OPUS_SILENCE });
      this.#hasPacket = false;
    }
  }

  /** An empty `payload` stands for the rest of a longer packet. */
  addFrame(position: number, payload: Uint8Array): void {
    this.addSilence(position);
    if (payload.length > 0) {
      this.#hasPacket = this.#endMs - position * 1000 <= MAX_FRAME_DRIFT_MS;
      if (this.#hasPacket) this.#packets.push({ timeMs: this.#endMs, payload });
    }
    if (this.#hasPacket) this.#endMs += FRAME_DURATION_MS;
  }

  flushFrames(): void {
    while (this.#packets.length > 0) {
      const cluster = encodeCluster(this.#packets.splice(0, MAX_CLUSTER_LENGTH));
      this.#operations.push((buffer) => buffer.appendBuffer(cluster));
    }
    this.#runOperation();
  }

  discardFrames(): void {
    [this.#endMs, this.#hasPacket] = [0, false];
    this.#operations.push((buffer) => buffer.remove(0, Infinity));
    this.#runOperation();
  }

  /** Plays along with `leader` wherever this slot has frames. */
  followElement({ currentTime, playbackRate, paused, readyState, muted }: HTMLAudioElement): void {
    const { element } = this;
    const { buffered } = element;
    element.muted = muted;
    const hasFrames = Array.from({ length: buffered.length }).some(
      (_, index) => buffered.start(index) <= currentTime && currentTime < buffered.end(index),
    );
    if (!hasFrames || paused || readyState < element.HAVE_FUTURE_DATA) {
      element.pause();
    } else if (!element.seeking) {
      const lagSeconds = currentTime - element.currentTime;
      const needsSeek = Math.abs(lagSeconds) > (element.paused ? MIN_DRIFT_SECONDS : MAX_DRIFT_SECONDS * playbackRate);
      if (needsSeek) element.currentTime = currentTime;
      const direction = needsSeek || Math.abs(lagSeconds) < MIN_DRIFT_SECONDS ? 0 : Math.sign(lagSeconds);
      element.playbackRate = playbackRate * (1 + direction * DRIFT_CORRECTION);
      // The next call tries again.
      if (element.paused) element.play().catch(() => {});
    }
  }

  close(): void {
    this.#buffer = undefined;
    this.element.removeAttribute("src");
    this.element.load();
  }

  #runOperation(): void {
    if (this.#buffer?.updating === false && this.element.error === null) this.#operations.shift()?.(this.#buffer);
  }
}

/** The teacher's audio, which is the clock of a replay, and the speakers'. */
export class ReplayAudio {
  readonly #teacher = new SlotAudio();
  readonly #slots = new Map([[0, this.#teacher]]);
  readonly element = this.#teacher.element;

  /** Adds `frames` from `startPosition`, and silence up to `endPosition`. `offsetSeconds` converts their capture times. */
  addFrames(frames: Content["audio"], offsetSeconds: number, startPosition: number, endPosition: number): void {
    for (const slot of new Set([0, ...frames.map((frame) => frame.slot)])) {
      const audio = this.#slots.get(slot) ?? new SlotAudio();
      this.#slots.set(slot, audio);
      audio.skipTo(startPosition);
      for (const frame of frames)
        if (frame.slot === slot) audio.addFrame(frame.captureUs / 1e6 + offsetSeconds, frame.payload);
      audio.addSilence(endPosition);
      audio.flushFrames();
    }
  }

  seekTo(position: number): void {
    for (const audio of this.#slots.values()) audio.discardFrames();
    this.element.currentTime = position;
  }

  synchronizeSpeakers(): void {
    for (const [slot, audio] of this.#slots) {
      if (slot === 0) continue;
      // An invalid packet ends an element. The slot's next frames get a new one.
      if (audio.element.error) this.#slots.delete(slot);
      else audio.followElement(this.element);
    }
  }

  close(): void {
    for (const audio of this.#slots.values()) audio.close();
  }
}
