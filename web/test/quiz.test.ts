/** Quizzes, written questions and attendance in the pages, against a cluster of real processes. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { DESKTOP, Fixture, type Person } from "./support/person";
import { checkScreen } from "./support/screen";

const QUIZ_TEXT = "A ball is thrown straight up. What is its acceleration at the top?";
const OPTIONS = ["Zero", "9.8 m/s², downward", "9.8 m/s², upward", "It depends on the <b>mass</b>"];
const MARKUP_QUESTION = 'Why is it not zero? <img src=x onerror="f()">';
const FORMULA_NAME = "=1+1 زهرة";
const QUESTIONS = [
  ["Omar Haddad", "Will projectiles with air resistance be in the exam?"],
  ["Нодира Алиева", "Можно ещё раз объяснить второй пункт?"],
  ["ليلى كريمي", "هل يمكن إعادة شرح المثال الأخير؟"],
] as const;

/** Makes the students of QUESTIONS ask and answer through the served library, each in a session that then closes. */
async function addClassmates(fixture: Fixture, host: Person): Promise<void> {
  const students = QUESTIONS.map(([name, text], index) => ({
    token: fixture.cluster.issueToken("student", `user-${index}`, name),
    text,
    choice: index === 0 ? 3 : 2,
  }));
  await host.page.evaluate(async (students) => {
    const library: typeof import("../src/lib") = await import(`${location.origin}/classroom.js`);
    for (const { token, text, choice } of students) {
      let quiz = 0;
      const session = await library.joinClass({
        token,
        gatewayUrl: location.origin,
        video: { layerCount: 0, students: false },
        handleEvent(event) {
          if (event.type === "quiz") quiz = event.id;
        },
      });
      while (quiz === 0) await new Promise((resolve) => setTimeout(resolve, 50));
      await session.submitRequest({ kind: "answerQuiz", quiz, choice });
      await session.submitRequest({ kind: "askQuestion", text });
      session.close();
    }
  }, students);
}

async function downloadAttendance(person: Person): Promise<string> {
  const [download] = await Promise.all([person.page.waitForEvent("download"), person.clickButton("Attendance")]);
  assert.match(download.suggestedFilename(), /\d\d\.csv$/);
  return readFileSync(await download.path(), "utf8");
}

async function askQuestion(student: Person, text: string): Promise<void> {
  await student.clickButton("Ask the teacher");
  await student.page.fill("dialog[open] textarea", text);
}

/** Sends `text` as soon as the open editor closes. It runs in the page, because the test's own steps can outlast the rate limit. */
function askAgainAtClose(student: Person, text: string): Promise<void> {
  return student.page.locator("dialog[open]").evaluate((dialog, text) => {
    void new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true })).then(() => {
      (document.querySelector("#ask") as HTMLElement).click();
      const field = dialog.querySelector("textarea") as HTMLTextAreaElement;
      field.value = text;
      field.dispatchEvent(new Event("input"));
      (dialog.querySelector("button.primary") as HTMLElement).click();
    });
  }, text);
}

test("quizzes, questions and attendance", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 5, isNumbered: false, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera, isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { name: "Amina Sadiq", isUnobserved: true });
  await teacher.drawStroke([0.2, 0.9], [0.3, 0.4], [0.4, 0.2], [0.5, 0.4], [0.6, 0.9]);

  await t.test("the teacher writes a quiz, which needs a correct option", async () => {
    await teacher.click("#tab-quiz");
    await teacher.clickButton("New quiz");
    await teacher.page.getByLabel("Question", { exact: true }).pressSequentially("x");
    // In a text field the shortcut undoes typing, not the stroke.
    await teacher.page.keyboard.press("Control+z");
    await teacher.page.getByLabel("Question", { exact: true }).fill(QUIZ_TEXT);
    for (const [index, text] of OPTIONS.entries())
      await teacher.page.locator("dialog .option-field textarea").nth(index).fill(text);
    await teacher.page.getByLabel("Time to answer").selectOption("0");
    await teacher.clickButton("Open quiz");
    await teacher.waitUntilText("dialog .error", "Mark the correct option.");
    await teacher.page.locator("dialog [type=radio]").nth(1).check();
    await checkScreen(teacher, "teacher-quiz-editor");
    await teacher.clickButton("Open quiz");
    await student.waitUntilText("#quiz .user-text", [QUIZ_TEXT, ...OPTIONS].join("\n"));
    // The arch crosses the middle row twice.
    await student.waitUntilStrokeCount(2);
  });

  await t.test("a student answers once by keyboard, and the histogram follows", async () => {
    await student.page.locator("#quiz input").first().focus();
    await student.page.keyboard.press("ArrowDown");
    await checkScreen(student, "student-quiz-open");
    await student.waitUntilCount('[aria-disabled="true"]', 0);
    await student.page.keyboard.press("Tab");
    await student.page.keyboard.press("Enter");
    await student.waitUntilText("#quiz .quiz-state", /Your answer B is saved/);
    await teacher.waitUntilText("#quiz .figure", "0\n1\n0\n0");
    await addClassmates(fixture, student);
    await teacher.waitUntilText("#quiz-summary", "Answers received so far: 4 · correct: 75%");
    await checkScreen(teacher, "teacher-quiz-open");
  });

  const other = await fixture.enterClass("student", "=other", { name: FORMULA_NAME, isUnobserved: true });

  await t.test("a student who can only watch sees the quiz, and cannot answer", async () => {
    const watcher = await fixture.enterClass("student", "watcher", {
      missingApis: ["VideoDecoder"],
      isUnobserved: true,
    });
    await watcher.waitUntilText("#quiz .quiz-state", "This browser cannot send an answer.");
    await watcher.waitUntilText("#quiz legend", QUIZ_TEXT);
    await checkScreen(watcher, "student-quiz-watch-only");
    await watcher.page.close();
  });

  await t.test("a reloaded page has its answer, and nobody has the result before the close", async () => {
    await student.page.reload();
    await student.joinClass();
    await student.waitUntilText("#quiz .quiz-state", /Your answer B is saved/);
    assert.ok(await student.page.locator("#quiz input").first().isDisabled());
    await checkScreen(student, "student-quiz-saved");
    await other.page.getByText("Zero").click();
    await other.clickButton("Send answer");
    await other.waitUntilText("#quiz .quiz-state", /Your answer A is saved/);
    for (const person of [student, other]) assert.equal(await person.page.locator(".is-correct").count(), 0);
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await student.waitUntilText("#quiz .quiz-state", "Your answer B is correct.");
    await other.waitUntilText("#quiz .quiz-state", "You chose A. The correct answer is B.");
    await other.waitUntilText("#quiz .figure", "20%\n60%\n20%\n0%");
    await checkScreen(other, "student-quiz-wrong");
    await checkScreen(student, "student-quiz-right");
    await checkScreen(teacher, "teacher-quiz-result");
  });

  await t.test("a quiz about the board needs no text, and closes by itself", async () => {
    await teacher.clickButton("New quiz");
    await teacher.clickButton("Remove the last option");
    await teacher.page.locator("dialog [type=radio]").nth(2).check();
    await teacher.page.getByLabel("Time to answer").selectOption("15000");
    await teacher.clickButton("Open quiz");
    await student.waitUntilText("#quiz .letter", "A\nB\nC");
    await student.waitUntilText("#quiz .quiz-timer", /^0:(0\d|1[0-5])$/);
    await checkScreen(student, "student-quiz-timed");
    await student.waitUntilText("#quiz .quiz-timer", /^0:0\d$|^$/);
    await student.waitUntilText("#quiz .quiz-state", "You did not answer. The correct answer is C.");
    await student.clickButton("Close");
    await student.waitUntilText("#quiz", "");
  });

  const moderator = await fixture.enterClass("moderator", "moderator", { isUnobserved: true });

  await t.test("a question reaches the teacher and moderators only, at a limited rate", async () => {
    await askQuestion(student, MARKUP_QUESTION);
    await checkScreen(student, "student-question-editor");
    await askAgainAtClose(student, "And why not?");
    await student.clickButton("Send");
    await student.waitUntilText(".notice", "Your question was sent to the teacher.");
    await student.waitUntilText("dialog .error", /Wait 10 seconds/);
    await student.clickButton("Cancel");
    for (const person of [teacher, moderator]) {
      await person.waitUntilText("#tab-questions .badge", "4");
      await person.click("#tab-questions");
      const expected = [...QUESTIONS.map(([, text]) => text), MARKUP_QUESTION];
      await person.waitUntilText("#waiting-questions .user-text", expected.join("\n"));
    }
    assert.doesNotMatch(await other.readText("body"), /not zero/);
    await checkScreen(moderator, "moderator-questions");
  });

  await t.test("the teacher publishes a question as text and invites its author", async () => {
    await moderator.click(moderator.page.getByRole("button", { name: /^Dismiss the question of .Omar/ }));
    await moderator.confirm("Dismiss");
    await teacher.clickAndConfirm("Show the question of {name} to the class", "Show", student);
    await other.waitUntilText("#published-question", `Amina Sadiq asks\n\n${MARKUP_QUESTION}`);
    await student.waitUntilText("#published-question h2", "Your question");
    for (const person of [teacher, moderator])
      await person.waitUntilText("#waiting-questions .name", "Нодира Алиева\nليلى كريمي");
    for (const person of [teacher, other]) assert.equal(await person.page.locator("main img[onerror]").count(), 0);

    await checkScreen(other, "student-question-published");
    await checkScreen(teacher, "teacher-questions");
    await teacher.page.setViewportSize({ width: 1366, height: 650 });
    const { height } = (await teacher.page.locator("#questions .viewport").boundingBox()) as DOMRect;
    assert.ok(height >= 80, `the list of waiting questions is ${height} px high, expected at least 80`);
    await teacher.page.getByRole("button", { name: "Hide" }).click({ trial: true });
    await teacher.page.setViewportSize(DESKTOP);
    await teacher.clickButton("Invite {name}", student);
    await student.waitUntilText("#phase", "Invited");
    await teacher.clickButton("Hide");
    await other.waitUntilText("#published-question", "");
    await moderator.clickAndConfirm("Dismiss all", "Dismiss all questions");
    await teacher.waitUntilText("#questions .empty", "No questions are waiting.");
  });

  await t.test("the attendance is saved during the class and after its end", async () => {
    assert.match(await downloadAttendance(moderator), /^\uFEFFUser,Name,/);
    assert.ok((await fixture.cluster.requestAsAdmin("DELETE", `/v1/classes/${fixture.className}`)).ok);
    await teacher.waitUntilText("h1", "The class has ended");
    await checkScreen(teacher, "teacher-class-ended");
    const rows = (await downloadAttendance(teacher)).trimEnd().split("\r\n");
    assert.equal(rows.length, 7);
    assert.match(rows[1] as string, /^'=other,'=1\+1 زهرة,[\d :,-]+,0,0,2,A,,0$/);
    assert.match(rows[2] as string, /^student,Amina Sadiq,[\d :,-]+,[1-9]\d+,1,1,2,B,,0$/);
    assert.match(rows[6] as string, /^watcher,watcher,/);
    await student.waitUntilText("h1", "The class has ended");
    assert.equal(
      await student.readText("button"),
      "Watch the recording\nNotes (PDF)\nYour answers and score\nYour questions",
    );
    assert.deepEqual(fixture.errors, []);
  });
});
