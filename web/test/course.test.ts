import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("one link opens a course's current lesson, and lists the earlier ones", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const issueToken = async (role: string) =>
    (await (await cluster.requestAsAdmin("POST", "/v1/tokens", { course: "maths", role, user: role })).json()).token;
  const readCourse = async () => (await cluster.requestAsAdmin("GET", "/v1/courses/maths")).json();
  const inTwoDays = new Date(Date.now() + 48 * 3600_000).toISOString();
  await fixture.createClass("sketching", { course: "art" });
  await fixture.createClass("second", { course: "maths", title: "Integrals", scheduled_start: inTwoDays });
  await fixture.createClass("first", { course: "maths", title: "<b>Limits</b>", is_recorded: true });
  const teacherToken = await issueToken("teacher");
  const teacher = await fixture.enterClass("teacher", "teacher", { token: teacherToken });
  const student = await fixture.enterClass("student", "student", { token: await issueToken("student") });
  const courseUrl = student.page.url();

  await t.test("both links lead to the same lesson", async () => {
    await teacher.drawStroke([0.2, 0.2], [0.6, 0.6]);
    await student.waitUntilStrokeCount(1);
  });

  await t.test("after the lesson, the link lists it with its recording and its notes", async () => {
    // The page refuses to play a recording that has no segment yet.
    const readManifest = async () => (await cluster.requestAsAdmin("GET", "/v1/classes/first/recording")).json();
    await waitUntil("a segment is stored", async () => (await readManifest()).duration_seconds > 0, 500);
    await cluster.requestAsAdmin("DELETE", "/v1/classes/first");
    // A class of another course takes over the name.
    await fixture.createClass("first", { course: "art" });
    await waitUntil("the course has no current lesson", async () => (await readCourse()).current === undefined);
    await student.page.reload();
    await student.waitUntilText("#earlier-lessons h3", "<b>Limits</b>");
    await student.waitUntilText("#current-lessons h3", "Integrals");
    await student.waitUntilCount(".class-list li", 2);
    await student.click(student.page.getByRole("link", { name: "Notes and results" }));
    await student.page.locator("#class-state").waitFor();
    await student.waitUntilText("#class-state", /Limits/);
    await student.click(student.page.getByRole("button", { name: "All lessons" }));
    await student.click(student.page.locator("#earlier-lessons a").first());
    await student.page.locator("main[tabindex]").waitFor();
  });

  await t.test("a link to an ended lesson shows it although the first read fails", async () => {
    const { id } = (await readCourse()).earlier[0];
    let readCount = 0;
    const isInfoUrl = (url: URL) => url.pathname === "/v1/classes/first";
    await student.page.route(isInfoUrl, (route) => (++readCount === 1 ? route.abort() : route.continue()));
    await student.page.goto("about:blank");
    await student.page.goto(`${courseUrl}&class=first&id=${id}`);
    await student.waitUntilText("#class-state", /Limits/);
    assert.ok(readCount > 1);
    await student.page.unroute(isInfoUrl);
  });

  await t.test("a rescheduled lesson becomes the current one", async () => {
    const reply = await cluster.requestAsAdmin("PATCH", "/v1/classes/second", { scheduled_start: new Date() });
    assert.equal(reply.status, 200);
    await student.page.goto(courseUrl);
    await student.page.locator("#join").waitFor();
    await student.waitUntilText("h1", "Integrals");
  });

  await t.test("a past lesson that has not ended is no later one", async () => {
    await fixture.createClass("missed", { course: "maths", scheduled_start: new Date(Date.now() - 3600_000) });
    await waitUntil("the course lists it", async () => (await readCourse()).upcoming.length > 0);
    const list = await fixture.openLobby("student", "list", { token: `${await issueToken("student")}&lessons=all` });
    await list.waitUntilText("#overdue-lessons h3", "missed");
    await list.waitUntilCount("#upcoming-lessons", 0);
    await list.close();
  });

  await t.test("without floor control, a student gets the current lesson, and a teacher a choice between two", () =>
    fixture.pauseNodes(["floor"], async () => {
      await waitUntil("the cached course has expired", async () => (await readCourse()).is_incomplete);
      await student.page.reload();
      await student.waitUntilText("h1", "Integrals");
      const chooser = await fixture.openLobby("teacher", "chooser", { token: teacherToken });
      await chooser.page.getByText("cannot tell right now which lesson is yours").waitFor();
      await chooser.page.locator("#overdue-lessons li", { hasText: "missed" }).getByText("Open").click();
      await chooser.waitUntilText("h1", "missed");
      await chooser.close();
    }),
  );
  assert.deepEqual(fixture.errors, []);
});
