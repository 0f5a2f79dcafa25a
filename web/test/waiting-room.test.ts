/** What a waiting student must not see or hear before Start class. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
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

/** Holds the page's requests until it has announced the start. The recovery thus ends after that, with no loss of the quorum. */
const HOLD_REQUESTS_SCRIPT = `{
  const { postMessage } = Worker.prototype;
  const heldCommands = [];
  Worker.prototype.postMessage = function (command, transfer) {
    if (command.type === "submit") return void heldCommands.push(command);
    postMessage.call(this, command, transfer);
    if (command.type !== "announceStart") return;
    Worker.prototype.postMessage = postMessage;
    for (const heldCommand of heldCommands) this.postMessage(heldCommand);
  };
  undefined;
}`;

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

test("a connecting page reveals nothing of a withheld board", browserTestOptions, async (t) => {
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
    await student.waitUntilText("#phase", "Starting…");
    const visibility = await student.page
      .locator("#teacher video")
      .evaluate((video) => getComputedStyle(video).visibility);
    assert.equal(visibility, "hidden", "the picture precedes the board");
    // The snapshot races with the status timer of 250 ms.
    for (let attempt = 0; attempt < 4 && visibleTimesMs.length === 0; attempt++) {
      await student.page.reload();
      await student.page.evaluate(RECORDER_SCRIPT);
      await student.click("#join");
      await student.waitUntilText("#phase", "Starting…");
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

test("a cancelled start stays cancelled when the quorum is lost", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const student = await joinBeforeStart(await fixture.openLobby("student", "student", { isUnobserved: true }));
  const teacher = await joinBeforeStart(await fixture.openLobby("teacher", "teacher", { isUnobserved: true }));
  await teacher.showSlides(writePdf("solution.pdf", 1));
  await teacher.waitUntilText("#page", "Page 2 of 2");
  // The turn is stored but not sent, as on a lost connection.
  await teacher.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
  await teacher.clickButton("Previous page");
  await teacher.page.reload();

  await fixture.preparePage(1);

  await teacher.page.evaluate(HOLD_REQUESTS_SCRIPT);
  await joinBeforeStart(teacher);
  await teacher.clickAndConfirm("Start class");
  await teacher.waitUntilText('[data-key="startCancelled"]', /choose Start class/);
  await sleep(2000);
  assert.equal(await student.readText("#phase"), "Not started");
  assert.match(await teacher.readText("body"), /Students do not see or hear you yet/);

  await fixture.pauseNodes(["floor"], () => sleep(6000));
  await sleep(2000);
  const phase = await student.readText("#phase");
  assert.equal(phase, "Not started");
});
