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
      const timeout = new Promise((resolve) => setTimeout(resolve, 1000));
      let pictureCount = 0;
      while (await Promise.race([timeout, new Promise((resolve) => video.requestVideoFrameCallback(resolve))]))
        pictureCount++;
      return pictureCount;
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

test("a WHEP page that has missed its class's end shows the next class's slides", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics");
  const student = await fixture.openLobby("student", "watcher", { missingApis: ["VideoDecoder"] });
  const token = fixture.cluster.issueToken("teacher", "teacher", "Teacher", "physics");
  async function uploadSlide(width: number): Promise<void> {
    const image = await student.page.screenshot({ clip: { x: 0, y: 0, width, height: 100 }, scale: "css" });
    const request = { method: "PUT", headers: { Authorization: `Bearer ${token}` }, body: new Uint8Array(image) };
    assert.ok((await fetch(`${fixture.cluster.gateway_url}/v1/classes/physics/pages/0/slide`, request)).ok);
  }
  const waitForSlide = (width: number) =>
    student.page.waitForFunction(
      (width) => document.querySelector<HTMLImageElement>("#slide img")?.naturalWidth === width,
      width,
    );
  await uploadSlide(200);
  const eventsRequest = student.page.waitForRequest(/\/events$/);
  await student.click("#join");
  await waitForSlide(200);
  await student.page.route(/v1\/whep\?/, (route) => route.abort());
  await fetch((await eventsRequest).url().replace("/events", ""), { method: "DELETE" });
  await fixture.cluster.requestAsAdmin("DELETE", "/v1/classes/physics");
  await fixture.createClass("physics", { title: "Tuesday" });
  await uploadSlide(300);
  await student.page.unrouteAll();
  await waitForSlide(300);
  await student.waitUntilText("h1", "Tuesday");
});
