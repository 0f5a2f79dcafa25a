/** Start class while the removal of a slide is unanswered. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("Start class follows a slide's removal, and is canceled by its failure", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
  await fixture.createClass("physics", { scheduled_start: new Date(Date.now() + 1_200_000).toISOString() });
  const token = fixture.cluster.issueToken("teacher", "teacher", "teacher", "physics");
  const { href } = new URL(`#token=${token}`, teacher.page.url());
  await teacher.page.goto("about:blank");
  await teacher.page.goto(href);
  await teacher.click("#join");
  await teacher.waitUntilText("#phase", "Not started");
  await teacher.showSlides(writePdf("solution.pdf", 1));
  const removals: Route[] = [];
  await teacher.page.route(/\/pages\/\d+\/slide/, (route) => removals.push(route));
  const removeAndStart = async () => {
    await teacher.clickAndConfirm("Remove the slide");
    await waitUntil("the removal's request", () => removals.length > 0);
    await teacher.clickAndConfirm("Start class");
    await teacher.waitUntilText("body", /Start now|Live/);
    assert.equal(await teacher.readText("#phase"), "Not started");
    return removals.pop() as Route;
  };

  await (await removeAndStart()).fulfill({ status: 503, json: { code: "unavailable" } });
  await teacher.waitUntilText('[data-key="start"]', /has not started/);
  await (await removeAndStart()).continue();
  await teacher.waitUntilText("#phase", "Live");
});
