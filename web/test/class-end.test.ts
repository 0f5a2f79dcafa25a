/** The end of a class with a lost connection, an expired link or a name that is used again. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { CORNER_COLORS, takePhoto } from "./support/files";
import { CLEAN_LINK } from "./support/front";
import { describePdf } from "./support/pdf";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

const ENDED_TITLE = "The class has ended";

/** Keeps the page in its state from before the worker detects a lost connection, however long the test takes. */
async function withholdConnectionState(person: Person): Promise<void> {
  await person.waitUntilText("#phase", "Live");
  const worker = person.page.workers().find((candidate) => candidate.url().includes("worker"));
  assert.ok(worker, "the page has no worker");
  await worker.evaluate(`{
    const postReports = postMessage;
    self.postMessage = (reports, transfer) =>
      postReports(reports.filter(({ type }) => type !== "lifecycle" && type !== "status"), transfer);
  }`);
}

test("the end of a class", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const enterAsTeacher = () => fixture.enterClass("teacher", "teacher", { link: CLEAN_LINK, isUnobserved: true });
  // Gateways accept a token for 30 s after its expiry, which pass while the other tests run.
  const expiring = await fixture.enterClass("teacher", "teacher", { tokenLifetime: "1s", isUnobserved: true });

  for (const order of ["after", "before"]) {
    await t.test(
      `End class needs no connection, and says that it has dropped strokes, ${order} its notice`,
      async () => {
        await fixture.createClass(`disconnected-${order}`);
        const teacher = await enterAsTeacher();
        if (order === "before") await withholdConnectionState(teacher);
        teacher.front.setMediaPaused(true);
        await teacher.drawStroke([0.2, 0.4], [0.2, 0.6]);
        await teacher.clickAndConfirm("End class");
        // A new notice moves the button, which then ignores a click that is under way.
        if (order === "after") {
          await checkScreen(teacher, "teacher-end-unsaved");
          await teacher.waitUntilText(".notices", /The students cannot hear you/);
        } else {
          await teacher.waitUntilText(".notices", /are not saved yet/);
          assert.doesNotMatch(await teacher.readText(".notices"), /The students cannot hear you/);
        }
        await teacher.clickButton("End without them");
        await teacher.waitUntilText("h1", ENDED_TITLE);
        assert.equal(await teacher.readText("#unsaved"), "Your last changes or slides may not be saved.");
        await teacher.close();
      },
    );
  }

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

  /** Returns the attendance of the class `title` from the list of earlier classes. */
  async function readEarlierAttendance(person: Person, title: string): Promise<string> {
    await person.clickButton("Earlier classes");
    const row = person.page.locator("#earlier-classes li", { hasText: title });
    await row.waitFor();
    await checkScreen(person, "teacher-earlier-classes");
    const [download] = await Promise.all([
      person.page.waitForEvent("download"),
      person.click(row.getByRole("button", { name: "Attendance" })),
    ]);
    await person.confirm("Close");
    return readFileSync(await download.path(), "utf8");
  }

  await t.test("any link opens the running class, and lists the earlier ones once floor control answers", async () => {
    const other = await fixture.openLobby("moderator", "newcomer", { isUnobserved: true });
    await other.waitUntilText("h1", "Tuesday");
    await other.page.route(/ended-classes/, (route) => route.fulfill({ status: 503, json: { code: "unavailable" } }));
    await other.clickButton("Earlier classes");
    await other.waitUntilText("dialog [role=status]", /busy or restarting/);
    await other.page.unrouteAll();
    await other.confirm("Try again");
    await other.waitUntilText("#earlier-classes h3", /^Monday ended: [^\n]*$/);
    await other.confirm("Close");
    assert.match(await readEarlierAttendance(other, "Monday"), /\namina,/);
    await other.close();
  });

  await t.test("each of two ended classes with one name has its own attendance", async () => {
    await teacher.reloadAndJoin();
    await teacher.clickAndConfirm("End class");
    await teacher.waitUntilText("h1", ENDED_TITLE);
    assert.doesNotMatch(readFileSync(await teacher.saveFile("Attendance"), "utf8"), /\namina,/);
    await waitUntil("the gateway knows of the end", async () => {
      const reply = await fixture.cluster.requestAsAdmin("GET", "/v1/classes/physics");
      return (await reply.json()).state === "ended";
    });
    await teacher.page.reload();
    await teacher.waitUntilText("#class-state", /^Tuesday ended: /);
    assert.match(await readEarlierAttendance(teacher, "Monday"), /\namina,/);
    assert.doesNotMatch(await readEarlierAttendance(teacher, "Tuesday"), /\namina,/);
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
