/** Wraps Opus packets in the WebM byte stream that a SourceBuffer takes. Times are in milliseconds, WebM's default. */

/** The track's duration in seconds, which only has to exceed every position. */
export const MAX_POSITION = 1e6;

function encodeUint32(value: number): number[] {
  return [value >>> 24, (value >>> 16) & 255, (value >>> 8) & 255, value & 255];
}

function encodeFloat(value: number): number[] {
  const view = new DataView(new ArrayBuffer(8));
  view.setFloat64(0, value);
  return [...new Uint8Array(view.buffer)];
}

function encodeText(text: string): number[] {
  return [...new TextEncoder().encode(text)];
}

/** Encodes an EBML element, whose size always takes four bytes. */
function encodeElement(id: number, ...children: number[][]): number[] {
  const [idBytes, content] = [encodeUint32(id), ([] as number[]).concat(...children)];
  return idBytes.slice(idBytes.findIndex(Boolean)).concat(encodeUint32(0x10000000 + content.length), content);
}

/** Returns the initialization segment of one mono track at 48 kHz. */
export function encodeHeader(): Uint8Array<ArrayBuffer> {
  const opusHead = [...encodeText("OpusHead"), 1, 1, 0, 0, 0x80, 0xbb, 0, 0, 0, 0, 0];
  const trackEntry = encodeElement(
    0xae,
    encodeElement(0xd7, [1]), // TrackNumber
    encodeElement(0x73c5, [1]), // TrackUID
    encodeElement(0x83, [2]), // TrackType
    encodeElement(0x86, encodeText("A_OPUS")), // CodecID
    encodeElement(0x63a2, opusHead), // CodecPrivate
    encodeElement(0xe1, encodeElement(0xb5, encodeFloat(48000)), encodeElement(0x9f, [1])), // Audio
  );
  const timestampScale = encodeElement(0x2ad7b1, encodeUint32(1e6));
  return Uint8Array.from([
    ...encodeElement(0x1a45dfa3, encodeElement(0x4282, encodeText("webm"))), // EBML, DocType
    ...[0x18, 0x53, 0x80, 0x67, 0x01, ...Array(7).fill(0xff)], // Segment, of unknown size
    ...encodeElement(0x1549a966, timestampScale, encodeElement(0x4489, encodeFloat(MAX_POSITION * 1000))), // Info
    ...encodeElement(0x1654ae6b, trackEntry), // Tracks
  ]);
}

export interface Packet {
  timeMs: number;
  payload: Uint8Array;
}

/** Returns a Cluster with a SimpleBlock for each of `packets`, which span less than 32 s. */
export function encodeCluster(packets: Packet[]): Uint8Array<ArrayBuffer> {
  const startMs = packets[0]?.timeMs ?? 0;
  const blocks = packets.map(({ timeMs, payload }) =>
    encodeElement(0xa3, [0x81, ...encodeUint32(timeMs - startMs).slice(2), 0x80, ...payload]),
  );
  return Uint8Array.from(encodeElement(0x1f43b675, encodeElement(0xe7, encodeUint32(startMs)), ...blocks));
}
