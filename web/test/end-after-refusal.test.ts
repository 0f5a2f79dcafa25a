/** End class while an action is unanswered that floor control then refuses. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CLEAN_LINK } from "./support/front";
import { Fixture } from "./support/person";

test("a refusal cancels the End class that waited for it", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { link: CLEAN_LINK, isUnobserved: true });
  const moderator = await fixture.enterClass("moderator", "moderator", { isUnobserved: true });
  await teacher.openQuiz();
  await teacher.clickButton("Close quiz");
  await moderator.click("#tab-quiz");
  await moderator.clickButton("Close quiz");
  teacher.front.setMediaPaused(true);
  await teacher.confirm("Discard");
  await teacher.clickAndConfirm("End class");
  await moderator.confirm("Show the result");
  await moderator.waitUntilText("body", /^Result$/m);
  teacher.front.setMediaPaused(false);
  await teacher.waitUntilText("body", /has (not )?ended/);
  assert.match(await teacher.readText("body"), /has not ended, because one of your last actions was refused/);
  await teacher.clickAndConfirm("End class");
  await teacher.waitUntilText("h1", "The class has ended");
});
