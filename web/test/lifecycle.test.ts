/** A class from before its creation to after its end, and the links that lead to it. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { describePdf } from "./support/pdf";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

const CAMERA = { width: 320, frameRate: 5, isNumbered: false, paletteIndex: 0 };
const TITLE = "Physics: forces and motion";

test("a class's lifecycle", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  fixture.className = "physics";
  const student = await fixture.openLobby("student", "student", { name: "Amina Sadiq" });
  // Its timeout passes while the other tests run.
  const unanswered = await fixture.openLobby("student", "unanswered", { isUnobserved: true });
  await unanswered.page.route("**/v1/join", () => {});
  await unanswered.click("#join");

  await t.test("a student who comes before the class exists enters its waiting room with no second tap", async () => {
    await student.click("#join");
    await student.waitUntilText("#wait", /not open yet/);
    await checkScreen(student, "student-before-creation");
    const schedule = { title: TITLE, scheduled_start: new Date(Date.now() + 1_200_000).toISOString() };
    assert.ok((await fixture.cluster.requestAsAdmin("POST", "/v1/classes", { name: "physics", ...schedule })).ok);
    await student.waitUntilText("#phase", "Not started");
    await student.waitUntilText("#waiting-room h2", /^The class starts at /);
    await student.waitUntilText("h1", TITLE);
    await checkScreen(student, "student-waiting-room");
  });

  const teacher = await fixture.openLobby("teacher", "teacher", {
    name: "Zuhra Rahimi",
    voice: "teacher",
    camera: CAMERA,
  });

  await t.test("the teacher prepares unseen and unheard, and then starts the class", async () => {
    await checkScreen(teacher, "teacher-lobby-scheduled");
    await teacher.clickButton("Enter and prepare");
    await teacher.waitUntilText("#viewer-count", "1 waiting");
    // The student's device would receive this stroke. The PDF at the end shows that it was not drawn.
    await teacher.drawStroke([0.4, 0.3], [0.4, 0.7]);
    assert.ok(await teacher.page.getByRole("button", { name: "Pen", exact: true }).isDisabled());
    await checkScreen(teacher, "teacher-preparing");
    assert.ok(await student.page.locator("#board").isHidden());
    assert.deepEqual(
      (await student.readProbe("heard")).filter(({ peak }) => peak > 0),
      [],
    );
    await teacher.clickAndConfirm("Start class");
    await student.waitUntilHeard("teacher", 3);
    await student.waitUntilText("#phase", "Live");
    await student.waitUntilText("#teacher .caption", "Zuhra Rahimi");
    await student.page.waitForSelector("#teacher.has-video");
    await teacher.waitUntilText("#viewer-count", "1 watching");
    await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
    await student.waitUntilStrokeCount(1);
  });

  const substitute = await fixture.openLobby("teacher", "substitute", {
    name: "Omar Haddad",
    voice: "teacher",
    camera: CAMERA,
  });

  await t.test("a second teacher takes over only knowingly, and the first is told", async () => {
    await substitute.waitUntilText("#class-state", "Zuhra Rahimi is teaching this class now.");
    await substitute.clickButton("Take over the class");
    await substitute.waitUntilText("dialog h2", "Take over from Zuhra Rahimi?");
    await checkScreen(substitute, "teacher-takeover");
    await substitute.clickButton("Cancel");
    assert.ok(!substitute.front.paths.includes("/v1/join"));
    await substitute.clickAndConfirm("Take over the class", "Take over");
    await teacher.waitUntilText("h1", "The class was taken over");
    await checkScreen(teacher, "teacher-taken-over");
    await student.waitUntilText("#teacher .caption", "Omar Haddad");
  });

  await t.test("students are told that the teacher is away, and a shared screen does not stay", async () => {
    await substitute.showSlides(await takePhoto(substitute.page, "page.jpg", CORNER_COLORS[0]));
    await student.page.waitForSelector("#slide img");
    await substitute.page.evaluate(() => {
      navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: true });
    });
    await substitute.clickButton("Share screen");
    await student.page.waitForSelector("#screen canvas");
    await substitute.clickButton("Leave");
    await substitute.waitUntilText("dialog p", /ends by itself after 30 minutes/);
    await substitute.confirm("Leave");
    await student.waitUntilText("#phase", "Teacher away");
    await student.page.waitForSelector("#slide img");
    await checkScreen(student, "student-teacher-away");
    // The data saver's new subscriptions get the relay's last pictures again.
    for (let count = 0; count < 2; count++) await student.clickButton("Data saver");
    await substitute.clickButton("Join again");
    assert.equal(await student.readText("#phase"), "Teacher away");
    await substitute.joinClass();
    await student.waitUntilText("#phase", "Live");
    await student.waitUntilText(".notice", "");
  });

  await t.test("the teacher ends the class, and a link then leads to the attendance and the board", async () => {
    await substitute.clickButton("End class");
    await checkScreen(substitute, "teacher-end-dialog");
    await substitute.confirm("End class");
    for (const person of [student, substitute]) await person.waitUntilText("h1", "The class has ended");
    await waitUntil("the gateway knows of the end", async () => {
      const reply = await fixture.cluster.requestAsAdmin("GET", "/v1/classes/physics");
      return (await reply.json()).state === "ended";
    });
    for (const person of [student, teacher]) {
      await person.page.reload();
      await person.waitUntilText("h1", "The class has ended");
    }
    assert.deepEqual(await teacher.readProbe("tracks"), [], "the page opened a device");
    await checkScreen(teacher, "teacher-after-class");
    assert.match(readFileSync(await teacher.saveFile("Attendance"), "utf8"), /\nstudent,Amina Sadiq,/);
    const pages = await describePdf(await teacher.saveFile("Board and slides (PDF)"));
    assert.deepEqual(pages, ["wide, 0 images, 1 paths", "tall, 1 images, 0 paths"]);
  });

  await t.test("a class that its teacher has left ends by itself", async () => {
    fixture.className = "chemistry";
    await fixture.cluster.requestAsAdmin("POST", "/v1/classes", { name: "chemistry", away_timeout_seconds: 1 });
    const watcher = await fixture.openLobby("student", "watcher", {
      missingApis: ["VideoDecoder"],
      isUnobserved: true,
    });
    await watcher.click("#join");
    await watcher.waitUntilText("#waiting-room h2", "Waiting for the teacher");
    const leaver = await fixture.enterClass("teacher", "teacher", { voice: "teacher", isUnobserved: true });
    await watcher.waitUntilText("#phase", "Live");
    await leaver.page.close();
    await watcher.waitUntilText("#phase", "Teacher away");
    await watcher.waitUntilText("h1", "The class has ended");
  });

  await t.test("a join without an answer, a network failure and an encoded link each lead somewhere", async () => {
    await unanswered.waitUntilText("#error", /^The servers cannot be reached\. Check your/);
    await unanswered.waitUntilText("#join", "Join class");
    await checkScreen(unanswered, "join-failed");
    await unanswered.page.route("**/v1/join", (route) => route.abort());
    await unanswered.click("#join");
    await unanswered.waitUntilText("#error", /^The servers cannot be reached\. Check your/);
    await unanswered.page.goto(student.page.url().replace("#", "%23"));
    await unanswered.waitUntilText("h1", "The class has ended");
    assert.deepEqual(fixture.errors, []);
  });
});
