/** What a student's page does as a phone's application. Chromium emulates the phone. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Probe } from "./probe/inject";
import { browserTestOptions, isFirefox } from "./support/browser";
import { Fixture, type Person, PHONE } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen, checkSizes } from "./support/screen";

declare const probe: Probe;
declare const locks: WakeLockSentinel[];
declare const actionHandlers: Record<string, () => void>;

const RECORDING_SCRIPT = `{
  globalThis.locks = [];
  globalThis.actionHandlers = {};
  const requestLock = WakeLock.prototype.request;
  WakeLock.prototype.request = async function (type) {
    locks.push(await requestLock.call(this, type));
    return locks.at(-1);
  };
  MediaSession.prototype.setActionHandler = (action, handler) => (actionHandlers[action] = handler);
}`;

function waitUntilPictureWidth({ page }: Person, expected: number): Promise<unknown> {
  const readWidth = () => page.locator("#teacher video").evaluate(({ videoWidth }: HTMLVideoElement) => videoWidth);
  return waitUntil(`the picture is ${expected} pixels wide`, async () => (await readWidth()) === expected);
}

/** Silence has to last longer than any pause of the demo teacher. */
async function waitUntilOutput({ page }: Person, expected: "audible" | "silent"): Promise<void> {
  await page.evaluate(() => probe.heard.splice(0));
  await waitUntil(`the output is ${expected}`, () =>
    page.evaluate((expected) => {
      const recent = probe.heard.filter(({ timeMs }) => timeMs > Date.now() - 2000);
      const isAudible = recent.some(({ peak }) => peak > 0.01);
      return expected === "audible" ? isAudible : !isAudible && recent.length < probe.heard.length;
    }, expected),
  );
}

test("a phone's page", { ...browserTestOptions, ...(isFirefox && { skip: true }) }, async (t) => {
  const fixture = await Fixture.start(t, []);
  const profile = await fixture.browser.newContext({
    viewport: PHONE,
    deviceScaleFactor: 2,
    permissions: ["screen-wake-lock"],
  });
  await profile.addInitScript(`if (isSecureContext) ${RECORDING_SCRIPT}`);
  const student = await fixture.openLobby("student", "student", { profile });
  const { page } = student;
  const waitUntilLockCount = (expected: number) =>
    waitUntil(
      `${expected} wake locks are held`,
      async () => (await page.evaluate(() => locks.filter((lock) => !lock.released).length)) === expected,
    );

  await t.test("offers three qualities with their cost, and counts the data", async () => {
    await student.waitUntilText(".quality-options", /(About \d+ MB an hour.*){3}/s);
    await checkScreen(student, "student-qualities");
    await page.getByLabel("Low-quality video").check();
    await student.joinClass();
    await waitUntilPictureWidth(student, 320);
    await student.clickButton("Video quality and data");
    await page.getByLabel("Standard video").check();
    await waitUntilPictureWidth(student, 640);
    await student.waitUntilText("#data-usage", /about [1-9] MB/);
    await checkScreen(student, "student-data-dialog");
    await student.confirm("Done");
  });

  await t.test("pauses and plays from the media notification", async () => {
    assert.equal(await page.evaluate(() => navigator.mediaSession.metadata?.title), await page.title());
    assert.ok(
      await page.locator("audio").evaluate(({ paused, duration }: HTMLAudioElement) => !paused && duration > 5),
    );
    await page.evaluate(() => actionHandlers.pause?.());
    await waitUntilOutput(student, "silent");
    await student.waitUntilText(".notices", /You have paused the sound/);
    await page.evaluate(() => actionHandlers.play?.());
    await waitUntilOutput(student, "audible");
  });

  await t.test("gets its sound and its wake lock back after a call", async () => {
    await waitUntilLockCount(1);
    await page.evaluate(() => Promise.all([probe.outputContext?.suspend(), locks[0]?.release()]));
    await student.waitUntilCount('[data-key="audio"]', 1);
    await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    await waitUntilOutput(student, "audible");
    await waitUntilLockCount(1);
    await student.waitUntilCount(".notice", 0);
  });

  await t.test("gives the board the whole screen", async () => {
    await checkSizes(student, "student-phone");
    await page.setViewportSize({ width: 760, height: 350 });
    await student.clickButton("Full screen");
    await waitUntil("the page has the screen", () => page.evaluate(() => document.fullscreenElement !== null));
    assert.ok(((await page.locator("#board").boundingBox())?.height ?? 0) > 330);
    await student.clickButton("Full screen");
    await waitUntil("the page has left the screen", () => page.evaluate(() => document.fullscreenElement === null));
    assert.ok(await page.locator("#hand").isVisible());
  });

  await t.test("releases the screen and the notification when the student leaves", async () => {
    await student.clickButton("Leave");
    await waitUntilLockCount(0);
    assert.equal(await page.evaluate(() => navigator.mediaSession.metadata), null);
  });

  await t.test("opens without a network, and replaces a cached page of another release", async () => {
    const listPaths = () =>
      page.evaluate(async () =>
        (await (await caches.open("classroom-assets")).keys()).map(({ url }) => new URL(url).pathname),
      );
    const expected = ["/", "/page.js", "/page.css", "/worker.js", "/worklet.js", "/classroom.wasm"];
    await waitUntil("the assets are stored", () =>
      listPaths().then((paths) => expected.every((path) => paths.includes(path))),
    );
    await page.evaluate(async () => {
      const cache = await caches.open("classroom-assets");
      const current = (await cache.match("/")) as Response;
      await cache.put("/", new Response((await current.text()).replace("<html", "<html data-outdated"), current));
    });
    await page.reload({ waitUntil: "commit" });
    await page.waitForSelector("html:not([data-outdated]) #join");
    await (await profile.newCDPSession(page)).send("Network.clearBrowserCache");
    student.front.stopAnswering();
    await page.reload();
    await page.waitForSelector("#join");
  });

  assert.deepEqual(fixture.errors, []);
});

test("a cached page reloads only once if every response has another page", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  let pageCount = 0;
  const server = createServer(async ({ url }, response) => {
    const reply = await fetch(fixture.cluster.gateway_url + url);
    for (const name of ["Content-Type", "Cache-Control"]) response.setHeader(name, reply.headers.get(name) ?? "");
    response.end((await reply.text()) + (url === "/" ? `<!-- ${++pageCount} -->` : ""));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const page = await fixture.browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
  await page.evaluate(() =>
    navigator.serviceWorker.register("service-worker.js").then(() => navigator.serviceWorker.ready),
  );
  const initialCount = pageCount;
  await page.reload({ waitUntil: "commit" });
  await waitUntil("the page has reloaded itself", () => pageCount >= initialCount + 2);
  await sleep(1500);
  assert.equal(pageCount, initialCount + 2);
});

test("a module whose first download fails is loaded at the tap, and stored", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const profile = await fixture.browser.newContext();
  await profile.route(/classroom\.wasm/, (route) => route.abort(), { times: 1 });
  const { page } = await fixture.enterClass("student", "student", { profile, isUnobserved: true });
  await waitUntil("the module is stored", () =>
    page.evaluate(() => caches.match("classroom.wasm", { ignoreSearch: true }).then(Boolean)),
  );
});

test("a class's max_video_layer limits the picture of a large window", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await assert.rejects(fixture.createClass("limited", { max_video_layer: 3 }), /max_video_layer.* expected 0 to 2/);
  await fixture.createClass("limited", { max_video_layer: 0 });
  const camera = { width: 640, frameRate: 15, isNumbered: false, paletteIndex: 0 };
  await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });
  const student = await fixture.enterClass("student", "student", { viewport: { width: 940, height: 1200 } });
  // Without the limit, the layer would have risen at one of the keyframes in this time.
  await student.waitUntilHeard("teacher", 40);
  await waitUntilPictureWidth(student, 320);
});
