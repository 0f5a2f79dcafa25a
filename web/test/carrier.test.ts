/** The carrier between a real browser and the real transport, without the stream protocol. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { buildSync } from "esbuild";
import type { Endpoint } from "../src/lib/sdp";
import { MAX_QUEUE_LENGTH } from "../src/worker/sender";
import type { Fixture } from "./echo/page";
import { browserTestOptions, launchBrowser } from "./support/browser";
import { startServer, waitUntil } from "./support/process";

declare const fixture: Fixture;

/** link.MaxDatagramSize. */
const MAX_DATAGRAM_SIZE = 1172;
/** A ticket of the largest size, with both symbols of base64. */
const CREDENTIALS = { ticket: "a+/".repeat(85), password: "p".repeat(24) };

/** Returns a datagram that the echo server returns `copyCount` times. */
function createDatagram(size: number, copyCount = 1): number[] {
  return Array.from({ length: size }, (_, index) => (index === 0 ? copyCount - 1 : (index * 31 + size) % 256));
}

test("the carrier", browserTestOptions, async (t) => {
  const directory = mkdtempSync(join(tmpdir(), "classroom-carrier-"));
  t.after(() => rmSync(directory, { recursive: true }));
  execFileSync("go", ["build", "-o", join(directory, "echo"), "./test/echo"]);
  buildSync({ entryPoints: ["test/echo/page.ts", "test/echo/worker.ts"], bundle: true, outdir: directory });
  const httpServer = createServer(({ url }, response) => {
    const isScript = url === "/page.js" || url === "/worker.js";
    response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    response.end(isScript ? readFileSync(join(directory, url)) : '<script src="page.js"></script><button>Go</button>');
  }).listen(0, "127.0.0.1");
  t.after(() => httpServer.close());
  await once(httpServer, "listening");

  const browser = await launchBrowser(t);
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(httpServer.address() as AddressInfo).port}/`);
  await page.click("button");
  const fingerprint = await page.evaluate(() => fixture.getFingerprint());
  const flags = ["-fingerprint", fingerprint, "-password", CREDENTIALS.password];
  const echo = await startServer<Endpoint>(join(directory, "echo"), flags);
  t.after(() => echo.stop());
  const setupMs = await page.evaluate((args) => fixture.connect(...args), [echo.description, CREDENTIALS] as const);
  t.diagnostic(`set-up: ${setupMs.toFixed(0)} ms`);

  /** Sends `datagrams` at once, checks the replies, and returns the time of the last in milliseconds. */
  async function exchangeDatagrams(datagrams: number[][]): Promise<number> {
    const expected = datagrams.flatMap((datagram) => Array(1 + (datagram[0] ?? 0)).fill(datagram));
    await page.evaluate((batch) => fixture.send(batch), datagrams);
    await waitUntil(
      `${expected.length} replies arrive`,
      async () => (await page.evaluate(() => fixture.getReceivedCount())) >= expected.length,
    );
    const replies = await page.evaluate(() => fixture.takeReceived());
    assert.deepEqual(
      replies.map((reply) => reply.datagram),
      expected,
    );
    return replies.at(-1)?.timeMs ?? 0;
  }

  await t.test("carries datagrams from 1 byte to the maximum size unchanged", async (t) => {
    const times = [];
    for (const size of [5, 1, 2, 3, 100, 255, 256, 1000, MAX_DATAGRAM_SIZE - 1, MAX_DATAGRAM_SIZE]) {
      times.push(await exchangeDatagrams([createDatagram(size)]));
    }
    t.diagnostic(`round trips: ${times.map((time) => time.toFixed(1)).join(", ")} ms`);
  });

  await t.test("sends nothing while idle, and then a burst", async (t) => {
    await sleep(1000);
    assert.equal(await page.evaluate(() => fixture.getReceivedCount()), 0);
    const burst = Array.from({ length: MAX_QUEUE_LENGTH }, (_, index) => createDatagram(MAX_DATAGRAM_SIZE - index));
    t.diagnostic(`${burst.length} datagrams: ${(await exchangeDatagrams(burst)).toFixed(1)} ms`);
  });

  await t.test("carries datagrams of link.LargeDatagramSize", async () => {
    await exchangeDatagrams([createDatagram(1424, 48)]);
  });

  await t.test("receives a burst of the size of a keyframe", async (t) => {
    t.diagnostic(`48 datagrams: ${(await exchangeDatagrams([createDatagram(MAX_DATAGRAM_SIZE, 48)])).toFixed(1)} ms`);
  });
});
