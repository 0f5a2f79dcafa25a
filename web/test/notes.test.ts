/** A student's notes: the earlier pages during the class, and the PDF and the own results after it. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { describePdf } from "./support/pdf";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

function hasInk({ page }: Person): Promise<boolean> {
  return page.locator("#notes-board").evaluate((canvas: HTMLCanvasElement) => {
    const row = canvas.getContext("2d")?.getImageData(0, canvas.height / 2, canvas.width, 1);
    return row?.data.some(Boolean) ?? false;
  });
}

/** Returns those of CORNER_COLORS that fill a run of pixels on any page that pdftoppm renders of the PDF at `path`. */
function findCornerColors(path: string): string[] {
  const images = execFileSync("pdftoppm", ["-scale-to", "400", path], { maxBuffer: 1e8, encoding: "latin1" });
  const [pixels, runSize] = [Buffer.from(images.replace(/P6\n\d+ \d+\n255\n/g, ""), "latin1"), 30];
  return CORNER_COLORS.filter((color) => {
    const run = Buffer.alloc(runSize, color.slice(1), "hex");
    return pixels.some(
      (_, start) =>
        start % 3 === 0 && run.every((value, index) => Math.abs(Number(pixels[start + index]) - value) < 16),
    );
  });
}

test("a student's notes", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { title: "Monday" });
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  // Page 1 has a stroke, 2 a slide, 3 a solution that is never shown, and 4 a stroke.
  await teacher.drawStroke([0.5, 0.4], [0.5, 0.6]);
  await teacher.addSlides(
    await takePhoto(teacher.page, "answers.jpg", CORNER_COLORS[1]),
    await takePhoto(teacher.page, "lesson.jpg", CORNER_COLORS[0]),
  );
  await teacher.waitUntilText("#page", "Page 1 of 3");
  await teacher.page.fill("#page-number", "3");
  await teacher.page.press("#page-number", "Enter");
  await teacher.waitUntilText("#page", "Page 3 of 3");
  await teacher.clickButton("New page");
  await teacher.waitUntilText("#page", "Page 4 of 4");
  await teacher.drawStroke([0.2, 0.4], [0.2, 0.6]);
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  const watcher = await fixture.enterClass("student", "watcher", { missingApis: ["VideoDecoder"], isUnobserved: true });

  await t.test("a late student browses only the shown pages, and returns to the teacher's", async () => {
    for (const viewer of [watcher, student]) {
      await viewer.clickButton("Earlier pages");
      await viewer.waitUntilText("#notes-page", "Page 3 of 4");
      await viewer.page.locator("#notes-slide img").evaluate((image: HTMLImageElement) => image.decode());
      assert.ok(await viewer.page.locator("#board").isHidden());
    }
    await checkScreen(student, "student-notes");
    await student.clickButton("Previous page");
    await student.waitUntilText("#notes-page", "Page 1 of 4");
    assert.ok(await hasInk(student));
    await teacher.drawStroke([0.4, 0.4], [0.4, 0.6]);
    await student.clickButton("Next page");
    await student.waitUntilText("#notes-page", "Page 3 of 4");
    await student.clickButton("Follow the teacher");
    await student.waitUntilStrokeCount(2);
    assert.deepEqual(
      [await student.page.isVisible("#board"), await student.page.isVisible("#notes-board")],
      [true, false],
    );
    await checkScreen(student, "student-following");
  });

  await t.test("the teacher's page is the live board, and no copy of it", async () => {
    await student.clickButton("Earlier pages");
    await student.waitUntilText("#notes-page", "Page 3 of 4");
    await student.clickButton("Next page");
    await student.page.locator("#board").waitFor();
    assert.equal(await student.readText("#page"), "Page 4 of 4");
  });

  await t.test("a quiz returns a student to the live board", async () => {
    await student.clickButton("Earlier pages");
    await student.page.locator("#notes-board").waitFor();
    await teacher.openQuiz();
    await student.page.locator("#board").waitFor();
  });

  await t.test("after the class, each student gets those pages as a PDF, and only the own answers", async () => {
    await student.click(student.page.locator("#quiz label").first());
    await student.clickButton("Send answer");
    await student.waitUntilText("#quiz .quiz-state", /is saved/);
    await teacher.clickAndConfirm("End class", "End and count the quiz");
    await student.clickButton("Your answers and score");
    await student.waitUntilText("dialog", /^Your score: 1 of 1\s.*Your answer A is correct/s);
    await checkScreen(student, "student-results");
    await watcher.clickButton("Your answers and score");
    await watcher.waitUntilText("dialog", /^Your score: 0 of 1\s.*You did not answer/s);
    await watcher.confirm("Close");
    const path = await watcher.saveFile("Notes (PDF)");
    assert.deepEqual(findCornerColors(path), [CORNER_COLORS[0]]);
    const pages = await describePdf(path);
    assert.deepEqual(pages, ["wide, 0 images, 1 paths", "tall, 1 images, 0 paths", "wide, 0 images, 2 paths"]);
  });

  await t.test("the link still leads to them once the name has a newer class", async () => {
    await fixture.createClass("physics", { title: "Tuesday" });
    await waitUntil("the link opens the newer class", async () => {
      await student.page.reload();
      return (await student.page.locator("h1").innerText()) === "Tuesday";
    });
    await student.clickButton("Earlier classes");
    assert.equal((await describePdf(await student.saveFile("Notes (PDF)"))).length, 3);
  });

  assert.deepEqual(fixture.errors, []);
});

test(
  "a shown page keeps its writing in the notes if it gets a slide that is not shown",
  browserTestOptions,
  async (t) => {
    const fixture = await Fixture.start(t);
    await fixture.createClass("physics");
    const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
    await teacher.drawStroke([0.5, 0.4], [0.5, 0.6]);
    await teacher.clickButton("New page");
    await teacher.waitUntilText("#page", "Page 2 of 2");
    const { buffer } = await takePhoto(teacher.page, "solution.jpg", CORNER_COLORS[0]);
    const headers = {
      Authorization: `Bearer ${fixture.cluster.issueToken("teacher", "teacher", "teacher", "physics")}`,
    };
    const url = `${teacher.front.origin}/v1/classes/physics/pages/0/slide`;
    assert.ok((await fetch(url, { method: "PUT", headers, body: new Uint8Array(buffer) })).ok);

    const student = await fixture.enterClass("student", "student", { isUnobserved: true });
    await student.clickButton("Earlier pages");
    await student.waitUntilText("#notes-page", "Page 1 of 2");
    assert.ok(await hasInk(student));
    const { width, height } = (await student.page.locator("#notes-board").boundingBox()) as DOMRect;
    assert.ok(height > width, "the page lacks the shape of its upright slide");
    const readWidth = (image: HTMLImageElement) => image.decode().then(() => image.naturalWidth);
    assert.equal(await student.page.locator("#notes-slide img").evaluate(readWidth), 1);
    await teacher.clickAndConfirm("End class");
    assert.deepEqual(await describePdf(await student.saveFile("Notes (PDF)")), ["tall, 0 images, 1 paths"]);
    assert.deepEqual(fixture.errors, []);
  },
);
