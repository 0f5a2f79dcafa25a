/** The first page of a scheduled class, which the teacher chooses on the own device and Start class names. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import type { TestFile } from "./support/files";
import { Fixture, type Person } from "./support/person";

async function joinBeforeStart(person: Person): Promise<Person> {
  await person.submitJoin();
  await person.waitUntilText("#phase", "Not started");
  return person;
}

/** Returns images that differ, because equal ones share a slide ID. */
async function createImages({ page }: Person, count: number): Promise<TestFile[]> {
  const urls = await page.evaluate((count) => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 160, height: 90 });
    return Array.from({ length: count }, (_, index) => {
      canvas.getContext("2d")?.fillRect(20 * index, 0, 10, 90);
      return canvas.toDataURL();
    });
  }, count);
  return urls.map((url, index) => ({
    name: `${index}.png`,
    mimeType: "image/png",
    buffer: Buffer.from(url.split(",")[1] as string, "base64"),
  }));
}

async function goToPage(teacher: Person, number: number): Promise<void> {
  await teacher.page.fill("#page-number", String(number));
  await teacher.page.press("#page-number", "Enter");
  await teacher.waitUntilText("#page", new RegExp(`^Page ${number} of`));
}

test("Start class", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const options = { isUnobserved: true };

  /** Returns a waiting student, and the teacher, who has uploaded slides behind the blank first page and looks at the last. */
  async function prepareClass(name: string, slideCount: number): Promise<[Person, Person]> {
    await fixture.createClass(name, { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
    const teacher = await joinBeforeStart(await fixture.openLobby("teacher", "teacher", options));
    const student = await joinBeforeStart(await fixture.openLobby("student", "student", options));
    await teacher.addSlides(...(await createImages(teacher, slideCount)));
    await teacher.waitUntilText("#page", `Page 1 of ${slideCount + 1}`);
    await goToPage(teacher, slideCount + 1);
    return [teacher, student];
  }

  const readNotes = async () =>
    (await (await fixture.cluster.requestAsAdmin("GET", `/v1/classes/${fixture.className}/notes`)).json()).pages;

  await t.test("during a screen share shows no slide, and New page keeps its neighbors", async () => {
    const [teacher, student] = await prepareClass("screen", 3);
    await teacher.page.evaluate(() => {
      const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 200 });
      setInterval(() => canvas.getContext("2d")?.fillRect(0, 0, 320, 200), 250);
      navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
    });
    await teacher.clickButton("Share screen");
    await teacher.clickAndConfirm("Start class");
    await student.page.waitForSelector("#screen.has-video");
    await teacher.clickButton("Stop sharing");
    for (const person of [teacher, student]) await person.waitUntilText("#page", "Page 1 of 4");
    assert.deepEqual([await student.readProbe("slideIds"), await readNotes()], [[], []]);

    await teacher.clickButton("Next page");
    await teacher.clickButton("New page");
    await teacher.drawStroke([0.2, 0.2], [0.6, 0.6]);
    await student.waitUntilStrokeCount(1);
    assert.equal(await student.readText("#page"), "Page 3 of 5");
    await teacher.page.keyboard.press("ArrowLeft");
    await student.waitUntilText("#page", "Page 2 of 5");
    assert.deepEqual(await student.readProbe("slideIds"), [1]);
    await Promise.all([teacher.close(), student.close()]);
  });

  await t.test("without a quorum shows every viewer only the slide that the teacher has confirmed", async () => {
    const [teacher, student] = await prepareClass("outage", 5);
    const moderator = await joinBeforeStart(await fixture.openLobby("moderator", "moderator", options));
    const watcher = await joinBeforeStart(
      await fixture.openLobby("student", "watcher", { ...options, missingApis: ["VideoDecoder"] }),
    );
    const lateStudent = await fixture.openLobby("student", "late", options);
    const viewers = [student, moderator, watcher, lateStudent];
    await teacher.page.reload();
    await joinBeforeStart(teacher);
    await teacher.waitUntilText("#page", "Page 6 of 6");
    await goToPage(teacher, 1);
    await teacher.clickAndConfirm("Delete page");
    await teacher.waitUntilText("#save-state", "Saved");
    // The core sends a person no slide this far from the log's current page.
    await goToPage(teacher, 4);
    await teacher.waitUntilCount("#slide img", 1);

    await fixture.pauseNodes(["floor"], async () => {
      await goToPage(teacher, 3);
      await teacher.clickAndConfirm("Start class");
      await student.waitUntilText("#phase", "Live");
      await lateStudent.click("#join");
      await teacher.reloadAndJoin();
      for (const person of [teacher, ...viewers]) {
        await person.page.locator("#slide img").waitFor();
        assert.equal(await person.readText("#page"), "Page 3 of 5");
      }
    });
    await teacher.drawStroke([0.2, 0.2], [0.6, 0.6]);
    for (const viewer of viewers) {
      await viewer.waitUntilStrokeCount(1);
      assert.equal(await viewer.readText("#page"), "Page 3 of 5");
    }
    for (const viewer of [student, moderator, lateStudent]) assert.deepEqual(await viewer.readProbe("slideIds"), [3]);
    await Promise.all([teacher, ...viewers].map((person) => person.close()));
  });

  await t.test("on an unsaved new page keeps the writing through a reload without a quorum", async () => {
    const [teacher, student] = await prepareClass("new-page", 1);
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.clickButton("New page");
      await teacher.clickAndConfirm("Start class");
      await student.waitUntilText("#phase", "Live");
      await teacher.drawStroke([0.2, 0.2], [0.6, 0.6]);
      await teacher.reloadAndJoin();
    });
    await student.waitUntilStrokeCount(1);
    assert.deepEqual([await student.readText("#page"), await student.readProbe("slideIds")], ["Page 3 of 3", []]);
    await Promise.all([teacher.close(), student.close()]);
  });

  await t.test("is not repeated after a reload, and the next one drops the page turns that followed it", async () => {
    const [teacher, student] = await prepareClass("lost", 2);
    await goToPage(teacher, 2);
    await teacher.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await teacher.clickAndConfirm("Start class");
    await teacher.clickButton("Next page");
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.page.reload();
      await joinBeforeStart(teacher);
      await teacher.waitUntilText("#turn-cover", /Turning to page 3/);
      assert.equal(await student.readText("#phase"), "Not started");
      await goToPage(teacher, 1);
      await teacher.clickAndConfirm("Start class");
      await student.waitUntilText("#phase", "Live");
    });
    await teacher.drawStroke([0.2, 0.2], [0.6, 0.6]);
    await student.waitUntilStrokeCount(1);
    assert.deepEqual([await student.readText("#page"), await student.readProbe("slideIds")], ["Page 1 of 3", []]);
  });

  assert.deepEqual(fixture.errors, []);
});
