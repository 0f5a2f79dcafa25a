import assert from "node:assert/strict";
import { readFileSync, statSync } from "node:fs";
import { test } from "node:test";

/** A phone at 400 kbit/s takes 2 s for every 100 KB before its first sound. */
const MAX_MODULE_SIZE = 400_000;

test("the compressed WebAssembly module is within its budget", () => {
  const { size } = statSync("dist/classroom.wasm.br");
  assert.ok(size <= MAX_MODULE_SIZE, `the module has ${size} bytes, expected at most ${MAX_MODULE_SIZE}`);
});

test("a student's scripts call no function that is newer than Chrome 87", () => {
  for (const name of ["page.js", "course.js", "replay.js", "classroom.js", "index.html"])
    assert.doesNotMatch(
      readFileSync(`dist/${name}`, "utf8"),
      /\.(at|findLast|findLastIndex|hasOwn|toSorted|toReversed)\(|\bstructuredClone\(/,
      name,
    );
});

test("only the staff's script has the teacher's and moderators' controls", () => {
  for (const elementId of ["turn-cover", "people-list"]) {
    const hasControl = (name: string) => readFileSync(`dist/${name}`, "utf8").includes(elementId);
    assert.deepEqual([hasControl("page.js"), hasControl("staff.js")], [false, true], elementId);
  }
});
