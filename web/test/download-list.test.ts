/** A link that no gateway answers offers the downloads that it covers. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("offline or with a refused token, a link lists its downloads", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const lessons = [
    { name: "phys", title: "Monday", course: "physics", id: 0 },
    { name: "phys", title: "Tuesday", course: "physics", id: 0 },
    { name: "sketch", title: "Sketching", course: "art", id: 0 },
  ];
  const readManifest = async ({ name, id }: { name: string; id: number }) =>
    (await cluster.requestAsAdmin("GET", `/v1/classes/${name}/recording?id=${id}`)).json();
  for (const lesson of lessons) {
    await fixture.createClass(lesson.name, { title: lesson.title, course: lesson.course, is_recorded: true });
    const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
    await waitUntil("a segment is recorded", async () => (await readManifest(lesson)).duration_seconds > 0, 500);
    lesson.id = (await readManifest(lesson)).id;
    await cluster.requestAsAdmin("DELETE", `/v1/classes/${lesson.name}`);
    await teacher.close();
  }
  const viewer = await fixture.openLobby("student", "viewer");
  const { page } = viewer;
  const openLink = async (fragment: string) => {
    await page.goto("about:blank");
    await page.goto(`${viewer.front.origin}/#token=${fragment}`);
  };
  for (const lesson of lessons) {
    await waitUntil("the recording is final", async () => (await readManifest(lesson)).is_final, 500);
    await openLink(`${cluster.issueToken("student", "viewer", "Viewer", lesson.name)}&recording=${lesson.id}`);
    await viewer.clickButton("Download (1 MB)");
    await viewer.waitUntilText("#download", "Downloaded. Remove");
    await waitUntil("the page is stored", () => page.evaluate(() => navigator.serviceWorker.controller !== null));
  }
  const claims = { course: "physics", role: "student", user: "viewer" };
  const tokens: Record<string, string> = {
    name: cluster.issueToken("student", "viewer", "Viewer", "phys"),
    course: (await (await cluster.requestAsAdmin("POST", "/v1/tokens", claims)).json()).token,
  };
  await t.test("a link of another course removes no download", async () => {
    await openLink(`${tokens.course}&class=sketch&recording=${lessons[2]?.id}`);
    await viewer.waitUntilText("h1", "The recording cannot be played");
    assert.ok((await page.evaluate(() => caches.keys())).includes(`recording/${lessons[2]?.id}/viewer`));
  });
  await t.test("a course's link opens a recording by its ID alone", async () => {
    const reply = await cluster.requestAsAdmin("POST", "/v1/tokens", { ...claims, user: "other" });
    await openLink(`${(await reply.json()).token}&recording=${lessons[0]?.id}`);
    await viewer.waitUntilText("#replay h1", "Monday");
    await page.context().setOffline(true);
    await openLink(`${tokens.course}&recording=${lessons[0]?.id}`);
    await viewer.waitUntilText("#replay h1", "Monday");
    await page.context().setOffline(false);
  });
  await t.test("the lobby says so if no gateway answers", async () => {
    const tab = await page.context().newPage();
    // A machine whose only interface is loopback counts as offline.
    await tab.addInitScript('Object.defineProperty(navigator, "onLine", { value: true })');
    await page.context().route(/\/v1\//, (route) => route.abort());
    await tab.goto(`${viewer.front.origin}/#token=${tokens.name}`);
    await tab.getByText("a lesson is downloaded on this device").waitFor();
    await tab.close();
    await page.context().unroute(/\/v1\//);
  });
  for (const isOffline of [false, true]) {
    await page.context().setOffline(isOffline);
    for (const [scope, token] of Object.entries(tokens)) {
      await t.test(`the link of a ${scope}, ${isOffline ? "offline" : "with a refused token"}`, async () => {
        // A gateway answers a wrong signature as it does an expired token.
        await openLink(isOffline ? token : token.replace(/[^.]*$/, "A".repeat(86)));
        await viewer.waitUntilCount("#downloaded-lessons li", 2);
        assert.deepEqual(await page.locator("#downloaded-lessons h3").allTextContents(), ["Tuesday", "Monday"]);
        await viewer.click(page.locator("#downloaded-lessons a").last());
        await viewer.waitUntilText("#replay h1", "Monday");
        await viewer.waitUntilText("#download", "Downloaded. Remove");
      });
    }
  }
  const { token: artToken } = await (
    await cluster.requestAsAdmin("POST", "/v1/tokens", { ...claims, course: "art" })
  ).json();
  const artLesson = lessons[2] as { name: string; id: number };
  const readReplaySeconds = async (): Promise<number> => {
    const reply = await cluster.requestAsAdmin("GET", `/v1/classes/sketch/attendance?id=${artLesson.id}`);
    return (await reply.json()).students[0]?.replay_seconds ?? 0;
  };
  await t.test(
    "offline, a link plays its only download with a notice, and the next visit reports the time",
    async () => {
      await openLink(artToken);
      await viewer.waitUntilText("#replay h1", "Sketching");
      await viewer.waitUntilText('[data-key="opening"]', /This device is offline/);
      assert.match(await viewer.readText("#replay-date"), /\d/);
      const storedPaths = await page.evaluate(async () =>
        (await (await caches.open("classroom-assets")).keys()).map(({ url }) => new URL(url).pathname),
      );
      for (const path of ["/tex.js", "/tex.css"]) assert.ok(storedPaths.includes(path), `the download lacks ${path}`);
      await viewer.clickAndConfirm("Downloaded. Remove", "Cancel");
      await viewer.clickButton("Leave");
      await viewer.waitUntilText("#downloaded-lessons h3", "Sketching");
      await page.waitForFunction(
        (key) => localStorage.getItem(key)?.includes("sketch"),
        `classroom/replay/${artLesson.id}/viewer`,
      );
      // The recording is too short to be played for long.
      await page.goto(`${viewer.front.origin}/#`);
      await viewer.waitUntilText("h1", "This link is incomplete");
      await page.evaluate((key) => {
        localStorage.setItem(key, JSON.stringify({ ...JSON.parse(localStorage.getItem(key) ?? ""), seconds: 70.5 }));
      }, `classroom/replay/${artLesson.id}/viewer`);
      await page.context().setOffline(false);
      await openLink(artToken);
      await waitUntil("the attendance has the replayed time", async () => (await readReplaySeconds()) === 70, 250);
      await waitUntil("the usage has the replayed time", async () => {
        const reply = await cluster.requestAsAdmin("GET", "/v1/usage?from=2020-01-01T00:00:00Z");
        return (await reply.json()).total.replay_minutes >= 1;
      });
    },
  );
  for (const [scope, token] of [
    ["course", artToken],
    ["name", cluster.issueToken("student", "viewer", "Viewer", "sketch")],
  ]) {
    await t.test(`a truncated link of a ${scope} says so, and offers its only download`, async () => {
      await openLink(token.slice(0, -10));
      await viewer.waitUntilText("#downloaded-lessons h3", "Sketching");
      assert.equal(await viewer.readText("h1"), "This link does not work");
    });
  }
  assert.deepEqual(fixture.errors, []);
});
