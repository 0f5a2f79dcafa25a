/** What the pages say about a recorded class. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CLEAN_LINK } from "./support/front";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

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

  await teacher.drawStroke([0.5, 0.1], [0.5, 0.2]);
  await teacher.clickButton("New page");
  await teacher.clickButton("Delete page");
  await teacher.waitUntilText("dialog[open]", /The recording keeps what students have seen/);
  await teacher.confirm("Cancel");

  const notice = '.notice[data-key="recording"]';
  await teacher.waitUntilCount(notice, 0);
  await fixture.pauseNodes(["recorder"], () => teacher.waitUntilCount(notice, 1));
  await teacher.waitUntilCount(notice, 0);

  await teacher.clickAndConfirm("End class");
  await student.waitUntilText("h1", "The class has ended");
  const recordingPath = `/v1/classes/${fixture.className}/recording`;
  await waitUntil(
    "the recording is deleted",
    async () => (await fixture.cluster.requestAsAdmin("DELETE", recordingPath)).ok,
    500,
  );
  await student.page.reload();
  await student.waitUntilText("h1", "The class has ended");
  const buttonTexts = await student.readText("button");
  assert.doesNotMatch(buttonTexts, /Watch the recording/);
  const url = student.page.url();
  // A change of only the fragment would reload the page after goto has returned.
  await student.page.goto("about:blank");
  await student.page.goto(`${url}&recording=12345`);
  await student.waitUntilText("main", /has been deleted, or has never existed\.$/);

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

test("the offer to resume fits a phone, and outlasts reloads until it is dismissed", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const student = await fixture.enterClass("student", "student", { viewport: { width: 360, height: 560 } });
  const offer = '.notice[data-key="rewind"]';
  await student.page.waitForFunction(() => localStorage.getItem("classroom/lastHeard"));
  await student.page.reload();
  await student.page.waitForTimeout(11_000);
  await student.joinClass();
  await student.waitUntilText(offer, /You missed/);
  for (const element of await student.page.locator(`${offer} > *`).all()) {
    const { x, width } = (await element.boundingBox()) as DOMRect;
    assert.ok(x >= 0 && x + width <= 360, `a part of the notice spans ${x} to ${x + width} px`);
  }
  const readMissed = () =>
    student.page.evaluate(() => JSON.parse(localStorage.getItem("classroom/lastHeard") as string).missed);
  const missed = await readMissed();
  await student.reloadAndJoin();
  await student.waitUntilText(offer, /Resume where you dropped out/);
  assert.equal((await readMissed()).startUs, missed.startUs);
  await student.click(student.page.locator(offer).getByRole("button", { name: "Dismiss" }));
  assert.equal(await readMissed(), undefined);
});
