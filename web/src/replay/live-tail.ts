/** The newest seconds of a class, from the live session. They bridge the time that a recording does not have yet. */

import type { SessionEvent } from "../shared/types";
import type { Content, Frame, StampedEvent } from "./format";

const RETENTION_US = 60e6;

export class LiveTail {
  /** Everything from this class time on is here, or has been taken. */
  startUs = Infinity;
  /** The capture time of the newest audio frame. */
  newestUs = 0;
  receivedAtMs = performance.now();
  #content: Content & { video: Frame[] } = { events: [], audio: [], video: [] };
  #stampUs = 0;

  handleEvent(event: SessionEvent): void {
    if (event.type === "divertedAudio") {
      this.#content.audio.push(event);
      this.startUs = Math.min(this.startUs, event.captureUs);
      this.newestUs = Math.max(this.newestUs, event.captureUs);
      this.receivedAtMs = performance.now();
      if (this.newestUs - this.startUs > RETENTION_US) this.#discardBefore(this.newestUs - RETENTION_US / 2);
    } else if (event.type === "divertedVideo") {
      if (event.payload.length > 0) this.#content.video.push(event);
    } else if (event.type === "event") {
      this.#stampUs = event.stampUs;
    } else if (event.type === "board" || event.type === "draw" || event.type === "stage" || event.type === "screen") {
      const stampUs = event.type === "screen" ? this.newestUs : this.#stampUs;
      // The live board modifies the strokes that it gets.
      this.#content.events.push(JSON.parse(JSON.stringify([stampUs, event])) as StampedEvent);
    }
  }

  /** Removes and returns what has arrived, without what precedes `fromUs`. */
  takeContent(fromUs: number): Content & { video: Frame[] } {
    this.#discardBefore(fromUs);
    const taken = this.#content;
    [this.#content, this.startUs] = [{ events: [], audio: [], video: [] }, Infinity];
    return taken;
  }

  #discardBefore(startUs: number): void {
    const { events, audio, video } = this.#content;
    const isKept = ({ captureUs }: { captureUs: number }) => captureUs >= startUs;
    this.startUs = startUs;
    this.#content = {
      events: events.filter(([stampUs]) => stampUs >= startUs),
      audio: audio.filter(isKept),
      video: video.filter(isKept),
    };
  }
}
