/** A turn to a hidden slide that the teacher takes back while floor control is down. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture } from "./support/person";

test("a turn that is taken back in an outage", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics");
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  await teacher.showSlides(writePdf("solutions.pdf", 2));
  await student.waitUntilText("#page", "Page 2 of 3");
  await teacher.waitUntilText("#save-state", "Saved");
  const revertTurn = async () => {
    await teacher.clickButton("Next page");
    await teacher.waitUntilText("#turn-cover", /Turning to page 3/);
    await teacher.clickButton("Previous page");
  };

  await t.test("reveals nothing once the outage is known", async () => {
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.waitUntilText("#save-state", /when the servers are back/);
      await revertTurn();
    });
    await teacher.waitUntilText("#save-state", "Saved");
    const { pages } = await (await fixture.cluster.requestAsAdmin("GET", "/v1/classes/physics/notes")).json();
    assert.deepEqual(
      pages.map(({ page }: { page: number }) => page),
      [1],
    );
    assert.doesNotMatch(await teacher.readText(".notices"), /already sent/);
  });

  await t.test("is reported if it has been sent", async () => {
    await teacher.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await revertTurn();
    await teacher.waitUntilText(".notices", /The turn to page 3 was already sent/);
  });

  assert.deepEqual(fixture.errors, []);
});
