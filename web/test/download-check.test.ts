/** Which downloads a page keeps, with in-memory storage and a scripted gateway. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import type { Link } from "../src/page/link";
import type { Manifest } from "../src/replay/timeline";
import { expectFailure } from "./support/known-bug";

type Modules = typeof import("../src/page/link") &
  typeof import("../src/replay/download") &
  typeof import("../src/replay/download-check") &
  typeof import("../src/replay/download-store") &
  typeof import("../src/replay/source");

Object.defineProperty(globalThis, "navigator", { value: {}, configurable: true });
Object.assign(globalThis, { classroomAssets: { baseUrl: "http://gateway.test/", loadedUrls: {} } });
// Node cannot import the page's .webmanifest file.
const { outputFiles } = await build({
  stdin: {
    contents: ["page/link", "replay/download", "replay/download-check", "replay/download-store", "replay/source"]
      .map((path) => `export * from "./${path}";`)
      .join(""),
    resolveDir: fileURLToPath(new URL("../src", import.meta.url)),
  },
  bundle: true,
  define: { ASSET_VERSIONS: "{}" },
  format: "esm",
  loader: { ".webmanifest": "json" },
  write: false,
});
const { DownloadStore, downloadFiles, fetchFallbackGatewayUrls, RecordingSource, removeRevokedDownloads }: Modules =
  await import(`data:text/javascript,${encodeURIComponent(outputFiles[0]?.text ?? "")}`);

const LINK: Link = {
  gatewayUrl: "http://gateway.test",
  token: "token",
  className: "physics",
  classId: 7,
  course: "",
  role: "student",
  user: "viewer",
  name: "Viewer",
};
const MANIFEST: Manifest = {
  id: 7,
  name: "physics",
  title: "Physics",
  revision: 0,
  erased_voice_count: 0,
  erased_name_count: 0,
  has_captions: false,
  is_final: true,
  ranges: [],
  chapters: [],
  gaps: [],
  slides: [],
  download_size: 1,
};
const ERASED_MANIFEST: Manifest = { ...MANIFEST, revision: 1, erased_voice_count: 1 };

/** Installs the browser's globals. No timeout elapses, and `handleRequest` answers every request. */
function installBrowser(t: TestContext, handleRequest: (url: URL) => Response | Promise<Response>) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const entriesByCache = new Map<string, Map<string, Response>>();
  const values = new Map<string, string>();
  const serviceWorker = { register: async () => {}, ready: Promise.resolve({}) };
  const globals = {
    fetch: async (url: string | URL) => handleRequest(new URL(url, LINK.gatewayUrl)),
    location: { origin: LINK.gatewayUrl },
    navigator: { serviceWorker, locks: { request: (_name: string, callback: () => unknown) => callback() } },
    localStorage: {
      getItem: (key: string) => values.get(key),
      setItem: (key: string, value: string) => values.set(key, value),
      removeItem: (key: string) => values.delete(key),
    },
    caches: {
      keys: async () => [...entriesByCache.keys()],
      delete: async (name: string) => entriesByCache.delete(name),
      match: async (key: string, { cacheName }: { cacheName: string }) =>
        entriesByCache.get(cacheName)?.get(key)?.clone(),
      open: async (name: string) => {
        const entries = entriesByCache.get(name) ?? new Map<string, Response>();
        entriesByCache.set(name, entries);
        return { put: async (key: string, response: Response) => entries.set(key, response) };
      },
    },
  };
  for (const [name, value] of Object.entries(globals))
    Object.defineProperty(globalThis, name, { value, configurable: true });
  return { serviceWorker };
}

async function storeDownload(manifest: Manifest): Promise<void> {
  const store = new DownloadStore(LINK);
  await store.startDownload(manifest);
  assert.ok(await store.markComplete([]));
}

async function listStoredRevisions(): Promise<number[]> {
  return (await new DownloadStore(LINK).listAllDownloads()).map(({ manifest }) => manifest.revision);
}

function runDownload(source: Parameters<typeof downloadFiles>[0]): Promise<void> {
  return downloadFiles(source, new AbortController().signal, () => {});
}

for (const isCurrent of [true, false]) {
  test(`a download that replaces the checked one ${isCurrent ? "stays" : "is removed if revoked"}`, async (t) => {
    installBrowser(t, async ({ searchParams }) => {
      if (searchParams.get("erased_voice_count") === "1") return Response.json({ is_current: isCurrent });
      await storeDownload(ERASED_MANIFEST);
      return Response.json({ is_current: false });
    });
    await storeDownload(MANIFEST);
    await removeRevokedDownloads(LINK, () => true);
    assert.deepEqual(await listStoredRevisions(), isCurrent ? [1] : []);
    assert.equal(new DownloadStore(LINK).isComplete(MANIFEST.id), isCurrent);
  });
}

for (const className of ["physics", "art"]) {
  test(`not_found for the class name ${className} removes only a download with that name`, async (t) => {
    installBrowser(t, ({ pathname }) =>
      pathname.endsWith("/download")
        ? Response.json({ is_current: true })
        : Response.json({ code: "not_found" }, { status: 404 }),
    );
    await storeDownload(MANIFEST);
    await assert.rejects(RecordingSource.openRecording({ ...LINK, className }), { code: "not_found" });
    assert.deepEqual(await listStoredRevisions(), className === MANIFEST.name ? [] : [0]);
  });
}

test("a player that was opened before an erasure downloads the files of the new revision", async (t) => {
  let manifest = MANIFEST;
  installBrowser(t, ({ pathname, search }) =>
    pathname.includes("/files/") ? new Response(search) : Response.json(manifest),
  );
  const source = await RecordingSource.openRecording(LINK);
  manifest = ERASED_MANIFEST;
  await runDownload(source);
  assert.equal((await source.download.readManifest(MANIFEST.id))?.erased_voice_count, 1);
  assert.equal(new TextDecoder().decode(await source.download.readFile("strokes")), "?id=7&revision=1");
});

test("a download reports that its recording is no longer final", async (t) => {
  let manifest = MANIFEST;
  installBrowser(t, () => Response.json(manifest));
  const source = await RecordingSource.openRecording(LINK);
  manifest = { ...MANIFEST, is_final: false };
  await assert.rejects(runDownload(source), /Try again later/);
});

test("a download has the new revision although its first request for the manifest fails", async (t) => {
  const replies = [Response.json(MANIFEST), Response.json({ code: "unavailable" }, { status: 503 })];
  installBrowser(t, () => replies.shift() ?? Response.json(ERASED_MANIFEST));
  const source = await RecordingSource.openRecording(LINK);
  await runDownload(source);
  const revisions = await listStoredRevisions();
  assert.equal(revisions.length, 1);
  await expectFailure("K394", () => assert.deepEqual(revisions, [1]));
});

test("a teacher keeps a download of an unpublished recording that 4a4d6b9f has stored", async (t) => {
  installBrowser(t, ({ searchParams }) => Response.json({ is_current: !searchParams.has("student") }));
  const cache = await caches.open(`recording/${MANIFEST.id}/${LINK.user}`);
  await cache.put("/recording/manifest", Response.json({ ...MANIFEST, erased_name_count: undefined }));
  assert.deepEqual(await listStoredRevisions(), [0]);
  await removeRevokedDownloads({ ...LINK, role: "teacher" }, () => true);
  await expectFailure("K391", async () => assert.deepEqual(await listStoredRevisions(), [0]));
});

test("a complete download has a service worker although the first registration has failed", async (t) => {
  const { serviceWorker } = installBrowser(t, () => Response.json(MANIFEST));
  t.mock.method(console, "warn", () => {});
  let attemptCount = 0;
  serviceWorker.register = async () => {
    if (++attemptCount === 1) throw new TypeError("the gateway is unreachable");
  };
  const source = await RecordingSource.openRecording(LINK);
  await runDownload(source);
  assert.ok(source.download.isComplete() && attemptCount > 0);
  await expectFailure("K392", () => assert.ok(attemptCount > 1));
});

test("a stored page has fallback gateways although its own gateway is dead", async (t) => {
  const fallbackUrl = "http://fallback.test";
  let isReachable = true;
  installBrowser(t, () => {
    if (!isReachable) throw new TypeError("the gateway is unreachable");
    return Response.json({ gateway_urls: [fallbackUrl] });
  });
  assert.ok((await fetchFallbackGatewayUrls()).includes(fallbackUrl));
  isReachable = false;
  await expectFailure("K375", async () => assert.ok((await fetchFallbackGatewayUrls()).includes(fallbackUrl)));
});
