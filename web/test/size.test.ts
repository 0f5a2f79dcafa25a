import assert from "node:assert/strict";
import { statSync } from "node:fs";
import { test } from "node:test";

/** A phone at 400 kbit/s takes 2 s for every 100 KB before its first sound. */
const MAX_MODULE_SIZE = 470_000;

test("the compressed WebAssembly module is within its budget", () => {
  const { size } = statSync("dist/classroom.wasm.br");
  assert.ok(size <= MAX_MODULE_SIZE, `the module has ${size} bytes, expected at most ${MAX_MODULE_SIZE}`);
});
