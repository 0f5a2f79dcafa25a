/** Slides and screen share, from the teacher's page to students' pages. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions, isFirefox } from "./support/browser";
import { CORNER_COLORS, ENCRYPTION, printPaper, type TestFile, takePhoto, writePdf } from "./support/files";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

const [RED, GREEN, BLUE] = CORNER_COLORS;
const A4_ASPECT = 210 / 297;
const skip = browserTestOptions.skip || (isFirefox && "only Chromium prints the test's PDF");

/** Waits until the image, canvas or video at `selector` has `color` in its corner and the ratio `aspect`, and no placeholder covers it. */
async function waitUntilPicture({ page, name }: Person, selector: string, color: string, aspect: number) {
  await waitUntil(`${name}'s ${selector} has the corner ${color} and the aspect ratio ${aspect}`, () =>
    page.evaluate(
      ({ selector, color, aspect }) => {
        const source = document.querySelector<HTMLImageElement>(selector);
        const { width = 0, height = 0 } = source?.getBoundingClientRect() ?? {};
        if (source === null || !(Math.abs(width / height - aspect) < 0.02)) return false;
        if (source.parentElement?.querySelector(".placeholder")?.checkVisibility()) return false;
        const context = new OffscreenCanvas(100, 100).getContext("2d") as OffscreenCanvasRenderingContext2D;
        context.drawImage(source, 0, 0, 100, 100);
        const { data } = context.getImageData(1, 1, 1, 1);
        return [0, 1, 2].every(
          (index) => Math.abs((data[index] as number) - Number.parseInt(color.substr(1 + 2 * index, 2), 16)) < 40,
        );
      },
      { selector, color, aspect },
    ),
  );
}

function waitUntilSlide(person: Person, color: string, aspect: number): Promise<void> {
  return waitUntilPicture(person, "#slide img", color, aspect);
}

function measureBoard({ page }: Person) {
  return page.evaluate(() => {
    const { scrollWidth, clientWidth, scrollLeft } = document.querySelector(".board-viewport") as Element;
    return { zoom: scrollWidth / clientWidth, scrollShare: scrollLeft / (scrollWidth - clientWidth) };
  });
}

test("slides and screen share", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 5, isNumbered: false, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", {
    name: "Zuhra Rahimi",
    voice: "teacher",
    camera,
    isUnobserved: true,
  });
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  const openFiles = (...files: TestFile[]) => teacher.page.setInputFiles("#slide-files", files);
  const waitUntilUploaded = () => teacher.page.waitForSelector("#slide-progress", { state: "hidden" });

  await t.test("a PDF of mixed page sizes is shown, and strokes stay on their slide", async () => {
    await openFiles(await printPaper(fixture.browser, 6));
    await student.waitUntilText("#page", "Page 1 of 7");
    await waitUntilUploaded();
    await teacher.clickButton("Show its first page");
    await teacher.waitUntilText("#page", "Page 2 of 7");
    await teacher.clickButton("Previous page");
    await teacher.clickAndConfirm("Delete page");
    await waitUntilSlide(student, RED, A4_ASPECT);
    await student.waitUntilText("#page", "Page 1 of 6");
    await teacher.page.keyboard.press("PageDown");
    await waitUntilSlide(student, GREEN, 16 / 9);
    await teacher.drawStroke([0.3, 0.4], [0.3, 0.6]);
    await student.waitUntilStrokeCount(1);
    await checkScreen(teacher, "teacher-wide-slide");
    await checkScreen(student, "student-wide-slide");
    await teacher.page.fill("#page-number", "6");
    await teacher.page.keyboard.press("Enter");
    await waitUntilSlide(student, BLUE, A4_ASPECT);
    await student.waitUntilStrokeCount(0);
    await checkScreen(teacher, "teacher-slide");
    await checkScreen(student, "student-slide");
    await teacher.page.fill("#page-number", "2");
    await teacher.page.keyboard.press("Enter");
    await student.waitUntilStrokeCount(1);
    assert.ok(
      !student.front.paths.some((path) => /pdf|slide/.test(path)),
      "the student loaded PDF.js or a slide by HTTP",
    );
  });

  await t.test("a stroke stays straight when the board moves under the pen", async () => {
    const { x, y, width, height } = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
    await teacher.page.mouse.move(x + 0.6 * width, y + 0.48 * height);
    await teacher.page.mouse.down();
    await teacher.page.locator(".toolbar").evaluate(({ style }) => style.setProperty("margin-block-end", "-80px"));
    await teacher.page.mouse.move(x + 0.7 * width, y + 0.48 * height);
    await teacher.page.mouse.up();
    await teacher.page.locator(".toolbar").evaluate(({ style }) => style.removeProperty("margin-block-end"));
    const readRow = (fraction: number) =>
      student.page.locator("#board").evaluate((canvas: HTMLCanvasElement, fraction) => {
        const row = canvas.getContext("2d")?.getImageData(0, canvas.height * fraction, canvas.width, 1).data;
        return new Uint32Array(row?.buffer as ArrayBuffer).filter((pixel) => pixel !== 0).length / canvas.width;
      }, fraction);
    await waitUntil("a tenth of the stroke's row is drawn", async () => (await readRow(0.48)) > 0.09);
  });

  await t.test("a phone zooms by buttons and by a pinch, and follows the pen", async () => {
    await student.clickButton("Zoom in");
    await student.clickButton("Zoom in");
    assert.equal((await measureBoard(student)).zoom.toFixed(1), "2.3");
    await teacher.drawStroke([0.9, 0.4], [0.9, 0.6]);
    await waitUntil("the view follows the pen", async () => (await measureBoard(student)).scrollShare > 0.9);
    const session = await student.page.context().newCDPSession(student.page);
    for (const [type, distance] of [
      ["touchStart", 40],
      ["touchMove", 50],
      ["touchMove", 60],
    ] as const) {
      const touchPoints = [-1, 1].map((side) => ({ x: 195 + side * distance, y: 200 }));
      await session.send("Input.dispatchTouchEvent", { type, touchPoints });
    }
    await session.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await waitUntil("the pinch magnifies by half", async () => (await measureBoard(student)).zoom.toFixed(1) === "3.4");
    await checkScreen(student, "student-slide-zoomed");
    for (let step = 0; step < 3; step++) await student.clickButton("Zoom out");
    assert.equal((await measureBoard(student)).zoom, 1);
  });

  await t.test("photos are upright and in the order of their names, also in the data saver", async () => {
    await student.clickButton("Data saver");
    await teacher.showSlides(
      await takePhoto(teacher.page, "page 10.jpg", RED),
      await takePhoto(teacher.page, "page 9.jpg", BLUE),
    );
    await student.waitUntilText("#page", "Page 7 of 8");
    await waitUntilSlide(student, BLUE, 3 / 4);
    await waitUntilUploaded();
    await teacher.clickButton("Next page");
    await waitUntilSlide(student, RED, 3 / 4);
  });

  await t.test("a file that cannot be used gets a message that names the cause", async () => {
    const paper = writePdf("cut.pdf", 1);
    const photo = await takePhoto(teacher.page, "cut.jpg", RED);
    for (const [file, expected] of [
      [writePdf("locked.pdf", 1, ENCRYPTION), /locked.pdf is protected by a password/],
      [{ ...paper, buffer: paper.buffer.subarray(0, 30) }, /cut.pdf is damaged/],
      [{ ...photo, buffer: photo.buffer.subarray(0, photo.buffer.length / 7) }, /cut.jpg is damaged/],
      [{ name: "notes.docx", mimeType: "application/zip", buffer: Buffer.from("PK") }, /notes.docx .* not a PDF, JPEG/],
      [writePdf("book.pdf", 1020), /book.pdf has 1,020 pages, and the board has room for 1,015/],
    ] as const) {
      await openFiles(file);
      await teacher.waitUntilText(".notice", expected);
    }
    await teacher.page.evaluate(() => {
      const dataTransfer = new DataTransfer();
      dataTransfer.items.add(new File(new Array(201).fill(new Blob([new ArrayBuffer(2 ** 20)])), "scan.pdf"));
      document.querySelector("main")?.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
    });
    await teacher.waitUntilText(".notice", /scan.pdf has 201 MiB, and the limit is 200 MiB/);
    await checkScreen(teacher, "teacher-slide-refused");
    await teacher.clickButton("Dismiss");
    assert.equal(await teacher.readText(".page-label"), "Page 8 of 8");
  });

  await t.test("a still screen is shown in the data saver, to a viewer and to joiners", async () => {
    await teacher.page.evaluate((color) => {
      const canvas = Object.assign(document.createElement("canvas"), { width: 1440, height: 900 });
      const context = canvas.getContext("2d", { alpha: false }) as CanvasRenderingContext2D;
      document.body.dataset.color = color;
      // Like a real capture, it delivers frames of an unchanged picture too.
      setInterval(() => {
        context.fillStyle = "white";
        context.fillRect(0, 0, 1440, 900);
        context.fillStyle = document.body.dataset.color as string;
        context.fillRect(0, 0, 1440, 40);
        context.fillStyle = "black";
        context.font = "22px monospace";
        for (let line = 0; line < 24; line++)
          context.fillText(
            `speed[${line}] = sqrt(2 * g * distance[${line}] * (sin(angle) - friction * cos(angle)))`,
            30,
            90 + 33 * line,
          );
      }, 250);
      navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
    }, GREEN);
    await teacher.clickButton("Share screen");
    await waitUntilPicture(student, "#screen canvas", GREEN, 1.6);
    await student.clickButton("Data saver");
    await waitUntilPicture(student, "#screen canvas", GREEN, 1.6);
    assert.ok((await student.page.locator("#screen canvas").evaluate(({ width }: HTMLCanvasElement) => width)) > 1200);
    await checkScreen(teacher, "teacher-screen");
    await checkScreen(student, "student-screen");
    const joiner = await fixture.enterClass("student", "joiner", { isUnobserved: true });
    await waitUntilPicture(joiner, "#screen canvas", GREEN, 1.6);
    // This session has the data saver from before the first picture.
    await joiner.clickButton("Data saver");
    await joiner.reloadAndJoin();
    await waitUntilPicture(joiner, "#screen canvas", GREEN, 1.6);
    await joiner.page.close();
    await teacher.page.evaluate((color) => Object.assign(document.body.dataset, { color }), BLUE);
    await waitUntilPicture(student, "#screen canvas", BLUE, 1.6);
  });

  await t.test("a browser on WHEP gets the screen, and then the slide and the camera", async () => {
    const watcher = await fixture.enterClass("student", "watcher", {
      missingApis: ["VideoDecoder"],
      isUnobserved: true,
    });
    await waitUntilPicture(watcher, "#screen video", BLUE, 1.6);
    await watcher.clickButton("Data saver");
    await watcher.page.locator("#screen .placeholder", { hasText: "Turn off the data saver" }).waitFor();
    await watcher.clickButton("Data saver");
    await waitUntilPicture(watcher, "#screen video", BLUE, 1.6);
    await teacher.clickButton("Stop sharing");
    for (const viewer of [student, watcher]) {
      await waitUntilSlide(viewer, RED, 3 / 4);
      await viewer.page.waitForSelector("#teacher.has-video");
    }
    await teacher.clickButton("Previous page");
    await waitUntilSlide(watcher, BLUE, 3 / 4);
    // The first of the two is shown, and the second is prefetched.
    await teacher.showSlides(
      await takePhoto(teacher.page, "problem.jpg", "#ff00ff"),
      await takePhoto(teacher.page, "solution.jpg", GREEN),
    );
    const encryptedPath = await waitUntil("the solution is prefetched", () =>
      watcher.front.paths.find((path) => path.endsWith("/slides/10/encrypted")),
    );
    const slidePath = encryptedPath.replace("/encrypted", "");
    assert.equal((await fetch(fixture.cluster.gateway_url + slidePath)).status, 404);
    await waitUntilUploaded();
    await teacher.clickButton("Next page");
    await waitUntilSlide(watcher, GREEN, 3 / 4);
    assert.ok(!watcher.front.paths.includes(slidePath), "the page fetched a slide that it had prefetched");
    assert.equal((await fetch(fixture.cluster.gateway_url + slidePath)).status, 200);
    await fixture.cluster.requestAsAdmin("PUT", `/v1/classes/${fixture.className}/people/watcher/ban`);
    await waitUntil(
      "a ban ends the access to slides",
      async () => (await fetch(fixture.cluster.gateway_url + slidePath)).status === 404,
    );
  });

  await t.test("the teacher removes a slide", async () => {
    await teacher.clickAndConfirm("Remove the slide");
    await student.page.waitForSelector("#slide img", { state: "detached" });
  });

  await t.test("a PDF whose content is damaged is added with a warning", async () => {
    const { buffer, ...file } = await printPaper(fixture.browser, 2);
    for (let start = buffer.indexOf(" stream\n"); start >= 0; start = buffer.indexOf(" stream\n", start + 1))
      buffer.fill(0x55, start + 8, start + 40);
    await openFiles({ ...file, buffer });
    await teacher.waitUntilText(".notice", /paper.pdf has blank pages: 2, from page 1\./);
    await teacher.waitUntilText(".notice", /paper.pdf is damaged in part/);
    assert.deepEqual(fixture.errors, []);
  });
});
