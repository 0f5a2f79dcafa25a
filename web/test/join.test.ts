import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { JoinError, joinAny } from "../src/lib/join";

/** Answers as the request's host name says. */
async function fetchScripted(url: URL): Promise<Response> {
  if (url.host === "silent") return new Promise(() => {});
  if (url.host === "closed") throw new TypeError("Failed to fetch");
  if (url.host === "live") return Response.json({ ticket: "ticket" });
  return Response.json({ code: url.host, message: url.host }, { status: url.host === "forbidden" ? 403 : 503 });
}

for (const [hosts, expectedMs, expected] of [
  ["live silent", 0, "http://live"],
  ["silent live", 300, "http://live"],
  ["closed unavailable live", 0, "http://live"],
  ["forbidden live", 0, "forbidden"],
  ["unavailable closed", 0, "unavailable"],
] as const) {
  test(`a join through the gateways "${hosts}" gives ${expected} after ${expectedMs} ms`, async (t) => {
    t.mock.method(globalThis, "fetch", fetchScripted);
    const delays: number[] = [];
    // A timer fires only after every answer that needs no time.
    const pendingTimers: (() => void)[] = [];
    t.mock.method(globalThis, "setTimeout", (callback: () => void, delayMs: number) => {
      pendingTimers.push(() => {
        delays.push(delayMs);
        callback();
      });
    });
    let outcome: unknown;
    const gatewayUrls = hosts.split(" ").map((host) => `http://${host}`);
    joinAny(gatewayUrls, "{}").then(
      ({ gatewayUrl }) => (outcome = gatewayUrl),
      (error) => (outcome = error instanceof JoinError ? error.code : error),
    );
    for (let turn = 1; turn <= 100 && outcome === undefined; turn++) {
      await setImmediate();
      if (turn % 20 === 0) pendingTimers.pop()?.();
    }
    assert.equal(outcome, expected);
    assert.deepEqual(delays, expectedMs === 0 ? [] : [expectedMs]);
  });
}
