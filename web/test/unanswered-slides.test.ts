/** What the teacher's page does after a request about a slide whose outcome it does not know. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture } from "./support/person";

const SLIDE_URL = /\/pages\/\d+\/slide/;

test("unanswered requests about slides", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  /** Runs `action`, and resolves with the request that it causes, which is not sent. */
  const interceptRequest = (action: () => Promise<void>) =>
    new Promise<Route>((resolve, reject) => {
      teacher.page.route(SLIDE_URL, resolve, { times: 1 }).then(action).catch(reject);
    });

  await t.test("New page skips a page that a stopped upload can still fill", async () => {
    await teacher.drawStroke([0.5, 0.1], [0.5, 0.2]);
    const request = (await interceptRequest(() => teacher.addSlides(writePdf("solution.pdf", 1)))).request();
    assert.match(request.url(), /\/pages\/1\/slide/);
    await teacher.clickButton("Stop adding slides");
    await teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
    await teacher.clickButton("New page");
    await teacher.waitUntilText("#page", /^Page [23] /);
    assert.equal(await teacher.readText("#page"), "Page 2 of 3");
  });

  await teacher.showSlides(writePdf("wrong.pdf", 1));
  await teacher.page.waitForSelector("#slide-progress", { state: "hidden" });
  const removeSlide = () => teacher.clickAndConfirm("Remove the slide");

  await t.test("the next page names a removal that a reload has interrupted", async () => {
    await interceptRequest(removeSlide);
    await teacher.reloadAndJoin();
    assert.match(await teacher.readText(".notice"), /confirmed this: Remove the slide\./);
  });

  await t.test("End class waits for a removal, and stops if that fails", async () => {
    const route = await interceptRequest(removeSlide);
    await teacher.clickAndConfirm("End class");
    await teacher.waitUntilText("body", /End without them|has ended/);
    assert.match(await teacher.readText('[data-key="end"]'), /End without them/);
    await route.abort();
    await teacher.waitUntilText('[data-key="end"]', /a slide may not have been removed/);
    assert.equal(await teacher.readText("#phase"), "Live");
  });

  assert.deepEqual(fixture.errors, []);
});
