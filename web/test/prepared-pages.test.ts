/** Pages that the teacher has seen only while preparing a class. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("Delete page shows no prepared page after a start on another device", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const joinTeacher = async () => {
    const person = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
    await person.click("#join");
    await person.waitUntilText("#phase", "Not started");
    return person;
  };
  await fixture.preparePage();
  const teacher = await joinTeacher();
  await teacher.waitUntilCount("#slide img", 1);
  await teacher.clickButton("New page");
  await teacher.waitUntilText("#page", "Page 2 of 2");
  await teacher.clickButton("Previous page");
  await teacher.waitUntilText("#page", "Page 1 of 2");
  const other = await joinTeacher();
  await other.clickAndConfirm("Start class");
  await other.page.getByRole("button", { name: "End class" }).waitFor();
  await other.close();
  await teacher.reloadAndJoin();
  await teacher.clickButton("Delete page");
  assert.match(await teacher.readText("dialog[open]"), /a new, blank page/);
});
