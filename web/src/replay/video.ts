/** Loads and decodes the teacher's pictures. The audio never waits for them. */

import type { Picture } from "../shared/types";
import { VideoDecoders } from "../worker/video-decoder";
import { decodeVideo, type Frame } from "./format";
import { type RecordingSource, waitFor } from "./source";
import { getFileName, SEGMENT_SECONDS } from "./timeline";

const BUFFER_SECONDS = 6;
const POLL_INTERVAL_MS = 100;
/** The time for reading a downloaded screen before it is shown. */
const SCREEN_LEAD_SECONDS = 0.5;
/** A download that takes more than the first share of its playing time lowers the layer, and one below the second raises it. */
const SLOW_SHARE = 0.7;
const FAST_SHARE = 0.15;

type QueuedFrame = Frame & { position: number };

/** What the video needs to know about its player. */
export interface VideoHost {
  readonly position: number;
  readonly rate: number;
  /** From 0, for no video, to 3. */
  getLayerCount(): number;
  showPicture(picture: Picture): void;
  showPlayability(isPlayable: boolean): void;
}

/** The video from one seek to the next. */
export class ReplayVideo {
  readonly #source: RecordingSource;
  readonly #host: VideoHost;
  readonly #signal: AbortSignal;
  readonly #decoders: VideoDecoders;
  #queue: QueuedFrame[] = [];
  /** The highest layer that the link has carried in time. */
  #maxLayer = 0;
  #isLive = false;

  constructor(source: RecordingSource, host: VideoHost, signal: AbortSignal) {
    this.#source = source;
    this.#host = host;
    this.#signal = signal;
    this.#decoders = new VideoDecoders(
      (picture) => host.showPicture(picture),
      (isPlayable) => host.showPlayability(isPlayable),
    );
    signal.addEventListener("abort", () => this.#decoders.close());
  }

  /** Runs until the signal aborts, or `addLiveFrames` takes over. */
  async loadSegments(): Promise<void> {
    for (let index = -1; !this.#signal.aborted && !this.#isLive && "VideoDecoder" in globalThis; ) {
      const [{ timeline }, { position }] = [this.#source, this.#host];
      const current = timeline.getIndex(position);
      const isFull = index >= timeline.segments.length || index * SEGMENT_SECONDS > position + BUFFER_SECONDS;
      if (isFull || this.#host.getLayerCount() === 0) {
        await waitFor(POLL_INTERVAL_MS);
        continue;
      }
      const [isRestart, layer] = [index < current, Math.min(this.#maxLayer, this.#host.getLayerCount() - 1)];
      index = Math.max(index, current);
      const frames = await this.#readFrames(index, layer);
      // The keyframe of the current picture can be in the previous segment.
      if (isRestart && !frames.some((frame) => frame.isKeyframe && frame.position <= position))
        frames.unshift(...(await this.#readFrames(index - 1, layer)));
      this.#addFrames(frames);
      index++;
    }
  }

  addLiveFrames(frames: Frame[], offsetSeconds: number): void {
    this.#isLive = true;
    this.#addFrames(frames.map((frame) => ({ ...frame, position: frame.captureUs / 1e6 + offsetSeconds })));
  }

  /** Decodes the frames that are due from their last keyframe, and shows the last. */
  showDueFrames(): void {
    const { position } = this.#host;
    const dueCount = this.#queue.findIndex((frame) => frame.position > position);
    const due = this.#queue.splice(0, dueCount < 0 ? Infinity : dueCount);
    for (const frame of due.slice(Math.max(due.map(({ isKeyframe }) => isKeyframe).lastIndexOf(true), 0)))
      this.#decoders.playFrame({ ...frame, isDisplayed: frame === due[due.length - 1] });
    this.#decoders.advance();
    // A paused stream needs its decoder's references later.
    if (due.length > 0) this.#decoders.closeIdleStreams();
  }

  #addFrames(frames: QueuedFrame[]): void {
    if (frames.length > 0) this.#queue = [...this.#queue, ...frames].sort((a, b) => a.position - b.position);
  }

  /** Resolves with undefined after a failure, and once a downloaded screen after segment `index` is due, which needs no network. */
  async #fetchVideo(name: string, index: number): Promise<ArrayBuffer | undefined> {
    const { download, timeline } = this.#source;
    const request = this.#source.fetchFile(name, this.#signal).catch(() => undefined);
    if (!download.isComplete()) return request;
    for (;;) {
      const dueIndex = timeline.getIndex(this.#host.position + SCREEN_LEAD_SECONDS);
      if (dueIndex > index && timeline.segments[dueIndex]?.hasScreen) return undefined;
      const result = await Promise.race([request, waitFor(POLL_INTERVAL_MS).then(() => "pending" as const)]);
      if (result !== "pending") return result;
    }
  }

  /** Resolves with no frames after a failure. */
  async #readFrames(index: number, layer: number): Promise<QueuedFrame[]> {
    const segment = this.#source.timeline.segments[index];
    if (segment === undefined) return [];
    const startMs = performance.now();
    const file =
      (await this.#source.download.readFile(getFileName(segment, "video0"))) ??
      (await this.#fetchVideo(getFileName(segment, `video${layer}`), index));
    const share = ((performance.now() - startMs) * this.#host.rate) / (SEGMENT_SECONDS * 1000);
    if (share > SLOW_SHARE) this.#maxLayer = Math.max(layer - 1, 0);
    else if (share < FAST_SHARE && file !== undefined) this.#maxLayer = layer + 1;
    const frames = file === undefined ? [] : decodeVideo(file);
    return frames.map((frame) => ({ ...frame, position: frame.captureUs / 1e6 + segment.offsetSeconds }));
  }
}
