/** Decides what one layer of a shared screen encodes and publishes at each tick, without browser APIs. */

export const TICK_MS = 100;
/** Relays keep a keyframe for 4.5 s. */
const KEYFRAME_INTERVAL_MS = 3000;
/** A layer without a new picture publishes an empty frame this often, so that relays go on offering it. */
const EMPTY_FRAME_INTERVAL_MS = 180;
/** A changed picture is encoded this many times, and each pass sharpens what the bit rate blurred. */
const PASS_COUNT = 3;
/** The time at the layer's bit rate that it can save up for a large change. */
const BURST_MS = 1500;

export interface ScreenFrame {
  payload: Uint8Array;
  isKeyframe: boolean;
}

/**
 * A page of text exceeds a frame's share of the bit rate even at the encoder's lowest quality. So the
 * schedule keeps the rate, by skipping pictures.
 */
export class ScreenSchedule {
  /** The rate in bit/s at which the next frames are charged. It follows the uplink. */
  bitrate: number;
  readonly #frameIntervalMs: number;
  #remainingPassCount = 0;
  #encodedAtMs = -Infinity;
  #publishedAtMs = -Infinity;
  /** -Infinity while viewers have no picture that a frame can refer to. */
  #keyframeAtMs = -Infinity;
  /** The time until which the encoded frames have used the bit rate. */
  #paidUntilMs = -Infinity;
  /** The last picture that was published, if it is a keyframe. */
  #keyframe: ScreenFrame | undefined;

  constructor(bitrate: number, framerate: number) {
    this.bitrate = bitrate;
    this.#frameIntervalMs = 1000 / framerate - TICK_MS / 2;
  }

  recordChange(): void {
    this.#remainingPassCount = PASS_COUNT;
  }

  /** Returns how to encode the picture at `nowMs`, or undefined if it is skipped. */
  chooseEncoding(nowMs: number): "key" | "delta" | undefined {
    const isAllowed = nowMs >= this.#paidUntilMs && nowMs - this.#encodedAtMs >= this.#frameIntervalMs;
    if (this.#keyframeAtMs === -Infinity) return isAllowed ? "key" : undefined;
    const hasChanged = this.#remainingPassCount > 0;
    if (this.#isKeyframeDue(nowMs)) return hasChanged || this.#keyframe === undefined ? "key" : undefined;
    return hasChanged && isAllowed ? "delta" : undefined;
  }

  /** Publishes the tick's `encoded` frame, or what is due in its absence. `publish` returns false if it was not sent. */
  finishTick(nowMs: number, encoded: ScreenFrame | undefined, publish: (frame: ScreenFrame) => boolean): void {
    let frame = encoded;
    if (encoded !== undefined) {
      const costMs = (8000 * encoded.payload.length) / this.bitrate;
      // Keyframes are not skipped, so their debt must not accumulate.
      this.#paidUntilMs = Math.min(
        Math.max(this.#paidUntilMs, nowMs - BURST_MS) + costMs,
        nowMs + 2 * KEYFRAME_INTERVAL_MS,
      );
      this.#encodedAtMs = nowMs;
      this.#keyframe = encoded.isKeyframe ? encoded : undefined;
      this.#remainingPassCount = encoded.isKeyframe ? 0 : this.#remainingPassCount - 1;
    } else if (this.#keyframeAtMs === -Infinity) {
      return;
    } else if (this.#isKeyframeDue(nowMs) && this.#keyframe !== undefined) {
      // Relays recognize the same bytes, and spare them the viewers who have the picture.
      frame = this.#keyframe;
    } else if (nowMs - this.#publishedAtMs >= EMPTY_FRAME_INTERVAL_MS) {
      frame = { payload: new Uint8Array(), isKeyframe: false };
    }
    if (frame === undefined) return;
    this.#publishedAtMs = nowMs;
    if (frame.isKeyframe) this.#keyframeAtMs = nowMs;
    if (!publish(frame)) this.#keyframeAtMs = -Infinity;
  }

  #isKeyframeDue(nowMs: number): boolean {
    return nowMs - this.#keyframeAtMs >= KEYFRAME_INTERVAL_MS;
  }
}
