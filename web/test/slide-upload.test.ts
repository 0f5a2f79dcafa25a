/** What an upload shows to the class, and what the teacher is told about it. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { deflateSync } from "node:zlib";
import { browserTestOptions, isFirefox } from "./support/browser";
import { writeEncryptedDrawing } from "./support/encrypted-pdf";
import { CORNER_COLORS, printPaper, takePhoto, writeDrawing, writePdf } from "./support/files";
import { expectFailure } from "./support/known-bug";
import { Fixture } from "./support/person";
import { checkScreen } from "./support/screen";

const [RED, GREEN, BLUE] = CORNER_COLORS;

test("uploads", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const teacher = await fixture.openLobby("teacher", "teacher", { voice: "teacher", isUnobserved: true });
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  for (const person of [teacher, student]) {
    await person.click("#join");
    await person.waitUntilText("#phase", "Not started");
  }
  await teacher.clickButton("Dismiss");

  await t.test("an upload leaves a blank shown page blank", async () => {
    await teacher.addSlides(await takePhoto(teacher.page, "lesson.jpg", RED));
    await teacher.waitUntilText(".page-label", "Page 1 of 2");
    await checkScreen(teacher, "teacher-slides-added");
  });

  await t.test("before the start no quiz opens, and a shared screen is not said to be seen", async () => {
    await teacher.page.evaluate(() => {
      navigator.mediaDevices.getDisplayMedia = async () => document.createElement("canvas").captureStream();
    });
    await teacher.clickButton("Share screen");
    await teacher.waitUntilText('[data-key="screen"] > span', /^Students/);
    const notice = await teacher.readText('[data-key="screen"] > span');
    await teacher.clickButton("Stop sharing");
    await teacher.click("#tab-quiz");
    const canOpenQuiz = await teacher.page.getByRole("button", { name: "New quiz" }).isEnabled();
    assert.deepEqual([notice, canOpenQuiz], ["Students will see your screen once the class is live.", false]);
  });

  await t.test("a waiting student gets no slide that the teacher looks at before the start", async () => {
    await teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
    await teacher.showSlides(await takePhoto(teacher.page, "solution.jpg", GREEN));
    await teacher.page.waitForSelector("#slide img");
    await teacher.clickButton("Previous page");
    await teacher.waitUntilText("#page", "Page 2 of 3");
    await teacher.waitUntilText("#save-state", "Saved");
    await teacher.clickButton("Start class");
    assert.deepEqual(await student.readProbe("slideIds"), []);
    await teacher.confirm("Start class");
    await student.page.waitForSelector("#slide img");
    await student.waitUntilText("#page", "Page 2 of 3");
    assert.deepEqual(await student.readProbe("slideIds"), [1]);
  });

  await t.test("an upload in a live class turns no page", async () => {
    await teacher.addSlides(await takePhoto(teacher.page, "answers.jpg", BLUE));
    await student.waitUntilText("#page", "Page 2 of 4");
    await teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
    assert.equal(await teacher.readText(".page-label"), "Page 2 of 4");
    assert.deepEqual(await student.readProbe("slideIds"), [1]);
  });

  await t.test("an SVG image without a width and a height is rendered at the full resolution", async () => {
    const svg = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1600 900"><path d="M100 800H1400V300Z"/></svg>';
    const previousUrl = await teacher.page.getAttribute("#slide img", "src");
    await teacher.showSlides({ name: "diagram.svg", mimeType: "image/svg+xml", buffer: Buffer.from(svg) });
    const size = await teacher.page
      .locator(`#slide img:not([src="${previousUrl}"])`)
      .evaluate(async (image: HTMLImageElement) => {
        await image.decode();
        return [image.naturalWidth, image.naturalHeight];
      });
    assert.deepEqual(size, [1979, 1112]);
  });

  assert.deepEqual(fixture.errors, []);
});

const skip = browserTestOptions.skip || (isFirefox && "only Chromium prints the test's PDF");

test("files and their pages", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const waitUntilUploaded = () => teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
  const SLIDE_URL = /\/pages\/\d+\/slide/;

  await t.test("a file that is dropped during an upload follows it", async () => {
    await teacher.drawStroke([0.5, 0.1], [0.5, 0.2]);
    const photo = await takePhoto(teacher.page, "photo.jpg", RED);
    // The route lasts until the upload's end. With `times`, Playwright disables the interception while requests are in flight.
    let dropPromise: Promise<void> | undefined;
    const progressTexts: string[] = [];
    await teacher.page.route(SLIDE_URL, async (route) => {
      dropPromise ??= teacher.addSlides(photo);
      await dropPromise;
      progressTexts.push(await teacher.readText("#slide-progress"));
      await route.continue();
    });
    await teacher.addSlides(writePdf("lesson.pdf", 2));
    await teacher.waitUntilText(".page-label", /of 4$/);
    await waitUntilUploaded();
    await teacher.page.unroute(SLIDE_URL);
    assert.equal(progressTexts.at(-1), "Adding 2 of 2…", "the photo is not counted as the second of two files");
  });

  await t.test("the removal of an upright slide does not stretch its strokes", async () => {
    await teacher.page.fill("#page-number", "4");
    await teacher.page.keyboard.press("Enter");
    const source = await teacher.page.getAttribute("#slide img", "src");
    await teacher.drawStroke([0.5, 0.05], [0.6, 0.05]);
    await teacher.clickAndConfirm("Remove the slide");
    await teacher.waitUntilCount(`#slide img[src="${source}"]`, 0);
    const { width, height } = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
    assert.equal((width / height).toFixed(2), "0.75");
  });

  await t.test("the teacher is told of a file that is damaged in part, and of no intact one", async () => {
    const paper = await printPaper(fixture.browser, 1);
    const fontOffset = paper.buffer.indexOf("/Length1") + 1000;
    const jpeg = await teacher.page.screenshot({ type: "jpeg", clip: { x: 0, y: 0, width: 64, height: 64 } });
    const tableOffset = jpeg.indexOf("ffdb", 0, "hex") + 5;
    const image = `/W 64 /H 64 /BPC 8 /CS /RGB /F [/AHx /DCT] ID ${jpeg.fill(0x55, tableOffset, tableOffset + 32).toString("hex")}>`;
    const square = "10 10 100 100 re f";
    const compressed = deflateSync(square, { level: 0 });
    await teacher.addSlides(
      paper,
      writeDrawing("intact.pdf", square),
      writeDrawing("commands.pdf", `${square} 200 200 100 Ux#q f`),
      { ...paper, name: "font.pdf", buffer: Buffer.from(paper.buffer).fill(0x55, fontOffset, fontOffset + 32) },
      writeEncryptedDrawing("restricted.pdf", compressed),
      writeEncryptedDrawing("encrypted.pdf", Buffer.from(compressed).fill("9", 7, 8)),
      writeDrawing("photo.pdf", `${square} 99 0 0 99 200 200 cm BI ${image} EI`),
    );
    await waitUntilUploaded();
    const names: string[] = (await teacher.readText(".notice")).match(/\S+(?= is damaged in part)/g) ?? [];
    // JPEG has no checksum, so the image in photo.pdf is still valid with its overwritten quantization table.
    assert.deepEqual(names.sort(), ["commands.pdf", "encrypted.pdf", "font.pdf"]);
    await expectFailure("K145", () => assert.ok(names.includes("photo.pdf"), "a damaged JPEG image is not reported"));
  });

  await t.test("the next page names the files of an upload that a reload has interrupted", async () => {
    await teacher.page.route(SLIDE_URL, () => {});
    await teacher.addSlides(writePdf("first.pdf", 2), writePdf("second.pdf", 2));
    await teacher.waitUntilText("#slide-progress", "Adding 1 of 2…");
    await teacher.clickButton("New page");
    await teacher.page.waitForSelector('button[aria-label="Delete page"]:enabled');
    await teacher.page.fill("#page-number", "999");
    await teacher.page.keyboard.press("Enter");
    await teacher.waitUntilText("#page", await teacher.readText(".page-label"));
    assert.ok(
      await teacher.page.isDisabled('button[aria-label="Delete page"]'),
      "a page that the upload will fill can be deleted",
    );
    await teacher.page.fill("#page-number", "4");
    await teacher.page.keyboard.press("Enter");
    await teacher.waitUntilText("#page", /^Page 4 /);
    const reservedPageCount = Number((await teacher.readText(".page-label")).split(" ").at(-1));
    await teacher.reloadAndJoin();
    assert.match(await teacher.readText(".notice"), /missing or incomplete: first.pdf, second.pdf\./);
    // After the join, the page deletes the one reserved page that the class has not been shown.
    await teacher.waitUntilText(".page-label", `Page 4 of ${reservedPageCount - 1}`);
    await teacher.page.unroute(SLIDE_URL);
  });

  await t.test("a file that is added before the board has arrived replaces no slide", async () => {
    const pageCount = Number((await teacher.readText(".page-label")).split(" ").at(-1));
    let canClearPage = true;
    await teacher.page.reload();
    await fixture.pauseNodes(["core"], async () => {
      await teacher.click("#join");
      await teacher.addSlides(writePdf("late.pdf", 1));
      await sleep(2000);
      canClearPage = await teacher.page.getByRole("button", { name: "Clear page" }).isEnabled();
    });
    await teacher.waitUntilText("#phase", "Live");
    await waitUntilUploaded();
    // The gateway's reply ends the upload, and can precede the event that adds the page.
    await teacher.waitUntilText(".page-label", `Page 4 of ${pageCount + 1}`);
    assert.equal(canClearPage, false);
  });

  assert.deepEqual(fixture.errors, []);
});
