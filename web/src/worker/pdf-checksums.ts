/** Verifies the checksums of a PDF's compressed fonts, images and page contents, which PDF.js ignores. */

/** Bounds the time that a file with an extreme compression ratio takes. The streams beyond it are not verified. */
const MAX_OUTPUT_SIZE = 2 ** 30;
/** Bounds the output of one step of the decompression. */
const INPUT_CHUNK_SIZE = 2 ** 14;
/** The bytes before a stream in which its filter is looked for. */
const DICTIONARY_SIZE = 1024;
const WHITESPACE = [0x00, 0x0a, 0x0d, 0x20];
const STREAM_START = /\/Filter\s*\[?\s*\/FlateDecode(?:(?!stream)[\s\S])*>>\s*stream$/;

const decoder = new TextDecoder("latin1");

/** Returns the index of `text` in `bytes` from `start` on, or -1. */
function findText(bytes: Uint8Array, text: string, start: number): number {
  const codes = new TextEncoder().encode(text);
  const findCandidate = (from: number) => bytes.indexOf(codes[0] as number, from);
  for (let index = findCandidate(start); index >= 0; index = findCandidate(index + 1))
    if (codes.every((code, offset) => bytes[index + offset] === code)) return index;
  return -1;
}

/** Yields the data of each stream whose first filter is FlateDecode, with the whitespace that follows it. */
function* findZlibStreams(bytes: Uint8Array<ArrayBuffer>): Generator<Uint8Array<ArrayBuffer>> {
  for (let index = findText(bytes, "stream", 0); index >= 0; index = findText(bytes, "stream", index)) {
    index += "stream".length;
    if (!STREAM_START.test(decoder.decode(bytes.subarray(Math.max(index - DICTIONARY_SIZE, 0), index)))) continue;
    while (WHITESPACE.includes(bytes[index] ?? -1)) index++;
    const end = findText(bytes, "endstream", index);
    if (end < 0) return;
    if (end > index) yield bytes.subarray(index, end);
    index = end;
  }
}

/** Reports whether a stream of the PDF `file` fails to decompress. `decryptors` return the zlib streams of an encrypted file. */
export async function hasDamagedStream(
  file: Blob,
  decryptors: Iterable<() => Uint8Array<ArrayBuffer>>,
): Promise<boolean> {
  const bytes = new Uint8Array(await file.arrayBuffer());
  let outputSize = 0;

  async function canDecompress(data: Uint8Array<ArrayBuffer>): Promise<boolean> {
    const input = new ReadableStream<BufferSource>({
      start(controller) {
        for (let start = 0; start < data.length; start += INPUT_CHUNK_SIZE)
          controller.enqueue(data.subarray(start, start + INPUT_CHUNK_SIZE));
        controller.close();
      },
    });
    const reader = input.pipeThrough(new DecompressionStream("deflate")).getReader();
    try {
      for (let chunk = await reader.read(); !chunk.done && outputSize < MAX_OUTPUT_SIZE; chunk = await reader.read())
        outputSize += chunk.value.length;
      return true;
    } catch {
      return false;
    }
  }

  /** The decompressor refuses any byte after the checksum, whose own last bytes can look like whitespace. */
  async function isIntact(data: Uint8Array<ArrayBuffer>): Promise<boolean> {
    const minLength = data.findLastIndex((byte) => !WHITESPACE.includes(byte)) + 1;
    for (let length = minLength; length <= Math.min(minLength + 4, data.length); length++)
      if (await canDecompress(data.subarray(0, length))) return true;
    return false;
  }

  for (const decryptStream of decryptors) {
    const data = decryptStream();
    if (data.length > 0 && !(await isIntact(data))) return true;
  }
  if (findText(bytes, "/Encrypt", 0) >= 0) return false;
  for (const data of findZlibStreams(bytes)) if (!(await isIntact(data))) return true;
  return false;
}
