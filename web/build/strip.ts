/**
 * Removes from a Go module what only its diagnostics use, which `go build` has no flag for: the names, files, lines and
 * inlining trees of its functions.
 *
 * The browser's stack trace gives the indexes of the functions, which are the same as in the unstripped module.
 */

import { ByteReader, ByteWriter } from "../src/worker/bytes";
import type { GoModule } from "./module";
import { stripTypes } from "./strip-types";

/** The release whose runtime/symtab.go and runtime/runtime2.go the offsets below follow. */
export const STRIPPED_GO_RELEASE = "go1.26";

/** The first bytes of runtime.pcHeader, and the offsets of fields in it, in runtime.moduledata and in runtime._func. */
const HEADER_MAGIC = Uint8Array.of(0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8);
const HEADER = { functionCount: 8, names: 32, pcTables: 56, functionTable: 64 };
const MODULE_DATA = { buckets: 152, types: 296, funcData: 320, end: 328, typeLinks: 360, typeLinkCount: 368 };
const FUNC = { name: 4, args: 8, pcToSp: 16, pcDataCount: 28, id: 40, funcDataCount: 43, size: 44 };
const FUNCTION_TABLE_ENTRY_SIZE = 8;
/** The size of runtime.findfuncbucket. */
const BUCKET_SIZE = 20;

/** Stack growth, the garbage collector and `defer` need these entries of a function (internal/abi/symtab.go). */
const PCDATA_STACK_MAP_INDEX = 1;
const KEPT_FUNCDATA_INDEXES = [0, 1, 2, 4];
const PCDATA_COUNT = 2;
const FUNCDATA_COUNT = 5;
const NO_FUNCDATA = 0xffffffff;
const RECORD_SIZE = FUNC.size + 4 * (PCDATA_COUNT + FUNCDATA_COUNT);

/** The scheduler recognizes its own goroutines by this prefix of their function's name. */
const RUNTIME_PREFIX = "runtime.";

/** Rewrites a region of variable-size entries so that it holds only those that `keepEntry` is called for. */
class Compactor {
  readonly #region: Uint8Array;
  readonly #findEnd: (offset: number) => number;
  readonly #output: ByteWriter;
  readonly #newOffsets = new Map<number, number>();

  constructor(region: Uint8Array, firstOffset: number, findEnd: (offset: number) => number) {
    this.#region = region;
    this.#findEnd = findEnd;
    this.#output = new ByteWriter(region.length);
    this.#output.size = firstOffset;
  }

  /** Returns the new offset of the entry at `offset`. */
  keepEntry(offset: number): number {
    if (!this.#newOffsets.has(offset)) {
      this.#newOffsets.set(offset, this.#output.size);
      this.#output.writeBytes(this.#region.subarray(offset, this.#findEnd(offset)));
    }
    return this.#newOffsets.get(offset) as number;
  }

  rewriteRegion(): void {
    this.#region.fill(0).set(this.#output.getBytes());
  }
}

/** A table has pairs of a value's and a program counter's delta. A value's delta of 0 ends it, except in the first pair. */
function findPcTableEnd(tables: Uint8Array, offset: number): number {
  const reader = new ByteReader(tables);
  reader.offset = offset;
  reader.readUint();
  do reader.readUint();
  while (reader.readUint() !== 0);
  return reader.offset;
}

function parseFunction(record: Buffer, names: Buffer) {
  const readWords = (offset: number, length: number) =>
    Array.from({ length }, (_, index) => record.readUInt32LE(offset + 4 * index));
  const nameOffset = record.readUInt32LE(FUNC.name);
  const pcData = readWords(FUNC.size, record.readUInt32LE(FUNC.pcDataCount));
  return {
    record,
    index: record.readUInt32LE(0),
    name: names.toString("utf8", nameOffset, names.indexOf(0, nameOffset)),
    pcData,
    funcData: readWords(FUNC.size + 4 * pcData.length, record.readUInt8(FUNC.funcDataCount)),
  };
}

function findRegions(memory: Buffer) {
  const header = memory.indexOf(HEADER_MAGIC);
  if (header < 0) throw new Error("the module has no runtime.pcHeader");
  const getAddress = (field: keyof typeof HEADER) => header + memory.readUInt32LE(header + HEADER[field]);
  const pointers = BigUint64Array.of(BigInt(header), BigInt(getAddress("names")));
  const moduleData = memory.indexOf(new Uint8Array(pointers.buffer));
  if (moduleData < 0) throw new Error("the module has no runtime.moduledata");
  const readPointer = (field: keyof typeof MODULE_DATA) => memory.readUInt32LE(moduleData + MODULE_DATA[field]);
  return {
    functionCount: memory.readUInt32LE(header + HEADER.functionCount),
    // The tables of compilation units and of files follow the names.
    names: memory.subarray(getAddress("names"), getAddress("pcTables")),
    pcTables: memory.subarray(getAddress("pcTables"), getAddress("functionTable")),
    functionTable: memory.subarray(getAddress("functionTable"), readPointer("funcData")),
    funcData: memory.subarray(readPointer("funcData"), readPointer("buckets")),
    buckets: memory.subarray(readPointer("buckets"), readPointer("end")),
    typeBase: readPointer("types"),
    typeLinks: memory.subarray(readPointer("typeLinks"), readPointer("typeLinks") + 4 * readPointer("typeLinkCount")),
  };
}

export function stripModule(module: GoModule): void {
  const { functionCount, names, pcTables, functionTable, funcData, buckets, typeBase, typeLinks } = findRegions(
    module.memory,
  );
  const functions = Array.from({ length: functionCount }, (_, index) =>
    parseFunction(functionTable.subarray(functionTable.readUInt32LE(FUNCTION_TABLE_ENTRY_SIZE * index + 4)), names),
  );
  const funcDataOffsets = [...new Set(functions.flatMap((entry) => entry.funcData)), funcData.length].sort(
    (a, b) => a - b,
  );
  const funcDataEnds = new Map(funcDataOffsets.map((offset, index) => [offset, funcDataOffsets[index + 1]]));
  const funcDataCompactor = new Compactor(funcData, 0, (offset) => funcDataEnds.get(offset) as number);
  // The offset 0 means that there is no table.
  const pcTableCompactor = new Compactor(pcTables, 1, (offset) => findPcTableEnd(pcTables, offset));
  const keepPcTable = (offset = 0) => offset && pcTableCompactor.keepEntry(offset);

  const recordsOffset = FUNCTION_TABLE_ENTRY_SIZE * (functionCount + 1);
  const records = functions.map(({ record, index, name, pcData, funcData }, tableIndex) => {
    const stripped = Buffer.alloc(RECORD_SIZE);
    functionTable.writeUInt32LE(recordsOffset + RECORD_SIZE * tableIndex, FUNCTION_TABLE_ENTRY_SIZE * tableIndex + 4);
    stripped.writeUInt32LE(index);
    stripped.writeUInt32LE(name.startsWith(RUNTIME_PREFIX) ? 1 : 0, FUNC.name);
    record.copy(stripped, FUNC.args, FUNC.args, FUNC.pcToSp);
    stripped.writeUInt32LE(keepPcTable(record.readUInt32LE(FUNC.pcToSp)), FUNC.pcToSp);
    stripped.writeUInt32LE(PCDATA_COUNT, FUNC.pcDataCount);
    record.copy(stripped, FUNC.id, FUNC.id, FUNC.funcDataCount);
    stripped.writeUInt8(FUNCDATA_COUNT, FUNC.funcDataCount);
    stripped.writeUInt32LE(keepPcTable(pcData[PCDATA_STACK_MAP_INDEX]), FUNC.size + 4 * PCDATA_STACK_MAP_INDEX);
    for (let kind = 0; kind < FUNCDATA_COUNT; kind++) {
      const offset = KEPT_FUNCDATA_INDEXES.includes(kind) ? (funcData[kind] ?? NO_FUNCDATA) : NO_FUNCDATA;
      const newOffset = offset === NO_FUNCDATA ? offset : funcDataCompactor.keepEntry(offset);
      stripped.writeUInt32LE(newOffset, FUNC.size + 4 * (PCDATA_COUNT + kind));
    }
    return stripped;
  });
  functionTable.fill(0, recordsOffset).set(Buffer.concat(records), recordsOffset);
  names.fill(0).write(RUNTIME_PREFIX, 1);
  pcTableCompactor.rewriteRegion();
  funcDataCompactor.rewriteRegion();
  if (functions.some(({ name }) => /^reflect\.(TypeOf|Value)/.test(name)))
    throw new Error("the module links package reflect, whose data strip-types.ts removes");
  stripTypes(module, typeBase, typeLinks);
  const recordsStart = functionTable.byteOffset + recordsOffset;
  module.arrays.push(
    { start: functionTable.byteOffset, end: recordsStart, recordSize: FUNCTION_TABLE_ENTRY_SIZE },
    { start: recordsStart, end: recordsStart + RECORD_SIZE * functionCount, recordSize: RECORD_SIZE },
    {
      start: buckets.byteOffset,
      end: buckets.byteOffset + buckets.length - (buckets.length % BUCKET_SIZE),
      recordSize: BUCKET_SIZE,
    },
  );
}
