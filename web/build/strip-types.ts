/**
 * Removes from a Go module what only package reflect reads: the names of types and fields, most fields, the parameters of
 * functions, and every type that is then unreachable. The offsets follow internal/abi/type.go.
 */

import { ByteReader } from "../src/worker/bytes";
import { OP_I32_CONST, OP_I64_CONST } from "../src/worker/unpack";
import type { GoModule } from "./module";

const TYPE = { flags: 20, kind: 23, equal: 24, name: 40, size: 48 };
const FLAG = { uncommon: 1, extraStar: 2, regularMemory: 8, maskOnDemand: 16 };
const KIND = { array: 17, channel: 18, func: 19, interface: 20, map: 21, pointer: 22, slice: 23, struct: 25 };
/** By kind, the size of the fields after abi.Type, and the number of pointers to types with which they begin. */
const EXTENSIONS: Record<number, [size: number, typeCount: number]> = {
  [KIND.array]: [24, 2],
  [KIND.channel]: [16, 1],
  [KIND.func]: [8, 0],
  [KIND.interface]: [32, 0],
  [KIND.map]: [64, 3],
  [KIND.pointer]: [8, 1],
  [KIND.slice]: [8, 1],
  [KIND.struct]: [32, 0],
};
/** The offset of the slice of an interface's methods or a struct's fields. */
const MEMBERS_OFFSET = 56;
const UNCOMMON = { methodCount: 4, methods: 8, size: 16 };
const METHOD = { type: 4, size: 16 };
const FIELD = { type: 8, size: 24 };
/** The linker writes this offset for the type of a method that no interface can call. */
const UNREACHABLE = 0xffffffff;

/** By address, the end of each type and name. */
type Extents = Map<number, number>;

function listAddresses(start: number, count: number, stride: number): number[] {
  return Array.from({ length: count }, (_, index) => start + stride * index);
}

/** Clears the unused references of `types` and of all types that they lead to. `base` is the origin of 32-bit offsets. */
function pruneTypes(memory: Buffer, base: number, types: Set<number>): Extents {
  const extents: Extents = new Map();
  const readWord = (address: number) => memory.readUInt32LE(address);
  /** Records an abi.Name without its tag, and returns its text. */
  const addName = (address: number) => {
    const reader = new ByteReader(memory);
    reader.offset = address + 1;
    const text = reader.readBytes().toString();
    extents.set(address, reader.offset);
    return text;
  };
  const addTypeAtOffset = (offset: number) => offset !== 0 && offset !== UNREACHABLE && types.add(base + offset);
  for (const type of types) {
    const [flags, kind] = [memory.readUInt8(type + TYPE.flags), memory.readUInt8(type + TYPE.kind)];
    const [extensionSize, typeCount] = EXTENSIONS[kind] ?? [0, 0];
    const uncommon = type + TYPE.size + extensionSize;
    let end = uncommon + (flags & FLAG.uncommon ? UNCOMMON.size : 0);
    const takeArray = (count: number, stride: number, start = end) => {
      if (count > 0 && start !== end)
        throw new Error(`an array of the type at ${type} is at ${start}, expected ${end}`);
      end += count * stride;
      return listAddresses(start, count, stride);
    };
    const takeMembers = (stride: number) =>
      takeArray(readWord(type + MEMBERS_OFFSET + 8), stride, readWord(type + MEMBERS_OFFSET));

    addName(base + readWord(type + TYPE.name));
    addTypeAtOffset(readWord(type + TYPE.name + 4));
    memory.fill(0, type + TYPE.name, type + TYPE.size).writeUInt8(flags & ~FLAG.extraStar, type + TYPE.flags);
    for (const pointer of listAddresses(type + TYPE.size, typeCount, 8)) types.add(readWord(pointer));
    if (kind === KIND.func) {
      const parameterCount =
        memory.readUInt16LE(type + TYPE.size) + (memory.readUInt16LE(type + TYPE.size + 2) & 0x7fff);
      for (const parameter of takeArray(parameterCount, 8)) {
        types.add(readWord(parameter));
        memory.writeUInt32LE(0, parameter);
      }
    } else if (kind === KIND.interface) {
      for (const method of takeMembers(8)) addTypeAtOffset(readWord(method + METHOD.type));
    } else if (kind === KIND.struct) {
      // runtime.typehash and runtime.buildGCMask walk the fields of these structs. The former skips blank ones.
      const keepsFields = flags & FLAG.maskOnDemand || (readWord(type + TYPE.equal) && !(flags & FLAG.regularMemory));
      for (const field of takeMembers(FIELD.size)) {
        types.add(readWord(field + FIELD.type));
        if (addName(readWord(field)) !== "_") memory.writeUInt32LE(0, field);
        if (!keepsFields) memory.fill(0, field, field + FIELD.size);
      }
      if (!keepsFields) memory.fill(0, type + MEMBERS_OFFSET, uncommon);
    }
    if (flags & FLAG.uncommon) {
      const methodCount = memory.readUInt16LE(uncommon + UNCOMMON.methodCount);
      for (const method of takeArray(methodCount, METHOD.size, uncommon + readWord(uncommon + UNCOMMON.methods))) {
        addName(base + readWord(method));
        if (!addTypeAtOffset(readWord(method + METHOD.type))) memory.writeUInt32LE(0, method);
      }
    }
    extents.set(type, end);
  }
  return extents;
}

/** Clears the extents that nothing refers to. Like a conservative garbage collector, it takes every number for a reference. */
function clearUnreachableExtents({ memory, functions }: GoModule, base: number, extents: Extents): void {
  const owners = new Uint32Array(memory.length);
  for (const [start, end] of extents) owners.fill(start, start, end);
  const reachable = new Set([0]);
  const markWord = (address: number) => {
    const value = memory.readUInt32LE(address);
    if (value === 0) return;
    if (address % 8 === 0 && memory.readUInt32LE(address + 4) === 0) reachable.add(owners[value] ?? 0);
    if (extents.has(base + value)) reachable.add(base + value);
  };
  for (const body of functions) {
    const reader = new ByteReader(body);
    for (const [offset, opcode] of body.entries()) {
      if (opcode !== OP_I32_CONST && opcode !== OP_I64_CONST) continue;
      reader.offset = offset + 1;
      reachable.add(owners[reader.readUint()] ?? 0);
    }
  }
  for (let address = 0; address < memory.length; address += 4) if (owners[address] === 0) markWord(address);
  for (const start of reachable)
    for (let address = start; address + 4 <= (extents.get(start) ?? 0); address += 4) markWord(address);
  for (const [start, end] of extents) if (!reachable.has(start)) memory.fill(0, start, end);
}

/** `typeLinks` holds the offsets from `base` of the types that the linker lists. */
export function stripTypes(module: GoModule, base: number, typeLinks: Buffer): void {
  const types = listAddresses(0, typeLinks.length / 4, 4).map((offset) => base + typeLinks.readUInt32LE(offset));
  clearUnreachableExtents(module, base, pruneTypes(module.memory, base, new Set(types)));
}
