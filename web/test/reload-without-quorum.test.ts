/** What a teacher's page may do after a reload, before floor control knows its session. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture, Person } from "./support/person";
import { waitUntil } from "./support/process";

test("a teacher's new session without a quorum", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const otherTab = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const teacher = new Person(await otherTab.page.context().newPage(), otherTab.front, "teacher");
  const token = fixture.cluster.issueToken("teacher", "teacher", "teacher", "physics");
  await teacher.page.goto(new URL(`#token=${token}`, otherTab.page.url()).href);
  const joinBeforeStart = async () => {
    await teacher.submitJoin();
    await teacher.waitUntilText("#phase", "Not started");
  };
  await joinBeforeStart();
  await teacher.showSlides(writePdf("solution.pdf", 1));
  await teacher.waitUntilText("#page", "Page 2 of 2");

  await t.test("two classes in one browser both save their stamping state", async () => {
    const countSavedStates = () =>
      teacher.page.evaluate(async () => {
        let count = 0;
        for await (const handle of (await navigator.storage.getDirectory()).values())
          if ((await (handle as FileSystemFileHandle).getFile()).size > 0) count++;
        return count;
      });
    await waitUntil("two states are saved", async () => (await countSavedStates()) === 2);
  });
  await otherTab.page.close();

  await t.test("Start class goes live at once, and no page turn precedes it", async () => {
    await teacher.page.addInitScript(`
      globalThis.requestKinds = [];
      const postMessage = Worker.prototype.postMessage;
      Worker.prototype.postMessage = function (command, ...rest) {
        if (command.request) requestKinds.push(command.request.kind);
        postMessage.call(this, command, ...rest);
      };`);
    await fixture.pauseNodes(["floor"], async () => {
      await teacher.page.reload();
      await joinBeforeStart();
      await teacher.waitUntilText("#page", "Page 2 of 2");
      await teacher.clickButton("Previous page");
      await teacher.clickAndConfirm("Start class");
      await teacher.waitUntilText("#phase", "Live");
    });
    await teacher.waitUntilText(".actions p:first-child", /^Start class\s+Saved/);
    const kinds = await teacher.page.evaluate<string[]>("requestKinds");
    assert.deepEqual(
      kinds.filter((kind) => kind === "board" || kind === "startClass"),
      ["startClass"],
    );
  });
  await teacher.close();
  const other = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });

  await t.test("another browser selects no new page until it has taken over", async () => {
    const uploadUrls: string[] = [];
    other.page.on("request", (request) => {
      if (/\/pages\/\d+\/slide/.test(request.url())) uploadUrls.push(request.url());
    });
    await fixture.pauseNodes(["floor"], async () => {
      await fixture.waitUntilStateUnknown();
      await other.click("#join");
      await other.confirm("Join anyway");
      await other.waitUntilText("#page", "Page 1 of 2");
      await other.addSlides(writePdf("next.pdf", 1));
      await sleep(1500);
      assert.deepEqual([await other.readText("#slide-progress"), uploadUrls], ["Opening…", []]);
      for (const label of ["New page", "Delete page"])
        assert.ok(await other.page.isDisabled(`button[aria-label="${label}"]`), label);
    });
    await other.waitUntilText("#page", "Page 1 of 3");
    await other.clickButton("New page");
    await other.waitUntilText("#page", "Page 2 of 4");
  });

  await t.test("End class waits for a pending action", async () => {
    await other.openQuiz();
    await other.clickButton("Close quiz");
    await fixture.pauseNodes(["core"], async () => {
      await other.confirm("Discard");
      await other.clickAndConfirm("End class");
      await other.waitUntilText("body", /End without them|has ended/);
      assert.match(await other.readText('[data-key="end"]'), /End without them/);
    });
    await other.waitUntilText("body", /has ended/);
    assert.equal(await other.page.locator("#unsaved").count(), 0);
  });

  assert.deepEqual(fixture.errors, []);
});
