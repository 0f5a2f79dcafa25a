/** Decodes the files of a recording (internal/gateway/replay). internal/recording/segment.go encodes their frames. */

import type { BoardChange, DueVideo } from "../shared/messages";
import type { ClassEvent } from "../shared/types";

const VERSION = 1;
const NEW_STREAM_FLAG = 1;
const SCREEN_FLAG = 4;

/** A picture or, with the layer -1, 20 ms of audio. */
export type Frame = Omit<DueVideo, "isDisplayed">;
export type RecordedEvent = ClassEvent | BoardChange;
export type StampedEvent = [stampUs: number, event: RecordedEvent];

/** The sound and the events of a span of class time. */
export interface Content {
  events: StampedEvent[];
  audio: Pick<Frame, "slot" | "captureUs" | "payload">[];
}

class Reader {
  readonly #data: Uint8Array<ArrayBuffer>;
  #offset = 0;

  constructor(file: ArrayBuffer) {
    this.#data = new Uint8Array(file);
  }

  readUint(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.#data[this.#offset++];
      if (byte === undefined) throw new RangeError(`the file ends within an integer, at ${this.#data.length} bytes`);
      value += (byte % 128) * scale;
      if (byte < 128) return value;
    }
  }

  readBytes(): Uint8Array<ArrayBuffer> {
    const size = this.readUint();
    this.#offset += size;
    if (!(this.#offset <= this.#data.length)) throw new RangeError(`the file ends within a field of ${size} bytes`);
    return this.#data.subarray(this.#offset - size, this.#offset);
  }
}

function readFrames(reader: Reader): Frame[] {
  const version = reader.readUint();
  if (version !== VERSION) throw new RangeError(`frames have version ${version}, expected ${VERSION}`);
  const frames: Frame[] = [];
  let stream = { slot: 0, layer: -1, grant: 0, incarnation: 0, sequence: 0, captureUs: 0 };
  for (let count = reader.readUint(); count > 0; count--) {
    const flags = reader.readUint();
    if (flags & NEW_STREAM_FLAG) {
      const [slot, layer] = [reader.readUint(), reader.readUint() - 1];
      stream = { slot, layer, grant: reader.readUint(), incarnation: reader.readUint(), sequence: 0, captureUs: 0 };
    }
    stream.sequence = (stream.sequence + reader.readUint()) % 2 ** 32;
    stream.captureUs += reader.readUint();
    // Video has an event index, which a replay does not need, and then the distance to its reference.
    const [, referenceDistance] = stream.layer < 0 ? [] : [reader.readUint(), reader.readUint()];
    const isScreen = (flags & SCREEN_FLAG) !== 0;
    frames.push({ ...stream, isScreen, isKeyframe: referenceDistance === 0, payload: reader.readBytes() });
  }
  return frames;
}

export function decodeJson<Value>(file: BufferSource): Value {
  return JSON.parse(new TextDecoder().decode(file));
}

export function decodeVideo(file: ArrayBuffer): Frame[] {
  return readFrames(new Reader(file));
}

/** Adds "screen" events from the flags of the teacher's audio. */
export function decodeMain(file: ArrayBuffer): Content {
  const reader = new Reader(file);
  const events = decodeJson<StampedEvent[]>(reader.readBytes());
  const audio = readFrames(reader);
  let isShared: boolean | undefined;
  for (const { slot, captureUs, isScreen } of audio) {
    if (slot !== 0 || isScreen === isShared) continue;
    isShared = isScreen;
    const index = events.findIndex(([stampUs]) => stampUs > captureUs);
    events.splice(index < 0 ? events.length : index, 0, [captureUs, { type: "screen", isShared }]);
  }
  return { events, audio };
}
