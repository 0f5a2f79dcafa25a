/** What an upload shows to the class, and what the teacher is told about it. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { Fixture } from "./support/person";
import { checkScreen } from "./support/screen";

const [RED, GREEN, BLUE] = CORNER_COLORS;

test("uploads", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const teacher = await fixture.openLobby("teacher", "teacher", { voice: "teacher", isUnobserved: true });
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  for (const person of [teacher, student]) {
    await person.click("#join");
    await person.waitUntilText("#phase", "Not started");
  }
  await teacher.clickButton("Dismiss");

  await t.test("an upload leaves a blank shown page blank", async () => {
    await teacher.addSlides(await takePhoto(teacher.page, "lesson.jpg", RED));
    await teacher.waitUntilText(".page-label", "Page 1 of 2");
    await checkScreen(teacher, "teacher-slides-added");
  });

  await t.test("a waiting student gets no slide that the teacher looks at before the start", async () => {
    await teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
    await teacher.showSlides(await takePhoto(teacher.page, "solution.jpg", GREEN));
    await teacher.page.waitForSelector("#slide img");
    await teacher.clickButton("Previous page");
    await teacher.drawStroke([0.5, 0.1], [0.5, 0.2]);
    await teacher.waitUntilText("#save-state", "Saved");
    await teacher.clickButton("Start class");
    assert.deepEqual(await student.readProbe("slideIds"), []);
    await teacher.confirm("Start class");
    await student.page.waitForSelector("#slide img");
    await student.waitUntilText("#page", "Page 2 of 3");
    assert.deepEqual(await student.readProbe("slideIds"), [1]);
  });

  await t.test("an upload in a live class turns no page", async () => {
    await teacher.addSlides(await takePhoto(teacher.page, "answers.jpg", BLUE));
    await student.waitUntilText("#page", "Page 2 of 4");
    await teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
    assert.equal(await teacher.readText(".page-label"), "Page 2 of 4");
    assert.deepEqual(await student.readProbe("slideIds"), [1]);
  });

  assert.deepEqual(fixture.errors, []);
});
