/** Writes a module in the form that src/worker/unpack.ts describes and reads. */

import { ByteReader, ByteWriter } from "../src/worker/bytes";
import {
  CODE_SECTION,
  copyLocals,
  DATA_SECTION,
  FunctionState,
  MAX_MODULE_SIZE,
  OP_BR,
  OP_BR_TABLE,
  OP_I32_CONST,
  OP_I64_CONST,
  OP_JUMP_TARGET,
  OP_LOCAL_SET,
  OP_RETURN_ADDRESS,
  transposeBytes,
} from "../src/worker/unpack";
import type { GoModule, Segment } from "./module";

/** A longer run of zeros ends a data segment. Brotli encodes a shorter one in fewer bytes than a segment's header. */
const MAX_ZERO_COUNT = 4096;
/** These bytes follow the target of a jump: they store it in Go's program counter, and branch to the function's loop. */
const JUMP_SUFFIX = [OP_LOCAL_SET, 0, OP_BR];

/** Returns the constant at the reader's offset and the offset after it. A negative constant or one above 31 bits is NaN. */
function peekConstant({ bytes, offset }: ByteReader): { value: number; end: number } {
  for (let value = 0, end = offset + 1; ; end++) {
    const byte = bytes[end - 1] as number;
    value += (byte & 0x7f) * 128 ** (end - 1 - offset);
    if (byte < 0x80) return { value: byte < 0x40 && value < 2 ** 31 ? value : NaN, end };
  }
}

function packFunction(
  state: FunctionState,
  input: ByteReader,
  tables: ByteWriter,
  jumps: ByteWriter,
  output: ByteWriter,
): void {
  let labels: number[] = [];
  copyLocals(input, output);
  while (state.depth >= 0) {
    const opcode = input.readByte();
    const { value, end } =
      opcode === OP_I64_CONST || opcode === OP_I32_CONST ? peekConstant(input) : { value: NaN, end: 0 };
    if (opcode === OP_I64_CONST && value >> 16 === state.entryAddress >> 16) {
      output.writeByte(OP_RETURN_ADDRESS);
      output.writeInt(value - state.entryAddress - state.predictCounter());
      state.lastCounter = value - state.entryAddress;
      input.offset = end;
    } else if (
      opcode === OP_I32_CONST &&
      value < labels.length &&
      JUMP_SUFFIX.every((byte, index) => input.bytes[end + index] === byte)
    ) {
      const label = labels[value] as number;
      output.writeByte(OP_JUMP_TARGET);
      jumps.writeInt(label - state.getNextLabel());
      output.writeUint(value - (state.firstCounters[label] as number));
      input.offset = end;
    } else if (opcode === OP_BR_TABLE) {
      labels = Array.from({ length: input.readUint() + 1 }, () => input.readUint());
      output.writeByte(OP_BR_TABLE);
      packTable(state, labels, tables);
    } else state.copyInstruction(opcode, input, output);
  }
}

function packTable(state: FunctionState, labels: number[], tables: ByteWriter): void {
  state.tableDepth = state.depth;
  state.firstCounters = [0];
  for (let counter = 0, label = 0; counter < labels.length; label++) {
    if (labels[counter] !== label)
      throw new Error(`entry ${counter} of a br_table is ${labels[counter]}, expected ${label}`);
    while (labels[counter] === label) counter++;
    tables.writeUint(counter - (state.firstCounters[label] as number));
    state.firstCounters.push(counter);
  }
  tables.writeUint(0);
}

function packCode({ functions }: GoModule, output: ByteWriter): void {
  const createWriter = () => new ByteWriter(MAX_MODULE_SIZE);
  const [tables, jumps, code] = [createWriter(), createWriter(), createWriter()];
  code.writeUint(functions.length);
  for (const [index, body] of functions.entries())
    packFunction(new FunctionState(index), new ByteReader(body), tables, jumps, code);
  output.writeSizedBytes(tables.getBytes());
  output.writeSizedBytes(jumps.getBytes());
  output.writeBytes(code.getBytes());
}

function listSegments({ memory, arrays }: GoModule): Segment[] {
  const segments: Segment[] = [];
  for (let address = 0; address < memory.length; address++) {
    if (memory[address] === 0) continue;
    const array = arrays.find(({ start, end }) => start <= address && address < end);
    const last = segments.at(-1);
    if (array !== undefined) {
      segments.push(array);
      address = array.end - 1;
    } else if (last?.recordSize === 1 && address - last.end <= MAX_ZERO_COUNT) last.end = address + 1;
    else segments.push({ start: address, end: address + 1, recordSize: 1 });
  }
  return segments;
}

function packData(module: GoModule, output: ByteWriter): void {
  const segments = listSegments(module);
  output.writeUint(segments.length);
  for (const { start, end, recordSize } of segments) {
    output.writeUint(start);
    output.writeSizedBytes(transposeBytes(module.memory.subarray(start, end), recordSize));
    output.writeUint((end - start) / recordSize);
  }
}

export function packModule(module: GoModule): Uint8Array {
  const output = new ByteWriter(MAX_MODULE_SIZE);
  output.writeBytes(module.header);
  for (const [id, content] of module.sections) {
    const section = new ByteWriter(MAX_MODULE_SIZE);
    if (id === CODE_SECTION) packCode(module, section);
    else if (id === DATA_SECTION) packData(module, section);
    else section.writeBytes(content);
    output.writeByte(id);
    output.writeSizedBytes(section.getBytes());
  }
  return output.getBytes();
}
