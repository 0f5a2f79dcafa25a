import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { compileGoModule } from "../build/compile";
import { ByteReader, ByteWriter } from "../src/worker/bytes";
import { unpackModule } from "../src/worker/unpack";
import { createWasiImports } from "../src/worker/wasi";

function createRandom(seed: number): () => number {
  let state = seed;
  return () => {
    state = (Math.imul(state, 1664525) + 1013904223) | 0;
    return state;
  };
}

test("a stripped and packed Go program collects garbage, grows stacks, recovers, and reports a panic", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "classroom-module-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const bytes = unpackModule(compileGoModule("./test/stripped", join(directory, "stripped.wasm")));
  const { mock } = context.mock.method(console, "error", () => {});
  const imports = { wasi_snapshot_preview1: createWasiImports((): ArrayBuffer => exports.memory.buffer) };
  const { exports } = new WebAssembly.Instance(new WebAssembly.Module(bytes), imports) as unknown as {
    exports: { memory: WebAssembly.Memory; _start(): void };
  };
  assert.throws(exports._start, WebAssembly.RuntimeError);
  assert.deepEqual(mock.calls.flatMap((call) => call.arguments).slice(0, 2), ["ok", "panic: the final message"]);
});

test("integers of every size are read as they were written", () => {
  const getRandom = createRandom(1);
  const values = Array.from({ length: 10_000 }, (_, index) => getRandom() >> (4 + (index % 28)));
  const writer = new ByteWriter(10 * values.length);
  for (const value of values) {
    writer.writeInt(value);
    writer.writeUint(Math.abs(value));
  }
  const reader = new ByteReader(writer.getBytes());
  for (const value of values) assert.deepEqual([reader.readInt(), reader.readUint()], [value, Math.abs(value)]);
});

test("a truncated module is refused, and unpacking a damaged one terminates", () => {
  const packed = readFileSync("dist/classroom.wasm");
  const getRandom = createRandom(2);
  const getOffset = () => (getRandom() >>> 4) % packed.length;
  for (let run = 0; run < 20; run++) {
    assert.throws(() => unpackModule(packed.subarray(0, getOffset())), RangeError);
    const damaged = new Uint8Array(packed);
    damaged[getOffset()] = getRandom() >>> 24;
    try {
      unpackModule(damaged);
    } catch (error) {
      assert.ok(error instanceof RangeError, String(error));
    }
  }
});
