/** What the teacher's page shows of actions that floor control has not answered. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("Undo, the eraser and Clear page remove saved strokes without a quorum", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  for (const x of [0.2, 0.4, 0.6, 0.8]) await teacher.drawStroke([x, 0.4], [x, 0.6]);
  await teacher.waitUntilStrokeCount(4);
  await fixture.pauseNodes(["floor"], async () => {
    await teacher.clickButton("Undo");
    await teacher.waitUntilStrokeCount(3);
    await teacher.clickButton("Eraser");
    await teacher.drawStroke([0.15, 0.5], [0.25, 0.5]);
    await teacher.waitUntilStrokeCount(2);
    await teacher.clickButton("Clear page");
    await teacher.waitUntilStrokeCount(0);
    await teacher.clickButton("Undo");
    await teacher.waitUntilStrokeCount(2);
  });
  await teacher.waitUntilText("#save-state", "Saved");
  await teacher.reloadAndJoin();
  await teacher.waitUntilStrokeCount(2);
  assert.deepEqual(fixture.errors, []);
});

test("the end of a turn takes effect without a quorum, and survives a reload", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const [teacher, student] = await Promise.all([
    fixture.enterClass("teacher", "teacher", { isUnobserved: true }),
    fixture.enterClass("student", "student", { voice: "student", isUnobserved: true }),
  ]);
  await teacher.promoteStudent(student);
  const stateSelector = ".actions p:first-child .state";
  await fixture.pauseNodes(["floor"], async () => {
    await teacher.clickButton("Remove {name} from the stage", student);
    await student.waitUntilText("#own-state", /the teacher has muted you/);
    await teacher.waitUntilText(stateSelector, /^Pending: waiting/);
    await teacher.reloadAndJoin();
    await teacher.waitUntilText(stateSelector, /^Pending/);
  });
  await teacher.waitUntilText(stateSelector, /^(?!Pending)./);
  assert.equal(await teacher.readText(stateSelector), "Saved");

  await student.waitUntilText("#phase", "Live");
  await teacher.promoteStudent(student);
  await student.waitUntilText("#own-state", /everyone can hear you/);
  await fixture.pauseNodes(["floor"], async () => {
    await student.clickAndConfirm("Leave stage");
    await student.page.reload();
    await student.click("#join");
    await student.waitUntilText("#phase", "Leaving the stage…");
  });
  await student.waitUntilText("#phase", "Live");
});
