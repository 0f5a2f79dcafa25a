/** A palm on the board, a device that is unplugged, and an iframe that denies devices. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Probe } from "./probe/inject";
import { browserTestOptions, isFirefox } from "./support/browser";
import { DESKTOP, Fixture } from "./support/person";

declare const probe: Probe;

/** As in src/page/media/capture.ts: a replacement that ends sooner is reported as stopped, and no device is opened. */
const MIN_REPLACEMENT_LIFETIME_MS = 1000;

const skip = browserTestOptions.skip || (isFirefox && "only Chromium emulates a stylus");

test("the teacher's devices", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const profile = await fixture.browser.newContext({ viewport: DESKTOP, hasTouch: true });
  const teacher = await fixture.enterClass("teacher", "teacher", { profile, voice: "teacher", isUnobserved: true });

  await t.test("a palm leaves no mark and blocks no stylus, whichever touches first", async () => {
    await teacher.page.waitForSelector("#turn-cover", { state: "hidden" });
    const input = await profile.newCDPSession(teacher.page);
    const box = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
    const getPosition = (x: number) => ({ x: box.x + x * box.width, y: box.y + box.height / 2 });
    const tapStylus = async (x: number) => {
      for (const type of ["mousePressed", "mouseReleased"] as const)
        await input.send("Input.dispatchMouseEvent", {
          type,
          ...getPosition(x),
          pointerType: "pen",
          button: "left",
          force: 1,
        });
    };
    const startTouch = (x: number) =>
      input.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [getPosition(x)] });
    const endTouch = () => input.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await startTouch(0.9);
    await teacher.waitUntilStrokeCount(1);
    for (const x of [0.1, 0.2]) await tapStylus(x);
    await endTouch();
    await startTouch(0.8);
    await endTouch();
    await teacher.page.getByRole("button", { name: "Pen", exact: true }).tap();
    await startTouch(0.3);
    await endTouch();
    const hasInk = (x: number) => `{
      const board = document.querySelector("#board");
      board.getContext("2d").getImageData(board.width * ${x} - 9, board.height / 2 - 9, 18, 18).data.some(Boolean);
    }`;
    await teacher.page.waitForFunction(() => probe.countStrokes() >= 3);
    await teacher.waitUntilText("#save-state", "Saved");
    const marks = await Promise.all([0.1, 0.2, 0.3, 0.8, 0.9].map((x) => teacher.page.evaluate(hasInk(x))));
    assert.deepEqual(marks, [true, true, true, false, false]);

    // A finger erases after it has drawn. After the stylus, the palm erases nothing, whichever buttons a finger has tapped.
    const tapButton = (name: string) => teacher.page.getByRole("button", { name, exact: true }).tap();
    await tapButton("Eraser");
    await startTouch(0.3);
    await endTouch();
    await teacher.waitUntilStrokeCount(2);
    await tapButton("Pen");
    await tapStylus(0.4);
    await teacher.waitUntilStrokeCount(3);
    for (const name of ["Pen", "Eraser"]) await tapButton(name);
    await startTouch(0.1);
    await endTouch();
    await tapStylus(0.4);
    await teacher.page.waitForFunction(() => probe.countStrokes() < 3);
    assert.ok(await teacher.page.evaluate(hasInk(0.1)), "the palm has erased a stroke");

    // After a reload, the palm neither erases nor draws. The stylus's stroke is queued behind whatever the palm has done.
    await teacher.waitUntilText("#save-state", "Saved");
    await teacher.reloadAndJoin();
    await teacher.waitUntilStrokeCount(2);
    await teacher.page.waitForSelector("#turn-cover", { state: "hidden" });
    Object.assign(box, await teacher.page.locator("#board").boundingBox());
    await startTouch(0.8);
    await endTouch();
    await tapButton("Eraser");
    await startTouch(0.1);
    await endTouch();
    await teacher.clickButton("Pen");
    await tapStylus(0.6);
    await teacher.page.waitForFunction(() => probe.countStrokes() >= 3);
    await teacher.waitUntilText("#save-state", "Saved");
    const marksAfterReload = await Promise.all([0.1, 0.6, 0.8].map((x) => teacher.page.evaluate(hasInk(x))));
    assert.deepEqual(marksAfterReload, [true, true, false]);
  });

  await t.test("Undo, Redo and Clear page work on a new page during an outage", async () => {
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.clickButton("New page");
      await teacher.drawStroke([0.1, 0.4], [0.1, 0.6]);
      await teacher.clickButton("Clear page");
      for (const x of [0.2, 0.3, 0.4]) await teacher.drawStroke([x, 0.4], [x, 0.6]);
      for (const label of ["Undo", "Undo", "Redo"]) await teacher.clickButton(label);
    });
    await teacher.waitUntilText("#page", "Page 2 of 2");
    await teacher.waitUntilText("#save-state", "Saved");
    await teacher.waitUntilStrokeCount(2);
  });

  await t.test("the arrow keys turn pages after a click on a side tab", async () => {
    await teacher.click("#tab-quiz");
    await teacher.page.keyboard.press("ArrowLeft");
    assert.equal(await teacher.readText(".page-label"), "Page 1 of 2");
  });

  await t.test("the installed page opens the class", async () => {
    const { manifest } = await (await profile.newCDPSession(teacher.page)).send("Page.getAppManifest");
    const page = await profile.newPage();
    await page.goto(manifest.startUrl ?? "");
    await page.locator("#join").waitFor();
    await page.close();
  });

  await t.test("the default microphone replaces one whose track has ended", async () => {
    const student = await fixture.enterClass("student", "student");
    await teacher.waitUntilText(".facts", /hear on time/);
    const unplugMicrophone = (deviceError: string) =>
      teacher.page.evaluate((deviceError) => {
        probe.deviceError = deviceError;
        const track = probe.tracks.find(({ readyState }) => readyState === "live");
        track?.stop();
        track?.dispatchEvent(new Event("ended"));
      }, deviceError);
    await unplugMicrophone("");
    await teacher.waitUntilText('[data-key="microphone"]', /disconnected, so Generated audio is used/);
    const replacedAtMs = await teacher.page.evaluate(() => performance.now());
    await student.waitUntilHeard("teacher", 8);
    // 8 syllables can take less than MIN_REPLACEMENT_LIFETIME_MS.
    await teacher.page.waitForFunction(
      (replaceableAtMs) => performance.now() >= replaceableAtMs,
      replacedAtMs + MIN_REPLACEMENT_LIFETIME_MS,
    );
    await unplugMicrophone("NotFoundError");
    await teacher.waitUntilText('[data-key="microphone"]', /none was found/);
    // The device returns, as after a restart of the sound server.
    await teacher.page.evaluate(() => Object.assign(probe, { deviceError: "" }) && undefined);
    await teacher.waitUntilText('[data-key="microphone"]', /disconnected, so Generated audio is used/);
    await student.waitUntilHeard("teacher", 8);
    await student.close();
  });

  await t.test("an iframe's denial of the screen and the microphone is explained", async () => {
    const url = teacher.page.url();
    await teacher.close();
    const page = await profile.newPage();
    await page.route("**/course", (route) =>
      route.fulfill({
        contentType: "text/html",
        body: `<iframe width="1300" height="740" allow="display-capture 'none'; microphone 'none'" src="${url}"></iframe>`,
      }),
    );
    await page.addInitScript(
      'addEventListener("readystatechange", () => (probe.deviceError = "NotAllowedError"), true)',
    );
    await page.goto(new URL("/course", url).href);
    const frame = page.frameLocator("iframe");
    await frame.getByText(/Microphone.*The site around this class/).waitFor();
    await frame.locator("#join").click();
    await frame.getByRole("button", { name: "Share screen" }).click();
    await frame.locator('[data-key="screen"]', { hasText: "The site around this class" }).waitFor();
  });

  assert.deepEqual(fixture.errors, []);
});
