/** The board stays in place and in view on a small laptop and a small phone, and gets no blank pages. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture, type Person } from "./support/person";
import { checkScreen } from "./support/screen";

const readBox = async ({ page }: Person, selector: string) => (await page.locator(selector).boundingBox()) as DOMRect;

test("a lesson on small screens", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const teacher = await fixture.openLobby("teacher", "teacher", {
    viewport: { width: 1366, height: 650 },
    isUnobserved: true,
  });
  await teacher.submitJoin();

  await t.test("Delete page before the start adds no page", async () => {
    await teacher.showSlides(writePdf("wrong.pdf", 1));
    await teacher.waitUntilText("#page", "Page 2 of 2");
    await teacher.clickAndConfirm("Delete page");
    await teacher.waitUntilText("#page", "Page 1 of 1");
  });
  await teacher.clickAndConfirm("Start class");
  await teacher.waitUntilText("#phase", "Live");

  await t.test("an upload moves no board, and leaves no blank pages if it is stopped", async () => {
    const readBoardTops = async () => {
      const tops: number[] = [];
      for (const width of [1200, 1240, 1280, 1320, 1366]) {
        await teacher.page.setViewportSize({ width, height: 650 });
        tops.push((await readBox(teacher, ".content > .board-area")).y);
      }
      return tops;
    };
    const expectedTops = await readBoardTops();
    await new Promise<Route>((resolve) => {
      void teacher.page.route(/\/pages\/3\/slide/, resolve).then(() => teacher.addSlides(writePdf("long.pdf", 12)));
    });
    assert.deepEqual(await readBoardTops(), expectedTops);
    await checkScreen(teacher, "teacher-upload");
    await teacher.clickButton("New page");
    await teacher.waitUntilText("#page", "Page 2 of 14");
    await teacher.waitUntilText("#save-state", "Saved");
    await teacher.clickButton("Stop adding slides");
    await teacher.waitUntilText("#page", "Page 2 of 3");
  });

  const student = await fixture.enterClass("student", "student", {
    viewport: { width: 360, height: 560 },
    isUnobserved: true,
  });

  await t.test("a quiz with letters only and a penalty leaves the board in view", async () => {
    await teacher.openQuiz(async () => {
      const [marks, penalty] = await teacher.page.locator("dialog[open] [type=number]").all();
      await marks?.fill("4");
      await penalty?.fill("1");
    });
    await student.waitUntilText("#quiz", /4/);
    await checkScreen(student, "student-marked-quiz");
    const [board, main, quiz] = [
      await readBox(student, "#board"),
      await readBox(student, "main"),
      await readBox(student, "#quiz"),
    ];
    assert.ok(
      board.y >= main.y && board.y + board.height <= Math.min(main.y + main.height, quiz.y),
      JSON.stringify({ board, main, quiz }),
    );
  });

  await t.test("a revealed result is not called provisional", async () => {
    await student.click(student.page.locator("#quiz label").first());
    await student.clickButton("Send answer");
    await teacher.waitUntilText("#quiz-summary", /^Answers received so far: 1/);
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await teacher.waitUntilText("#quiz-summary", "Answers: 1 · correct: 100%");
  });

  await t.test("an edited quiz keeps an option's lines, and shows an option that equals its letter", async () => {
    const quiz = { text: "Which?", options: ["1\n2", "12", "C"], correct: "A", kind: "single" };
    assert.ok((await fixture.cluster.requestAsAdmin("PUT", "/v1/classes/physics/quizzes", [quiz])).ok);
    for (const tab of ["#tab-hands", "#tab-quiz"]) await teacher.click(tab);
    await teacher.clickButton("Edit quiz 1");
    await checkScreen(teacher, "teacher-edited-quiz");
    await teacher.page.locator("dialog[open] [type=number]").first().fill("2");
    await teacher.confirm("Save quiz");
    await teacher.waitUntilCount("dialog[open]", 0);
    await teacher.clickButton("Open quiz 1");
    await student.waitUntilText("#quiz", /Which\?/);
    assert.deepEqual(await student.page.locator("#quiz .quiz-option .user-text").allInnerTexts(), quiz.options);
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await teacher.waitUntilText("#quiz h2", "Result");
  });

  await t.test("Earlier pages says what an expired link means, and the score names a ban", async () => {
    const json = { code: "invalid_token", message: "the token has expired" };
    await student.page.route(/\/notes/, (route) => route.fulfill({ status: 401, json }));
    await student.clickButton("Earlier pages");
    await student.waitUntilText('[data-key="notes"]', /You can stay in this class/);
    assert.ok((await fixture.cluster.requestAsAdmin("PUT", "/v1/classes/physics/people/student/ban")).ok);
    await teacher.clickAndConfirm("End class");
    await teacher.waitUntilText("h1", /ended/);
    await student.page.reload();
    await student.clickButton("Your answers and score");
    await student.waitUntilText(".error", "You were banned from this class");
  });

  assert.deepEqual(fixture.errors, []);
});
