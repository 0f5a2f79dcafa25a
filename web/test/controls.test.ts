/** Repeated taps, moving controls, moderation, remembered choices and small screens. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Locator } from "playwright-core";
import type { Probe } from "./probe/inject";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { DESKTOP, Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen, checkSizes } from "./support/screen";

declare const probe: Probe;

const CLASSMATES = [
  ["Omar Haddad", "x = 5\n2x = 10"],
  ["Mei Lin", "A private question"],
  ["Tariq Yusupov", "Will this be in the exam?"],
] as const;

async function findCenter(locator: Locator): Promise<[x: number, y: number]> {
  await locator.click({ trial: true });
  const { x, y, width, height } = (await locator.boundingBox()) as DOMRect;
  return [x + width / 2, y + height / 2];
}

/** The events carry their own times, so a busy machine cannot stretch the interval. */
async function tapTwice({ page }: Person, locator: Locator, intervalMs: number): Promise<void> {
  await sleep(500);
  const [x, y] = await findCenter(locator);
  const devTools = await page.context().newCDPSession(page);
  const startMs = Date.now();
  for (const offsetMs of [0, intervalMs]) {
    await sleep(offsetMs);
    for (const type of ["mouseMoved", "mousePressed", "mouseReleased"] as const) {
      const timestamp = (startMs + offsetMs) / 1000;
      await devTools.send("Input.dispatchMouseEvent", { type, x, y, timestamp, button: "left", clickCount: 1 });
    }
  }
}

/** Makes CLASSMATES raise a hand and ask through the served library, each in a session that then closes. */
async function addClassmates(fixture: Fixture, host: Person): Promise<void> {
  const students = CLASSMATES.map(([name, text], index) => ({
    token: fixture.cluster.issueToken("student", `user-${index}`, name),
    text,
  }));
  await host.page.evaluate(async (students) => {
    const library: typeof import("../src/lib") = await import(`${location.origin}/classroom.js`);
    for (const { token, text } of students) {
      const session = await library.joinClass({ token, gatewayUrl: location.origin, handleEvent: Object });
      await session.submitRequest({ kind: "raiseHand" });
      await session.submitRequest({ kind: "askQuestion", text });
      session.close();
    }
  }, students);
}

const skip = browserTestOptions.skip || (isFirefox && "only Chromium takes timed input and has fake devices");

test("the controls", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  const [teacher, student] = await Promise.all([
    fixture.enterClass("teacher", "teacher", { name: "Zuhra Rahimi", voice: "teacher", isUnobserved: true }),
    fixture.enterClass("student", "student", { name: "Amina Sadiq", voice: "student", isUnobserved: true }),
  ]);
  await teacher.clickButton("Dismiss");

  await t.test("a tap where Lower hand was opens no microphone, and a double tap keeps the turn", async () => {
    const position = await findCenter(student.page.locator("#hand"));
    await student.click("#hand");
    await student.waitUntilText("#hand", "Lower hand");
    assert.deepEqual(await findCenter(student.page.locator("#hand")), position);
    await teacher.clickButton("Invite {name}", student);
    await findCenter(student.page.locator("#accept"));
    await student.page.mouse.click(...position);
    assert.equal(await student.page.evaluate(() => probe.tracks.length), 0);
    await tapTwice(student, student.page.locator("#accept"), 350);
    await student.waitUntilText("#own-state", /everyone can hear you/);
    await student.page.setViewportSize({ width: 320, height: 568 });
    await checkScreen(student, "student-narrow");
    await student.page.setViewportSize({ width: 390, height: 760 });
    await checkSizes(student, "student-speaker");
    await student.clickAndConfirm("Leave stage");
    await teacher.waitUntilCount('#stage [data-state="free"]', 6);
    await checkSizes(student, "student-returned");
    await checkSizes(teacher, "teacher-alone");
    await checkSizes(teacher, "teacher-alone", { tablet: { width: 1024, height: 768 } });
  });

  await t.test("a double click invites one student, and Invite by keyboard keeps the focus", async () => {
    await addClassmates(fixture, student);
    await teacher.waitUntilCount(".hand", 3);
    await tapTwice(teacher, teacher.page.locator(".hand .small").first(), 350);
    await teacher.waitUntilText(".hand .name", "Mei Lin\nTariq Yusupov");
    await teacher.waitUntilCount('#stage [data-state="invited"]', 1);
    await findCenter(teacher.page.locator(".hand .small").first());
    await teacher.page.locator(".hand .small").first().press("Enter");
    await teacher.waitUntilText(".hand .name", "Tariq Yusupov");
    assert.match((await teacher.page.locator(":focus").getAttribute("aria-label")) ?? "", /Invite .Tariq/);
  });

  await t.test("Show and Dismiss ask about the question itself, which keeps its lines", async () => {
    await teacher.click("#tab-questions");
    await teacher.waitUntilCount("#waiting-questions li", 3);
    await tapTwice(teacher, teacher.page.locator("#waiting-questions .small").first(), 150);
    await teacher.waitUntilText("dialog[open] p", "x = 5\n2x = 10");
    await checkScreen(teacher, "teacher-publish-dialog");
    await tapTwice(teacher, teacher.page.locator("dialog[open] .primary"), 150);
    await student.waitUntilText("#published-question p", "x = 5\n2x = 10");
    await teacher.waitUntilCount("#waiting-questions li", 2);
    await tapTwice(teacher, teacher.page.getByRole("button", { name: /^Dismiss the question of .Mei/ }), 150);
    await tapTwice(teacher, teacher.page.locator("dialog[open] .danger"), 150);
    await teacher.waitUntilText("#waiting-questions .name", "Tariq Yusupov");
    assert.equal(await teacher.page.evaluate(() => probe.countStrokes()), 0);
  });

  await t.test("any student is found by name, a ban hides the published question, and Unban ends it", async () => {
    await teacher.click("#tab-people");
    await teacher.waitUntilText("#people .empty", "Nobody is banned.");
    await teacher.page.fill("#people input", "HADD");
    await teacher.waitUntilText("#people-list bdi", "Omar Haddad");
    await checkScreen(teacher, "teacher-people");
    await teacher.click("#people-list .icon-button");
    await teacher.confirm("Ban");
    await student.waitUntilCount("#published-question", 0);
    await teacher.page.fill("#people input", "");
    await teacher.waitUntilText("#people-list button", "Unban");
    await checkScreen(teacher, "teacher-bans");
    await teacher.click("#people-list button");
    await teacher.waitUntilText("#people .empty", "Nobody is banned.");
  });

  await t.test("New page adds one page, a list takes its own keys, and one undo reverts a sweep", async () => {
    await teacher.drawStroke([0.5, 0.1], [0.5, 0.2]);
    await tapTwice(teacher, teacher.page.getByRole("button", { name: "New page" }), 150);
    await teacher.page.keyboard.press("Tab");
    await teacher.page.locator('[role="log"]').press("PageUp");
    await teacher.waitUntilText("#save-state", "Saved");
    await student.waitUntilText("#page", "Page 2 of 2");
    assert.equal(await teacher.readText(".page-label"), "Page 2 of 2");
    for (const x of [0.2, 0.3, 0.4, 0.5]) await teacher.drawStroke([x, 0.3], [x, 0.7]);
    await teacher.waitUntilStrokeCount(4);
    await teacher.clickButton("Eraser");
    await teacher.drawStroke([0.1, 0.5], [0.45, 0.5]);
    await student.waitUntilStrokeCount(1);
    await teacher.clickButton("Undo");
    await student.waitUntilStrokeCount(4);
  });

  await t.test("a deleted page is neither numbered nor turned to", async () => {
    await teacher.clickButton("New page");
    await student.waitUntilText("#page", "Page 3 of 3");
    await teacher.clickButton("Previous page");
    await teacher.clickAndConfirm("Delete page");
    await student.waitUntilText("#page", "Page 2 of 2");
    await student.waitUntilStrokeCount(0);
    await teacher.clickButton("Previous page");
    await student.waitUntilText("#page", "Page 1 of 2");
    await teacher.clickButton("Next page");
    await student.waitUntilText("#page", "Page 2 of 2");
    await teacher.clickButton("Pen");
    await teacher.drawStroke([0.5, 0.3], [0.5, 0.7]);
    await student.waitUntilStrokeCount(1);
  });

  await t.test("Enter opens no quiz, a quiz leaves the slide in view, and a discarded one does not count", async () => {
    await teacher.showSlides(await takePhoto(teacher.page, "page.jpg", CORNER_COLORS[2]));
    await student.page.waitForSelector("#slide img");
    await teacher.openQuiz(async () => {
      await teacher.page.locator("dialog .option-field textarea").first().press("Enter");
      assert.equal(await teacher.page.locator(":focus").getAttribute("aria-label"), "Option \u2068B\u2069");
    });
    await student.page.waitForSelector("#quiz");
    const [slide, quiz, main] = (await Promise.all(
      ["#slide", "#quiz", "main"].map((selector) => student.page.locator(selector).boundingBox()),
    )) as [DOMRect, DOMRect, DOMRect];
    assert.ok(
      slide.y >= main.y && slide.y + slide.height <= quiz.y,
      `the slide is at ${slide.y}, and the quiz at ${quiz.y}`,
    );
    assert.ok(quiz.y + quiz.height <= main.y + main.height, "the quiz is out of view");
    await checkScreen(student, "student-quiz-on-slide");
    await teacher.clickButton("Close quiz");
    await checkScreen(teacher, "teacher-quiz-close-dialog");
    await teacher.confirm("Discard");
    await student.waitUntilCount("#quiz", 0);
    const reply = await fixture.cluster.requestAsAdmin("GET", `/v1/classes/${fixture.className}/attendance`);
    assert.deepEqual((await reply.json()).quizzes, []);
    await teacher.waitUntilText("#quiz .empty", "No quiz is open.");
  });

  await t.test("the data saver is remembered", async () => {
    await student.clickButton("Data saver");
    await student.page.reload();
    assert.ok(await student.page.getByLabel("Data saver").isChecked());
    await student.joinClass();
    await student.waitUntilText("#teacher .hint", "Video is off to save data");
    await student.clickButton("Data saver");
  });

  await teacher.close();
  const extraArgs = ["--use-fake-device-for-media-stream", "--auto-select-tab-capture-source-by-title=Worksheet"];
  const profile = await (await launchBrowser(t, { extraArgs })).newContext({
    viewport: DESKTOP,
    permissions: ["microphone", "camera"],
  });
  const presenter = await fixture.enterClass("teacher", "teacher", { profile, isUnobserved: true });

  await t.test("the microphone is changed in class, and the devices are remembered", async () => {
    const select = presenter.page.getByRole("combobox", { name: "Microphone" });
    await presenter.clickButton("Microphone and camera");
    await select.selectOption({ label: "Fake Audio Input 2" });
    await checkScreen(presenter, "teacher-devices");
    await presenter.clickButton("Close");
    await presenter.page.waitForSelector("#teacher.has-video");
    await presenter.clickButton("Camera");
    await presenter.page.reload();
    await presenter.page.waitForSelector('#microphone[aria-pressed="true"]');
    await waitUntil(
      "the second microphone is open",
      async () => (await select.locator(":checked").innerText()) === "Fake Audio Input 2",
    );
    await presenter.joinClass();
    assert.equal(await presenter.page.getAttribute("#camera", "aria-pressed"), "false");
  });

  await t.test("the browser's own capture of a tab reaches the student, and no key turns the hidden page", async () => {
    const worksheet = await profile.newPage();
    await worksheet.setContent(
      '<title>Worksheet</title><body style="background: #00a000"><marquee>v = u + at</marquee>',
    );
    await presenter.page.bringToFront();
    await presenter.clickButton("Share screen");
    await student.page.waitForSelector("#screen canvas");
    await student.page.waitForFunction(() => {
      const canvas = document.querySelector("#screen canvas") as HTMLCanvasElement;
      const [red = 0, green = 0] =
        canvas.getContext("2d")?.getImageData(canvas.width / 2, canvas.height / 2, 1, 1).data ?? [];
      return red < 40 && green > 120;
    });
    await presenter.page.keyboard.press("ArrowLeft");
    assert.equal(await presenter.readText(".page-label"), "Page 3 of 3");
    assert.deepEqual(fixture.errors, []);
  });
});
