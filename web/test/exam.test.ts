/** Exam quizzes from both sides: prepared before the class, answered by two students, scored and ranked. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { expectFailure } from "./support/known-bug";
import { Fixture, type Person } from "./support/person";
import { checkScreen } from "./support/screen";

const GIFT = String.raw`::Vectors::Which of these are vectors? {
  ~%50%$\vec{F} = m\vec{a}$
  ~\(\frac{1}{2}mv^2\)
  ~%50%<b>velocity for $5 or $10
  ~$\unknown$
}

Explain inertia. {}
`;

async function importFile(teacher: Person, text: string): Promise<void> {
  const chooserPromise = teacher.page.waitForEvent("filechooser");
  await teacher.clickButton("Import GIFT or JSON");
  await (await chooserPromise).setFiles({ name: "exam.txt", mimeType: "text/plain", buffer: Buffer.from(text) });
}

async function fillFields({ page }: Person, values: Record<string, string>): Promise<void> {
  for (const [label, value] of Object.entries(values))
    await page.locator("dialog[open]").getByLabel(label, { exact: true }).fill(value);
}

async function sendOptions(student: Person, ...indexes: number[]): Promise<void> {
  for (const index of indexes) await student.click(student.page.locator("#quiz :enabled label").nth(index));
  await student.clickButton("Send answer");
  await student.waitUntilText("#quiz .quiz-state", /is saved/);
}

async function sendNumber(student: Person, text: string, expectedState: RegExp): Promise<void> {
  await student.page.getByLabel("Your answer, as a number").fill(text);
  await student.clickButton("Send answer");
  await student.waitUntilText("#quiz .quiz-state", expectedState);
}

test("an exam", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 600_000).toISOString() });
  const enterClass = async (role: "teacher" | "student", user: string) => {
    const person = await fixture.openLobby(role, user, { isUnobserved: true });
    await person.submitJoin();
    await person.waitUntilText("#phase", "Not started");
    return person;
  };
  const teacher = await enterClass("teacher", "teacher");
  const [first, second] = [await enterClass("student", "first"), await enterClass("student", "second")];
  const closeQuiz = () => teacher.clickAndConfirm("Close quiz", "Show the result");
  const selectKind = (kind: string) => teacher.page.locator("dialog[open] select").first().selectOption(kind);

  await t.test("the teacher prepares quizzes before the start, and has them after a reload", async () => {
    await teacher.click("#tab-quiz");
    await importFile(teacher, "\nWhy? {=a ~b");
    await teacher.waitUntilText("#prepared-quizzes > p", /^Nothing was saved: question at line 2/);
    await importFile(teacher, `${GIFT}\nUnused {T}`);
    await teacher.waitUntilText("#prepared-quizzes > p", /^Quizzes added: 2\s+Left out: line 8: an essay/);
    await importFile(teacher, GIFT);
    await teacher.waitUntilText("#prepared-quizzes > p", /^Quizzes added: 0/);
    await teacher.clickAndConfirm("Delete quiz 2", "Delete");
    await teacher.waitUntilCount("#prepared-quizzes li", 1);
    await teacher.clickButton("Edit quiz 1");
    await fillFields(teacher, { "Marks if correct": "2", "Marks lost if wrong": "0.5" });
    await teacher.waitUntilCount("dialog[open] math", 2);
    await checkScreen(teacher, "exam-editor");
    await teacher.clickButton("Save quiz");
    await teacher.clickButton("Prepare a quiz");
    await selectKind("numeric");
    await fillFields(teacher, { Question: "Find $g$.", "Correct number": "9,81", "Tolerance (±)": "0.01" });
    await fillFields(teacher, { "Marks if correct": "4", "Marks lost if wrong": "1" });
    await teacher.page.getByLabel("List it first on the board's current page").check();
    await teacher.clickButton("Save quiz");
    await teacher.waitUntilCount("#prepared-quizzes li", 2);
    await teacher.page.reload();
    await teacher.submitJoin();
    await teacher.click("#tab-quiz");
    await teacher.waitUntilText("#prepared-quizzes ol", /^A number · For this page.*Several options/s);
    assert.ok(await teacher.page.getByRole("button", { name: "Open quiz 1" }).isDisabled());
    await teacher.clickAndConfirm("Start class");
    assert.deepEqual(
      first.front.paths.filter((path) => path.includes("tex.")),
      [],
    );
  });

  await t.test("a draft outlasts Escape, and replaces a quiz that was changed elsewhere", async () => {
    const path = "/v1/classes/physics/quizzes";
    const readQuizzes = async () => (await fixture.cluster.requestAsAdmin("GET", path)).json();
    await teacher.clickButton("Edit quiz 2");
    await fillFields(teacher, { Question: "Find $g$ on Earth.", "Tolerance (±)": "-0.1" });
    await teacher.page.keyboard.press("Escape");
    await teacher.waitUntilText("dialog[open] h2", "Discard what you have written?");
    await teacher.confirm("Cancel");
    await teacher.clickButton("Save quiz");
    await teacher.waitUntilText("dialog[open] .error", "The tolerance cannot be negative.");
    await fillFields(teacher, { "Tolerance (±)": "0.01" });
    const { quizzes, revision } = await readQuizzes();
    quizzes[1].text = "Changed elsewhere";
    assert.ok((await fixture.cluster.requestAsAdmin("PUT", `${path}?revision=${revision}`, quizzes)).ok);
    await teacher.clickButton("Save quiz");
    await teacher.waitUntilText("dialog[open] .error", /^Nothing was saved/);
    await teacher.clickAndConfirm("Save quiz", "Replace it");
    await teacher.waitUntilCount("dialog[open]", 0);
    const texts = (await readQuizzes()).quizzes.map(({ text }: { text: string }) => text);
    assert.deepEqual(texts.slice(1), ["Find $g$ on Earth."]);
  });

  await t.test("a selection must have exactly the correct options, and only valid formulas are rendered", async () => {
    await teacher.clickButton("Open quiz 1");
    await first.waitUntilCount("#quiz math", 2);
    await first.waitUntilCount("#quiz mfrac", 1);
    await first.page.waitForFunction(() => [...document.fonts].some(({ family }) => family === "Temml"));
    // It rejects if the Content-Security-Policy blocks the font.
    await first.page.evaluate(async () => void (await document.fonts.load("16px Temml")));
    await first.waitUntilText("#quiz", /<b>velocity for \$5 or \$10.*\$\\unknown\$.*\+2 if correct, -0\.5 if wrong/s);
    await sendOptions(first, 0, 2);
    await sendOptions(second, 0);
    await teacher.waitUntilText("#quiz-summary", "Answers received so far: 2 · correct: 50%");
    await closeQuiz();
    await first.waitUntilText("#quiz .quiz-state", "Your answer A, C is correct.");
    await second.waitUntilText("#quiz .quiz-state", "You chose A. The correct answer is A, C.");
    await checkScreen(first, "exam-selection");
    await checkScreen(teacher, "exam-teacher");
  });

  await t.test("a number in any script is correct within the tolerance", async () => {
    await teacher.clickButton("Open quiz 2");
    await sendNumber(first, "9.8 m", /^Type one number/);
    await sendNumber(first, "9,821", /^The comma can be read in two ways/);
    await checkScreen(first, "exam-number");
    await sendNumber(first, "9,83", /^Your answer 9\.83 is saved/);
    await sendNumber(second, "٩٫٨", /^Your answer 9\.8 is saved/);
    const url = second.page.url();
    await second.page.goto("about:blank");
    await closeQuiz();
    await first.waitUntilText("#quiz .quiz-state", "You chose 9.83. The correct answer is 9.81 ± 0.01.");
    await second.page.goto(url);
    await second.reloadAndJoin();
    await second.waitUntilText("#quiz .quiz-state", "Your answer 9.8 is correct.");
  });

  await t.test("an opened quiz keeps its mark at a reload, and opens again only after a confirmation", async () => {
    await teacher.reloadAndJoin();
    await teacher.click("#tab-quiz");
    await teacher.waitUntilText("#prepared-quizzes .question-details", /Opened\n.*Opened$/);
    await teacher.clickButton("Open quiz 1");
    await teacher.waitUntilText("dialog[open] h2", "Open this quiz again?");
    await teacher.confirm("Cancel");
  });

  await t.test("a browser that has not opened the quizzes marks them too", async () => {
    await teacher.page.reload();
    await teacher.page.evaluate(() => localStorage.clear());
    await teacher.joinClass();
    await teacher.click("#tab-quiz");
    await teacher.waitUntilText("#prepared-quizzes .question-details", /Opened\n.*Opened$/);
  });

  await t.test("a student sees the own rank and the top ten, until a poll opens", async () => {
    await first.clickButton("Ranking");
    await first.waitUntilText("#own-rank", "Your rank: 2 of 2. Your marks: 1 of 6.");
    await first.waitUntilText("#ranking", /1\s*second\s*3\.5\s*2\s*first\s*1$/);
    await checkScreen(first, "exam-ranking");
    await teacher.openQuiz(async () => void (await selectKind("poll")));
    await first.waitUntilText("#quiz", /Choose an option/);
    await sendOptions(first, 1);
    await teacher.waitUntilText("#quiz-summary", "Answers received so far: 1");
    await closeQuiz();
    await first.waitUntilText("#quiz", /100%.*Your answer B is saved\./s);
    assert.equal(await first.page.locator("#quiz .is-correct").count(), 0);
  });

  await t.test("another browser marks an opened quiz that has an equal one on another page", async () => {
    const path = "/v1/classes/physics/quizzes";
    const { quizzes, revision } = await (await fixture.cluster.requestAsAdmin("GET", path)).json();
    quizzes.push({ ...quizzes[0], page: 5 });
    assert.ok((await fixture.cluster.requestAsAdmin("PUT", `${path}?revision=${revision}`, quizzes)).ok);
    await teacher.reloadAndJoin();
    await teacher.click("#tab-quiz");
    await teacher.waitUntilCount("#prepared-quizzes li", 3);
    // The mark of the unique quiz shows that the finished quizzes have loaded.
    await teacher.waitUntilText("#prepared-quizzes .question-details", /Opened/);
    const details = await teacher.readText("#prepared-quizzes .question-details");
    await expectFailure("K127", () => assert.equal(details.match(/Opened/g)?.length, 2));
  });

  await t.test("New quiz accepts a relative tolerance", async () => {
    await teacher.clickButton("New quiz");
    await selectKind("numeric");
    await fillFields(teacher, { "Correct number": "10", "Tolerance (±)": "1%" });
    await teacher.clickButton("Open quiz");
    await teacher.page.waitForSelector('dialog[open] .error:not(:empty), #quiz h2:text-is("Open")');
    const errorText = await teacher.readText("dialog[open] .error");
    assert.equal(errorText, "");
  });

  await t.test("the results and the spreadsheet have the marks and the ranks", async () => {
    await teacher.clickAndConfirm("End class", "End and discard the quiz");
    await second.clickButton("Your answers and score");
    await second.waitUntilText(
      "dialog",
      /^Your score: 1 of 2.*9\.8 is correct.*Your rank: 1 of 2\. Your marks: 3\.5 of 6/s,
    );
    await checkScreen(second, "exam-results");
    const table = readFileSync(await teacher.saveFile("Attendance"), "utf8");
    assert.match(table, /correct: AC.*correct: 9\.81 ± 0\.01.*\(poll\).*,Marks,Rank\r\n/);
    assert.match(table, /\nfirst,.*,1,2,AC,9\.83,B,1,2\r\nsecond,.*,1,2,A,9\.8,,3\.5,1\r\n$/);
  });

  assert.deepEqual(fixture.errors, []);
});
