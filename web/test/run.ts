/** Runs the test files that the arguments name, or all of them, several at a time. */

import { readdirSync, statSync } from "node:fs";
import { availableParallelism } from "node:os";
import { run } from "node:test";
import { spec } from "node:test/reporters";
import { isRealtime } from "./support/realtime";

/** A test's cluster and browsers use about this many CPUs at their peak. A test in real time gets as many again in reserve. */
const CPUS_PER_FILE = isRealtime ? 6 : 3;

const names = process.argv.length > 2 ? process.argv.slice(2) : readdirSync("test");
// `node --test` sorts the files by name. The largest files tend to run longest, so starting them first shortens the whole run.
const files = names
  .filter((name) => name.endsWith(".test.ts"))
  .map((name) => `test/${name}`)
  .sort((a, b) => statSync(b).size - statSync(a).size);

run({ files, concurrency: Math.max(Math.floor(availableParallelism() / CPUS_PER_FILE), 1) })
  .on("test:fail", () => {
    process.exitCode = 1;
  })
  .compose(new spec())
  .pipe(process.stdout);
