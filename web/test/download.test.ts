/** The timeout of a download. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { fetchBoardPdf } from "../src/lib/classes";

for (const isStalled of [false, true]) {
  test(`a download of 20 minutes ${isStalled ? "fails once it stalls" : "completes"}`, async (t) => {
    Object.defineProperty(globalThis, "location", { value: new URL("http://gateway"), configurable: true });
    t.mock.timers.enable({ apis: ["setTimeout"] });
    let source: ReadableStreamDefaultController | undefined;
    t.mock.method(globalThis, "fetch", async (_: URL, { signal }: RequestInit) => {
      signal?.addEventListener("abort", () => source?.error(signal.reason));
      return new Response(new ReadableStream({ start: (controller) => (source = controller) }));
    });
    const result = fetchBoardPdf({ gatewayUrl: "http://gateway", token: "", className: "physics" }).then(
      ({ size }) => size,
      ({ name }) => name,
    );
    await setImmediate();
    for (let minute = 0; minute < 20; minute++) {
      if (!isStalled || minute < 10) source?.enqueue(new Uint8Array(1));
      await setImmediate();
      t.mock.timers.tick(60_000);
    }
    if (!isStalled) source?.close();
    assert.equal(await result, isStalled ? "TimeoutError" : 20);
  });
}

for (const isFrozen of [false, true]) {
  test(`without answers to probes, a download ${isFrozen ? "without data fails in 40 s" : "with data goes on"}`, async (t) => {
    Object.defineProperty(globalThis, "location", { value: new URL("http://gateway"), configurable: true });
    t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    let source: ReadableStreamDefaultController | undefined;
    t.mock.method(globalThis, "fetch", async ({ pathname }: URL, { signal }: RequestInit) => {
      if (pathname === "/v1/health") await new Promise((_, reject) => signal?.addEventListener("abort", reject));
      signal?.addEventListener("abort", () => source?.error(signal.reason));
      return new Response(new ReadableStream({ start: (controller) => (source = controller) }));
    });
    let errorName: string | undefined;
    fetchBoardPdf({ gatewayUrl: "http://gateway", token: "", className: "physics" }).catch(
      ({ name }) => (errorName = name),
    );
    for (let second = 0; second < 40; second++) {
      if (!isFrozen && second % 8 === 0) source?.enqueue(new Uint8Array(1));
      await setImmediate();
      t.mock.timers.tick(1000);
    }
    assert.equal(errorName, isFrozen ? "TimeoutError" : undefined);
  });
}
