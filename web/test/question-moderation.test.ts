/** Groups, batches, replies, the announcement and the details of hands, from the side of the students and of the staff. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { checkScreen } from "./support/screen";

const COMMON_QUESTION = "Why is the speed zero?";
const REPLY = "=Because it <b>turns</b> there.";
const OTHER_QUESTIONS = Array.from({ length: 11 }, (_, index) => `What is step ${index + 1}`);
const LISTED_TEXTS = "#waiting-questions .user-text";

/** Makes one further student ask each of `texts` through the served library. */
async function askAsClassmates(fixture: Fixture, host: Person, texts: string[]): Promise<void> {
  const students = texts.map((text, index) => ({
    token: fixture.cluster.issueToken("student", `user-${index}`, `Classmate ${index}`),
    text,
  }));
  await host.page.evaluate(async (students) => {
    const library: typeof import("../src/lib") = await import(`${location.origin}/classroom.js`);
    for (const { token, text } of students) {
      const video = { layerCount: 0, students: false };
      const session = await library.joinClass({ token, gatewayUrl: location.origin, video, handleEvent() {} });
      await session.submitRequest({ kind: "askQuestion", text });
      session.close();
    }
  }, students);
}

async function submitText(person: Person, text: string, label: string): Promise<void> {
  await person.page.locator("dialog[open] textarea").fill(text);
  await person.confirm(label);
  await person.waitUntilCount("dialog[open]", 0);
}

test("moderation of questions and hands", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { name: "Zuhra Karimova", isUnobserved: true });
  const student = await fixture.enterClass("student", "student", {
    name: "Amina Sadiq",
    voice: "student",
    isUnobserved: true,
  });
  const first = await fixture.enterClass("moderator", "first", { name: "First Moderator", isUnobserved: true });
  const second = await fixture.enterClass("moderator", "second", { name: "Second Moderator", isUnobserved: true });

  await t.test("equal questions are one row, which can be sorted and searched", async () => {
    await student.click("#ask");
    await submitText(student, COMMON_QUESTION, "Send");
    await askAsClassmates(fixture, second, [...OTHER_QUESTIONS, "Why is the  speed zero"]);
    await teacher.click("#tab-questions");
    await teacher.waitUntilText(LISTED_TEXTS, [COMMON_QUESTION, ...OTHER_QUESTIONS].join("\n"));
    await teacher.waitUntilText("#waiting-questions li:first-child .question-details", "Asked 2 times · Page 1");
    await teacher.page.selectOption("#question-order", "newest");
    await teacher.page.fill("#questions input", "STEP 1");
    await teacher.waitUntilText(LISTED_TEXTS, "What is step 11\nWhat is step 10\nWhat is step 1");
    await teacher.page.fill("#questions input", "");
  });

  await t.test("moderators get disjoint batches, and pass a question to the teacher", async () => {
    await first.click("#tab-questions");
    await first.waitUntilText(LISTED_TEXTS, [COMMON_QUESTION, ...OTHER_QUESTIONS.slice(0, 9)].join("\n"));
    await second.click("#tab-questions");
    await second.waitUntilText(LISTED_TEXTS, OTHER_QUESTIONS.slice(9).join("\n"));
    await checkScreen(first, "moderator-batch");
    await first.clickButton("Pass the question of {name} to the teacher", student);
    await teacher.page.selectOption("#question-view", "shortlist");
    await teacher.waitUntilText(LISTED_TEXTS, COMMON_QUESTION);
    await student.click("#ask");
    await student.waitUntilText(".own-questions .question-details", "Passed to the teacher");
    await student.confirm("Cancel");
    await student.page.reload();
    await teacher.clickButton("Reply to {name}", student);
    await teacher.page.locator("dialog[open] textarea").fill(REPLY);
    await teacher.page.keyboard.press("Escape");
    await teacher.waitUntilText("dialog[open] h2", "Discard what you have written?");
    await teacher.page.keyboard.press("Escape");
    await teacher.confirm("Send to all 2");
    await teacher.waitUntilCount("dialog[open]", 0);
    await student.joinClass();
  });

  await t.test("under All, a question of another moderator's batch offers no reply", async () => {
    await first.page.selectOption("#question-view", "all");
    await first.waitUntilText(LISTED_TEXTS, OTHER_QUESTIONS.join("\n"));
    const lastRow = first.page.locator("#waiting-questions li").last();
    const buttonCount = await lastRow.locator('button[aria-label^="Reply to"]:enabled').count();
    assert.equal(buttonCount, 0);
    assert.match(await lastRow.innerText(), /In a moderator's batch/);
    const firstRow = first.page.locator("#waiting-questions li").first();
    assert.equal(await firstRow.locator('button[aria-label^="Reply to"]:enabled').count(), 1);
  });

  await t.test("a hand shows the link and the turns, and the teacher invites someone who has not spoken", async () => {
    await teacher.click("#tab-hands");
    await student.click("#hand");
    await teacher.waitUntilText(".hand-details", "Good connection");
    await teacher.clickButton("Invite someone who has not spoken");
    await student.waitUntilText("#phase", "Invited");
    await teacher.clickButton("Remove {name} from the stage", student);
    await student.waitUntilText('[data-key="request"] > span', "The teacher has withdrawn the invitation.");
    await student.click("#hand");
    await teacher.clickButton("Invite someone who has not spoken");
    await student.click("#accept");
    await student.waitUntilText("#phase", "On stage");
    await teacher.clickButton("Remove {name} from the stage", student);
    await student.click("#hand");
    await teacher.waitUntilText(".hand-details", "Good connection · Turns: 1");
    await checkScreen(teacher, "teacher-hand-details");
    await teacher.clickButton("Invite someone who has not spoken");
    await teacher.page.getByText("Everyone with a raised hand has spoken already.").waitFor();
  });

  await t.test("the student is told of the reply, and reads it as text", async () => {
    await student.clickButton("Read");
    await student.waitUntilText(".own-questions .reply", REPLY);
    await checkScreen(student, "student-reply");
  });

  await t.test("a pause stops questions, and an announcement reaches a student who joins later", async () => {
    await first.clickButton("Pause");
    await student.page.locator("dialog[open] textarea").fill("One more?");
    await student.waitUntilText("dialog[open] .error", "Questions are paused for now.");
    assert.ok(await student.page.getByRole("button", { name: "Send" }).isDisabled());
    await second.clickButton("Resume");
    await student.confirm("Send");
    await first.clickButton("Announce");
    await submitText(first, "The exam is on <i>Friday</i>.", "Pin");
    const late = await fixture.enterClass("student", "late", { name: "Late Student", isUnobserved: true });
    for (const person of [student, late, second])
      await person.waitUntilText("#announcement p", "The exam is on <i>Friday</i>.");
    await checkScreen(late, "student-announcement");
    await second.clickButton("Unpin");
    await late.waitUntilCount("#announcement", 0);
  });

  await t.test("the export and the student's own questions outlive the class", async () => {
    const downloadQuestions = async (person: Person) => {
      const [download] = await Promise.all([
        person.page.waitForEvent("download"),
        person.clickButton("Questions (CSV)"),
      ]);
      return readFileSync(await download.path(), "utf8")
        .trimEnd()
        .split("\r\n");
    };
    const rows = await downloadQuestions(first);
    assert.equal(rows.length, 15);
    assert.equal(rows[1], `1,student,Amina Sadiq,1,${COMMON_QUESTION},answered,'${REPLY}`);
    assert.ok((await fixture.cluster.requestAsAdmin("DELETE", `/v1/classes/${fixture.className}`)).ok);
    await teacher.waitUntilText("h1", "The class has ended");
    assert.deepEqual(await downloadQuestions(teacher), rows);
    await student.clickButton("Your questions");
    await student.waitUntilText(
      ".own-questions p",
      [COMMON_QUESTION, "Reply:", REPLY, "One more?", "Waiting"].join("\n"),
    );
    assert.deepEqual(fixture.errors, []);
  });
});
