/** The teacher ends a class while a quiz is open. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

for (const [label, isCounted] of Object.entries({
  "End and count the quiz": true,
  "End and discard the quiz": false,
})) {
  test(`"${label}" decides whether the report has the open quiz`, browserTestOptions, async (t) => {
    const fixture = await Fixture.start(t);
    const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
    await teacher.openQuiz();
    await teacher.waitUntilText("#quiz h2", "Open");
    await teacher.clickAndConfirm("End class", label);
    await teacher.page.getByRole("button", { name: "End class" }).waitFor({ state: "hidden" });
    const [download] = await Promise.all([teacher.page.waitForEvent("download"), teacher.clickButton("Attendance")]);
    assert.equal((await readFile(await download.path(), "utf8")).includes("Quiz 1"), isCounted);
  });
}
