/** An answer of the student's earlier page that floor control records after the new page has read the quiz. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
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

/** Reports the opening before each open quiz, as the worker does for a page that joins just after it. */
const OPENING_SCRIPT = `const setHandler = Worker.prototype.__lookupSetter__("onmessage");
  const addOpening = (report) => report.type === "quiz" && report.phase === "open"
    ? [{ type: "event", kind: "quizOpen", index: report.id, stampUs: 0 }, report] : [report];
  Object.defineProperty(Worker.prototype, "onmessage", { set(handler) {
    setHandler.call(this, handler && (({ data }) => handler({ data: data.flatMap(addOpening) })));
  } });`;

async function checkResultAfterReload(t: TestContext, initScript: string) {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  await student.page.evaluate(`${DELAY_SCRIPT} undefined`);
  await student.page.addInitScript(initScript);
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
}

test("the result has an answer that was recorded after a reload", browserTestOptions, (t) =>
  checkResultAfterReload(t, DELAY_SCRIPT),
);

test("so has that of a page that sees the quiz's opening again", browserTestOptions, (t) =>
  checkResultAfterReload(t, DELAY_SCRIPT + OPENING_SCRIPT),
);
