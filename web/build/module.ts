/** A WebAssembly module from Go's linker, in the parts that strip.ts and pack.ts work on. */

import { ByteReader } from "../src/worker/bytes";
import { CODE_SECTION, DATA_SECTION, HEADER_SIZE, MAX_MODULE_SIZE } from "../src/worker/unpack";

/** A range of the memory. `recordSize` is 1 unless it is an array of records. */
export interface Segment {
  start: number;
  end: number;
  recordSize: number;
}

export interface GoModule {
  header: Uint8Array;
  /** By ID and in the file's order, without custom sections. `functions` and `memory` supersede the code and the data. */
  sections: Map<number, Uint8Array>;
  /** The bodies of the functions, without imported ones. */
  functions: Uint8Array[];
  /** The initial content of the linear memory. */
  memory: Buffer;
  /** The known arrays in `memory`. */
  arrays: Segment[];
}

export function parseModule(bytes: Uint8Array): GoModule {
  const input = new ByteReader(bytes);
  const header = input.readBytes(HEADER_SIZE);
  const sections = new Map<number, Uint8Array>();
  while (input.offset < bytes.length) sections.set(input.readByte(), input.readBytes());
  sections.delete(0);
  const code = new ByteReader(sections.get(CODE_SECTION) as Uint8Array);
  const functions = Array.from({ length: code.readUint() }, () => code.readBytes());
  const data = new ByteReader(sections.get(DATA_SECTION) as Uint8Array);
  const memory = Buffer.alloc(MAX_MODULE_SIZE);
  for (let segmentCount = data.readUint(); segmentCount > 0; segmentCount--) {
    // The memory's index and `i32.const` precede the address, and `end` follows it.
    const [, address, , content] = [data.readBytes(2), data.readUint(), data.readByte(), data.readBytes()];
    memory.set(content, address);
  }
  return { header, sections, functions, memory, arrays: [] };
}
