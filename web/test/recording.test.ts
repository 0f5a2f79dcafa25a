/** What the pages say about a recorded class. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CLEAN_LINK } from "./support/front";
import { Fixture } from "./support/person";

test("the pages say that a class is recorded, and tell its teacher when it is not", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher");
  const student = await fixture.openLobby("student", "student");
  await student.waitUntilText("#recorded", /This class is recorded/);
  await student.joinClass();
  for (const person of [teacher, student]) await person.waitUntilText("#recorded", "Recorded");
  await student.click("#hand");
  await teacher.clickButton("Invite {name}", student);
  await student.waitUntilText("#invitation-hint", /Your voice is recorded/);

  const notice = '.notice[data-key="recording"]';
  await teacher.waitUntilCount(notice, 0);
  await fixture.pauseNodes(["recorder"], () => teacher.waitUntilCount(notice, 1));
  await teacher.waitUntilCount(notice, 0);

  await fixture.createClass("private");
  const other = await fixture.openLobby("teacher", "other");
  await other.joinClass();
  assert.equal(await other.page.locator("#recorded").count(), 0);
});

test("a student whose link was down is offered what they missed", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const student = await fixture.enterClass("student", "student", { link: CLEAN_LINK, tokenLifetime: "12s" });
  await student.waitUntilCount("#rewind:visible", 1);
  student.front.setMediaPaused(true);
  await student.page.waitForTimeout(14_000);
  student.front.setMediaPaused(false);
  await student.waitUntilText('.notice[data-key="rewind"]', /You missed \d\d seconds/);
  // The link has expired by now.
  await student.clickButton("Resume where you dropped out");
  await student.waitUntilText("#behind", "Behind live");
});
