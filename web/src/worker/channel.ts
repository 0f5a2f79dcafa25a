/** The worker's half of the carrier: datagrams in and out of one connection's encoded transforms. */

import { DatagramSender } from "./sender";

/** Both directions of one connection. */
export class Channel {
  /** Whether the participant has been told that the connection is open. */
  isOpen = false;
  /** Whether ICE has connected, which precedes the DTLS handshake. */
  isAnswered = false;
  /** `TransformOptions.peerNumber` of the attached transforms, or 0 without any. */
  peerNumber = 0;
  readonly sender: DatagramSender;
  readonly #readers: ReadableStreamDefaultReader<RTCEncodedAudioFrame>[] = [];

  constructor(setFrameSupply?: (isSupplying: boolean) => void) {
    this.sender = new DatagramSender(setFrameSupply);
  }

  /** Sends datagrams through one more RTP sender. */
  attachSender(transformer: ReadableWritablePair): void {
    const writer = transformer.writable.getWriter();
    // A write fails only after the peer connection has closed, which the main thread reports.
    const addFrame = this.sender.addRtpSender<RTCEncodedAudioFrame>((frame) => writer.write(frame).catch(() => {}));
    void this.#readFrames(transformer, addFrame);
  }

  /** Passes each received payload to `handleDatagram`. Nothing is written on, so no decoder sees it. */
  attachReceiver(transformer: ReadableWritablePair, handleDatagram: (datagram: Uint8Array) => void): void {
    void this.#readFrames(transformer, (frame) => handleDatagram(new Uint8Array(frame.data)));
  }

  close(): void {
    for (const reader of this.#readers) reader.cancel().catch(() => {});
  }

  async #readFrames(transformer: ReadableWritablePair, handleFrame: (frame: RTCEncodedAudioFrame) => void) {
    const reader: ReadableStreamDefaultReader<RTCEncodedAudioFrame> = transformer.readable.getReader();
    this.#readers.push(reader);
    for (;;) {
      // A read fails only when the peer connection closes.
      const result = await reader.read().catch(() => undefined);
      if (result === undefined || result.done) return;
      handleFrame(result.value);
    }
  }
}
