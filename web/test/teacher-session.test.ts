/** The teacher's slides and End class through a reload, a change of device, a failed upload and a rotation of the ticket key. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { binary } from "./support/cluster";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { CLEAN_LINK } from "./support/front";
import { Fixture, type Person } from "./support/person";

/** Gateways accept a token for 30 s after its expiry. */
const SHORTEST_LINK_LIFETIME_MS = 32_000;

test("a teacher's sessions", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const expiring = await fixture.enterClass("teacher", "teacher", { tokenLifetime: "1s", isUnobserved: true });
  const linkExpiry = sleep(SHORTEST_LINK_LIFETIME_MS);
  await fixture.createClass("physics");
  let teacher = await fixture.enterClass("teacher", "teacher", { link: CLEAN_LINK, isUnobserved: true });
  const photo = await takePhoto(teacher.page, "solution.jpg", CORNER_COLORS[0]);
  const interceptUpload = ({ page }: Person) =>
    new Promise<Route>((resolve) => void page.route(/\/pages\/\d+\/slide/, resolve, { times: 1 }));

  await t.test("after a reload, Delete page returns to the page that the class saw", async () => {
    await teacher.addSlides(photo);
    await teacher.waitUntilText(".page-label", "Page 1 of 2");
    await teacher.clickButton("New page");
    await teacher.waitUntilText("#page", "Page 2 of 3");
    await teacher.reloadAndJoin();
    await teacher.clickAndConfirm("Delete page");
    await teacher.waitUntilText(".page-label", /of 2$/);
    assert.equal(await teacher.readText(".page-label"), "Page 1 of 2");
  });

  await t.test("the upload and End class of a replaced device are refused", async () => {
    const upload = interceptUpload(teacher);
    await teacher.addSlides(photo);
    const route = await upload;
    await teacher.waitUntilText("#save-state", "Saved");
    teacher.front.setMediaPaused(true);
    const replaced = teacher;
    teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
    await route.continue();
    assert.equal((await route.request().response())?.status(), 403);
    await replaced.waitUntilText(".notice", /solution.jpg/);
    const end = replaced.page.waitForResponse((response) => response.request().method() === "DELETE");
    await replaced.clickAndConfirm("End class");
    assert.equal((await end).status(), 403);
    await replaced.close();
  });

  await t.test("on another device, Delete page shows no neighbour", async () => {
    await teacher.clickButton("Delete page");
    const text = await teacher.readText("dialog[open]");
    await teacher.confirm("Delete page");
    assert.match(text, /a new, blank page/);
    await teacher.waitUntilText("#page", "Page 1 of 2");
    await teacher.waitUntilCount("#slide img", 0);
  });

  await t.test("End class stops if the upload for which it waits fails", async () => {
    const upload = interceptUpload(teacher);
    await teacher.addSlides(photo, { ...photo, name: "truncated.jpg", buffer: photo.buffer.subarray(0, 9) });
    await teacher.clickAndConfirm("End class");
    await (await upload).continue();
    await teacher.waitUntilText("body", /The class has (not )?ended/);
    assert.match(await teacher.readText(".notice"), /The class has not ended/);
  });

  await t.test("slides and End class work after a rotation of the ticket key", async () => {
    await teacher.close();
    await fixture.createClass("chemistry");
    teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
    for (const step of ["add", "use", "retire"]) {
      execFileSync(binary, ["key", step, "ticket", "--config", fixture.cluster.config]);
      for (const role of ["gateway", "core", "relay"]) fixture.cluster.signalNodes(role, "SIGHUP");
      await sleep(step === "use" ? 3000 : 1000);
    }
    await teacher.addSlides(photo);
    await teacher.waitUntilText(".notice", /solution.jpg/);
    assert.match(await teacher.readText(".notice"), /follows the other pages/);
    await teacher.clickAndConfirm("End class");
    await teacher.waitUntilText("h1", "The class has ended");

    await linkExpiry;
    await expiring.clickAndConfirm("End class");
    await expiring.waitUntilText("body", /The class (has|may not have) ended/);
    const text = await expiring.readText("body");
    assert.match(text, /The class has ended/);
  });

  assert.deepEqual(fixture.errors, []);
});
