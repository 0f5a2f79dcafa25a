/** What a rewind leaves behind in the live page and in the stored position. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Manifest, Timeline } from "../src/replay/timeline";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { readPosition, seekTo } from "./support/replay";

test("Back 30 s counts in the recording, which skips an absence", () => {
  const createRange = (first: number, count: number) => ({ log_epoch: 0, first, count, has_screen: false });
  const timeline = new Timeline({ ranges: [createRange(0, 30), createRange(41, 2)] } as Manifest);
  const getPosition = (seconds: number) => timeline.getEarlierPosition({ logEpoch: 0, timeUs: seconds * 1e6 }, 30);
  assert.deepEqual([164, 175, 100].map(getPosition), [90, 101, 70]);
});

function waitUntilScreen({ page }: Person, channel: number): Promise<unknown> {
  return page.waitForFunction(
    (channel) => {
      const source = document.querySelector<HTMLCanvasElement>("#screen canvas");
      if (!source?.width) return false;
      const context = new OffscreenCanvas(8, 8).getContext("2d") as OffscreenCanvasRenderingContext2D;
      context.drawImage(source, 0, 0, 8, 8);
      return (context.getImageData(4, 4, 1, 1).data[channel] as number) > 200;
    },
    channel,
    { polling: 100 },
  );
}

test("a rewind during a screen share", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const readManifest = async () =>
    (await fixture.cluster.requestAsAdmin("GET", `/v1/classes/${fixture.className}/recording`)).json();
  const student = await fixture.openLobby("student", "student");
  await student.page.evaluate(`window.mediaActions = {};
    void (navigator.mediaSession.setActionHandler = (action, handler) => (mediaActions[action] = handler))`);
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", isUnobserved: true });
  await student.joinClass();
  await teacher.page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
    const context = canvas.getContext("2d") as CanvasRenderingContext2D;
    setInterval(() => {
      context.fillStyle = document.body.dataset.color ?? "#f00";
      context.fillRect(0, 0, 640, 360);
    }, 200);
    navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
  });
  await teacher.clickButton("Share screen");
  await waitUntilScreen(student, 0);
  await waitUntil("4 s are recorded", async () => (await readManifest()).duration_seconds >= 4, 500);

  await t.test("gives the live page the picture that changed meanwhile", async () => {
    const liveCanvas = await student.page.locator("#screen canvas").elementHandle();
    await student.clickButton("Back 30 s");
    await student.clickButton("Pause");
    // The session receives video while the player is within 12 s of the recording's end, so the page must see no later end.
    await student.page.route(/\/recording\?/, (route) => route.abort());
    await seekTo(student, Math.max(Number(await student.page.locator("#position").getAttribute("max")) - 3, 0));
    await student.page.waitForTimeout(2000);
    await teacher.page.evaluate(() => Object.assign(document.body.dataset, { color: "#00f" }));
    await student.page.waitForFunction((canvas) => {
      const context = new OffscreenCanvas(8, 8).getContext("2d") as OffscreenCanvasRenderingContext2D;
      context.drawImage(canvas as HTMLCanvasElement, 0, 0, 8, 8);
      return (context.getImageData(4, 4, 1, 1).data[2] as number) > 200;
    }, liveCanvas);
    await student.page.unrouteAll();
    await seekTo(student, 3);
    await student.page.waitForTimeout(1500);
    await student.clickButton("Go live");
    await waitUntilScreen(student, 2);
  });

  await t.test("is muted by the media notification, before or after its start", async () => {
    const waitUntilMuted = (isMuted: boolean) =>
      waitUntil(`muted is ${isMuted}`, () => student.page.evaluate(`probe.replayElements.at(-1).muted === ${isMuted}`));
    await student.page.evaluate("mediaActions.pause()");
    await student.clickButton("Back 30 s");
    await student.clickButton("Pause");
    await waitUntilMuted(true);
    await student.page.evaluate("mediaActions.play()");
    await waitUntilMuted(false);
    await student.page.evaluate("mediaActions.pause()");
    await waitUntilMuted(true);
    await student.page.evaluate("mediaActions.play()");
    await student.clickButton("Go live");
  });

  const straggler = await fixture.enterClass("student", "straggler");
  await t.test("does not set the start of the replay, whose buttons take repeated taps", async () => {
    await waitUntil("24 s are recorded", async () => (await readManifest()).duration_seconds >= 24, 500);
    await straggler.clickButton("Back 30 s");
    await straggler.clickButton("Pause");
    await seekTo(straggler, 10);
    await straggler.page.evaluate(`{
      const { play } = HTMLAudioElement.prototype;
      HTMLAudioElement.prototype.play = function () {
        window.startSeconds ??= this.currentTime;
        return play.call(this);
      };
      undefined;
    }`);
    await teacher.clickAndConfirm("End class", "End class");
    await student.waitUntilText("h1", "The class has ended");
    // The probe would otherwise report the position of the rewind's element.
    await student.page.reload();
    await student.clickButton("Watch the recording");
    await student.waitUntilCount("#replay", 1);
    await waitUntil("the replay plays", () => student.page.evaluate("probe.replayElements[0].played.length"));
    assert.equal(await student.page.evaluate("probe.replayElements[0].played.start(0)"), 0);
    await student.clickButton("Pause");
    await seekTo(student, 0);
    await student.page.getByRole("button", { name: "+10" }).dblclick();
    assert.equal(await readPosition(student), 20);
  });

  await t.test("goes on in the player when the class ends, which a reload keeps and Leave closes", async () => {
    await straggler.waitUntilText('[data-key="opening"]', /continues from where you were/);
    const startSeconds = await straggler.page.evaluate<number>("startSeconds");
    assert.equal(Math.round(startSeconds), 10);
    await straggler.page.reload();
    await straggler.waitUntilCount("#replay", 1);
    await straggler.clickButton("Leave");
    await straggler.waitUntilText("h1", "The class has ended");
  });
  assert.deepEqual(fixture.errors, []);
});
