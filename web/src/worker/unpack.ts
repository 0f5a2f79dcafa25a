/**
 * Restores the WebAssembly module from the form in which it is downloaded, which build/pack.ts writes.
 *
 * Go's compiler turns each function into a loop around a br_table, and fills it with numbers that differ at every use:
 * return addresses, branch depths and jump targets. They defeat Brotli, although their position nearly determines them.
 * The packed form holds each as its difference from a prediction, as xz's branch filters do for machine code.
 */

import { ByteReader, ByteWriter } from "./bytes";

export const HEADER_SIZE = 8;
export const CODE_SECTION = 10;
export const DATA_SECTION = 11;
/** Bounds every buffer. Pages that are never written cost no memory. */
export const MAX_MODULE_SIZE = 16 << 20;

/** The high bits of Go's program counter number the functions from this value. */
export const FIRST_FUNCTION_NUMBER = 0x1000;

export const OP_BR = 0x0c;
export const OP_BR_TABLE = 0x0e;
export const OP_LOCAL_SET = 0x21;
export const OP_I32_CONST = 0x41;
export const OP_I64_CONST = 0x42;
/** These opcodes are unassigned in WebAssembly. They replace an i64.const and an i32.const. */
export const OP_RETURN_ADDRESS = 0xf0;
export const OP_JUMP_TARGET = 0xf1;

/** What packing and unpacking both know about the function so far. */
export class FunctionState {
  /** The number of open blocks. */
  depth = 0;
  /** `depth` at the function's br_table. */
  tableDepth = 0;
  /** For each label of the br_table, the lowest value of Go's program counter that selects it. */
  firstCounters: number[] = [];
  /** The low 16 bits of the last return address. */
  lastCounter = 0;
  /** Go's program counter at the function's entry. */
  readonly entryAddress: number;

  constructor(functionIndex: number) {
    this.entryAddress = (functionIndex + FIRST_FUNCTION_NUMBER) << 16;
  }

  /** Returns the label of the br_table that selects the code after the next `end`. */
  getNextLabel(): number {
    return this.tableDepth - this.depth;
  }

  predictCounter(): number {
    const label = this.getNextLabel() - 1;
    return Math.max(this.lastCounter, label < 0 ? 0 : (this.firstCounters[label] ?? 0));
  }

  /** Copies an instruction, and converts a branch's label between relative and absolute, which is its own inverse. */
  copyInstruction(opcode: number, input: ByteReader, output: ByteWriter): void {
    output.writeByte(opcode);
    let integerCount = 0;
    if (opcode >= 0x45 && opcode <= 0xc4) return;
    if (opcode >= 0x02 && opcode <= 0x04) {
      // block, loop and if have a type.
      this.depth++;
      integerCount = 1;
    } else if (opcode === 0x0b) this.depth--;
    else if (opcode === OP_BR || opcode === 0x0d) output.writeUint(this.depth - input.readUint());
    // call_indirect, loads and stores
    else if (opcode === 0x11 || (opcode >= 0x28 && opcode <= 0x3e)) integerCount = 2;
    // call, variables, the memory's size and integer constants
    else if (opcode === 0x10 || (opcode >= 0x20 && opcode <= OP_I64_CONST)) integerCount = 1;
    else if (opcode === 0x43 || opcode === 0x44) output.writeBytes(input.readBytes(opcode === 0x43 ? 4 : 8));
    // Saturating conversions, memory.copy and memory.fill
    else if (opcode === 0xfc) integerCount = { 10: 3, 11: 2 }[input.bytes[input.offset] as number] ?? 1;
    // The rest are unreachable, nop, else, return, drop and select.
    else if (opcode > 0x05 && opcode !== 0x0f && opcode !== 0x1a && opcode !== 0x1b)
      throw new RangeError(`the opcode 0x${opcode.toString(16)} is not supported`);
    for (; integerCount > 0; integerCount--) output.copyInteger(input);
  }
}

/** Exchanges the rows and columns of a matrix of bytes. A table of records compresses better by column. */
export function transposeBytes(bytes: Uint8Array, rowSize: number): Uint8Array {
  const rowCount = bytes.length / rowSize;
  if (rowSize === 1 || rowCount === 1) return bytes;
  const result = new Uint8Array(bytes.length);
  for (let row = 0, offset = 0; row < rowCount; row++)
    for (let column = 0; column < rowSize; column++) result[column * rowCount + row] = bytes[offset++] as number;
  return result;
}

/** The labels of a br_table count up from 0, so the packed form has only the number of repetitions of each. */
function unpackTable(state: FunctionState, tables: ByteReader, output: ByteWriter): void {
  const firstCounters = [0];
  for (let count = tables.readUint(); count > 0; count = tables.readUint())
    firstCounters.push((firstCounters[firstCounters.length - 1] as number) + count);
  const entryCount = firstCounters[firstCounters.length - 1] as number;
  output.writeByte(OP_BR_TABLE);
  output.writeUint(entryCount - 1);
  for (let counter = 0, label = 0; counter < entryCount; counter++) {
    if (counter === firstCounters[label + 1]) label++;
    output.writeUint(label);
  }
  state.firstCounters = firstCounters;
  state.tableDepth = state.depth;
}

function unpackCode(input: ByteReader, output: ByteWriter): void {
  const [tables, jumps] = [new ByteReader(input.readBytes()), new ByteReader(input.readBytes())];
  const body = new ByteWriter(MAX_MODULE_SIZE);
  const functionCount = input.readUint();
  output.writeUint(functionCount);
  for (let index = 0; index < functionCount; index++) {
    body.size = 0;
    unpackFunction(new FunctionState(index), input, tables, jumps, body);
    output.writeSizedBytes(body.getBytes());
  }
}

export function copyLocals(input: ByteReader, output: ByteWriter): void {
  const groupCount = input.readUint();
  output.writeUint(groupCount);
  for (let index = 0; index < 2 * groupCount; index++) output.copyInteger(input);
}

function unpackFunction(
  state: FunctionState,
  input: ByteReader,
  tables: ByteReader,
  jumps: ByteReader,
  output: ByteWriter,
): void {
  copyLocals(input, output);
  while (state.depth >= 0) {
    const opcode = input.readByte();
    if (opcode === OP_RETURN_ADDRESS) {
      state.lastCounter = state.predictCounter() + input.readInt();
      output.writeByte(OP_I64_CONST);
      output.writeInt(state.entryAddress + state.lastCounter);
    } else if (opcode === OP_JUMP_TARGET) {
      output.writeByte(OP_I32_CONST);
      output.writeInt((state.firstCounters[state.getNextLabel() + jumps.readInt()] as number) + input.readUint());
    } else if (opcode === OP_BR_TABLE) unpackTable(state, tables, output);
    else state.copyInstruction(opcode, input, output);
  }
}

function unpackData(input: ByteReader, output: ByteWriter): void {
  const segmentCount = input.readUint();
  output.writeUint(segmentCount);
  for (let index = 0; index < segmentCount; index++) {
    output.writeBytes(Uint8Array.of(0, OP_I32_CONST));
    output.writeInt(input.readUint());
    output.writeByte(0x0b);
    output.writeSizedBytes(transposeBytes(input.readBytes(), input.readUint()));
  }
}

export function unpackModule(packed: Uint8Array): Uint8Array<ArrayBuffer> {
  const input = new ByteReader(packed);
  const [output, section] = [new ByteWriter(MAX_MODULE_SIZE), new ByteWriter(MAX_MODULE_SIZE)];
  output.writeBytes(input.readBytes(HEADER_SIZE));
  while (input.offset < packed.length) {
    const [id, content] = [input.readByte(), input.readBytes()];
    section.size = 0;
    if (id === CODE_SECTION) unpackCode(new ByteReader(content), section);
    else if (id === DATA_SECTION) unpackData(new ByteReader(content), section);
    else section.writeBytes(content);
    output.writeByte(id);
    output.writeSizedBytes(section.getBytes());
  }
  return output.getBytes();
}
