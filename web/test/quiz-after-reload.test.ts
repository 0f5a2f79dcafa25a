/** An answer of the student's earlier page that floor control records after the new page has read the quiz. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

/** Holds the answer across a reload, as a relay does during an outage, until releaseAnswer is called. */
const DELAY_SCRIPT = `const { postMessage: send } = Worker.prototype;
  Worker.prototype.postMessage = function (message, ...options) {
    if (message.request?.kind === "answerQuiz") return sessionStorage.setItem("answer", JSON.stringify(message));
    if (message.request?.kind === "readQuiz")
      globalThis.releaseAnswer = () => send.call(this, { ...JSON.parse(sessionStorage.getItem("answer")), id: 99999 });
    send.call(this, message, ...options);
  };`;

test("the result has an answer that was recorded after a reload", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  await student.page.evaluate(`${DELAY_SCRIPT} undefined`);
  await student.page.addInitScript(DELAY_SCRIPT);
  await teacher.openQuiz();
  await student.page.locator("#quiz label").first().click();
  await student.clickButton("Send answer");
  await student.reloadAndJoin();
  await student.waitUntilText("#quiz .quiz-state", "You can answer once.");
  // Requests are answered in order, so this follows the read.
  await student.clickButton("Raise hand");
  await student.waitUntilText("#own-state", /Your hand is raised/);
  await student.page.evaluate("releaseAnswer()");
  await teacher.clickAndConfirm("Close quiz", "Show the result");
  await student.waitUntilText("#quiz .quiz-state", /correct/);
  assert.match(await student.readText("#quiz .quiz-state"), /is correct/);
});
