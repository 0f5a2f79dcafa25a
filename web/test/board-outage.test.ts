/** The teacher's changes of the board through outages, reloads and a change of device. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CLEAN_LINK } from "./support/front";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

/** Each letter stands for a vertical stroke in its own column. */
const LETTERS = "ABCDEFG";
const MARKER = "G";

function getColumn(letter: string): number {
  return (LETTERS.indexOf(letter) + 1) / (LETTERS.length + 1);
}

async function drawLetters(teacher: Person, letters: string): Promise<void> {
  for (const letter of letters) await teacher.drawStroke([getColumn(letter), 0.4], [getColumn(letter), 0.6]);
}

async function eraseLetters(teacher: Person, first: string, last: string): Promise<void> {
  await teacher.clickButton("Eraser");
  await teacher.drawStroke([getColumn(first), 0.5], [getColumn(last), 0.5]);
  await teacher.clickButton("Pen");
}

async function readLetters({ page }: Person, selector = "#board"): Promise<string> {
  const alphas = await page
    .locator(selector)
    .evaluate(
      (canvas: HTMLCanvasElement, columns) =>
        columns.map((x) => canvas.getContext("2d")?.getImageData(x * canvas.width, canvas.height / 2, 1, 1).data[3]),
      [...LETTERS].map(getColumn),
    );
  return [...LETTERS].filter((_, index) => alphas[index]).join("");
}

/** Waits until the board and its overlay together show `expected`. */
async function waitUntilShown(teacher: Person, expected: string): Promise<void> {
  await waitUntil(`the teacher sees "${expected}"`, async () => {
    const letters = (await readLetters(teacher)) + (await readLetters(teacher, ".overlay"));
    return [...new Set(letters)].sort().join("") === expected;
  });
}

/** Clicks the button `label` once for each of `expectedBoards`. */
async function stepThrough(teacher: Person, label: string, ...expectedBoards: string[]): Promise<void> {
  for (const expected of expectedBoards) {
    await teacher.page.getByRole("button", { name: label }).click();
    await waitUntilShown(teacher, expected);
  }
}

/** Draws a marker after everything else, so that the comparison sees no intermediate state. */
async function assertLetters(teacher: Person, student: Person, expected: string): Promise<void> {
  await teacher.waitUntilText("#save-state", "Saved");
  await drawLetters(teacher, MARKER);
  for (const person of [teacher, student]) {
    await waitUntil(`${person.name} has the marker`, async () => (await readLetters(person)).includes(MARKER));
    assert.equal(await readLetters(person), expected + MARKER);
  }
}

// Each subtest has a class and a timeout of its own. On busy CPUs, all eleven together take longer than one test may.
test("the board", { skip: browserTestOptions.skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const enterAsTeacher = () => fixture.enterClass("teacher", "teacher", { link: CLEAN_LINK, isUnobserved: true });
  let classCount = 0;

  function testInNewClass(name: string, runTest: (teacher: Person, student: Person) => Promise<void>): Promise<void> {
    return t.test(name, browserTestOptions, async (subtest) => {
      await fixture.createClass(`board-${++classCount}`);
      const people = await Promise.all([
        enterAsTeacher(),
        fixture.enterClass("student", "student", { isUnobserved: true }),
      ]);
      subtest.after(() => Promise.all(people.map((person) => person.close())));
      await runTest(...people);
    });
  }

  await testInNewClass("an undo after a reload in an outage reverts the unsaved stroke", async (teacher, student) => {
    await drawLetters(teacher, "AB");
    await student.waitUntilStrokeCount(2);
    await fixture.pauseNodes(["floor"], async () => {
      // No core gets these strokes, as after an outage that outlasts a core's retries.
      teacher.front.setMediaPaused(true);
      await drawLetters(teacher, "CD");
      await teacher.reloadAndJoin();
      assert.equal(await readLetters(teacher, ".overlay"), "CD");
      await teacher.clickButton("Undo");
      await drawLetters(teacher, "EF");
      await teacher.clickButton("Undo");
    });
    await assertLetters(teacher, student, "ABCE");
  });

  await testInNewClass("strokes that commit after their page has closed are stored once", async (teacher, student) => {
    await drawLetters(teacher, "A");
    await student.waitUntilStrokeCount(1);
    await fixture.pauseNodes(["floor"], async () => {
      await drawLetters(teacher, "BC");
      await teacher.clickButton("New page");
      await drawLetters(teacher, "D");
      await teacher.page.reload();
    });
    await student.waitUntilText("#page", "Page 2 of 2");
    await teacher.joinClass();
    await assertLetters(teacher, student, "D");
    await teacher.clickButton("Previous page");
    await student.waitUntilText("#page", "Page 1 of 2");
    await teacher.clickButton("Undo");
    await assertLetters(teacher, student, "AB");
  });

  await testInNewClass("a page whose deletion commits after a reload stays deleted", async (teacher, student) => {
    await drawLetters(teacher, "A");
    await teacher.clickButton("New page");
    await drawLetters(teacher, "BC");
    await student.waitUntilStrokeCount(2);
    await teacher.clickButton("Delete page");
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.confirm("Delete page");
      await teacher.waitUntilText("#save-state", /^Pending/);
      await teacher.page.reload();
    });
    await student.waitUntilText("#page", "Page 1 of 1");
    await teacher.joinClass();
    await assertLetters(teacher, student, "A");
    assert.equal(await student.readText("#page"), "Page 1 of 1");
  });

  await testInNewClass("an earlier device replays nothing on a board that has changed", async (teacher, student) => {
    teacher.front.setMediaPaused(true);
    await drawLetters(teacher, "BC");
    await teacher.page.reload();
    const second = await enterAsTeacher();
    await drawLetters(second, "A");
    await second.clickButton("New page");
    await drawLetters(second, "DE");
    await student.waitUntilStrokeCount(2);
    await second.close();
    await teacher.joinClass();
    await assertLetters(teacher, student, "DE");
    await teacher.waitUntilText('[data-key="recovery"] span', /^Your last changes on this device/);
    await teacher.clickButton("Previous page");
    await student.waitUntilText("#page", "Page 1 of 2");
    await assertLetters(teacher, student, "A");
  });

  for (const author of ["this browser", "another browser"]) {
    await testInNewClass(
      `Undo and Redo show their effect in an outage, on gestures of ${author}`,
      async (teacher, student) => {
        await drawLetters(teacher, "ABCD");
        await eraseLetters(teacher, "C", "D");
        await teacher.clickButton("Clear page");
        await drawLetters(teacher, "E");
        await waitUntil("the student has E", async () => (await readLetters(student)) === "E");
        if (author === "another browser") {
          await teacher.page.reload();
          await teacher.page.evaluate(() => localStorage.clear());
          await teacher.joinClass();
        }
        await waitUntilShown(teacher, "E");
        await fixture.pauseNodes(["floor"], async () => {
          await stepThrough(teacher, "Undo", "", "AB", "ABCD", "ABC", "AB");
          await stepThrough(teacher, "Redo", "ABC", "ABCD", "AB", "", "E");
          await stepThrough(teacher, "Undo", "", "AB", "ABCD", "ABC");
          await drawLetters(teacher, "F");
          assert.ok(await teacher.page.getByRole("button", { name: "Redo" }).isDisabled());
          await teacher.reloadAndJoin();
          await waitUntilShown(teacher, "ABCF");
        });
        await assertLetters(teacher, student, "ABCF");
      },
    );
  }

  await testInNewClass("the pen waits while a cover hides the writing of the next page", async (teacher, student) => {
    await drawLetters(teacher, "A");
    await teacher.clickButton("New page");
    await student.waitUntilText("#page", "Page 2 of 2");
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.clickButton("Previous page");
      await teacher.waitUntilText("#turn-cover", /You can write once/);
      const { x, y, width, height } = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
      await teacher.page.mouse.click(x + width * getColumn("B"), y + height / 2);
    });
    await assertLetters(teacher, student, "A");
  });

  await testInNewClass("the eraser removes pending strokes too", async (teacher, student) => {
    await drawLetters(teacher, "AB");
    await student.waitUntilStrokeCount(2);
    await fixture.pauseNodes(["floor"], async () => {
      await drawLetters(teacher, "CD");
      await eraseLetters(teacher, "B", "C");
    });
    await assertLetters(teacher, student, "AD");
  });

  await testInNewClass("a sweep belongs to the page on which it began", async (teacher, student) => {
    await drawLetters(teacher, "ABC");
    await teacher.clickButton("New page");
    await drawLetters(teacher, "DE");
    await student.waitUntilText("#page", "Page 2 of 2");
    await teacher.waitUntilStrokeCount(2);
    await teacher.clickButton("Eraser");
    const { x, y, width, height } = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
    await teacher.page.mouse.move(x + width * getColumn("D"), y + height / 2);
    await teacher.page.mouse.down();
    await teacher.page.mouse.move(x + width * getColumn("E"), y + height / 2);
    await teacher.page.keyboard.press("ArrowLeft");
    await teacher.waitUntilStrokeCount(3);
    await teacher.page.mouse.up();
    await teacher.clickButton("Undo");
    await teacher.clickButton("Pen");
    await assertLetters(teacher, student, "AB");
  });

  await testInNewClass(
    "gestures during a lost connection act on the page that they will find",
    async (teacher, student) => {
      await drawLetters(teacher, "ABC");
      await teacher.waitUntilStrokeCount(3);
      teacher.front.setMediaPaused(true);
      await teacher.clickButton("Clear page");
      await eraseLetters(teacher, "A", "C");
      await teacher.clickButton("Undo");
      await teacher.clickButton("New page");
      await drawLetters(teacher, "D");
      teacher.front.setMediaPaused(false);
      await student.waitUntilText("#page", "Page 2 of 2");
      await teacher.waitUntilStrokeCount(1);
      await teacher.clickButton("New page");
      assert.equal(await teacher.readText(".page-label"), "Page 3 of 3");
      for (let count = 0; count < 2; count++) await teacher.clickButton("Previous page");
      await assertLetters(teacher, student, "ABC");
    },
  );

  await testInNewClass("one undo restores a sweep over 120 strokes, in any browser", async (teacher, student) => {
    const strokeCount = 120;
    const { x, y, width, height } = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
    for (let index = 0; index < strokeCount; index++)
      await teacher.page.mouse.click(x + width * (0.13 + (0.74 * index) / strokeCount), y + height / 2);
    await student.waitUntilStrokeCount(strokeCount);
    await eraseLetters(teacher, "A", "G");
    await student.waitUntilStrokeCount(0);
    await teacher.reloadAndJoin();
    await teacher.clickButton("Undo");
    await student.waitUntilStrokeCount(strokeCount);
    await eraseLetters(teacher, "A", "G");
    await student.waitUntilStrokeCount(0);
    await teacher.page.reload();
    await teacher.page.evaluate(() => localStorage.clear());
    await teacher.joinClass();
    await teacher.clickButton("Undo");
    await student.waitUntilStrokeCount(strokeCount);
  });

  assert.deepEqual(fixture.errors, []);
});
