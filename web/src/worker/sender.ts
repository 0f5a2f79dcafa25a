/** The upstream half of the carrier, without browser APIs. */

/** The part of an RTCEncodedAudioFrame that a channel uses. */
export interface CarrierFrame {
  data: ArrayBuffer;
}

/** The largest burst that needs no wait for a frame. The browser supplies 100 frames a second. */
export const MAX_SPARE_FRAME_COUNT = 64;

/** Bounds the queueing delay to 160 ms. The protocol repeats whatever matters after that. */
export const MAX_QUEUE_LENGTH = 16;

/**
 * Sends datagrams as the payloads of the carrier track's encoded frames.
 *
 * A sender transform can write only the frames that it has read, each once and in order. It need not
 * write them at once, so unused frames are kept as a token bucket, and a datagram waits for the next
 * frame only when the bucket is empty. No packet leaves while there is no datagram.
 */
export class DatagramSender<Frame extends CarrierFrame = CarrierFrame> {
  /** The number of datagrams dropped because the queue was full. */
  overflowCount = 0;
  /** At most one of `#spareFrames` and `#queue` is non-empty between calls. */
  readonly #spareFrames: Frame[] = [];
  readonly #queue: ArrayBuffer[] = [];
  readonly #writeFrame: (frame: Frame) => void;

  constructor(writeFrame: (frame: Frame) => void) {
    this.#writeFrame = writeFrame;
  }

  /** Sends `datagram` and takes ownership of it. */
  send(datagram: ArrayBuffer): void {
    this.#queue.push(datagram);
    this.#flush();
    if (this.#queue.length > MAX_QUEUE_LENGTH) {
      // The oldest goes, because a newer acknowledgement supersedes it.
      this.#queue.shift();
      this.overflowCount++;
    }
  }

  /** Accepts the next encoded frame of the carrier track. */
  addFrame(frame: Frame): void {
    this.#spareFrames.push(frame);
    this.#flush();
    if (this.#spareFrames.length > MAX_SPARE_FRAME_COUNT) this.#spareFrames.shift();
  }

  #flush(): void {
    while (this.#queue.length > 0 && this.#spareFrames.length > 0) {
      const frame = this.#spareFrames.shift() as Frame;
      frame.data = this.#queue.shift() as ArrayBuffer;
      this.#writeFrame(frame);
    }
  }
}
