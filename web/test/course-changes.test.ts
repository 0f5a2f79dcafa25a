/** Pages that are already open when the teacher starts another lesson, or when their lesson is moved or canceled. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

const getStart = (minutes: number) => new Date(Date.now() + minutes * 60_000);

test("open pages follow a course's teacher and timetable", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const openCourse = async (
    role: "teacher" | "student" | "moderator",
    user: string,
    course: string,
    selection = "",
  ) => {
    const { token } = await (await cluster.requestAsAdmin("POST", "/v1/tokens", { course, role, user })).json();
    return fixture.openLobby(role, user, { token: token + selection });
  };
  const joinCourse = async (user: string, course: string, selection = "") => {
    const student = await openCourse("student", user, course, selection);
    await student.submitJoin();
    await student.page.locator("#phase").waitFor();
    return student;
  };
  const startLesson = async (course: string, name: string, user = "teacher") => {
    const teacher = await openCourse("teacher", user, course, `&class=${name}`);
    await teacher.submitJoin();
    await teacher.clickAndConfirm("Start class");
    await teacher.waitUntilText("#phase", "Live");
    return teacher;
  };
  const waitUntilLive = async (student: Person, title: string) => {
    await student.waitUntilText(".room h1", title);
    await student.waitUntilText("#phase", "Live");
  };

  await t.test("students reach the lesson that the teacher starts", async () => {
    await fixture.createClass("first", { course: "maths", scheduled_start: getStart(-5) });
    await fixture.createClass("second", { course: "maths", scheduled_start: getStart(30) });
    await fixture.createClass("third", { course: "maths", scheduled_start: getStart(300) });
    const follower = await joinCourse("follower", "maths");
    const chooser = await joinCourse("chooser", "maths", "&class=first");
    const reader = await openCourse("student", "reader", "maths", "&lessons=all");
    await follower.waitUntilText(".room h1", "first");
    const teacher = await startLesson("maths", "second");
    await waitUntilLive(follower, "second");
    // A lesson that the student has selected is left only on request.
    await chooser.waitUntilText('[data-key="lesson"] > span', "second is live now.");
    await reader.clickButton("Go to that lesson");
    await reader.waitUntilText("h1", "second");
    await reader.submitJoin();
    await waitUntilLive(reader, "second");

    // The teacher abandons that lesson, and the chooser's is canceled.
    await teacher.close();
    await cluster.requestAsAdmin("DELETE", "/v1/classes/first");
    const returned = await startLesson("maths", "third");
    await waitUntilLive(follower, "third");
    await chooser.waitUntilText("#live-lesson p", "third is live now.");
    await Promise.all([follower, chooser, reader, returned].map((person) => person.close()));
  });

  await t.test("another teacher's lesson is only offered, also to a moderator", async () => {
    await fixture.createClass("algebra", { course: "groups", scheduled_start: getStart(1) });
    await fixture.createClass("geometry", { course: "groups", scheduled_start: getStart(30) });
    const first = await startLesson("groups", "algebra", "amina");
    const people = [await joinCourse("student", "groups"), await openCourse("moderator", "moderator", "groups")];
    await people[1]?.submitJoin();
    const second = await startLesson("groups", "geometry", "omar");
    const tablet = await openCourse("teacher", "omar", "groups");
    await tablet.clickButton("Use as a drawing tablet");
    await tablet.waitUntilText(".room h1", "geometry");
    await Promise.all([first.close(), tablet.close()]);
    for (const person of people) {
      await person.waitUntilText('[data-key="lesson"] > span', "geometry is live now.");
      assert.equal(await person.readText(".room h1"), "algebra");
    }
    // The first teacher may be reconnecting, so the course's link still opens that lesson.
    const late = await joinCourse("late", "groups");
    assert.equal(await late.readText(".room h1"), "algebra");
    await Promise.all([...people, late, second].map((person) => person.close()));
  });

  await t.test("a student who has only waited in an abandoned lesson follows the next teacher", async () => {
    for (const [name, minutes] of [
      ["left", -60],
      ["next", 5],
      ["tomorrow", 1440],
    ] as const)
      await fixture.createClass(name, { course: "shifts", scheduled_start: getStart(minutes) });
    await (await startLesson("shifts", "left", "amina")).close();
    // A teacher who is in another lesson is not reconnecting.
    const first = await openCourse("teacher", "amina", "shifts", "&class=tomorrow");
    await first.submitJoin();
    await waitUntil(
      "the lesson has no teacher",
      async () => (await (await cluster.requestAsAdmin("GET", "/v1/classes/left")).json()).state === "away",
    );
    const student = await joinCourse("punctual", "shifts");
    assert.equal(await student.readText(".room h1"), "left");
    const second = await startLesson("shifts", "next", "omar");
    await waitUntilLive(student, "next");
    await Promise.all([first, second, student].map((person) => person.close()));
  });

  await t.test("a student who reloads stays in a lesson that overruns", async () => {
    await fixture.createClass("overrun", { course: "evening", scheduled_start: getStart(-60) });
    await fixture.createClass("following", { course: "evening", scheduled_start: getStart(300) });
    const first = await startLesson("evening", "overrun", "amina");
    const student = await joinCourse("student", "evening");
    await cluster.requestAsAdmin("PATCH", "/v1/classes/following", { scheduled_start: getStart(0) });
    const second = await startLesson("evening", "following", "omar");
    const newcomer = await openCourse("student", "newcomer", "evening");
    await waitUntil("the link leads to the next lesson", async () => {
      await newcomer.page.reload();
      await newcomer.page.locator("#join").waitFor();
      return (await newcomer.readText("h1")) === "following";
    });
    await student.reloadAndJoin();
    assert.equal(await student.readText(".room h1"), "overrun");
    await Promise.all([first, second, student, newcomer].map((person) => person.close()));
  });

  await t.test("a tablet that reloads stays in its live lesson, although the next one is due", async () => {
    await fixture.createClass("running", { course: "rooms", scheduled_start: getStart(-46) });
    await fixture.createClass("due", { course: "rooms", scheduled_start: getStart(30) });
    // The lesson's teacher has another user ID than the tablet, as an encoder can.
    const encoder = await startLesson("rooms", "running", "encoder");
    const tablet = await openCourse("teacher", "amina", "rooms");
    await tablet.clickButton("Use as a drawing tablet");
    await tablet.waitUntilText(".room h1", "running");
    await cluster.requestAsAdmin("PATCH", "/v1/classes/due", { scheduled_start: getStart(14) });
    const headers = {
      Authorization: `Bearer ${new URLSearchParams(new URL(tablet.page.url()).hash.slice(1)).get("token")}`,
    };
    await waitUntil("the link leads to the next lesson", async () => {
      const { current } = await (await fetch(`${cluster.gateway_url}/v1/courses/rooms`, { headers })).json();
      return current.name === "due";
    });
    await tablet.page.reload();
    await tablet.page.locator("#join").waitFor();
    assert.equal(await tablet.readText("h1"), "running");
    // K341: the same holds while the encoder reconnects, also after a second reload.
    await encoder.close();
    await waitUntil(
      "the lesson has no teacher",
      async () => (await (await cluster.requestAsAdmin("GET", "/v1/classes/running")).json()).state === "away",
    );
    for (const _ of [1, 2]) {
      await tablet.page.reload();
      await tablet.clickButton("Use as a drawing tablet");
      await tablet.page.locator(".room h1").waitFor();
      assert.equal(await tablet.readText(".room h1"), "running");
    }
    // A longer absence is no reconnection.
    await tablet.page.addInitScript("{ const now = Date.now; Date.now = () => now() + 121_000; }");
    await tablet.page.reload();
    await tablet.page.locator("#join").waitFor();
    assert.equal(await tablet.readText("h1"), "due");
    await tablet.close();
  });

  await t.test("a moved lesson shows its new start, and a canceled one says so", async () => {
    await fixture.createClass("optics", { course: "physics", scheduled_start: getStart(20) });
    const [waiting, inLobby] = [await joinCourse("waiting", "physics"), await fixture.openLobby("student", "early")];
    await waiting.waitUntilText("#waiting-room p", /^Stay on this page/);
    await inLobby.waitUntilText("#class-state", /starts at/);
    const oldText = await inLobby.readText("#class-state");
    await cluster.requestAsAdmin("PATCH", "/v1/classes/optics", { scheduled_start: getStart(48 * 60) });
    await waitUntil("the lobby has another start", async () => (await inLobby.readText("#class-state")) !== oldText);
    await waiting.waitUntilText("#waiting-room h2", await inLobby.readText("#class-state"));
    await waiting.waitUntilText("#waiting-room p", "Open this link again at that time.");
    await cluster.requestAsAdmin("DELETE", "/v1/classes/optics");
    for (const student of [await fixture.openLobby("student", "late"), waiting, inLobby]) {
      await student.waitUntilText("h1", "The class was canceled");
      assert.equal(await student.page.getByRole("button", { name: /notes|results|score/i }).count(), 0);
    }
  });
  assert.deepEqual(fixture.errors, []);
});
