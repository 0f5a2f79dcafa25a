/** The WHEP page in a hidden tab, after its token's expiry, and after the loss of its gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions, isFirefox, launchTabbedProfile } from "./support/browser";
import { publishGatewayUrl } from "./support/gateways";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("the WHEP page", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await publishGatewayUrl(fixture.cluster);
  fixture.className = "physics";
  const student = await fixture.openLobby("student", "watcher", {
    missingApis: ["VideoDecoder"],
    ...(isFirefox ? {} : { profile: await launchTabbedProfile(t) }),
  });
  await student.click("#join");
  if (!isFirefox) {
    await (await student.page.context().newPage()).bringToFront();
    await waitUntil("the tab is hidden", () => student.page.evaluate(() => document.hidden));
  }
  await fixture.createClass("physics");
  const teacher = await fixture.enterClass("teacher", "teacher", {
    voice: "teacher",
    camera: { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 },
  });

  await t.test("joins from a hidden tab, and adds the video when that is shown", async () => {
    await student.waitUntilText("#phase", "Live");
    await student.page.bringToFront();
    await student.page.waitForSelector("#teacher.has-video");
  });

  const countPictures = () =>
    student.page.$eval("#teacher video", async (video: HTMLVideoElement) => {
      const previousCount = video.getVideoPlaybackQuality().totalVideoFrames;
      await new Promise((resolve) => setTimeout(resolve, 1000));
      return video.getVideoPlaybackQuality().totalVideoFrames - previousCount;
    });

  await t.test("gets strokes and video while a reverse proxy's connections stall", async () => {
    student.front.setConnectionsStalled(true);
    await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
    await student.waitUntilStrokeCount(1);
    await waitUntil("the video plays", async () => (await countPictures()) > 1);
    student.front.setConnectionsStalled(false);
  });

  await t.test("gets no video before it has acknowledged an earlier stroke", async () => {
    const send = await student.page.evaluateHandle(() => {
      const { send } = RTCDataChannel.prototype;
      RTCDataChannel.prototype.send = () => {};
      return send;
    });
    await teacher.drawStroke([0.4, 0.3], [0.4, 0.7]);
    await waitUntil("the video stops", async () => (await countPictures()) === 0);
    await send.evaluate((send) => void Object.assign(RTCDataChannel.prototype, { send }));
    await teacher.drawStroke([0.6, 0.3], [0.6, 0.7]);
    await waitUntil("the video plays", async () => (await countPictures()) > 1);
  });

  await t.test("keeps its sound if the offer for the data saver is refused", async () => {
    await student.page.route(/v1\/whep\?/, (route) => route.fulfill({ status: 401, json: { code: "invalid_token" } }));
    await student.clickButton("Data saver");
    await student.page.waitForSelector(".notice:has-text('expired')");
    await student.waitUntilHeard("teacher", 6);
    await student.clickButton("Data saver");
    await student.page.unrouteAll();
  });

  await t.test("uses another gateway when its own dies, as does End class", async () => {
    student.front.stopAnswering();
    teacher.front.stopAnswering();
    await student.clickButton("Data saver");
    await student.page.waitForSelector("#teacher:not(.has-video)");
    await student.waitUntilHeard("teacher", 3);
    await teacher.clickAndConfirm("End class");
    await student.waitUntilText("body", /has ended/);
    assert.deepEqual(fixture.errors, []);
  });
});
