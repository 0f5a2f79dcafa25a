/** The lobby's offer to resume a start that the teacher's earlier page left unanswered. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

test("a start that a reload has interrupted", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);

  /** Returns the teacher, who looks at a solution on page 2, and a waiting student. */
  async function prepareClass(name: string): Promise<[Person, Person]> {
    await fixture.createClass(name, { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
    const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
    const student = await fixture.openLobby("student", "student", { isUnobserved: true });
    for (const person of [teacher, student]) {
      await person.submitJoin();
      await person.waitUntilText("#phase", "Not started");
    }
    await teacher.showSlides(writePdf("solution.pdf", 1));
    await teacher.waitUntilText("#page", "Page 2 of 2");
    return [teacher, student];
  }

  const resumeStart = (teacher: Person) =>
    teacher.submitJoin(teacher.page.getByRole("button", { name: "Enter and start class" }));

  await t.test("is resumed from the lobby without a quorum, behind its page turn", async () => {
    const [teacher, student] = await prepareClass("resumed");
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.clickButton("Previous page");
      await teacher.clickAndConfirm("Start class");
      await student.waitUntilText("#phase", "Starting…");
      await teacher.page.reload();
      await resumeStart(teacher);
      await teacher.waitUntilText("#phase", "Live");
    });
    await student.waitUntilText("#phase", "Live");
    await teacher.waitUntilText(".actions", /Start class\s+Saved/);
    assert.deepEqual([await student.readText("#page"), await student.readProbe("slideIds")], ["Page 1 of 2", []]);
    assert.doesNotMatch(await teacher.readText(".notices"), /repeat it|interrupted/);
    await Promise.all([teacher.close(), student.close()]);
  });

  /** Returns the people of a class whose teacher has written on page 3 after a start that a reload has interrupted. */
  async function interruptStart(name: string): Promise<[Person, Person]> {
    const [teacher, student] = await prepareClass(name);
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.clickButton("New page");
      await teacher.clickAndConfirm("Start class");
      await teacher.waitUntilText("#phase", "Live");
      await teacher.drawStroke([0.2, 0.2], [0.6, 0.6]);
      await teacher.page.reload();
      await teacher.submitJoin();
    });
    await teacher.waitUntilText("#page", "Page 3 of 3");
    // Once floor control answers, it refuses a draw that has been sent before the start.
    await waitUntil("floor control answers", async () => {
      const reply = await fixture.cluster.requestAsAdmin("GET", `/v1/classes/${name}`);
      return (await reply.json()).state === "scheduled";
    });
    await teacher.waitUntilText("#phase", "Not started");
    return [teacher, student];
  }

  await t.test("keeps its writing for the next start if the teacher only enters", async () => {
    const [teacher, student] = await interruptStart("entered");
    await teacher.clickAndConfirm("Start class");
    await student.waitUntilStrokeCount(1);
    await Promise.all([teacher.close(), student.close()]);
  });

  await t.test("keeps its writing until its page is shown if the teacher starts on another", async () => {
    const [teacher, student] = await interruptStart("turned");
    await teacher.clickButton("Previous page");
    await teacher.waitUntilText('[data-key="deferred"]', /writing on page 3 is kept/);
    await teacher.clickAndConfirm("Start class");
    await student.waitUntilText("#page", "Page 2 of 3");
    await teacher.reloadAndJoin();
    await teacher.waitUntilText("#save-state", "Some writing is not saved");
    await teacher.clickButton("Next page");
    await student.waitUntilStrokeCount(1);
    await teacher.waitUntilText("#save-state", "Saved");
    await Promise.all([teacher.close(), student.close()]);
  });

  await t.test("is not resumed on a board that another device has changed", async () => {
    const [teacher, student] = await prepareClass("changed");
    await teacher.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await teacher.clickAndConfirm("Start class");
    await teacher.page.reload();
    await fixture.preparePage(1);
    await resumeStart(teacher);
    await teacher.waitUntilText('[data-key="startCancelled"]', /choose Start class/);
    for (const person of [teacher, student]) assert.equal(await person.readText("#phase"), "Not started");
  });

  assert.deepEqual(fixture.errors, []);
});
