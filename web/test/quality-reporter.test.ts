import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as yieldTask } from "node:timers/promises";
import { QualityReporter } from "../src/lib/quality-reporter";

/** Runs a connected page in virtual time. `getReply` answers its reports, or throws for a gateway that cannot be reached. */
function startPage(t: TestContext, getReply: (host: string) => Response) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 600_000 });
  const listeners = new EventTarget();
  globalThis.addEventListener = listeners.addEventListener.bind(listeners);
  globalThis.removeEventListener = listeners.removeEventListener.bind(listeners);
  const requests: { host: string; atMs: number; minutes: number[] }[] = [];
  t.mock.method(globalThis, "fetch", async ({ host }: URL, { body }: { body: string }) => {
    const minutes = JSON.parse(body).minutes.map(({ minute }: { minute: number }) => minute);
    requests.push({ host, atMs: Date.now(), minutes });
    return getReply(host);
  });
  const reporter = new QualityReporter({
    gateways: { gatewayUrl: "https://first.test", fallbackGatewayUrls: ["https://second.test"] },
    getTokens: () => ({ token: "token" }),
    className: "physics",
    getClassId: () => 1,
  });
  const sample = { isReceiving: true, missedAudioMs: 0, transferredSize: 0, lossRate: 0, roundTripTimeMs: 0, node: 1 };
  const advanceSeconds = async (count: number) => {
    for (let index = 0; index < count; index++) {
      t.mock.timers.tick(1000);
      reporter.meter.addSample(Date.now(), sample);
      await yieldTask();
      await yieldTask();
    }
  };
  return { reporter, requests, advanceSeconds, hidePage: () => listeners.dispatchEvent(new Event("pagehide")) };
}

test("a page backs off while no gateway answers, and then gives its minutes to one that does", async (t) => {
  let isCutOff = true;
  const { requests, advanceSeconds } = startPage(t, (host) => {
    if (isCutOff || host === "first.test") throw new TypeError("Failed to fetch");
    return Response.json({ next_report_seconds: 15 });
  });
  await advanceSeconds(600);
  const failureCount = requests.length;
  assert.ok(failureCount >= 4 && failureCount <= 6, `${failureCount} attempts in ten minutes`);
  isCutOff = false;
  await advanceSeconds(1000);
  const [first, second] = requests.slice(failureCount).filter(({ host }) => host === "second.test");
  assert.equal(first?.minutes[0], 10);
  assert.ok(second !== undefined && second.minutes.length <= 2, "stored minutes are not sent again");
});

test("the last report goes to a second gateway if the first is down", async (t) => {
  const { reporter, requests, advanceSeconds } = startPage(t, () => new Response("", { status: 502 }));
  await advanceSeconds(2);
  reporter.close();
  await advanceSeconds(100);
  assert.deepEqual(
    requests.map(({ host }) => host),
    ["first.test", "second.test"],
  );
});

test("a large audience follows the gateway's interval, and spreads its last reports unless the page closes", async (t) => {
  t.mock.method(Math, "random", () => 0.5);
  const { reporter, requests, advanceSeconds, hidePage } = startPage(t, () =>
    Response.json({ next_report_seconds: 300 }),
  );
  await advanceSeconds(400);
  assert.equal(requests.length, 2);
  assert.equal(Math.round(((requests[1]?.atMs ?? 0) - (requests[0]?.atMs ?? 0)) / 10_000), 30);
  reporter.close(true);
  await advanceSeconds(10);
  assert.equal(requests.length, 2);
  hidePage();
  await advanceSeconds(400);
  assert.equal(requests.length, 3);
});
