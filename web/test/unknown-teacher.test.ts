/** A teacher's join while floor control cannot say who teaches. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("without a quorum, a second teacher is asked before the join", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  await fixture.pauseNodes(["floor"], async () => {
    await fixture.waitUntilStateUnknown();
    const second = await fixture.openLobby("teacher", "second", { isUnobserved: true });
    await second.click("#join");
    await second.page.waitForSelector("dialog[open], #phase");
    assert.match(await second.readText("dialog[open]"), /Another teacher may be in this class/);
    await second.confirm("Join anyway");
    await second.waitUntilText("#phase", "Live");
  });
});

test("a second teacher is asked if no gateway says who teaches", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const second = await fixture.openLobby("teacher", "second", { isUnobserved: true });
  await second.page.waitForSelector("#join");
  await second.page.route(/\/v1\/classes\/[^/]+$/, (route) => route.abort());
  await second.click("#join");
  await second.page.waitForSelector("dialog[open], #phase");
  assert.match(await second.readText("dialog[open]"), /Another teacher may be in this class/);
});

test("a returning teacher is asked while nobody can say who teaches", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const returning = await fixture.enterClass("teacher", "second", { isUnobserved: true });
  await returning.page.reload();
  await returning.page.waitForSelector("#join");
  const successor = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
  await successor.click("#join");
  await successor.page.waitForSelector("dialog[open], #phase");
  if (await successor.page.isVisible("dialog[open]")) await successor.confirm("Take over");
  await successor.waitUntilText("#phase", "Live");
  const requireQuestion = async () => {
    await returning.click("#join");
    await returning.page.waitForSelector("dialog[open], #phase");
    assert.ok(await returning.page.isVisible("dialog[open]"), "the join needed no confirmation");
  };

  await returning.page.route(/\/v1\/classes\/[^/]+$/, (route) => route.abort());
  await requireQuestion();
  await returning.confirm("Cancel");
  await returning.page.unrouteAll();
  await fixture.pauseNodes(["floor"], () => fixture.waitUntilStateUnknown().then(requireQuestion));
});
