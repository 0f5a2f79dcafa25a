/** The served page and library in a real browser, against a cluster of real processes. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { FloorRequest, Session, Stroke } from "../src/lib";
import { browserTestOptions, launchBrowser } from "./support/browser";
import { countBoardPixels, getEvents, openPage, startCluster, waitUntilCount, waitUntilText } from "./support/cluster";
import { waitUntil } from "./support/process";

declare const session: Session;

/** Checks the order of everything that the page's session has put out. */
async function checkPlayoutOrder(page: Page): Promise<void> {
  let appliedIndex = 0;
  const lastCaptures = new Map<string, number>();
  for (const event of await getEvents(page, "audio", "video", "event", "snapshot", "error")) {
    if (event.type === "error") assert.fail(event.message);
    if (event.type === "event" || event.type === "snapshot") {
      if (event.type === "event") assert.equal(event.index, appliedIndex + 1, "events have a gap or a repeat");
      assert.ok(event.index >= appliedIndex, `snapshot ${event.index} follows event ${appliedIndex}`);
      appliedIndex = event.index;
      continue;
    }
    if (event.type === "video") {
      // After a layer switch, references that precede the playout position are decoded but not shown.
      if (!event.isDisplayed) continue;
      assert.ok(event.eventIndex <= appliedIndex, `a frame was shown before its event ${event.eventIndex}`);
    }
    const track = `${event.type} of slot ${event.slot}`;
    assert.ok(event.captureUs > (lastCaptures.get(track) ?? -1), `${track}: frame ${event.sequence} is out of order`);
    lastCaptures.set(track, event.captureUs);
  }
}

test("a student attends the synthetic teacher's class", browserTestOptions, async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const cluster = await startCluster(t);
  const errors: Error[] = [];
  const page = await openPage(browser, cluster.student_urls[0], errors);
  await page.click("#join");

  await t.test("verified frames and events arrive in order", async (t) => {
    await waitUntilText(page, "#phase", "In the audience");
    await waitUntilCount(page, "#audio-count", 250);
    await waitUntilCount(page, "#video-count", 100);
    await waitUntil("20 events are applied", async () => (await getEvents(page, "event")).length >= 20);
    await checkPlayoutOrder(page);
    assert.equal(await page.textContent("#corrupt-count"), "0");
    assert.ok((await countBoardPixels(page)) > 0, "the whiteboard is blank");

    const sequences = (await getEvents(page, "audio")).filter(({ slot }) => slot === 0).map((frame) => frame.sequence);
    const sentCount = Math.max(...sequences) - Math.min(...sequences) + 1;
    t.diagnostic(`${sequences.length} of ${sentCount} audio frames played; delay ${await page.textContent("#delay")}`);
  });

  await t.test("a raised hand is answered and invited, and the student enters and leaves the stage", async () => {
    await page.click("#hand");
    const answer = await waitUntil("the hand is answered", async () => (await getEvents(page, "answer"))[0]);
    assert.equal(answer.outcome, "accepted");
    await page.click("#accept");
    await waitUntilText(page, "#phase", "On stage");
    await page.click("#leave");
    await waitUntilText(page, "#phase", "In the audience");
    assert.equal(await page.textContent("#hand"), "Raise hand");
    await checkPlayoutOrder(page);
    assert.equal(await page.textContent("#corrupt-count"), "0");
    assert.deepEqual(errors, []);
  });

  await t.test("a bad or missing token gets a clear error", async () => {
    const refusedPage = await openPage(browser, `${cluster.gateway_url}/#token=invalid`, errors);
    await refusedPage.click("#join");
    assert.match(await refusedPage.locator("#error:visible").innerText(), /^Cannot join: .*token/);
    await refusedPage.goto(cluster.gateway_url);
    assert.match(await refusedPage.locator("#error:visible").innerText(), /no token/);
    assert.deepEqual(errors, []);
  });
});

test("a teacher uses the library", browserTestOptions, async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const cluster = await startCluster(t, "--no-teacher");
  const errors: Error[] = [];

  /** Joins through the served library and publishes numbered audio frames whenever the phase allows it. */
  async function joinWithLibrary(token: string): Promise<Page> {
    const page = await openPage(browser, cluster.gateway_url, errors);
    await page.click("h1");
    await page.evaluate(async (token) => {
      const library: typeof import("../src/lib") = await import(`${location.origin}/classroom.js`);
      const session = await library.joinClass({ token, gatewayUrl: location.origin, handleEvent: Object });
      Object.assign(globalThis, { session });
      let frameCount = 0;
      const startMs = performance.now();
      setInterval(() => {
        for (; startMs + 20 * (frameCount + 1) <= performance.now(); frameCount++) {
          const captureMs = performance.timeOrigin + startMs + 20 * frameCount;
          session.publishAudio({ captureMs, isSilent: false, payload: new Uint8Array([1, 2, 3]) });
          if (frameCount % 5 !== 0) continue;
          const payload = new Uint8Array([4, 5, 6]);
          session.publishVideo({ captureMs, layer: 0, isKeyframe: true, isDiscardable: false, payload });
        }
      }, 5);
    }, token);
    return page;
  }

  const teacher = await joinWithLibrary(cluster.issueToken("teacher", "teacher", "Teacher"));
  async function submitAsTeacher(request: FloorRequest) {
    const answer = await teacher.evaluate((request) => session.submitRequest(request), request);
    assert.equal(answer.outcome, "accepted", `${request.kind} was refused: ${answer.refusal}`);
    return answer;
  }
  const viewerToken = cluster.issueToken("student", "viewer", "Viewer");
  const viewer = await openPage(browser, `${cluster.gateway_url}/#token=${viewerToken}`, errors);
  await viewer.click("#join");

  await t.test(
    "published frames arrive, and the page counts them as corrupt because they are not synthetic",
    async () => {
      await waitUntilCount(viewer, "#corrupt-count", 20);
      assert.equal(await viewer.textContent("#audio-count"), "0");
      assert.deepEqual((await getEvents(viewer, "audio"))[0]?.bytes, [1, 2, 3]);
      await waitUntil("the video arrives", async () =>
        (await getEvents(viewer, "video")).some((frame) => frame.bytes.join() === "4,5,6"),
      );
    },
  );

  await t.test("raising and lowering a hand change the hand count", async () => {
    await viewer.click("#hand");
    await waitUntilText(viewer, "#hand-state", "Hand is up");
    await waitUntilText(viewer, "#hand-count", "1");
    await viewer.click("#hand");
    await waitUntilText(viewer, "#hand-state", "Hand is down");
    await waitUntilText(viewer, "#hand-count", "0");
  });

  await t.test("a stroke is drawn and undone", async () => {
    const stroke: Stroke = {
      id: "18446744073709551615",
      color: 0xff0000,
      width: 9,
      points: [
        [0, 0, 255],
        [65535, 65535, 128],
      ],
    };
    await submitAsTeacher({ kind: "board", operation: { kind: "draw", page: 0, stroke } });
    await waitUntil("the stroke is drawn", () => countBoardPixels(viewer));
    assert.deepEqual((await getEvents(viewer, "draw"))[0]?.stroke, stroke);
    await submitAsTeacher({ kind: "board", operation: { kind: "undo", page: 0 } });
    await waitUntil("the whiteboard is blank", async () => (await countBoardPixels(viewer)) === 0);
  });

  await t.test("an invalid request is rejected with its cause", async () => {
    await assert.rejects(
      submitAsTeacher({ kind: "board", operation: { kind: "clear", page: 65536 } }),
      /page is 65536/,
    );
    await assert.rejects(submitAsTeacher({ kind: "invite", user: "" }), /user/i);
  });

  await t.test("a student is promoted, heard and demoted, and the name stays text", async () => {
    const name = '<img src=x onerror="f()"> \\ زهرة';
    const speaker = await joinWithLibrary(cluster.issueToken("student", "speaker", name));
    const waitUntilPhase = (phase: string) =>
      waitUntil(`the phase is ${phase}`, async () => (await getEvents(speaker, "phase")).at(-1)?.phase === phase);
    await speaker.evaluate(() => session.submitRequest({ kind: "raiseHand" }));
    assert.deepEqual((await submitAsTeacher({ kind: "listHands", offset: 0 })).hands, [{ user: "speaker", name }]);
    await submitAsTeacher({ kind: "invite", user: "speaker" });
    await waitUntilPhase("invited");
    await speaker.evaluate(() => session.acceptInvitation());
    await waitUntilPhase("onStage");
    await waitUntilText(viewer, "#stage small", "speaking");
    assert.equal(await viewer.textContent("#stage bdi"), name);
    for (const listener of [teacher, viewer]) {
      await waitUntil("the speaker is heard", async () =>
        (await getEvents(listener, "audio")).some(({ slot }) => slot > 0),
      );
    }
    await submitAsTeacher({ kind: "demote", user: "speaker" });
    await waitUntilPhase("audience");
    await waitUntilText(viewer, "#stage", "");
    assert.ok(
      (await getEvents(speaker, "audio")).every(({ slot }) => slot === 0),
      "the speaker heard its own voice",
    );
    for (const page of [teacher, viewer, speaker]) await checkPlayoutOrder(page);
    assert.deepEqual(errors, []);
  });
});
