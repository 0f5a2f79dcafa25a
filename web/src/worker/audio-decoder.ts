/** Decodes each slot's Opus frames and passes the samples to the AudioWorklet. */

import { type DecodedAudio, type PlayerInput, SAMPLE_RATE } from "../shared/audio";
import { FRAME_DURATION_MS } from "../shared/generated";
import type { DueAudio } from "../shared/messages";

/** A change of the rate within a frame moves the next one by less. */
const MIN_GAP_MS = 8;

/** Receives one result for each packet, in order: its samples, or undefined if it is invalid. */
type SampleHandler = (samples: Float32Array<ArrayBuffer> | undefined) => void;

interface Decoder {
  /** Returns false if the decoder has failed and must be replaced. */
  decode(packet: Uint8Array): boolean;
  close(): void;
}

function createNativeDecoder(handleSamples: SampleHandler): Decoder {
  const decoder = new AudioDecoder({
    output(data) {
      const samples = new Float32Array(data.numberOfFrames);
      data.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      data.close();
      handleSamples(samples);
    },
    // An invalid packet closes the decoder, which the next call of decode reports.
    error() {},
  });
  decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 });
  let timestamp = 0;
  return {
    decode(packet) {
      if (decoder.state !== "configured") return false;
      decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data: packet }));
      timestamp += FRAME_DURATION_MS * 1000;
      return true;
    },
    close() {
      if (decoder.state !== "closed") decoder.close();
    },
  };
}

/** Returns a factory of decoders: the browser's, or else libopus from `opusUrl`. */
export async function loadDecoderFactory(opusUrl: string): Promise<(handleSamples: SampleHandler) => Decoder> {
  const config = { codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 };
  if ("AudioDecoder" in globalThis && (await AudioDecoder.isConfigSupported(config)).supported) {
    return createNativeDecoder;
  }
  const { OpusDecoder }: typeof import("./opus") = await import(opusUrl);
  return (handleSamples) => {
    const decoder = new OpusDecoder({ channels: 1 });
    return {
      decode(packet) {
        decoder.ready
          .then(() => decoder.decodeFrame(packet))
          .then(({ errors, channelData }) => (errors.length === 0 ? channelData[0]?.slice() : undefined))
          .then(handleSamples, () => handleSamples(undefined));
        return true;
      },
      close: () => void decoder.ready.then(() => decoder.free()),
    };
  };
}

interface Stream {
  grant: number;
  incarnation: number;
  decoder: Decoder;
  /** The frames inside the decoder. Its timestamps cannot identify them, because Chromium renumbers them. */
  pending: (Omit<DecodedAudio, "samples"> | undefined)[];
  /** The latest time at which the last frame ends on playout's schedule. */
  endMs: number;
}

/** One decoder for each slot. */
export class AudioDecoders {
  readonly #streams = new Map<number, Stream>();
  readonly #createDecoder: (handleSamples: SampleHandler) => Decoder;
  readonly #playerPort: MessagePort;

  constructor(createDecoder: (handleSamples: SampleHandler) => Decoder, playerPort: MessagePort) {
    this.#createDecoder = createDecoder;
    this.#playerPort = playerPort;
  }

  /**
   * `timerLatenessMs` is how long the worker has missed its timer, which is jitter and no gap. A frame that is not audible is
   * still decoded, because the next ones are predicted from it.
   */
  playFrame(frame: DueAudio, timerLatenessMs: number, isAudible = true): void {
    let stream = this.#streams.get(frame.slot);
    // An empty frame stands for the rest of a longer packet. It would be a fatal error to Chromium's decoder.
    if (frame.payload.length === 0) {
      if (stream) stream.endMs = performance.now() + FRAME_DURATION_MS / frame.rate;
      return;
    }
    if (
      stream?.grant !== frame.grant ||
      stream.incarnation !== frame.incarnation ||
      !stream.decoder.decode(frame.payload)
    ) {
      stream?.decoder.close();
      stream = this.#openStream(frame);
      stream.decoder.decode(frame.payload);
    }
    const nowMs = performance.now();
    const gapMs = nowMs - timerLatenessMs - stream.endMs;
    stream.pending.push(
      isAudible ? { slot: frame.slot, rate: frame.rate, gapMs: gapMs > MIN_GAP_MS ? gapMs : 0 } : undefined,
    );
    stream.endMs = nowMs + FRAME_DURATION_MS / frame.rate;
  }

  /** Drops the frames of `mutedSlots` that wait in a decoder or in the player. */
  discardFrames(mutedSlots: number[]): void {
    for (const slot of mutedSlots) {
      const stream = this.#streams.get(slot);
      stream?.pending.splice(0);
      stream?.decoder.close();
      this.#streams.delete(slot);
    }
    this.#playerPort.postMessage({ mutedSlots } satisfies PlayerInput);
  }

  #openStream({ slot, grant, incarnation }: DueAudio): Stream {
    const pending: Stream["pending"] = [];
    const decoder = this.#createDecoder((samples) => {
      const frame = pending.shift();
      if (frame && samples)
        this.#playerPort.postMessage({ ...frame, samples } satisfies DecodedAudio, [samples.buffer]);
    });
    const stream = { grant, incarnation, decoder, pending, endMs: Infinity };
    this.#streams.set(slot, stream);
    return stream;
  }
}
