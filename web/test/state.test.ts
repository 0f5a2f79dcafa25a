/** What the pages say about hands, slots, microphones and the connection, after reloads and during outages. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Probe } from "./probe/inject";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { checkScreen } from "./support/screen";

declare const probe: Probe;

async function reloadPage(person: Person, expectedPhase = "Live"): Promise<void> {
  await person.page.reload();
  await person.submitJoin();
  await person.waitUntilText("#phase", expectedPhase);
}

function countOpenDevices({ page }: Person): Promise<number> {
  return page.evaluate(() => probe.tracks.filter(({ readyState }) => readyState === "live").length);
}

test("the class's state in the pages", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const [teacher, student, other] = await Promise.all([
    fixture.enterClass("teacher", "teacher", { name: "Zuhra Rahimi", voice: "teacher", isUnobserved: true }),
    fixture.enterClass("student", "student", { name: "Amina Sadiq", voice: "student", isUnobserved: true }),
    fixture.enterClass("student", "other", { name: "Omar Haddad", isUnobserved: true }),
  ]);

  async function freezeNodes(prefix: string, action: () => Promise<void>): Promise<void> {
    fixture.cluster.signalNodes(prefix, "SIGSTOP");
    await action().finally(() => fixture.cluster.signalNodes(prefix, "SIGCONT"));
  }

  await t.test("a hand stays raised through a reload, and is lowered although the count is not 0", async () => {
    await student.click("#hand");
    await teacher.waitUntilText(".hand .name", "Amina Sadiq");
    await reloadPage(student);
    await student.waitUntilText("#hand", "Lower hand");
    await teacher.clickAndConfirm("Lower all", "Lower all hands");
    await teacher.waitUntilText(".actions p:first-child", /Lower all hands\s+Saved/);
    await other.click("#hand");
    await student.waitUntilText("#hand", "Raise hand");
    await teacher.waitUntilText(".hand .name", "Omar Haddad");
    await other.waitUntilText("#hand", "Lower hand");
  });

  await t.test("Leave lowers the hand", async () => {
    await other.clickAndConfirm("Leave");
    await teacher.waitUntilText(".hands .empty", "No hands are raised.");
  });

  await t.test("a student closes the tab with a raised hand", async () => {
    await other.close();
    const leaver = await fixture.enterClass("student", "other", { name: "Omar Haddad", isUnobserved: true });
    await leaver.click("#hand");
    await teacher.waitUntilText(".hand .name", "Omar Haddad");
    await leaver.close();
  });

  const watcher = await fixture.enterClass("student", "watcher", { missingApis: ["VideoDecoder"], isUnobserved: true });

  await t.test("the audience is the students, however they watch", async () => {
    const moderator = await fixture.enterClass("moderator", "moderator", { isUnobserved: true });
    const second = await fixture.enterClass("student", "second", { missingApis: ["VideoDecoder"], isUnobserved: true });
    const third = await fixture.enterClass("student", "third", { missingApis: ["VideoDecoder"], isUnobserved: true });
    await teacher.waitUntilText("#viewer-count", "4 watching");
    await fixture.cluster.requestAsAdmin("PUT", `/v1/classes/${fixture.className}/people/third/ban`);
    await third.waitUntilText("h1", "You were banned from this class");
    await third.page.reload();
    await third.click("#join");
    await third.waitUntilText("h1", "You were banned from this class");
    await teacher.waitUntilText("#viewer-count", "3 watching");
    for (const person of [moderator, second, third]) await person.close();
  });

  await t.test("a microphone that is off shows on every page, also after its speaker's reload", async () => {
    await teacher.promoteStudent(student);
    await teacher.clickButton("Microphone");
    for (const person of [student, watcher])
      await person.page.waitForSelector('#teacher .muted[title="Microphone off"]');
    await teacher.clickButton("Microphone");
    await reloadPage(student, "On stage");
    await student.waitUntilText("#own-state", "On stage: your microphone is off");
    assert.equal(await countOpenDevices(student), 0);
    for (const person of [teacher, watcher]) await person.page.waitForSelector('#stage .muted[title="Microphone off"]');
    await checkScreen(teacher, "teacher-speaker-silent");
    await student.clickButton("Microphone");
    for (const person of [teacher, student, watcher]) await person.waitUntilCount(".muted:visible", 0);
  });

  await t.test("nobody reads that they are heard while the cores are frozen", async () => {
    await freezeNodes("core", async () => {
      for (const person of [teacher, student, watcher]) await person.waitUntilText("#phase", "Reconnecting…");
      await student.waitUntilText("#own-state", "Connection lost: nobody can hear you");
      assert.doesNotMatch(await teacher.readText(".bar"), /Good connection|on time/);
      await checkScreen(teacher, "teacher-unreachable");
      await checkScreen(student, "student-unreachable");
    });
    await student.waitUntilText("#own-state", /everyone can hear you/);
    await teacher.waitUntilText("#phase", "Live");
    await watcher.close();
  });

  await t.test("a speaker who is removed is told", async () => {
    await teacher.clickButton("Remove {name} from the stage", student);
    await student.waitUntilText(".notice span", /^The teacher has ended your turn/);
    await checkScreen(student, "student-demoted");
  });

  // The tests in between use most of the hand's 40 s.
  await t.test("the hand of the closed tab is lowered", async () => {
    await teacher.page.getByText("No hands are raised.").waitFor({ timeout: 90_000 });
  });

  await t.test("without quorum an acceptance and a departure show as pending", async () => {
    await student.click("#hand");
    await teacher.clickButton("Invite {name}", student);
    await student.waitUntilText("#phase", "Invited");
    await freezeNodes("floor", async () => {
      await student.click("#accept");
      await student.waitUntilText("#own-state", "Waiting for the servers: nobody hears you yet");
      await checkScreen(student, "student-accept-pending");
    });
    await student.waitUntilText("#own-state", /everyone can hear you/);
    await freezeNodes("floor", async () => {
      await student.clickAndConfirm("Leave stage");
      await student.waitUntilText("#own-state", /^Leaving the stage/);
      assert.equal(await countOpenDevices(student), 0);
    });
    await student.waitUntilText("#phase", "Live");
  });

  await t.test("without quorum the teacher changes no unseen page, and a reload loses no stroke", async () => {
    await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
    await teacher.clickButton("New page");
    await student.waitUntilText("#page", "Page 2 of 2");
    await teacher.clickButton("Previous page");
    await student.waitUntilText("#page", "Page 1 of 2");
    await student.click("#hand");
    await teacher.waitUntilText("#hand-count", "1");
    await freezeNodes("floor", async () => {
      await teacher.drawStroke([0.4, 0.3], [0.4, 0.7]);
      await teacher.clickButton("Next page");
      await teacher.waitUntilText("#turn-cover", /^Turning to page 2…/);
      assert.ok(await teacher.page.getByRole("button", { name: "Clear page" }).isDisabled());
      await teacher.clickButton("Previous page");
      await teacher.drawStroke([0.6, 0.3], [0.6, 0.7]);
      await teacher.page.reload();
      await teacher.submitJoin();
      await teacher.waitUntilText("#save-state", /^Pending: waiting/);
      await teacher.waitUntilText("#tab-hands .badge", "1");
      await teacher.waitUntilText(".hands .empty", "Loading…");
      await checkScreen(teacher, "teacher-reloaded-without-quorum");
    });
    await student.waitUntilText("#page", "Page 1 of 2");
    await student.waitUntilStrokeCount(3);
    await teacher.waitUntilText("#save-state", "Saved");
    // A stroke that was saved twice would need two.
    await teacher.clickButton("Undo");
    await student.waitUntilStrokeCount(2);
  });

  await t.test("a teacher who reloads with an unsaved undo gets it once", async () => {
    await teacher.waitUntilText("#save-state", "Saved");
    await freezeNodes("floor", async () => {
      await teacher.clickButton("Undo");
      await reloadPage(teacher);
      await teacher.waitUntilText("#save-state", /^Pending: waiting/);
    });
    await teacher.waitUntilText("#save-state", "Saved");
    for (const person of [teacher, student]) await person.waitUntilStrokeCount(1);
  });

  await t.test("a student who reloads around the reveal still gets the result", async () => {
    await teacher.openQuiz();
    await student.page.locator("#quiz label").first().click();
    await student.clickButton("Send answer");
    await student.waitUntilText("#quiz .quiz-state", /is saved/);
    await student.page.reload();
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await teacher.waitUntilText("#quiz h2", "Result");
    await student.joinClass();
    await student.waitUntilText("#quiz .quiz-state", "Your answer A is correct.");
    assert.deepEqual(fixture.errors, []);
  });
});
