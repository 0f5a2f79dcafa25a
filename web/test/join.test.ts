import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { JoinError, joinAny } from "../src/lib/join";

/** Answers as the request's host name says. */
async function fetchScripted(url: URL, { signal }: RequestInit): Promise<Response> {
  if (url.host === "silent") return new Promise((_, reject) => signal?.addEventListener("abort", reject));
  if (url.host === "closed") throw new TypeError("Failed to fetch");
  if (url.host === "live") return Response.json({ ticket: "ticket" });
  if (url.host.startsWith("epoch"))
    return Response.json({ provisional: true, class: { log_epoch: Number(url.host.at(-1)) } });
  return Response.json({ code: url.host, message: url.host }, { status: url.host === "forbidden" ? 403 : 503 });
}

for (const [hosts, expectedMs, expected] of [
  ["live silent", 0, "http://live"],
  ["silent live", 300, "http://live"],
  ["closed unavailable live", 0, "http://live"],
  ["forbidden live", 0, "forbidden"],
  ["unavailable closed", 0, "unavailable"],
  ["epoch1 live", 0, "http://live"],
  ["epoch1 epoch3 epoch2", 0, "http://epoch3"],
  ["epoch1 not_found", 0, "not_found"],
  ["epoch1 invalid_token", 0, "http://epoch1"],
  ["epoch1 silent", 1000, "http://epoch1"],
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

test("a rejoin refuses a provisional reply of the rolled-back epoch", async (t) => {
  t.mock.method(globalThis, "fetch", fetchScripted);
  await assert.rejects(joinAny(["http://epoch1"], "{}", undefined, 1), { code: "unavailable" });
});
