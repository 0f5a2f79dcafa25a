/** The upstream half of the carrier, without browser APIs. */

/** The part of an RTCEncodedAudioFrame that a channel uses. */
export interface CarrierFrame {
  data: ArrayBuffer;
}

/** The largest burst that needs no wait for a frame, for each RTP sender. An RTP sender supplies 100 frames a second. */
export const MAX_SPARE_FRAME_COUNT = 64;

/** Bounds the queueing delay to 160 ms, for each RTP sender. The protocol repeats whatever matters after that. */
export const MAX_QUEUE_LENGTH = 16;

/**
 * Sends datagrams as the payloads of the carrier track's encoded frames. Each RTP sender encodes
 * that track, and a connection has several if it needs more than 100 datagrams a second.
 *
 * A sender transform can write only the frames that it has read, each once and in order. It need not
 * write them at once, so unused frames are kept as a token bucket, and a datagram waits for the next
 * frame only when the bucket is empty. No packet leaves while there is no datagram.
 */
export class DatagramSender {
  /** The number of datagrams dropped because the queue was full. */
  overflowCount = 0;
  /** At most one of `#spareFrames` and `#queue` is non-empty between calls. */
  readonly #spareFrames: ((datagram: ArrayBuffer) => void)[] = [];
  readonly #queue: ArrayBuffer[] = [];
  #rtpSenderCount = 0;
  #needsFrames = true;
  readonly #setFrameSupply: (isSupplying: boolean) => void;

  /** `setFrameSupply` is told to stop the frames when the bucket is full, and to start them when it is half empty. */
  constructor(setFrameSupply: (isSupplying: boolean) => void = () => {}) {
    this.#setFrameSupply = setFrameSupply;
  }

  /** Adds an RTP sender, and returns the function that accepts its encoded frames. */
  addRtpSender<Frame extends CarrierFrame>(writeFrame: (frame: Frame) => void): (frame: Frame) => void {
    this.#rtpSenderCount++;
    return (frame) => {
      this.#spareFrames.push((datagram) => {
        frame.data = datagram;
        writeFrame(frame);
      });
      this.#flush();
      if (this.#spareFrames.length > MAX_SPARE_FRAME_COUNT * this.#rtpSenderCount) this.#spareFrames.shift();
    };
  }

  /** Sends `datagram` and takes ownership of it. */
  send(datagram: ArrayBuffer): void {
    this.#queue.push(datagram);
    this.#flush();
    if (this.#queue.length > MAX_QUEUE_LENGTH * Math.max(this.#rtpSenderCount, 1)) {
      // The oldest goes, because a newer acknowledgement supersedes it.
      this.#queue.shift();
      this.overflowCount++;
    }
  }

  #flush(): void {
    while (this.#queue.length > 0 && this.#spareFrames.length > 0) {
      this.#spareFrames.shift()?.(this.#queue.shift() as ArrayBuffer);
    }
    const capacity = MAX_SPARE_FRAME_COUNT * this.#rtpSenderCount;
    if (
      this.#needsFrames ? capacity > 0 && this.#spareFrames.length >= capacity : this.#spareFrames.length < capacity / 2
    ) {
      this.#needsFrames = !this.#needsFrames;
      this.#setFrameSupply(this.#needsFrames);
    }
  }
}
