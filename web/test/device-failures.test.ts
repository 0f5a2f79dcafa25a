/** An audio output that stalls or fails, and video codecs that fail. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { BrowserContext } from "playwright-core";
import { FRAME_DURATION_MS } from "../src/shared/generated";
import { MAX_BACKUP_LEAD_FRAME_COUNT, RecorderSelector } from "../src/worker/recorder-selector";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";
import { expectFailure } from "./support/known-bug";
import { DESKTOP, Fixture, type Person, PHONE } from "./support/person";
import { waitUntil } from "./support/process";
import { startSoundServer } from "./support/sound";
import { findSyllables } from "./support/syllables";

const skip = browserTestOptions.skip || (isFirefox && "only Chromium has an AudioContext without a device");
const camera = { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 };

test("the backup recorder fills the primary's pause, and no capture time repeats", () => {
  const selector = new RecorderSelector();
  const sent: { isBackup: boolean; captureMs: number }[] = [];
  let primaryMs = 0;
  for (let index = 1; index <= 150; index++) {
    const nowMs = index * FRAME_DURATION_MS;
    const frames: [isBackup: boolean, endTimeMs: number][] = [[true, 7000 + nowMs]];
    if (index <= 50 || index > 100) {
      primaryMs += FRAME_DURATION_MS;
      frames.push([false, primaryMs]);
    }
    for (const [isBackup, endTimeMs] of frames) {
      const captureMs = selector.selectFrame(isBackup, endTimeMs, nowMs);
      if (captureMs !== undefined) sent.push({ isBackup, captureMs });
    }
  }
  const expectedIndexes = [...Array(150).keys()].filter(
    (index) => index < 50 || index >= 50 + MAX_BACKUP_LEAD_FRAME_COUNT,
  );
  assert.deepEqual(
    sent,
    expectedIndexes.map((index) => ({ isBackup: index >= 50 && index <= 100, captureMs: index * FRAME_DURATION_MS })),
  );
});

test("a stall of the worker loses none of the primary recorder's frames", () => {
  const selector = new RecorderSelector();
  selector.selectFrame(false, 20, 20);
  selector.selectFrame(true, 20, 20);
  const endTimesMs = Array.from({ length: 25 }, (_, index) => 40 + 20 * index);
  const countSelected = (isBackup: boolean) =>
    endTimesMs.filter((endTimeMs) => selector.selectFrame(isBackup, endTimeMs, 520) !== undefined).length;
  assert.deepEqual([countSelected(true), countSelected(false)], [0, 25]);
});

test("an audio output that stops", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const soundServer = await startSoundServer(t);
  const browser = await launchBrowser(t, { soundServer });
  const profile = await browser.newContext({ viewport: DESKTOP });
  const teacher = await fixture.enterClass("teacher", "teacher", { profile, voice: "teacher", hasOwnClock: true });
  const student = await fixture.enterClass("student", "student", { voice: "student" });
  await student.waitUntilHeard("teacher", 4);

  await t.test("a stall leaves the teacher heard, and every request answered", async () => {
    soundServer.sendSignal("SIGSTOP");
    try {
      // These syllables need more datagrams than the carrier has spare frames.
      await student.waitUntilHeard("teacher", 40);
      await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
      await student.waitUntilStrokeCount(1);
      await teacher.promoteStudent(student);
    } finally {
      soundServer.sendSignal("SIGCONT");
    }
    await Promise.all([teacher.waitUntilHeard("student", 4), student.waitUntilHeard("teacher", 4)]);
  });

  await t.test("an error leaves the teacher heard, and the output returns without a tap", async () => {
    await teacher.page.evaluate("errorCount = 0; probe.outputContext.onerror = () => errorCount++; undefined");
    soundServer.sendSignal("SIGKILL");
    await waitUntil("an attempt to reopen the output has failed", () => teacher.page.evaluate("errorCount > 1"));
    await student.waitUntilHeard("teacher", 10);
    await soundServer.restart();
    await Promise.all([teacher.waitUntilHeard("student", 4), student.waitUntilHeard("teacher", 4)]);
    await teacher.waitUntilCount('[data-key="audio"]', 0);
  });

  await t.test("a teacher is heard in a browser whose every AudioContext needs the device", async () => {
    await teacher.page.addInitScript("delete AudioContext.prototype.sinkId");
    await teacher.reloadAndJoin();
    await student.waitUntilHeard("teacher", 4);
    await teacher.page.evaluate("probe.outputContext.suspend()");
    const readSince = async (key: "spoken" | "heard", person: Person, startMs: number) =>
      findSyllables(await person.readProbe(key), "teacher").filter((syllable) => syllable.startMs > startMs);
    const waitUntilSpoken = async (startMs = Date.now()) => {
      await waitUntil("the teacher has spoken", async () => (await readSince("spoken", teacher, startMs)).length >= 15);
      return startMs;
    };
    // The first syllables outlast the sound that is on its way.
    await waitUntilSpoken();
    const heard = await readSince("heard", student, await waitUntilSpoken());
    await expectFailure("K435", () => assert.notEqual(heard.length, 0));
  });
  assert.deepEqual(fixture.errors, []);
});

/** Runs before worker.js. It makes each codec fail whose `hardwareAcceleration` is one of `failingKinds`. */
const FAILING_CODECS = `(failingKinds) => {
  for (const [name, method] of [["VideoDecoder", "decode"], ["VideoEncoder", "encode"]]) {
    globalThis[name] = class extends globalThis[name] {
      constructor(callbacks) {
        super(callbacks);
        this.handleError = callbacks.error;
      }
      configure(config) {
        this.isFailing = failingKinds.includes(config.hardwareAcceleration ?? "no-preference");
        super.configure(config);
      }
      [method](...args) {
        if (!this.isFailing) return super[method](...args);
        this.close();
        setTimeout(this.handleError, 0, new DOMException("injected", "EncodingError"));
      }
    };
  }
}`;

async function createFailingProfile(fixture: Fixture, failingKinds: HardwareAcceleration[]): Promise<BrowserContext> {
  const profile = await fixture.browser.newContext({ viewport: PHONE, serviceWorkers: "block" });
  await profile.route("**/worker.js*", async (route) => {
    const body = `(${FAILING_CODECS})(${JSON.stringify(failingKinds)});\n${await (await route.fetch()).text()}`;
    await route.fulfill({ contentType: "text/javascript", body });
  });
  return profile;
}

async function waitUntilPicturesChange(person: Person): Promise<void> {
  await person.recordFrames();
  await waitUntil("pictures are shown", async () => (await person.readProbe("shown")).length >= 5);
}

test("video codecs that fail", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const profile = await createFailingProfile(fixture, ["no-preference"]);
  await fixture.enterClass("teacher", "teacher", { profile, voice: "teacher", camera });

  await t.test("software replaces the teacher's encoder and the student's decoder", async () => {
    const student = await fixture.enterClass("student", "faulty", {
      profile: await createFailingProfile(fixture, ["no-preference"]),
    });
    await waitUntilPicturesChange(student);
    assert.equal(await student.readText('[data-key="video"]'), "");
    await student.close();
  });

  await t.test("a student without any working decoder is told, and hears the class", async () => {
    const student = await fixture.enterClass("student", "broken", {
      profile: await createFailingProfile(fixture, ["no-preference", "prefer-software"]),
    });
    await student.waitUntilText('[data-key="video"]', /cannot show the video/);
    await student.waitUntilHeard("teacher", 4);
  });
  assert.deepEqual(fixture.errors, []);
});
