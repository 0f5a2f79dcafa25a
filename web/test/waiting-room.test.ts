/** What a waiting student must not see or hear before Start class. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { CLEAN_LINK } from "./support/front";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

/**
 * Appends to `visibleTimesMs` the time of each animation frame in which the prepared first page is visible, by its label or by
 * the pixels of its slide or of any stroke. `evidence` has both results for the newest frame.
 */
const RECORDER_SCRIPT = `window.visibleTimesMs = [];
requestAnimationFrame(function recordFrame(timeMs) {
  const isVisible = (element) => element?.checkVisibility({ visibilityProperty: true }) && element.width > 0;
  const board = document.querySelector("#board");
  const context = new OffscreenCanvas(160, 90).getContext("2d", { willReadFrequently: true });
  for (const layer of document.querySelectorAll("#board, #slide img")) {
    if (isVisible(layer)) context.drawImage(layer, 0, 0, 160, 90);
  }
  window.evidence = {
    hasLabel: Boolean(isVisible(board) && /page 1 of/.test(board.ariaLabel)),
    hasPixels: context.getImageData(0, 0, 160, 90).data.some((value) => value !== 0),
  };
  if (evidence.hasLabel || evidence.hasPixels) visibleTimesMs.push(Math.round(timeMs));
  requestAnimationFrame(recordFrame);
})`;

async function joinBeforeStart(person: Person): Promise<Person> {
  await person.submitJoin();
  await person.waitUntilText("#phase", "Not started");
  return person;
}

test("a connecting page reveals no page before Start class", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  await fixture.preparePage();
  const teacher = await joinBeforeStart(await fixture.openLobby("teacher", "teacher", { isUnobserved: true }));
  await teacher.waitUntilText("#page", "Page 1 of 1");
  await teacher.waitUntilCount("#slide img", 1);
  await sleep(1500);

  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  let visibleTimesMs: number[] = [];
  // The snapshot races with the status timer of 250 ms.
  for (let attempt = 0; attempt < 4 && visibleTimesMs.length === 0; attempt++) {
    await student.page.reload();
    await student.page.evaluate(RECORDER_SCRIPT);
    await joinBeforeStart(student);
    visibleTimesMs = await student.page.evaluate<number[]>("visibleTimesMs");
  }
  assert.deepEqual(visibleTimesMs, []);
});

test("a lost connection reveals no page before Start class", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  await fixture.preparePage();
  const teacher = await joinBeforeStart(await fixture.openLobby("teacher", "teacher", { isUnobserved: true }));
  const student = await joinBeforeStart(
    await fixture.openLobby("student", "student", { isUnobserved: true, link: CLEAN_LINK }),
  );
  await teacher.waitUntilText("#page", "Page 1 of 1");
  await teacher.waitUntilCount("#slide img", 1);
  await sleep(1500);
  assert.ok(!(await student.page.locator("#board").isVisible()), "the connected student sees the board");

  student.front.setMediaPaused(true);
  await student.page.waitForSelector('#phase[data-phase="unreachable"]');
  await sleep(500);
  const isVisible = await student.page.locator("#board").isVisible();
  student.front.setMediaPaused(false);
  assert.ok(!isVisible, "the disconnected student sees the board");
});

test("a connecting page reveals no earlier page after a start without a quorum", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  await fixture.preparePage();
  const teacher = await joinBeforeStart(await fixture.openLobby("teacher", "teacher", { isUnobserved: true }));
  await teacher.waitUntilText("#page", "Page 1 of 1");
  await teacher.waitUntilCount("#slide img", 1);
  await sleep(1500);

  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  let visibleTimesMs: number[] = [];
  await fixture.pauseNodes(["floor"], async () => {
    await teacher.clickButton("New page");
    await teacher.clickAndConfirm("Start class");
    await student.click("#join");
    await student.waitUntilText("#page", "Page 2 of 2");
    // The snapshot races with the status timer of 250 ms.
    for (let attempt = 0; attempt < 4 && visibleTimesMs.length === 0; attempt++) {
      await student.page.reload();
      await student.page.evaluate(RECORDER_SCRIPT);
      await student.click("#join");
      await student.waitUntilText("#page", "Page 2 of 2");
      visibleTimesMs = await student.page.evaluate<number[]>("visibleTimesMs");
    }
  });
  assert.deepEqual(visibleTimesMs, []);
});

test("Start class reveals no previous page after a stall of the teacher's link", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  await fixture.preparePage();
  const teacher = await joinBeforeStart(
    await fixture.openLobby("teacher", "teacher", { isUnobserved: true, link: CLEAN_LINK }),
  );
  const student = await joinBeforeStart(await fixture.openLobby("student", "student", { isUnobserved: true }));
  await teacher.waitUntilText("#page", "Page 1 of 1");
  await teacher.waitUntilCount("#slide img", 1);
  await sleep(1500);
  await student.page.evaluate(RECORDER_SCRIPT);

  teacher.front.setMediaPaused(true);
  await teacher.clickButton("New page");
  await teacher.clickAndConfirm("Start class");
  teacher.front.setMediaPaused(false);
  await student.waitUntilText("#phase", "Live");
  await student.waitUntilText("#page", "Page 2 of 2");
  const visibleTimesMs = await student.page.evaluate<number[]>("visibleTimesMs");
  assert.deepEqual(visibleTimesMs, []);

  // The recorder does detect the page.
  await teacher.clickButton("Previous page");
  await waitUntil("the page has its label and its pixels", () =>
    student.page.evaluate<boolean>("evidence.hasLabel && evidence.hasPixels"),
  );
});
