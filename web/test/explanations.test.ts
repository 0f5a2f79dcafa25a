/** The page explains what has happened, and offers the control that its text names. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("a share is rounded to the nearest tenth, but never up to 100%", async () => {
  Object.defineProperty(globalThis, "navigator", { value: { languages: ["en"] } });
  const { formatShare } = await import("../src/page/ui/strings");
  assert.deepEqual([2 / 3, 0.9999, 1].map(formatShare), ["66.7%", "99.9%", "100%"]);
});

test("the page's explanations", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { voice: "student", isUnobserved: true });

  await t.test("a discarded quiz is reported, and a result is shown only once", async () => {
    await teacher.openQuiz();
    await teacher.clickAndConfirm("Close quiz", "Discard");
    await student.waitUntilText('[data-key="quiz"]', /discarded/);
    await teacher.openQuiz();
    await student.click(student.page.locator("#quiz label").first());
    await student.clickButton("Send answer");
    await student.waitUntilText("#quiz .quiz-state", /is saved/);
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await student.waitUntilText("#quiz .quiz-state", /is correct/);
    await student.reloadAndJoin();
    assert.equal(await student.page.locator("#quiz").count(), 0);
  });

  await t.test("a hand that the student did not lower is reported", async () => {
    await teacher.click("#tab-hands");
    await student.click("#hand");
    await teacher.waitUntilText(".hand .name", "student");
    await teacher.clickAndConfirm("Lower all", "Lower all hands");
    await student.waitUntilText('[data-key="request"]', /Your hand was lowered/);
  });

  await t.test(
    "a speaker reaches the data saver beside a shared screen, and is told how long the turn is held",
    async () => {
      await teacher.promoteStudent(student);
      assert.doesNotMatch(await student.readText(".notices"), /lowered/);
      await teacher.page.evaluate(() => {
        const canvas = document.createElement("canvas");
        setInterval(() => canvas.getContext("2d")?.fillRect(0, 0, 9, 9), 200);
        navigator.mediaDevices.getDisplayMedia = async () => canvas.captureStream();
      });
      await teacher.clickButton("Share screen");
      await student.page.locator("#data-saver").waitFor();
      await student.page.reload();
      await student.waitUntilText("#turn-hint", /held for 15 seconds/);
    },
  );

  await t.test("a search offers Unban for a banned student", async () => {
    await fixture.cluster.requestAsAdmin("PUT", `/v1/classes/${fixture.className}/people/student/ban`);
    await teacher.click("#tab-people");
    await teacher.page.getByRole("searchbox").fill("stud");
    await teacher.page.getByRole("heading", { name: "Students" }).waitFor();
    await teacher.clickButton("Unban {name}", student);
    await teacher.waitUntilText("#people-list button.small", "Invite");
  });

  await t.test("a link without a class advises to check it", async () => {
    fixture.className = "misspelled";
    const visitor = await fixture.openLobby("student", "visitor", { isUnobserved: true });
    await visitor.click("#join");
    await visitor.waitUntilText("#wait", /check your link.*misspelled/);
  });

  assert.deepEqual(fixture.errors, []);
});
