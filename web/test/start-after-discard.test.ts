/** Start class behind a stored page turn that another device has made obsolete. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture, type Person } from "./support/person";

async function joinBeforeStart(person: Person): Promise<Person> {
  await person.submitJoin();
  await person.waitUntilText("#phase", "Not started");
  return person;
}

test("Start class reveals no slide if the preceding page turn is discarded", browserTestOptions, async (t) => {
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

  await fixture.pauseNodes(["floor"], async () => {
    await joinBeforeStart(teacher);
    await teacher.waitUntilText("body", /Turning to page 1/);
    await teacher.clickAndConfirm("Start class");
    await teacher.waitUntilText("#phase", "Live");
  });
  await teacher.waitUntilText('[data-key="recovery"]', /may not have been saved/);
  await sleep(3000);
  const isSlideVisible = await student.page.locator("#slide img").isVisible();
  assert.ok(!isSlideVisible, "the student sees the slide of page 2");
  assert.ok(!(await student.page.locator("#board").isVisible()), "the student sees the board at page 2");

  await teacher.waitUntilText('[data-key="startCancelled"]', /choose Start class/);
  await teacher.clickButton("Previous page");
  await teacher.clickAndConfirm("Start class");
  await student.page.locator("#board").waitFor();
  assert.equal(await student.readText("#page"), "Page 1 of 2");
  await teacher.page.getByRole("button", { name: "Start class" }).waitFor({ state: "hidden" });
  assert.doesNotMatch(await teacher.readText("body"), /choose Start class/);
  assert.deepEqual(fixture.errors, []);
});
