/** Details of the pages that misled new users: formulas, closed cards, remembered devices, counts and leftovers. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

/** Only the last term differs, and the fraction cannot wrap. */
function buildWideFormula(lastTerm: string): string {
  return `$\\frac{a_1 x + a_2 x^2 + a_3 x^3 + a_4 x^4 + a_5 x^5 + a_6 x^6 + a_7 x^7 + ${lastTerm}}{2}$`;
}

test("details of the pages", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  await fixture.createClass("first", { course: "maths" });
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });

  await t.test("an import counts only its own quizzes", async () => {
    await Promise.all([teacher.page.waitForResponse(/\/quizzes/), teacher.click("#tab-quiz")]);
    const options = ["b", "c"].map(buildWideFormula);
    const reply = await cluster.requestAsAdmin("PUT", "/v1/classes/first/quizzes", [
      { text: "Which?", options, correct: 1 },
    ]);
    assert.ok(reply.ok);
    const file = {
      name: "more.json",
      mimeType: "application/json",
      buffer: Buffer.from('[{"text": "Next", "correct": 1}]'),
    };
    const [chooser] = await Promise.all([
      teacher.page.waitForEvent("filechooser"),
      teacher.clickButton("Import GIFT or JSON"),
    ]);
    await chooser.setFiles(file);
    await teacher.waitUntilText("#prepared-quizzes > p", /^Quizzes added/);
    assert.equal(await teacher.readText("#prepared-quizzes > p"), "Quizzes added: 1");
  });

  await t.test("a wide formula is whole on a phone", async () => {
    await teacher.clickButton("Open quiz 1");
    await student.waitUntilCount(".quiz-option math", 2);
    await waitUntil("no option is cut", () =>
      student.page.locator(".quiz-option mfrac").evaluateAll((fractions) =>
        fractions.every((fraction) => {
          const [inner, outer] = [fraction, fraction.closest(".user-text") as Element].map((e) =>
            e.getBoundingClientRect().toJSON(),
          );
          return inner.left >= outer.left && inner.right <= outer.right;
        }),
      ),
    );
  });

  await t.test("an answered quiz can be closed, and returns with its result", async () => {
    assert.ok(await student.findButton("Close").isHidden());
    await student.click(student.page.locator(".quiz-option").first());
    await student.clickButton("Send answer");
    await student.clickButton("Close");
    await student.waitUntilCount("#quiz", 0);
    await teacher.clickAndConfirm("Close quiz", "Show the result");
    await student.waitUntilText("#quiz .quiz-state", /is correct/);
  });

  await t.test("the ranking stays available after a reload", async () => {
    await Promise.all([student.reloadAndJoin(), teacher.reloadAndJoin()]);
    await teacher.click("#tab-quiz");
    for (const person of [student, teacher]) {
      await person.clickButton("Ranking");
      await person.waitUntilText("#ranking", /student/);
      await person.confirm("Close");
    }
  });

  await t.test("an invitation of a student who has left shows no answer", async () => {
    await student.click("#hand");
    await teacher.click("#tab-hands");
    await teacher.findButton("Invite {name}", student).waitFor();
    await student.close();
    await teacher.clickButton("Invite {name}", student);
    await teacher.waitUntilText('#stage [data-state="invited"] .hint', "No answer. They may have left");
  });

  await t.test("a reload during an upload leaves no blank page", async () => {
    await teacher.page.route("**/pages/2/slide*", () => {});
    await Promise.all([teacher.page.waitForRequest("**/pages/2/slide*"), teacher.addSlides(writePdf("deck.pdf", 5))]);
    await teacher.clickButton("New page");
    await teacher.waitUntilText("#page", "Page 2 of 7");
    await teacher.reloadAndJoin();
    await teacher.waitUntilText('[data-key="interruptedSlides"]', /deck\.pdf/);
    await teacher.waitUntilText("#page", "Page 2 of 3");
  });

  await t.test("a microphone stays off after a reload, and is on in the next class", async () => {
    await teacher.click("#microphone");
    await teacher.page.reload();
    await teacher.waitUntilText(".card", /Camera.*none was found/);
    await teacher.waitUntilCount('#microphone[aria-pressed="false"]', 1);
    await fixture.createClass("second", { course: "maths" });
    await teacher.page.goto("about:blank");
    await teacher.page.goto(
      `${teacher.front.origin}/#token=${cluster.issueToken("teacher", "teacher", "teacher", "second")}`,
    );
    await teacher.waitUntilCount('#microphone[aria-pressed="true"]', 1);
  });

  await t.test("the list of lessons names a canceled one, unless it has been created again", async () => {
    const settings = { course: "maths", scheduled_start: new Date(Date.now() + 48 * 3600_000).toISOString() };
    for (const name of ["dropped", "moved"]) {
      await fixture.createClass(name, settings);
      await cluster.requestAsAdmin("DELETE", `/v1/classes/${name}`);
    }
    await fixture.createClass("moved", settings);
    // The gateway's list of running classes is refreshed once a second.
    await waitUntil("both ends have been settled, and the new lesson is listed", async () => {
      const { earlier, canceled, upcoming } = await (await cluster.requestAsAdmin("GET", "/v1/courses/maths")).json();
      return (
        earlier.length === 0 &&
        canceled !== undefined &&
        upcoming.some(({ name }: { name: string }) => name === "moved")
      );
    });
    const claims = { course: "maths", role: "student", user: "student" };
    const { token } = await (await cluster.requestAsAdmin("POST", "/v1/tokens", claims)).json();
    const visitor = await fixture.openLobby("student", "student", { token: `${token}&lessons=all` });
    await visitor.waitUntilText("#canceled-lessons h3", "dropped");
  });
  assert.deepEqual(fixture.errors, []);
});
