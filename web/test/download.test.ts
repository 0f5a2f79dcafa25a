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
