/** The worker's half of the carrier: datagrams in and out of one connection's encoded transforms. */

import { DatagramSender } from "./sender";

/** Both directions of one connection. */
export class Channel {
  /** Whether the participant has been told that the connection is open. */
  isOpen = false;
  readonly sender = new DatagramSender<RTCEncodedAudioFrame>((frame) => {
    // A write fails only after the peer connection has closed, which the main thread reports.
    this.#writer?.write(frame).catch(() => {});
  });
  readonly #readers: ReadableStreamDefaultReader<RTCEncodedAudioFrame>[] = [];
  #writer: WritableStreamDefaultWriter<RTCEncodedAudioFrame> | undefined;

  attachSender(transformer: RTCRtpScriptTransformer): void {
    this.#writer = transformer.writable.getWriter();
    void this.#readFrames(transformer, (frame) => this.sender.addFrame(frame));
  }

  /** Passes each received payload to `handleDatagram`. Nothing is written on, so no decoder sees it. */
  attachReceiver(transformer: RTCRtpScriptTransformer, handleDatagram: (datagram: Uint8Array) => void): void {
    void this.#readFrames(transformer, (frame) => handleDatagram(new Uint8Array(frame.data)));
  }

  close(): void {
    for (const reader of this.#readers) reader.cancel().catch(() => {});
  }

  async #readFrames(transformer: RTCRtpScriptTransformer, handleFrame: (frame: RTCEncodedAudioFrame) => void) {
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
