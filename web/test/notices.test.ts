/** The page's statements about a person's own state stay true in an outage, and after their cause has ended. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("the page states only what it knows", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { voice: "student", isUnobserved: true });
  const studentPath = `/v1/classes/${fixture.className}/people/student`;

  await t.test("a dialog shows a question in the question's own direction", async () => {
    await student.click(student.page.getByRole("button", { name: /^Ask/ }));
    await student.page.fill("dialog textarea", "لماذا نستخدم F = ma في هذه المسألة؟");
    await student.click("dialog[open] .primary");
    await teacher.click(teacher.page.getByRole("tab", { name: /^Questions/ }));
    await teacher.click(teacher.page.getByRole("button", { name: /^Show.*student/ }));
    const text = teacher.page.locator("dialog[open] .user-text");
    const direction = await text.evaluate((element) => getComputedStyle(element).direction);
    await teacher.confirm("Cancel");
    assert.equal(direction, "rtl");
  });

  await teacher.click(teacher.page.getByRole("tab", { name: /^Hands/ }));
  await teacher.promoteStudent(student);

  await t.test("a mute is unsaved until floor control has stored it", async () => {
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.clickButton("Mute {name}", student);
      await teacher.waitUntilText(".actions p:first-child", /^Mute student\s+(Muted|Applied)/);
      assert.match(await teacher.readText(".actions p:first-child"), /Muted, not saved yet/);
      await student.waitUntilText("#own-state", /the teacher has muted you/);
    });
    await teacher.waitUntilText(".actions p:first-child", /^Mute student\s+Applied/);
  });

  await t.test("a speaker is told that the teacher is away", async () => {
    await teacher.clickButton("Unmute {name}", student);
    await student.waitUntilText("#own-state", /everyone can hear you/);
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.page.reload();
      await student.waitUntilText('[data-key="state"]', /The teacher is away/);
      assert.equal(await student.readText("#own-state"), "The teacher is away: the class may not hear you");
    });
  });

  await t.test("the notice of the teacher's absence ends with it", async () => {
    await student.waitUntilText(".notices", /turn ended while the teacher was away/);
    await teacher.joinClass();
    await student.waitUntilText("#phase", "Live");
    assert.doesNotMatch(await student.readText(".notices"), /away/);
  });

  await t.test("a cut link shows its error instead of a lobby", async () => {
    const visitor = await fixture.openLobby("student", "visitor", { isUnobserved: true });
    const cutUrl = visitor.page.url().slice(0, -10);
    await visitor.page.goto("about:blank");
    await visitor.page.goto(cutUrl);
    await visitor.page.waitForSelector(".card");
    assert.match(await visitor.readText("main"), /expired or is not valid/);
    assert.equal(await visitor.page.locator("#join").count(), 0);
    await visitor.close();
  });

  await t.test("an unbanned student joins again from the open page", async () => {
    await fixture.cluster.requestAsAdmin("PUT", `${studentPath}/ban`);
    await student.waitUntilText(".card", /banned/);
    assert.ok(await student.page.getByRole("button", { name: "Join again" }).isVisible());
    assert.ok((await fixture.cluster.requestAsAdmin("DELETE", `${studentPath}/ban`)).ok);
    await student.clickButton("Join again");
    await student.joinClass();
  });

  await t.test("a removal lasts a minute at the earliest", async () => {
    await fixture.cluster.requestAsAdmin("DELETE", `/v1/classes/${fixture.className}/people/removed`);
    const removed = await fixture.openLobby("student", "removed", { isUnobserved: true });
    await removed.click("#join");
    await removed.waitUntilText("h1", "You were removed from the class");
    assert.match(await removed.readText(".card"), /a minute at the earliest/);
  });

  assert.deepEqual(fixture.errors, []);
});
