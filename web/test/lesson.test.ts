/** A lesson in real browsers against a cluster of real processes, judged by what the pages play and show. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Probe } from "./probe/inject";
import { HOP_MS, PAUSE_MS, SENTENCE_INTERVAL_MS, SYLLABLE_MS } from "./probe/speech";
import { browserTestOptions, isFirefox, launchTabbedProfile } from "./support/browser";
import { runLesson } from "./support/lesson";
import { Fixture, Person } from "./support/person";
import { waitUntil } from "./support/process";
import { isRealtime } from "./support/realtime";

declare const probe: Probe;

test("a lesson", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 15, isNumbered: true, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });
  const student = await fixture.enterClass("student", "student", { voice: "student" });

  await t.test(
    "speech and pictures stay in order through a promotion, a demotion and the kill of a relay",
    async (t) => {
      const report = await runLesson({ fixture, teacher, student, syllableCount: 16 });
      t.diagnostic(JSON.stringify(report));
      for (const [part, { syllableCount, repeatedCount, skippedCount, maxDelayMs }] of Object.entries(report.speech)) {
        assert.ok(syllableCount >= 10, `${part}: ${syllableCount} syllables were heard`);
        assert.equal(repeatedCount, 0, `${part}: syllables were repeated`);
        if (!isRealtime) continue;
        assert.equal(skippedCount, 0, `${part}: syllables were skipped`);
        assert.ok(maxDelayMs < SENTENCE_INTERVAL_MS, `${part}: a syllable was heard after ${maxDelayMs} ms`);
      }
      assert.equal(report.ownSyllableCount, 0, "a page played its own voice");
      assert.equal(report.video.backwardCount, 0, "the picture went backward");
      assert.ok(report.video.countAfterStrokes >= 30, `${report.video.countAfterStrokes} frames followed the strokes`);
      assert.equal(report.video.countBeforeTheirStroke, 0, "a frame was shown before its stroke");
      assert.deepEqual(fixture.errors, []);
    },
  );

  const listener = await fixture.enterClass(
    "student",
    "listener",
    isFirefox ? {} : { profile: await launchTabbedProfile(t) },
  );

  await t.test("after the one tap, a later speaker is audible, also in a hidden tab", async () => {
    await listener.waitUntilStrokeCount(5);
    if (!isFirefox) {
      await (await listener.page.context().newPage()).bringToFront();
      await waitUntil("the tab is hidden", () => listener.page.evaluate(() => document.hidden));
    }
    await teacher.promoteStudent(student);
    await listener.waitUntilHeard("student", 6);
  });

  await t.test("a muted speaker leaves exact silence", async () => {
    await teacher.waitUntilHeard("student", 3);
    await teacher.clickButton("Mute {name}", student);
    await teacher.page.waitForSelector("#stage .muted:visible");
    await student.waitUntilText("#own-state", /has muted you/);
    const mutedMs = Date.now();
    if (!isRealtime) await student.waitUntilHeard("teacher", 12);
    const silentMs = isRealtime ? mutedMs + 300 : Date.now();
    await student.waitUntilHeard("teacher", 18);
    const sounds = (await teacher.readProbe("heard")).filter(({ timeMs, peak }) => peak > 0 && timeMs > silentMs);
    assert.deepEqual(sounds, []);
    await teacher.clickButton("Unmute {name}", student);
    await teacher.waitUntilHeard("student", 3);
  });

  await t.test("a mute discards the speech that waits for a stalled output", async () => {
    // The click is made inside the page, as soon as three syllables wait. The notice of the suspension disables the button
    // for a moment. In Firefox the upstream, whose frames the context supplies, stops after about 3 s.
    await teacher.findButton("Mute {name}", student).evaluate(
      async (button: HTMLElement, durationMs) => {
        await probe.outputContext?.suspend();
        const endMs = Date.now() + durationMs;
        while (Date.now() < endMs || button.hasAttribute("aria-disabled") || probe.status?.pendingMutes.length)
          await new Promise((resolve) => setTimeout(resolve, 20));
        button.click();
      },
      PAUSE_MS + 3 * SYLLABLE_MS,
    );
    await teacher.page.waitForSelector("#stage .muted:visible");
    await student.waitUntilText("#own-state", /has muted you/);
    const resumedMs = Date.now();
    await teacher.page.evaluate(() => probe.outputContext?.resume());
    const readHops = async () => (await teacher.readProbe("heard")).filter(({ timeMs }) => timeMs > resumedMs);
    await waitUntil("the output has run for a second", async () => (await readHops()).length * HOP_MS >= 1000);
    const audibleMs = (await readHops()).filter(({ peak }) => peak > 0).length * HOP_MS;
    assert.ok(audibleMs <= 80, `${audibleMs} ms are audible, expected only the fade and one analysis window`);
    await teacher.clickButton("Unmute {name}", student);
    await teacher.waitUntilHeard("student", 3);
  });

  await t.test("a second tab silences the first, and outlives it", async () => {
    const second = new Person(await listener.page.context().newPage(), listener.front, "second tab");
    await second.page.goto(listener.page.url());
    await second.joinClass();
    await listener.waitUntilText("h1", "You joined somewhere else");
    await second.waitUntilHeard("teacher", 6);
    // Observations reach the page in batches, so their own times count and not their arrival.
    const startMs = Date.now();
    await second.waitUntilHeard("teacher", 6);
    const audible = (await listener.readProbe("heard")).filter(({ timeMs, peak }) => timeMs > startMs && peak > 0);
    assert.deepEqual(audible, [], "the first tab still plays sound");
    const heardCount = (await listener.readProbe("heard")).length;
    await second.waitUntilHeard("teacher", 6);
    assert.equal((await listener.readProbe("heard")).length, heardCount, "the first tab's audio output still runs");
    await listener.page.close();
    await second.waitUntilHeard("teacher", 12);
    assert.deepEqual(fixture.errors, []);
  });
});
