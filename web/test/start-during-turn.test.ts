/** Start class without a quorum, while a turn away from a page with a prepared slide is pending. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("Start class reveals nothing of a page that the teacher has left", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  await fixture.preparePage();
  const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  const moderator = await fixture.openLobby("moderator", "moderator", { isUnobserved: true });
  const watcher = await fixture.openLobby("student", "watcher", { missingApis: ["VideoDecoder"], isUnobserved: true });
  const lateStudent = await fixture.openLobby("student", "late", { isUnobserved: true });
  const viewers = [student, moderator, watcher, lateStudent];
  for (const person of [teacher, student, moderator, watcher]) {
    await person.click("#join");
    await person.waitUntilText("#phase", "Not started");
  }
  await teacher.waitUntilText("#page", "Page 1 of 1");
  await teacher.waitUntilCount("#slide img", 1);

  await fixture.pauseNodes(["floor"], async () => {
    await teacher.clickButton("New page");
    await teacher.waitUntilText("body", /Turning to page 2/);
    await teacher.clickAndConfirm("Start class");
    await student.waitUntilText("#phase", "Starting…");
    await sleep(1000);
    await lateStudent.click("#join");
    for (const [index, viewer] of viewers.entries()) {
      await viewer.waitUntilText("#phase", "Starting…");
      assert.ok(!(await viewer.page.locator("#board").isVisible()), `viewer ${index} sees the slide of page 1`);
    }
  });
  await Promise.all(
    viewers.map(async (viewer) => {
      await viewer.page.locator("#board").waitFor();
      await viewer.waitUntilText("#phase", "Live");
      assert.equal(await viewer.page.getAttribute("#board", "aria-label"), "Whiteboard, page 2 of 2");
    }),
  );
  assert.deepEqual(fixture.errors, []);
});
