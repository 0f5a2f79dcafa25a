/** An answer that arrives after the result is stored as late, and the teacher accepts it. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { checkScreen } from "./support/screen";

async function sendAnswer(student: Person, optionIndex: number): Promise<void> {
  await student.page.locator("#quiz .quiz-option").nth(optionIndex).click();
  await student.clickButton("Send answer");
}

test("late answers", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const quiz = { text: "2 + 2?", options: ["3", "4"], correct: "B", duration_seconds: 8 };
  const reply = await fixture.cluster.requestAsAdmin("PUT", `/v1/classes/${fixture.className}/quizzes`, [quiz]);
  assert.ok(reply.ok, await reply.text());
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const amina = await fixture.enterClass("student", "amina", { name: "Amina", isUnobserved: true });
  const omar = await fixture.enterClass("student", "omar", { name: "Omar", isUnobserved: true });
  await teacher.click("#tab-quiz");

  await t.test("a quiz whose result overtakes the device's countdown can still be answered", async () => {
    // The pages' clocks stand still, as if the opening had reached them together with the result.
    for (const student of [amina, omar])
      await student.page.evaluate(() => {
        const nowMs = performance.now();
        performance.now = () => nowMs;
      });
    await teacher.click(teacher.page.locator("#prepared-quizzes li button.small"));
    await teacher.waitUntilText("#quiz h2", "Result");
    for (const [optionIndex, student] of [omar, amina].entries()) {
      await student.waitUntilText("#quiz .quiz-state", /^The class already has the result/);
      assert.equal(await student.page.locator(".is-correct").count(), 0);
      await sendAnswer(student, optionIndex);
      await student.waitUntilText("#quiz .quiz-state", /arrived after the result.*The correct answer is B/);
    }
    await checkScreen(amina, "student-quiz-late");
    await teacher.waitUntilText("#quiz-summary", "No answers");
  });

  await t.test("the teacher accepts one student's answer", async () => {
    await teacher.clickButton("Late answers: 2");
    await teacher.waitUntilText("#late-answers h3", "Quiz 1 · late answers: 2 · correct: 1");
    await checkScreen(teacher, "teacher-late-answers");
    await teacher.click(teacher.page.locator("#late-answers tr", { hasText: "Amina" }).getByRole("button"));
    await teacher.waitUntilText("#late-answers h3", "Quiz 1 · late answers: 1 · correct: 0");
    await amina.waitUntilText("#quiz .quiz-state", "Your answer B is correct.");
    await teacher.click("dialog > .primary");
    await teacher.waitUntilText("#quiz-summary", "Answers: 1 · correct: 100%");
  });

  await t.test("the report marks the other answer, which can be accepted after the end", async () => {
    await teacher.clickAndConfirm("End class");
    await teacher.page.getByRole("button", { name: "End class" }).waitFor({ state: "hidden" });
    assert.match(await readFile(await teacher.saveFile("Attendance"), "utf8"), /^omar,.*,0,1,LATE: A,0\r$/m);
    await teacher.clickButton("Late answers");
    await teacher.clickButton("Accept all");
    await teacher.waitUntilText("#late-answers", "No answer is late.");
    await teacher.click("dialog > .primary");
    assert.match(await readFile(await teacher.saveFile("Attendance"), "utf8"), /^omar,.*,0,1,A,0\r$/m);
  });
});
