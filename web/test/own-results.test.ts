import assert from "node:assert/strict";
import { test } from "node:test";
import { describeOutcome } from "../src/page/quiz/own-results";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("an option's text has its own direction, whatever that of its letter", () => {
  const quiz = { quizKind: "single", options: ["7 - 9", "-5"], answerText: "B", correctText: "A", toleranceText: "" };
  const [, text] = describeOutcome(quiz as Parameters<typeof describeOutcome>[0]);
  assert.match(text, /A \(\u20687 - 9\u2069\)/);
});

test(
  "a dollar sign in each of two options makes no formula of the text between them",
  browserTestOptions,
  async (t) => {
    const fixture = await Fixture.start(t);
    const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
    const student = await fixture.enterClass("student", "student", { isUnobserved: true });
    await teacher.openQuiz(async () => {
      for (const [index, text] of ["$HOME", "$PATH"].entries())
        await teacher.page.locator("dialog[open] .option-field textarea").nth(index).fill(text);
    });
    await student.click(student.page.locator("#quiz label").nth(1));
    await student.clickButton("Send answer");
    await student.waitUntilText("#quiz .quiz-state", /is saved/);
    await teacher.clickAndConfirm("End class", "End and count the quiz");
    await student.clickButton("Your answers and score");
    await student.waitUntilText("#own-results .quiz-state", /B \(\$PATH\).*A \(\$HOME\)/);
    assert.equal(await student.page.locator("#own-results .formula").count(), 0);
  },
);
