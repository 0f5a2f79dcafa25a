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
  let eventsUrl = "";
  student.page.on("request", (request) => {
    if (request.url().endsWith("/events")) eventsUrl = request.url();
  });
  await student.click("#join");
  if (!isFirefox) {
    await (await student.page.context().newPage()).bringToFront();
    await waitUntil("the tab is hidden", () => student.page.evaluate(() => document.hidden));
  }
  await fixture.createClass("physics");
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher" });

  await t.test("joins from a hidden tab, and adds the video when that is shown", async () => {
    await student.waitUntilText("#phase", "Live");
    await student.page.bringToFront();
    await student.page.waitForSelector("#teacher.has-video");
  });

  await t.test("shows no video while its event stream reconnects", async () => {
    const hidden = student.page.waitForSelector("#teacher:not(.has-video)");
    // A session has one stream, so this ends the page's.
    await student.page.evaluate(async (url) => (await fetch(url)).body?.cancel(), eventsUrl);
    await hidden;
    await student.page.waitForSelector("#teacher.has-video");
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
