/** One real lesson: rewound while it runs, replayed after its end, through a cache, and without a network. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Timeline } from "../src/replay/timeline";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";
import { isRealtime } from "./support/realtime";
import {
  delayDiversionCommands,
  enclosesFastSyllable,
  findDiscontinuities,
  precacheProbeWorklet,
  readPosition,
  seekTo,
  startNginx,
  waitUntilReplayed,
} from "./support/replay";
import { checkScreen } from "./support/screen";
import { findSyllables, removeConcealment } from "./support/syllables";

const CAMERA = { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 };
const ANNOUNCEMENT = "The mass in question 3 is 2 kg.";
const CAPTIONS = "WEBVTT\n\n00:00.000 --> 00:05.000\n<b>Force</b> &lt; friction\n\n00:05.000 --> 10:00.000\nLater\n";

test("a lesson is rewound and replayed", { ...browserTestOptions, timeout: 600_000 }, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const recordingPath = `/v1/classes/${fixture.className}/recording`;
  const adminHeaders = { Authorization: `Bearer ${cluster.issueToken("admin", "admin", "Admin")}` };
  const readManifest = async () => (await fetch(cluster.gateway_url + recordingPath, { headers: adminHeaders })).json();
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera: CAMERA });
  const student = await fixture.enterClass("student", "student", { voice: "student" });
  await teacher.drawStroke([0.2, 0.4], [0.2, 0.6]);
  // After a slow join, the recording is already that long. A seek must be able to land between the two strokes.
  await teacher.page.waitForTimeout(3000);
  await waitUntil("8 s are recorded", async () => (await readManifest()).duration_seconds >= 8, 500);
  await teacher.drawStroke([0.6, 0.4], [0.6, 0.6]);
  await student.waitUntilStrokeCount(2);

  await t.test("a rewind catches up, and returns to the live class without a gap or a repeat", async () => {
    await delayDiversionCommands(student, 300);
    await student.clickButton("Back 30 s");
    await student.waitUntilText("#behind", "Behind live");
    await student.waitUntilStrokeCount(1);
    await student.waitUntilCount("#teacher.has-video", 1);
    await waitUntilReplayed(student, "teacher", 6);
    const startMs = Date.now();
    await student.waitUntilStrokeCount(2);
    // The player gets this stroke from the live session.
    await teacher.drawStroke([0.8, 0.4], [0.8, 0.6]);
    await student.waitUntilStrokeCount(3);
    // Catching up takes twice the lag, which is up to a whole timeout.
    await waitUntil(
      "the player is near the recording's end",
      async () =>
        (await readPosition(student)) > (await readManifest()).duration_seconds - 2 ||
        (await student.page.locator("#behind").count()) === 0,
      500,
    );
    await student.waitUntilText("#phase", "Live");
    await student.waitUntilHeard("teacher", 12);
    // The observations are cut first. A syllable would otherwise be joined to the last one before the rewind, if their indexes are equal.
    const readSyllables = async (key: "replayed" | "heard") =>
      findSyllables(
        (await student.readProbe(key)).filter(({ timeMs }) => timeMs > startMs),
        "teacher",
      );
    const [replayed, live] = [await readSyllables("replayed"), removeConcealment(await readSyllables("heard"))];
    const pauseMs = (live[0]?.startMs ?? NaN) - (replayed.at(-1)?.startMs ?? NaN);
    t.diagnostic(`${replayed.length} syllables replayed, then ${pauseMs} ms to the first live one`);
    assert.ok(replayed.length > 0 && live.length >= 6, "the student heard both the replay and the live class");
    if (!isRealtime) return;
    assert.deepEqual(findDiscontinuities([...replayed, ...live.slice(0, 6)]), []);
    assert.ok(pauseMs > -300 && pauseMs < 1000, `the live audio follows the last replayed syllable by ${pauseMs} ms`);
  });

  await t.test("a student who is behind gets a quiz and an invitation at once", async () => {
    await teacher.showSlides(writePdf("paper.pdf", 1));
    await student.clickButton("Back 30 s");
    await student.clickButton("Pause");
    await checkScreen(student, "rewind");
    await teacher.openQuiz();
    await student.waitUntilCount(".prompts .quiz-options:enabled", 1);
    await student.clickButton("Resume where you were");
    await student.clickButton("Pause");
    await teacher.click("#tab-hands");
    await teacher.promoteStudent(student);
    await student.waitUntilCount("#behind", 0);
    await teacher.waitUntilHeard("student", 24);
    await teacher.clickButton("Remove {name} from the stage", student);
  });

  await t.test("a student who returns can resume where they dropped out", async () => {
    await student.waitUntilText("#phase", "Live");
    await student.clickButton("Back 30 s");
    await student.clickButton("Pause");
    // The position precedes the slide, however long the previous subtest took.
    await seekTo(student, 4);
    const { timeUs } = new Timeline(await readManifest()).getClassTime(4);
    await waitUntil("the position is stored", () =>
      student.page.evaluate(`JSON.parse(localStorage["classroom/lastHeard"]).timeUs === ${timeUs}`),
    );
    await student.reloadAndJoin();
    await student.clickButton("Resume where you dropped out");
    await student.waitUntilText("#behind", "Behind live");
    await student.waitUntilCount("#slide img", 0);
    await student.clickButton("Go live");
    await student.waitUntilCount("#slide img", 1);
    await student.waitUntilHeard("teacher", 3);
  });

  await teacher.click("#tab-questions");
  await teacher.clickButton("Announce");
  await teacher.page.locator("dialog[open] textarea").fill(ANNOUNCEMENT);
  await teacher.confirm("Pin");
  await student.waitUntilText("#announcement p", ANNOUNCEMENT);
  assert.ok((await cluster.requestAsAdmin("PUT", `/v1/classes/${fixture.className}/people/banned/ban`)).ok);
  await teacher.clickAndConfirm("End class", "End and count the quiz");
  await teacher.waitUntilText("h1", "The class has ended");
  await teacher.close();
  const headers = { Authorization: `Bearer ${cluster.issueToken("teacher", "teacher", "teacher")}` };
  assert.ok(
    (await fetch(`${cluster.gateway_url}${recordingPath}/captions`, { method: "PUT", headers, body: CAPTIONS })).ok,
  );
  const absent = await fixture.openLobby("student", "absent");

  await t.test("the link opens the replay, which keeps the pitch at every speed", async () => {
    await absent.clickButton("Watch the recording");
    await absent.waitUntilText("#captions", "Force < friction");
    await absent.waitUntilCount("#teacher.has-video", 1);
    for (const rate of [0.75, 2, 1]) {
      await absent.page.selectOption("#speed", String(rate));
      await seekTo(absent, 6);
      const syllables = await waitUntilReplayed(absent, "teacher", 14);
      const discontinuities = findDiscontinuities(syllables);
      const observations = await absent.readProbe("replayed");
      const fastPair = discontinuities.find(
        (pair) => rate === 2 && enclosesFastSyllable(pair, observations, "teacher"),
      );
      if (isRealtime)
        assert.deepEqual(
          discontinuities.filter((pair) => pair !== fastPair),
          [],
        );
      const durationMs = syllables.map((syllable) => syllable.durationMs).sort((a, b) => a - b)[7] ?? NaN;
      assert.ok(Math.abs(durationMs - 100 / rate) <= 20, `a syllable takes ${durationMs} ms at rate ${rate}`);
    }
  });

  await waitUntil("the recording is final", async () => (await readManifest()).is_final, 500);
  const manifest = await readManifest();
  await absent.waitUntilCount("#download:visible", 1);
  const [pageChapter, quizChapter] = manifest.chapters;

  await t.test("seeks, chapters and strokes lead to the right board", async () => {
    await absent.clickButton("Pause");
    await absent.page.selectOption("#chapters", { index: 2 });
    await absent.waitUntilCount("#recorded-quiz", 1);
    const [quizBox, videoBox] = await Promise.all(
      ["#recorded-quiz", "#teacher"].map((id) => absent.page.locator(id).boundingBox()),
    );
    assert.ok(quizBox && videoBox && quizBox.y < videoBox.y, "the quiz lies below the video on a phone");
    await absent.waitUntilCount("#slide img", 1);
    await absent.waitUntilStrokeCount(0);
    await checkScreen(absent, "replay");
    await seekTo(absent, pageChapter.start_seconds - 0.1);
    await absent.waitUntilStrokeCount(3);
    assert.equal(await absent.page.locator("#slide img, #recorded-quiz").count(), 0);
    await absent.drawStroke([0.6, 0.5]);
    await absent.waitUntilStrokeCount(1);
    await seekTo(absent, (await readPosition(absent)) + 1.9);
    await absent.waitUntilStrokeCount(2);
  });

  await t.test("the announcement is shown from the time at which it was pinned", async () => {
    await seekTo(absent, manifest.duration_seconds);
    await absent.waitUntilText("#announcement p", ANNOUNCEMENT);
    await seekTo(absent, quizChapter.start_seconds);
    await absent.waitUntilCount("#announcement", 0);
  });

  await t.test("the speaker's voice plays along with the teacher's", async () => {
    await seekTo(absent, quizChapter.start_seconds);
    await absent.clickButton("Play");
    await waitUntilReplayed(absent, "student", 6);
    await absent.clickButton("Pause");
  });

  await t.test("the position is remembered, and the attendance has the time replayed", async () => {
    const position = await readPosition(absent);
    await absent.page.reload();
    await absent.waitUntilCount("#replay", 1);
    assert.ok((await readPosition(absent)) >= position - 0.01);
    const row = await waitUntil("5 s of replay are reported", async () => {
      const report = await (await cluster.requestAsAdmin("GET", `/v1/classes/${fixture.className}/attendance`)).json();
      const row = report.students.find(({ user }: { user: string }) => user === "absent");
      // An earlier report can have a part of the time.
      return row?.replay_seconds >= 5 && row;
    });
    assert.equal(row.attended_seconds, 0);
  });

  await t.test("nginx caches the files, and refuses strangers and banned students", async (t) => {
    const origin = await startNginx(t, cluster);
    const page = await fixture.browser.newPage();
    t.after(() => page.close());
    const responsePromise = page.waitForResponse(/-main\?/);
    await page.goto(`${origin}/#token=${cluster.issueToken("student", "first", "First")}&recording=${manifest.id}`);
    const url = (await responsePromise).url();
    await page.selectOption("#chapters", { index: 1 });
    await page.waitForSelector("#slide img");
    const requestAs = async (token: string) => {
      const sent = { Authorization: `Bearer ${token}`, "Accept-Encoding": "gzip, deflate, br, zstd" };
      const response = await fetch(url, { headers: sent });
      return response.ok ? response.headers.get("X-Cache") : (await response.json()).code;
    };
    assert.equal(await requestAs(cluster.issueToken("student", "second", "Second")), "HIT");
    assert.equal(await requestAs(""), "invalid_token");
    assert.equal(await requestAs(cluster.issueToken("student", "second", "Second", "other")), "forbidden");
    assert.equal(await requestAs(cluster.issueToken("student", "banned", "Banned")), "banned");
    assert.equal((await fetch(url, { method: "OPTIONS" })).status, 204);
  });

  await t.test("a download resumes, and plays without a network", async () => {
    // The player may have reached the end, or be waiting for a tap since the reload.
    await absent.page.evaluate("probe.replayElements[0].pause()");
    const context = absent.page.context();
    const lastRange = manifest.ranges.at(-1);
    const isLastFile = ({ pathname }: URL) => pathname.endsWith(`-${lastRange.first + lastRange.count - 1}-main`);
    await context.route(isLastFile, (route) => route.abort());
    await absent.clickButton("Download (1 MB)");
    await absent.waitUntilText("#download", /Pause download \(9\d%\)/);
    await absent.waitUntilText("#replay-status", /cannot be reached/);
    await absent.page.reload();
    await context.unroute(isLastFile);
    absent.front.paths.length = 0;
    await absent.clickButton("Resume download (1 MB)");
    await absent.waitUntilText("#download", "Downloaded. Remove");
    assert.ok(!absent.front.paths.some((path) => /strokes|slide/.test(path)), String(absent.front.paths));

    await precacheProbeWorklet(absent);
    await context.setOffline(true);
    absent.front.setConnectionsStalled(true);
    await absent.page.reload();
    await absent.page.selectOption("#speed", "2");
    // A player that runs would show the strokes for only a second.
    await absent.page.evaluate("probe.replayElements[0].pause()");
    await seekTo(absent, pageChapter.start_seconds - 2);
    await absent.waitUntilStrokeCount(3);
    await seekTo(absent, quizChapter.start_seconds);
    await absent.clickButton("Play");
    await absent.waitUntilCount("#slide img", 1);
    await waitUntilReplayed(absent, "student", 6);
    await context.setOffline(false);
    absent.front.setConnectionsStalled(false);
  });

  await t.test("the erasure of a voice removes the download", async () => {
    assert.ok((await cluster.requestAsAdmin("DELETE", `${recordingPath}/voices/student`)).ok);
    await absent.page.reload();
    await absent.waitUntilText("#download", "Download (1 MB)");
    assert.ok((await cluster.requestAsAdmin("PATCH", recordingPath, { state: "unpublished" })).ok);
    await student.clickButton("Watch the recording");
    await student.waitUntilText("main", /has not published/);
  });
  assert.deepEqual(fixture.errors, []);
});
