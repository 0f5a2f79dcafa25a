/** A download leaves the browser once a gateway can say that it is revoked, whichever link the player was opened with. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { publishGatewayUrl } from "./support/gateways";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

const CLOCK_SKEW_TOLERANCE_MS = 30_000;
const REVOCATIONS: Record<string, [method: string, path: string, body?: object]> = {
  deleted: ["DELETE", "/v1/classes/deleted/recording"],
  unpublished: ["PATCH", "/v1/classes/unpublished/recording", { state: "unpublished" }],
  erased: ["DELETE", "/v1/students/asker"],
};
/** By class, the students who are named in its events, and never speak. */
const NAMED_STUDENTS: Record<string, string[]> = { erased: ["asker"], kept: ["paused", "running", "tab"] };

test("revoked downloads are removed without their own valid link", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  // This changes the page, so it precedes every visit: a page from the service worker's cache would reload itself.
  await publishGatewayUrl(cluster);
  const readManifest = async (name: string) =>
    (await cluster.requestAsAdmin("GET", `/v1/classes/${name}/recording`)).json();
  const expiredToken = cluster.issueToken("student", "viewer", "Viewer", "deleted", "1s");
  const expiredAtMs = Date.now() + CLOCK_SKEW_TOLERANCE_MS + 2000;
  const names = ["kept", ...Object.keys(REVOCATIONS)];
  for (const name of names) {
    await fixture.createClass(name, { is_recorded: true });
    const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
    for (const user of NAMED_STUDENTS[name] ?? []) {
      const student = await fixture.enterClass("student", user);
      assert.ok((await cluster.requestAsAdmin("DELETE", `/v1/classes/${name}/people/${user}`)).ok);
      await student.close();
    }
    await waitUntil("a segment is recorded", async () => (await readManifest(name)).duration_seconds > 0, 500);
    assert.ok((await cluster.requestAsAdmin("DELETE", `/v1/classes/${name}`)).ok);
    await teacher.close();
  }

  const viewer = await fixture.openLobby("student", "viewer");
  const ids: Record<string, number> = {};
  const openRecording = async (name: string, token = cluster.issueToken("student", "viewer", "Viewer", name)) => {
    await viewer.page.goto("about:blank");
    await viewer.page.goto(`${viewer.front.origin}/#token=${token}&recording=${ids[name]}`);
  };
  const listDownloads = async () => {
    const cacheNames = await viewer.page.evaluate(() => caches.keys());
    return names.filter((name) => cacheNames.includes(`recording/${ids[name]}/viewer`));
  };
  const revokeDownload = async (name: string) => {
    const [method = "", path = "", body] = REVOCATIONS[name] ?? [];
    assert.ok((await cluster.requestAsAdmin(method, path, body)).ok);
  };
  /** Makes the next download start with the player's manifest, which is then outdated only for its file requests. */
  const failNextManifestRequest = () =>
    viewer.page.evaluate(`{
      const { fetch } = window;
      window.fetch = (url, options) => {
        if (!String(url).includes("/recording?")) return fetch(url, options);
        window.fetch = fetch;
        return Promise.resolve(Response.json({ code: "invalid_request" }, { status: 400 }));
      };
    }`);
  for (const name of names) {
    await waitUntil("the recording is final", async () => (await readManifest(name)).is_final, 500);
    ids[name] = (await readManifest(name)).id;
    await openRecording(name);
    await viewer.clickButton("Download (1 MB)");
    await viewer.waitUntilText("#download", "Downloaded. Remove");
  }

  await t.test("an expired link plays a download only while it is not revoked", async () => {
    const headers = { Authorization: `Bearer ${expiredToken}` };
    const url = `${cluster.gateway_url}/v1/classes/deleted/recording`;
    await sleep(Math.max(expiredAtMs - Date.now(), 0));
    assert.equal((await fetch(url, { headers })).status, 401);
    await openRecording("deleted", expiredToken);
    await viewer.waitUntilCount("#replay", 1);
    assert.deepEqual(await listDownloads(), names);
    await revokeDownload("deleted");
    await viewer.page.reload();
    await viewer.waitUntilText("h1", "The recording cannot be played");
    assert.deepEqual(await listDownloads(), ["kept", "unpublished", "erased"]);
  });

  await t.test("the player of another lesson removes the revoked downloads, and no other", async () => {
    await revokeDownload("unpublished");
    await revokeDownload("erased");
    await openRecording("kept");
    await waitUntil("the revoked downloads are removed", async () => (await listDownloads()).length <= 1);
    await viewer.waitUntilText("#download", "Downloaded. Remove");
    assert.deepEqual(await listDownloads(), ["kept"]);
  });

  await t.test("a player continues after a restore has lowered the revision", async () => {
    await viewer.page.evaluate((name) => caches.delete(name), `recording/${ids.kept}/viewer`);
    await viewer.page.addInitScript(`{
      const { json } = Response.prototype;
      Response.prototype.json = async function () {
        const reply = await json.call(this);
        return reply?.ranges && !window.isRestored ? { ...reply, revision: reply.revision + 1 } : reply;
      };
    }`);
    await openRecording("kept");
    await viewer.waitUntilText("#download", "Download (1 MB)");
    await viewer.page.evaluate("window.isRestored = true");
    await failNextManifestRequest();
    await viewer.clickButton("Download (1 MB)");
    await viewer.waitUntilText("#download", "Downloaded. Remove");
  });

  const [context, keptPath, cacheName] = [
    viewer.page.context(),
    "/v1/classes/kept/recording",
    `recording/${ids.kept}/viewer`,
  ];
  const requestChange = async (method: string, path: string, body?: string) => {
    const { revision } = await readManifest("kept");
    const headers = { Authorization: `Bearer ${cluster.issueToken("admin", "operator", "Operator", "")}` };
    assert.ok((await fetch(cluster.gateway_url + path, { method, headers, body: body ?? null })).ok);
    await waitUntil("the revision has grown", async () => (await readManifest("kept")).revision > revision);
  };
  const listStoredFiles = () =>
    viewer.page.evaluate(async (name) => {
      const keys = (await caches.has(name)) ? await (await caches.open(name)).keys() : [];
      return keys.map(({ url }) => url.replace(/.*\//, "")).sort();
    }, cacheName);
  const readStoredVoiceCount = () =>
    viewer.page.evaluate(
      async (cacheName) =>
        (await (await caches.match("/recording/manifest", { cacheName }))?.json())?.erased_voice_count,
      cacheName,
    );
  const completeFiles = await listStoredFiles();
  let [strokesFault, requestedRevision]: ["abort" | "unavailable" | undefined, number] = [undefined, 0];
  // A route also disables the browser's HTTP cache.
  await context.route(/files\/strokes/, (route) => {
    requestedRevision = Number(new URL(route.request().url()).searchParams.get("revision"));
    if (strokesFault === "unavailable") return route.fulfill({ status: 503 });
    return strokesFault === "abort" ? route.abort() : route.continue();
  });
  const openWithoutDownload = async () => {
    strokesFault = undefined;
    await viewer.page.evaluate((name) => caches.delete(name), cacheName);
    await openRecording("kept");
    await viewer.waitUntilText("#download", "Download (1 MB)");
  };
  /** Leaves a running download that lacks only `strokes`, and has the additional file `marker`. */
  const startPartialDownload = async () => {
    await openWithoutDownload();
    strokesFault = "abort";
    await viewer.click("#download");
    await waitUntil("one file is missing", async () => (await listStoredFiles()).length === completeFiles.length - 1);
    await viewer.page.evaluate(
      async (name) => (await caches.open(name)).put("/recording/files/marker", new Response()),
      cacheName,
    );
  };
  const assertFreshDownload = async () => {
    await viewer.waitUntilText("#download", "Downloaded. Remove");
    assert.deepEqual(await listStoredFiles(), completeFiles);
    assert.equal(await readStoredVoiceCount(), (await readManifest("kept")).erased_voice_count);
  };
  await viewer.page.addInitScript("window.isRestored = true");

  await t.test("a download omits captions that were removed after the player had opened", async () => {
    await requestChange("PUT", `${keptPath}/captions`, "WEBVTT\n\n00:00.000 --> 00:01.000\nHello\n");
    await openWithoutDownload();
    await requestChange("DELETE", `${keptPath}/captions`);
    await failNextManifestRequest();
    await viewer.click("#download");
    await assertFreshDownload();
  });

  for (const state of ["paused", "running"]) {
    const isPaused = state === "paused";
    await t.test(`a ${state} download keeps no file from before an erasure`, async () => {
      await startPartialDownload();
      await requestChange("DELETE", `/v1/students/${state}`);
      const { revision } = await readManifest("kept");
      strokesFault = "unavailable";
      await waitUntil("the player has the new manifest", () => requestedRevision === revision);
      if (isPaused) {
        await viewer.click("#download");
        await viewer.waitUntilText("#download", /ownload \(1 MB\)/);
      }
      strokesFault = undefined;
      if (isPaused) await viewer.click("#download");
      await assertFreshDownload();
    });
  }

  await t.test("a download starts again after another tab has removed it", async () => {
    await startPartialDownload();
    await requestChange("DELETE", "/v1/students/tab");
    const tab = await context.newPage();
    await tab.goto(viewer.page.url());
    await tab.locator("#replay").waitFor();
    await tab.close();
    strokesFault = undefined;
    await assertFreshDownload();
  });

  await t.test("the player of a recording's link falls back on another gateway", async () => {
    await openWithoutDownload();
    const ownUrls = `${viewer.front.origin}/v1/classes/**`;
    await context.route(ownUrls, (route) => route.abort());
    await viewer.click("#download");
    await assertFreshDownload();
    await context.unroute(ownUrls);
  });

  await t.test("a page without a player removes a revoked download, even a partial one", async () => {
    await startPartialDownload();
    await viewer.page.goto("about:blank");
    assert.ok((await cluster.requestAsAdmin("DELETE", keptPath)).ok);
    await viewer.page.goto(
      `${viewer.front.origin}/#token=${cluster.issueToken("student", "viewer", "Viewer", "kept")}`,
    );
    await waitUntil("the download is removed", async () => (await listDownloads()).length === 0);
  });
  assert.deepEqual(fixture.errors, []);
});
