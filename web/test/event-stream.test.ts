/** A WHEP session's event stream on slow, silent and refused connections. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { EventStream } from "../src/lib/event-stream";

function openStream(t: TestContext, status = 200) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const sources: ReadableStreamDefaultController[] = [];
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    const body = new ReadableStream({
      start(source) {
        sources.push(source);
        signal?.addEventListener("abort", () => source.error(signal.reason));
      },
    });
    return new Response(body, { status });
  });
  const log: string[] = [];
  const stream = new EventStream("http://gateway/events", {
    handleMessage: (data) => log.push(data),
    handleInterruption: () => log.push("interrupted"),
    handleRefusal: () => log.push("refused"),
  });
  async function advanceSeconds(count: number): Promise<void> {
    for (let step = 0; step < 10 * count; step++) {
      await setImmediate();
      t.mock.timers.tick(100);
    }
  }
  return { stream, sources, log, advanceSeconds };
}

test("a message that arrives slowly interrupts nothing", async (t) => {
  const { sources, log, advanceSeconds } = openStream(t);
  for (const byte of Buffer.from(":\n\ndata: Зухра\n\n")) {
    sources[0]?.enqueue(Uint8Array.of(byte));
    await advanceSeconds(2);
  }
  assert.deepEqual(log, ["Зухра"]);
});

test("a silent stream is replaced, ever less often, until it is closed", async (t) => {
  const { stream, sources, log, advanceSeconds } = openStream(t);
  sources[0]?.enqueue(Buffer.from("data: partial"));
  await advanceSeconds(4);
  assert.equal(sources.length, 2);
  await advanceSeconds(15);
  sources[2]?.enqueue(Buffer.from("data: whole\n\n"));
  await advanceSeconds(1);
  stream.close();
  await advanceSeconds(60);
  assert.deepEqual([log, sources.length], [["interrupted", "interrupted", "whole"], 3]);
});

test("a refused stream is not opened again", async (t) => {
  const { sources, log, advanceSeconds } = openStream(t, 404);
  await advanceSeconds(20);
  assert.deepEqual([log, sources.length], [["refused"], 1]);
});
