/** A download leaves the browser once a gateway can say that it is revoked, whichever link the player was opened with. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

const CLOCK_SKEW_TOLERANCE_MS = 30_000;
const REVOCATIONS: Record<string, [method: string, path: string, body?: object]> = {
  deleted: ["DELETE", "/v1/classes/deleted/recording"],
  unpublished: ["PATCH", "/v1/classes/unpublished/recording", { state: "unpublished" }],
  erased: ["DELETE", "/v1/students/asker"],
};

test("revoked downloads are removed without their own valid link", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const readManifest = async (name: string) =>
    (await cluster.requestAsAdmin("GET", `/v1/classes/${name}/recording`)).json();
  const expiredToken = cluster.issueToken("student", "viewer", "Viewer", "deleted", "1s");
  const expiredAtMs = Date.now() + CLOCK_SKEW_TOLERANCE_MS + 2000;
  const names = ["kept", ...Object.keys(REVOCATIONS)];
  for (const name of names) {
    await fixture.createClass(name, { is_recorded: true });
    const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
    if (name === "erased") {
      // This student is named in the events, and never speaks.
      const asker = await fixture.enterClass("student", "asker");
      assert.ok((await cluster.requestAsAdmin("DELETE", `/v1/classes/${name}/people/asker`)).ok);
      await asker.close();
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
    await viewer.clickButton("Download (1 MB)");
    await viewer.waitUntilText("#download", "Downloaded. Remove");
  });
  assert.deepEqual(fixture.errors, []);
});
