/** Plays a recording into a scene. The teacher's audio is the clock for the events and the pictures. */

import { getVideoPreference } from "../page/media/reception";
import type { Picture } from "../shared/types";
import { ReplayAudio } from "./audio";
import { type Content, decodeJson, decodeMain, type Frame, type RecordedEvent, type StampedEvent } from "./format";
import { Scene } from "./scene";
import { isRefusal, type RecordingSource, waitFor } from "./source";
import { getFileName, SEGMENT_SECONDS, type Segment, type Timeline } from "./timeline";
import { ReplayVideo, type VideoHost } from "./video";

/** A download has the state of only one segment in this many. */
export const DOWNLOADED_STATE_INTERVAL = 32;
export const BUFFER_SECONDS = 30;
/** With less audio than this, the video leaves the link to it. */
const MIN_BUFFER_SECONDS = 7;
/** After a seek, the audio beyond the first duration waits for the slide, for at most the second. */
const SEEK_BUFFER_SECONDS = 3;
const SLIDE_PRIORITY_MS = 1000;
const TICK_INTERVAL_MS = 20;
/** A recording that grows is asked for its manifest at the first interval when its end is buffered, otherwise at the second. */
const NEAR_REFRESH_INTERVAL_MS = 2000;
const FAR_REFRESH_INTERVAL_MS = 20_000;
/** An element stops shortly before the end of its data. */
const END_MARGIN_SECONDS = 0.25;

export class Player implements VideoHost {
  readonly source: RecordingSource;
  readonly scene: Scene;
  /** Called at each tick. */
  readonly observers: (() => void)[] = [];
  audio = new ReplayAudio();
  /** The timeline that `position` refers to. */
  timeline: Timeline;
  rate = 1;
  /** The reason why loading has stopped. A seek tries again. */
  failure: unknown;
  /** The length of everything that has been played. */
  playedSeconds = 0;
  /** The last segment that has been loaded since the seek. */
  lastSegment: Segment | undefined;
  /** Set from `addLiveContent` until the next seek. */
  isLive = false;
  #controller = new AbortController();
  #video: ReplayVideo | undefined;
  #events: { position: number; event: RecordedEvent }[] = [];
  #loadedPosition = 0;
  #lastPosition = 0;
  /** Infinity during a refresh. */
  #refreshedAtMs = performance.now();
  readonly #timer = setInterval(() => this.#handleTick(), TICK_INTERVAL_MS);

  constructor(source: RecordingSource) {
    this.source = source;
    this.timeline = source.timeline;
    this.scene = new Scene(source);
  }

  get position(): number {
    return this.audio.element.currentTime;
  }

  get isPaused(): boolean {
    return this.audio.element.paused;
  }

  isLoading(): boolean {
    return this.audio.element.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && !this.isAtEnd();
  }

  isAtEnd(): boolean {
    return !this.isLive && this.position >= this.timeline.durationSeconds - END_MARGIN_SECONDS;
  }

  /** Returns whether every segment from the position to the end has been loaded. */
  isEndLoaded(): boolean {
    return this.#loadedPosition >= this.timeline.durationSeconds;
  }

  setPaused(isPaused: boolean): void {
    if (!isPaused && this.isAtEnd() && this.timeline.manifest.is_final) this.seekTo(0);
    if (isPaused) this.audio.element.pause();
    // A browser that requires a tap leaves the element paused, which the controls show.
    else this.audio.element.play().catch(() => {});
  }

  seekTo(requested: number): void {
    const position = Math.max(Math.min(requested, this.timeline.durationSeconds - END_MARGIN_SECONDS), 0);
    this.#controller.abort();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    [this.#events, this.#loadedPosition, this.#lastPosition] = [[], 0, position];
    [this.failure, this.lastSegment, this.isLive] = [undefined, undefined, false];
    this.audio.seekTo(position);
    this.scene.discardPictures();
    this.#video = new ReplayVideo(this.source, this, signal);
    Promise.all([this.#loadSegments(position, signal), this.#video.loadSegments()]).catch((error) => {
      if (!signal.aborted) this.failure = error;
    });
  }

  /** Continues after `lastSegment` with frames and events of the live class, of which all up to `endUs` are there. */
  addLiveContent(content: Content & { video: Frame[] }, endUs: number): void {
    const segment = this.lastSegment as Segment;
    this.isLive = true;
    this.#addContent(content, segment, Math.max(endUs / 1e6 + segment.offsetSeconds, this.#loadedPosition));
    this.#video?.addLiveFrames(content.video, segment.offsetSeconds);
  }

  getLayerCount(): number {
    if (!this.isEndLoaded() && this.#loadedPosition < this.position + MIN_BUFFER_SECONDS) return 0;
    const { isScreenShared, boardArea, teacherTile } = this.scene;
    const { layerCount } = getVideoPreference(
      (isScreenShared ? boardArea : teacherTile).element.clientWidth,
      isScreenShared,
    );
    // A downloaded screen costs no data.
    return isScreenShared && this.source.download.isComplete() ? 1 : layerCount;
  }

  showPicture(picture: Picture): void {
    this.scene.showPicture(picture);
  }

  showPlayability(isPlayable: boolean): void {
    this.scene.showPlayability(isPlayable);
  }

  close(): void {
    clearInterval(this.#timer);
    this.#controller.abort();
    this.audio.close();
  }

  async #readContent(segment: Segment, signal: AbortSignal): Promise<Content> {
    return decodeMain(await this.source.readFile(getFileName(segment, "main"), signal));
  }

  /** Resolves with the events that lead to the state at the start of the segment with `index`. */
  async #readState(index: number, signal: AbortSignal): Promise<StampedEvent[]> {
    const { segments } = this.timeline;
    const firstIndex = this.source.download.isComplete() ? index - (index % DOWNLOADED_STATE_INTERVAL) : index;
    const span = segments.slice(firstIndex, index + 1).filter(({ logEpoch }) => logEpoch === segments[index]?.logEpoch);
    const [state, ...contents] = await Promise.all([
      this.source.readFile(getFileName(span[0] as Segment, "state"), signal),
      ...span.slice(0, -1).map((segment) => this.#readContent(segment, signal)),
    ]);
    return [...decodeJson<StampedEvent[]>(state), ...contents.flatMap(({ events }) => events)];
  }

  async #loadSegments(position: number, signal: AbortSignal): Promise<void> {
    let slidePriority: Promise<unknown> | undefined;
    for (let index = this.timeline.getIndex(position); !signal.aborted && !this.isLive; ) {
      const [segment, previous] = [this.timeline.segments[index], this.lastSegment];
      // Log epochs reuse slide IDs, so the next one starts with a seek.
      const isNextEpoch = segment !== undefined && previous !== undefined && segment.logEpoch !== previous.logEpoch;
      if (isNextEpoch && this.position >= this.#loadedPosition - END_MARGIN_SECONDS) this.seekTo(this.#loadedPosition);
      if (segment === undefined || isNextEpoch || this.#loadedPosition > this.position + BUFFER_SECONDS) {
        await waitFor(5 * TICK_INTERVAL_MS);
        continue;
      }
      const statePromise = previous === undefined ? this.#readState(index, signal) : ([] as StampedEvent[]);
      const [state, { events, audio }] = await Promise.all([statePromise, this.#readContent(segment, signal)]);
      if (signal.aborted || this.isLive) return;
      if (previous === undefined) state.push([0, { type: "screen", isShared: segment.hasScreen }]);
      [this.lastSegment, this.#loadedPosition] = [segment, index * SEGMENT_SECONDS];
      const slideLoads = this.#addContent({ events: [...state, ...events], audio }, segment, ++index * SEGMENT_SECONDS);
      this.#showDueEvents();
      slidePriority ??= Promise.race([slideLoads, waitFor(SLIDE_PRIORITY_MS)]);
      if (this.#loadedPosition > position + SEEK_BUFFER_SECONDS) await slidePriority;
    }
  }

  /** Resolves once the slides that are yet to be shown have loaded. */
  #addContent({ events, audio }: Content, { offsetSeconds, logEpoch }: Segment, endPosition: number): Promise<void> {
    this.audio.addFrames(audio, offsetSeconds, this.#loadedPosition, endPosition);
    this.#loadedPosition = endPosition;
    const added = events.map(([stampUs, event]) => ({ position: stampUs / 1e6 + offsetSeconds, event }));
    this.#events = this.#events.concat(added);
    const pages = added.filter(({ event }) => event.type === "board" || event.type === "boardChange");
    const upcoming = pages.filter((_, index) => (pages[index + 1]?.position ?? Infinity) > this.position);
    return this.#loadSlides(upcoming, logEpoch);
  }

  /** Loads one at a time, so that the first has the whole link. */
  async #loadSlides(pages: { event: RecordedEvent }[], logEpoch: number): Promise<void> {
    const { signal } = this.#controller;
    for (const { event } of pages) if (!signal.aborted) await this.scene.loadSlide(event, logEpoch, signal);
  }

  #showDueEvents(): void {
    // The last events can be within the margin at which the element stops. A position is rounded to microseconds.
    const position = this.isAtEnd() ? Infinity : this.position + 1e-4;
    const dueCount = this.#events.findIndex((queued) => queued.position > position);
    const due = this.#events.splice(0, dueCount < 0 ? Infinity : dueCount).map(({ event }) => event);
    this.scene.applyEvents(due, this.timeline.getClassTime(this.position).timeUs);
  }

  #handleTick(): void {
    this.#updateTimeline();
    const { position, isPaused } = this;
    if (this.audio.element.error) this.#replaceAudio();
    if (this.audio.element.playbackRate !== this.rate) this.audio.element.playbackRate = this.rate;
    if (this.isAtEnd() && this.timeline.manifest.is_final) this.setPaused(true);
    this.playedSeconds += Math.max(position - this.#lastPosition, 0);
    this.#lastPosition = Math.max(position, this.#lastPosition);
    this.audio.synchronizeSpeakers();
    this.#showDueEvents();
    this.#video?.showDueFrames();
    // The tile then hides the last picture of a camera that is off.
    if (!isPaused) this.scene.teacherTile.setLevel(0);
    for (const observer of this.observers) observer();
  }

  /** An invalid packet ends an element, so a new one continues after it. */
  #replaceAudio(): void {
    const { position, isPaused } = this;
    this.audio.close();
    this.audio = new ReplayAudio();
    this.seekTo(position + 1);
    this.setPaused(isPaused || this.isAtEnd());
  }

  #updateTimeline(): void {
    const previous = this.timeline;
    this.timeline = this.source.timeline;
    if (this.timeline !== previous && !this.timeline.extendsTimeline(previous))
      this.seekTo(this.timeline.getPosition(previous.getClassTime(this.position)));
    const intervalMs = this.isEndLoaded() ? NEAR_REFRESH_INTERVAL_MS : FAR_REFRESH_INTERVAL_MS;
    if (this.timeline.manifest.is_final || performance.now() - this.#refreshedAtMs < intervalMs) return;
    this.#refreshedAtMs = Infinity;
    void this.source
      .refreshManifest()
      .catch((error) => {
        if (isRefusal(error)) this.failure = error;
      })
      .then(() => {
        this.#refreshedAtMs = performance.now();
      });
  }
}
