/** Older browsers, restricted networks and hidden tabs. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions, isFirefox } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

/** Waits until the page has played the teacher's speech and shown several different pictures. */
async function waitUntilPlaying(person: Person): Promise<void> {
  await person.waitUntilHeard("teacher", 6);
  await person.recordFrames();
  await waitUntil("pictures are shown", async () => (await person.readProbe("shown")).length >= 5);
}

test("fallbacks", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 };
  const missingApis = ["MediaStreamTrackProcessor", "MediaStreamTrackGenerator"];
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera, missingApis });
  await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);

  async function speakAndLeave(student: Person): Promise<void> {
    await teacher.promoteStudent(student);
    await teacher.waitUntilHeard("student", 6);
    await student.clickAndConfirm("Leave stage");
    await student.waitUntilText("#phase", "Live");
    await student.page.close();
  }

  await t.test(
    "createEncodedStreams replaces RTCRtpScriptTransform",
    { skip: isFirefox && "only Chromium has it" },
    async () => {
      const student = await fixture.enterClass("student", "old-chrome", {
        voice: "student",
        missingApis: ["RTCRtpScriptTransform"],
      });
      await waitUntilPlaying(student);
      assert.ok(!student.front.paths.includes("/opus.js"), "opus.js was loaded beside AudioDecoder");
      await speakAndLeave(student);
    },
  );

  await t.test("libopus replaces AudioDecoder, and a canvas the track generator", async () => {
    const student = await fixture.enterClass("student", "old-safari", {
      missingApis: [...missingApis, "AudioDecoder", "AudioEncoder"],
    });
    await waitUntilPlaying(student);
    assert.ok(student.front.paths.includes("/opus.js"));
    await student.page.close();
  });

  await t.test(
    "ICE-TCP carries watching, through the death of a relay, and speaking where UDP is blocked",
    async () => {
      const link = { lossRate: 1, roundTripTimeMs: 0, allowsTcp: true };
      const student = await fixture.enterClass("student", "firewalled", { voice: "student", link });
      await waitUntilPlaying(student);
      const relay = (await student.readProbe("status"))?.node as number;
      fixture.cluster.signalNodes(relay, "SIGKILL");
      await waitUntil("the student has failed over", async () => (await student.readProbe("status"))?.node !== relay);
      await student.waitUntilHeard("teacher", 6);
      const shownCount = (await student.readProbe("shown")).length;
      await waitUntil(
        "pictures are shown again",
        async () => (await student.readProbe("shown")).length >= shownCount + 5,
      );
      await speakAndLeave(student);
    },
  );

  await t.test("WHEP replaces the client, with the board and a notice", async () => {
    const student = await fixture.enterClass("student", "watcher", { missingApis: ["VideoDecoder"] });
    await waitUntilPlaying(student);
    await student.waitUntilStrokeCount(1);
    await teacher.drawStroke([0.4, 0.3], [0.4, 0.7]);
    await student.waitUntilStrokeCount(2);
    await student.waitUntilText(".notice", /can only watch/);
    assert.ok(!student.front.paths.includes("/classroom.wasm"));
    await checkScreen(student, "student-watch-only");
    await student.clickButton("Data saver");
    await student.page.waitForSelector("#teacher:not(.has-video)");
    await student.waitUntilHeard("teacher", 6);
    await student.page.close();
    assert.deepEqual(fixture.errors, []);
  });
});
