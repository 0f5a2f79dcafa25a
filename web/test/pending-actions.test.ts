/** Mutes, removals, hands and answers that are pending at a reload, or that another person's action overtakes. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { CLEAN_LINK } from "./support/front";
import { Fixture, type Person } from "./support/person";

const NEWEST_STATE = ".actions p:first-child .state";

async function assertRefusal(person: Person, action: RegExp, expected: RegExp): Promise<void> {
  await person.waitUntilText(".actions p:first-child", action);
  await person.waitUntilText(NEWEST_STATE, /^(?!Pending)./);
  assert.match(await person.readText(NEWEST_STATE), expected);
}

test("pending actions", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const [teacher, student] = await Promise.all([
    fixture.enterClass("teacher", "teacher", { link: CLEAN_LINK, isUnobserved: true }),
    fixture.enterClass("student", "student", { link: CLEAN_LINK, voice: "student", isUnobserved: true }),
  ]);
  await teacher.promoteStudent(student);

  await t.test("a mute that no core has is pending, and a reload keeps it", async () => {
    teacher.front.setMediaPaused(true);
    await teacher.clickButton("Mute {name}", student);
    await teacher.waitUntilText("#phase", "Reconnecting…");
    const state = await teacher.readText(NEWEST_STATE);
    const mutedCount = await teacher.page.locator('.muted[title="Muted by the teacher"]:visible').count();
    await teacher.reloadAndJoin();
    assert.deepEqual([state, mutedCount], ["Pending…", 0]);
    await student.waitUntilText("#own-state", "On stage: the teacher has muted you");
    await teacher.clickButton("Unmute {name}", student);
    await teacher.waitUntilText(".actions p:first-child", /^Unmute student\s+Applied/);
  });

  await t.test("a reload keeps a removal from the stage", async () => {
    teacher.front.setMediaPaused(true);
    await teacher.clickButton("Remove {name} from the stage", student);
    await teacher.reloadAndJoin();
    await student.waitUntilText(".notice span", /^The teacher has ended your turn/);
  });

  await t.test("a reload keeps a student's departure from the stage, and ends no later turn", async () => {
    await teacher.promoteStudent(student);
    student.front.setMediaPaused(true);
    await student.clickAndConfirm("Leave stage");
    await student.reloadAndJoin();
    await teacher.waitUntilCount('#stage [data-state="free"]', 6);
    await teacher.promoteStudent(student);
    await student.clickAndConfirm("Leave stage");
    await student.waitUntilText("#phase", "Live");
  });

  await student.close();
  const [asker, moderator] = await Promise.all([
    fixture.enterClass("student", "asker", { link: CLEAN_LINK, isUnobserved: true }),
    fixture.enterClass("moderator", "moderator", { isUnobserved: true }),
  ]);

  await t.test("a raise that took effect without an answer is not repeated after all hands were lowered", async () => {
    await fixture.pauseNodes(["floor"], async () => {
      await asker.click("#hand");
      await asker.waitUntilText("#own-state", /./);
      asker.front.setMediaPaused(true);
    });
    await teacher.waitUntilText(".hand .name", "asker");
    await teacher.clickAndConfirm("Lower all", "Lower all hands");
    await teacher.waitUntilCount(".hand .name", 0);
    await asker.reloadAndJoin();
    await asker.waitUntilText("#hand", / hand$/);
    assert.equal(await asker.readText("#hand"), "Raise hand");
  });

  await t.test("a hand is raised through a reload, and shows so after another without quorum", async () => {
    asker.front.setMediaPaused(true);
    await asker.click("#hand");
    await asker.reloadAndJoin();
    await asker.waitUntilText("#hand", "Lower hand");
    await teacher.waitUntilText(".hand .name", "asker");
    await fixture.pauseNodes(["floor"], async () => {
      await asker.reloadAndJoin();
      assert.equal(await asker.readText("#hand"), "Lower hand");
    });
  });

  await t.test("an unanswered tap on the hand is not repeated after a later one on another device", async () => {
    await asker.waitUntilText("#hand", "Lower hand");
    asker.front.setMediaPaused(true);
    await asker.click("#hand");
    await asker.page.reload();
    const phone = await fixture.enterClass("student", "asker", { isUnobserved: true });
    for (const label of ["Lower hand", "Raise hand"]) await phone.clickButton(label);
    await phone.waitUntilText("#hand", "Lower hand");
    await asker.joinClass();
    await asker.waitUntilText("#hand", / hand$/);
    assert.equal(await asker.readText("#hand"), "Lower hand");
    assert.equal(await teacher.readText(".hand .name"), "asker");
    await phone.close();
  });

  await t.test("the dismissal of a question that has been shown is refused", async () => {
    await asker.click("#ask");
    await asker.page.fill("dialog[open] textarea", "Why?");
    await asker.confirm("Send");
    for (const person of [teacher, moderator]) await person.click("#tab-questions");
    await moderator.clickButton("Dismiss the question of {name}", asker);
    await teacher.clickAndConfirm("Show the question of {name} to the class", "Show", asker);
    await asker.waitUntilText("#published-question p", "Why?");
    await moderator.confirm("Dismiss");
    await assertRefusal(moderator, /^Dismiss/, /^Someone else has taken or closed this question/);
  });

  await t.test("the next page names an action that it does not repeat", async () => {
    await teacher.page.getByRole("button", { name: "Hide" }).waitFor();
    teacher.front.setMediaPaused(true);
    await teacher.clickButton("Hide");
    await teacher.reloadAndJoin();
    assert.match(await teacher.readText(".notice"), /before the servers confirmed this: Hide the question\./);
  });

  await t.test("the next page names a quiz whose opening had no answer", async () => {
    teacher.front.setMediaPaused(true);
    await teacher.openQuiz();
    await teacher.reloadAndJoin();
    assert.match(await teacher.readText(".notice"), /before the servers confirmed this: Open quiz\./);
  });

  await t.test("the close of a quiz that has been discarded is refused", async () => {
    await teacher.openQuiz();
    await moderator.click("#tab-quiz");
    await moderator.clickButton("Close quiz");
    await teacher.clickAndConfirm("Close quiz", "Discard");
    await teacher.waitUntilText("#quiz .empty", "No quiz is open.");
    await moderator.confirm("Show the result");
    await assertRefusal(moderator, /^Show the result/, /^This is no longer possible/);
  });

  await t.test("a student whose answer arrives late is told so", async () => {
    await teacher.openQuiz();
    await asker.page.locator("#quiz label").first().click();
    asker.front.setMediaPaused(true);
    await asker.clickButton("Send answer");
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await teacher.waitUntilText("#quiz h2", "Result");
    asker.front.setMediaPaused(false);
    await asker.waitUntilText("#quiz .quiz-state", /The correct answer is A/);
    assert.match(await asker.readText("#quiz .quiz-state"), /^Your answer A arrived after the result\. It is saved/);
  });

  await t.test("another student on that device is not told of a late answer", async () => {
    const joinAs = async (user: string) => {
      const token = fixture.cluster.issueToken("student", user, user, fixture.className);
      await asker.page.goto("about:blank");
      await asker.page.goto(`${asker.front.origin}/#token=${token}`);
      await asker.joinClass();
    };
    await teacher.openQuiz();
    await asker.waitUntilText("#quiz .quiz-state", "You can answer once.");
    await asker.click(asker.page.locator("#quiz label").first());
    // The answer is stored but not sent, as on a lost connection.
    await asker.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await asker.clickButton("Send answer");
    await asker.page.goto("about:blank");
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await teacher.waitUntilText("#quiz h2", "Result");
    await joinAs("sibling");
    await sleep(1000);
    const state = await asker.readText("#quiz .quiz-state");
    await joinAs("asker");
    await asker.waitUntilText("#quiz .quiz-state", /^Your answer has not been counted/);
    assert.equal(state, "");
  });

  await t.test("the invitation of a student who has been removed is refused", async () => {
    await moderator.click("#tab-questions");
    await fixture.cluster.requestAsAdmin("DELETE", `/v1/classes/${fixture.className}/people/asker`);
    await asker.waitUntilText("h1", "You were removed from the class");
    await moderator.clickButton("Invite {name}", asker);
    await assertRefusal(moderator, /^Invite/, /A removed student can return after a minute/);
  });

  assert.deepEqual(fixture.errors, []);
});
