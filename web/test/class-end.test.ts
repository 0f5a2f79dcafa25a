/** The end of a class with a lost connection, an expired link or a name that is used again. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { CLEAN_LINK } from "./support/front";
import { describePdf } from "./support/pdf";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

const ENDED_TITLE = "The class has ended";

test("the end of a class", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const enterAsTeacher = () => fixture.enterClass("teacher", "teacher", { link: CLEAN_LINK, isUnobserved: true });
  // Gateways accept a token for 30 s after its expiry, which pass while the other tests run.
  const expiring = await fixture.enterClass("teacher", "teacher", { tokenLifetime: "1s", isUnobserved: true });

  await t.test("End class needs no connection, and says that it has dropped strokes", async () => {
    await fixture.createClass("disconnected");
    const teacher = await enterAsTeacher();
    teacher.front.setMediaPaused(true);
    await teacher.drawStroke([0.2, 0.4], [0.2, 0.6]);
    await teacher.clickAndConfirm("End class");
    await checkScreen(teacher, "teacher-end-unsaved");
    await teacher.clickButton("End without them");
    await teacher.waitUntilText("h1", ENDED_TITLE);
    assert.equal(await teacher.readText("#unsaved"), "Your last changes or slides may not be saved.");
    await teacher.close();
  });

  await t.test("a teacher without a connection, and one who has left, learn of the end", async () => {
    await fixture.createClass("abandoned");
    const leaver = await enterAsTeacher();
    await leaver.clickAndConfirm("Leave");
    const teacher = await enterAsTeacher();
    teacher.front.setMediaPaused(true);
    await fixture.cluster.requestAsAdmin("DELETE", "/v1/classes/abandoned");
    for (const person of [teacher, leaver]) {
      await person.waitUntilText("h1", ENDED_TITLE);
      await person.close();
    }
  });

  await fixture.createClass("physics", { title: "Monday" });
  const [teacher, student] = await Promise.all([
    enterAsTeacher(),
    fixture.enterClass("student", "amina", { isUnobserved: true }),
  ]);

  await t.test("End class waits for pending strokes", async () => {
    teacher.front.setMediaPaused(true);
    for (const x of [0.2, 0.4]) await teacher.drawStroke([x, 0.4], [x, 0.6]);
    await teacher.clickAndConfirm("End class");
    await teacher.waitUntilText("#phase", "Reconnecting…");
    teacher.front.setMediaPaused(false);
    for (const person of [teacher, student]) await person.waitUntilText("h1", ENDED_TITLE);
    assert.deepEqual(await describePdf(await teacher.saveFile("Board and slides (PDF)")), ["wide, 0 images, 2 paths"]);
    assert.equal(await teacher.readText("#unsaved"), "");
  });

  await t.test("a new link names the ended class, and follows to the next with its name", async () => {
    const early = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
    await early.waitUntilText("h1", ENDED_TITLE);
    const description = await early.readText("#class-state");
    await checkScreen(early, "teacher-before-next-class");
    await fixture.createClass("physics", { title: "Tuesday" });
    assert.match(description, /^Monday ended: /);
    await early.page.getByRole("heading", { name: "Tuesday" }).waitFor();
    await early.close();
  });

  await t.test("in another browser too, the old link leads to its own class", async () => {
    const other = await fixture.browser.newPage({ ignoreHTTPSErrors: true });
    await other.goto(teacher.page.url());
    const title = await other.getByRole("heading", { name: /Tuesday|has ended/ }).innerText();
    await other.close();
    assert.equal(title, "The earlier class has ended");
  });

  async function openDuringOutage(expectedTitles: string[]): Promise<void> {
    const other = await fixture.browser.newPage({ ignoreHTTPSErrors: true });
    await other.addInitScript(`globalThis.tracks = [];
      navigator.mediaDevices.getUserMedia = async ({ audio }) => {
        const stream = audio ? new AudioContext().createMediaStreamDestination().stream : document.createElement("canvas").captureStream();
        tracks.push(...stream.getTracks());
        return stream;
      };`);
    const countLiveTracks = () =>
      other.evaluate<number>('tracks.filter((track) => track.readyState === "live").length');
    let refusalCount = 0;
    await other.route(/\/joined$/, (route) => {
      refusalCount++;
      return route.fulfill({ status: 503, json: { code: "unavailable" } });
    });
    await other.goto(teacher.page.url());
    await waitUntil("the page asks again", () => refusalCount > 1);
    if (expectedTitles.length > 0) await waitUntil("the lobby captures", async () => (await countLiveTracks()) > 0);
    assert.deepEqual(await other.locator("h1").allInnerTexts(), expectedTitles);
    await other.unrouteAll();
    // Once the newer class has ended, the link has joined both.
    if (expectedTitles.length === 0) await other.getByRole("button", { name: "Earlier class with this name" }).click();
    await other.getByRole("heading", { name: "The earlier class has ended" }).waitFor();
    assert.equal(await countLiveTracks(), 0);
    for (const name of expectedTitles) {
      await other.getByRole("button", { name: "Go to the newer class" }).click();
      await other.getByRole("heading", { name }).waitFor();
    }
    await other.close();
  }

  await t.test("without floor control the lobby opens, until the link's class is known", () =>
    openDuringOutage(["Tuesday"]),
  );

  await t.test("the earlier class waits for the result of a join in progress", async () => {
    const other = await fixture.browser.newPage({ ignoreHTTPSErrors: true });
    await other.route(/\/joined$/, (route) => route.fulfill({ status: 503, json: { code: "unavailable" } }));
    const joins: Route[] = [];
    await other.route("**/v1/join", (route) => joins.push(route));
    await other.goto(teacher.page.url());
    await other.click("#join");
    await waitUntil("the join request", () => joins.length > 0);
    await Promise.all([other.waitForResponse(/physics\?id=/), other.unroute(/\/joined$/)]);
    await other.waitForTimeout(500);
    assert.deepEqual(await other.locator("h1").allInnerTexts(), ["Tuesday"]);
    const refuseJoin = (route: Route) => route.fulfill({ status: 403, json: { code: "forbidden" } });
    await other.route("**/v1/join", refuseJoin);
    await Promise.all(joins.map(refuseJoin));
    await other.getByRole("heading", { name: "The earlier class has ended" }).waitFor();
    await other.close();
  });

  await t.test("the old link leads to its own class's attendance, and on to the newer class", async () => {
    await teacher.page.reload();
    await teacher.waitUntilText("h1", "The earlier class has ended");
    await checkScreen(teacher, "teacher-earlier-class");
    assert.match(readFileSync(await teacher.saveFile("Attendance"), "utf8"), /\namina,/);
    await teacher.clickButton("Go to the newer class");
    await teacher.joinClass();
    await teacher.clickAndConfirm("End class");
    await teacher.waitUntilText("h1", ENDED_TITLE);
    assert.doesNotMatch(readFileSync(await teacher.saveFile("Attendance"), "utf8"), /\namina,/);
    await waitUntil("the gateway knows of the end", async () => {
      const reply = await fixture.cluster.requestAsAdmin("GET", "/v1/classes/physics");
      return (await reply.json()).state === "ended";
    });
    await teacher.page.reload();
    await teacher.clickButton("Earlier class with this name");
    await teacher.waitUntilText("#class-state", /^Monday ended: /);
  });

  await t.test("no ended class's files are offered until the link's class is known", () => openDuringOutage([]));

  await t.test("a join that finds the newer class ended offers its files no earlier", async () => {
    const other = await fixture.browser.newPage({ ignoreHTTPSErrors: true });
    const [joinedUrl, classUrl] = [/\/joined$/, /\/v1\/classes\/[^/]+$/];
    for (const url of [joinedUrl, classUrl])
      await other.route(url, (route) => route.fulfill({ status: 503, json: { code: "unavailable" } }));
    await other.goto(teacher.page.url());
    await other.waitForSelector("#join");
    await other.unroute(classUrl);
    await Promise.all([
      other.waitForResponse((reply) => classUrl.test(reply.url()) && reply.ok()),
      other.click("#join"),
    ]);
    await other.waitForTimeout(500);
    assert.equal(await other.getByRole("button", { name: "Attendance" }).count(), 0);
    await other.unrouteAll();
    await other.getByRole("button", { name: "Earlier class with this name" }).waitFor();
    await other.close();
  });

  await t.test("slides, the attendance and End class work after the link has expired", async () => {
    const headers = { Authorization: `Bearer ${expiring.page.url().split("#token=")[1]}` };
    const classUrl = `${fixture.cluster.gateway_url}/v1/classes/${fixture.cluster.class}`;
    await waitUntil("the link has expired", async () => (await fetch(classUrl, { headers })).status === 401);
    await expiring.showSlides(await takePhoto(expiring.page, "page.jpg", CORNER_COLORS[0]));
    await expiring.page.waitForSelector("#slide img");
    await expiring.addSlides(await takePhoto(expiring.page, "solution.jpg", CORNER_COLORS[1]));
    await expiring.waitUntilText("#page", "Page 2 of 3");
    await expiring.saveFile("Attendance");
    await expiring.clickAndConfirm("End class");
    await expiring.waitUntilText("h1", ENDED_TITLE);
    const shownPages = await describePdf(await expiring.saveFile("Board and slides (PDF)"));
    assert.deepEqual(shownPages, ["tall, 1 images, 0 paths"], "the PDF for students has no blank or unshown page");
    const pages = await describePdf(await expiring.saveFile("All pages, also unshown (PDF)"));
    assert.deepEqual(pages, ["wide, 0 images, 0 paths", ...shownPages, ...shownPages], "a blank page keeps its number");
  });

  assert.deepEqual(fixture.errors, []);
});
