/** The library's HTTP requests, against scripted gateways. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { endClass, fetchClassInfo } from "../src/lib/classes";
import { selectGateway } from "../src/lib/gateways";
import { SlideStore } from "../src/lib/slides";
import { SlideLoader } from "../src/lib/watch-slides";
import { fetchFallbackGatewayUrls } from "../src/page/link";

test("a write goes to one gateway that reaches floor control, below its path prefix", async (t) => {
  const writes: string[] = [];
  t.mock.method(globalThis, "fetch", async (url: URL, { method = "GET" }: RequestInit) => {
    if (method !== "GET") writes.push(`${method} ${url}`);
    if (url.host === "closed") throw new TypeError("Failed to fetch");
    return Response.json({ id: 7, directory_reachable: url.host === "live" });
  });
  const gateways = { gatewayUrl: "http://closed", fallbackGatewayUrls: ["http://isolated", "http://live/prefix/"] };
  const options = { ...gateways, token: "", className: "physics" };
  assert.equal((await fetchClassInfo(options)).id, 7);
  await new SlideStore(gateways, () => options, "physics", 7, "3").removeSlide(1);
  await endClass(options);
  assert.deepEqual(writes, [
    "DELETE http://live/prefix/v1/classes/physics/pages/1/slide?id=7&session=3",
    "DELETE http://live/prefix/v1/classes/physics",
  ]);
});

test("a gateway that answers is preferred to a dead one", async (t) => {
  t.mock.method(globalThis, "fetch", async ({ host }: URL) => {
    if (host === "closed") throw new TypeError("Failed to fetch");
    return Response.json({}, { status: { proxy: 502, unavailable: 503 }[host] ?? 200 });
  });
  for (const expected of ["http://unavailable", "http://isolated"]) {
    const fallbackGatewayUrls = ["http://proxy", expected];
    assert.equal(await selectGateway({ gatewayUrl: "http://closed", fallbackGatewayUrls }), expected);
  }
});

test("a WHEP session fetches the shown slide again after a failure", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const fetchSlide = t.mock.method(globalThis, "fetch", async () => new Response("image"));
  fetchSlide.mock.mockImplementationOnce(() => Promise.reject(new TypeError("Failed to fetch")));
  const deliveredIds: number[] = [];
  new SlideLoader("http://live/session", (id) => deliveredIds.push(id)).setShownSlide(3);
  for (let second = 0; second < 60; second++) {
    await setImmediate();
    t.mock.timers.tick(1000);
  }
  assert.deepEqual(deliveredIds, [3]);
  assert.equal(fetchSlide.mock.callCount(), 2);
});

test("a WHEP session gets the shown slide once, although its prefetch and its first fetch stall", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  Object.assign(globalThis, { isSecureContext: true });
  const replies: (() => void)[] = [];
  t.mock.method(
    globalThis,
    "fetch",
    () => new Promise((resolve) => replies.push(() => resolve(new Response("image")))),
  );
  const deliveredIds: number[] = [];
  const loader = new SlideLoader("http://live/session", (id) => deliveredIds.push(id));
  loader.handleAnnouncement({ type: "encryptedSlide", id: 3 });
  loader.handleAnnouncement({ type: "slide", id: 3, key: btoa("k".repeat(16)) });
  loader.setShownSlide(3);
  for (let second = 0; second < 60; second++) {
    if (second === 40) replies[2]?.();
    await setImmediate();
    t.mock.timers.tick(1000);
  }
  assert.deepEqual([deliveredIds, replies.length], [[3], 3]);
  replies[1]?.();
  for (let step = 0; step < 10; step++) await setImmediate();
  assert.deepEqual(deliveredIds, [3]);
});

test("a WHEP session fetches a slide once while its bytes arrive slowly", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const bodies: ReadableStreamDefaultController[] = [];
  t.mock.method(
    globalThis,
    "fetch",
    async () => new Response(new ReadableStream({ start: (body) => void bodies.push(body) })),
  );
  const sizes: number[] = [];
  new SlideLoader("http://live/session", (_, image) => sizes.push(image.size)).setShownSlide(3);
  for (let second = 0; second < 60; second++) {
    await setImmediate();
    if (second < 40) bodies[0]?.enqueue(new Uint8Array(1));
    if (second === 40) bodies[0]?.close();
    t.mock.timers.tick(1000);
  }
  assert.deepEqual([sizes, bodies.length], [[40], 1]);
});

test("a WHEP session fetches a slide again 10 s after its last byte", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const createBody = () => new ReadableStream({ start: (body) => body.enqueue(new Uint8Array(1)) });
  const { mock } = t.mock.method(globalThis, "fetch", async () => new Response(createBody()));
  new SlideLoader("http://live/session", () => {}).setShownSlide(3);
  for (let second = 0; second < 14; second++) {
    await setImmediate();
    t.mock.timers.tick(1000);
  }
  assert.equal(mock.callCount(), 2);
});

test("the page's own gateway is a fallback after another has answered the join", async (t) => {
  Object.defineProperty(globalThis, "location", { value: new URL("http://own"), configurable: true });
  t.mock.method(globalThis, "fetch", async (url: string | URL) => {
    if (new URL(url, "http://own").host !== "own") throw new TypeError("Failed to fetch");
    return Response.json({ directory_reachable: true, gateway_urls: ["http://own", "http://closed"] });
  });
  const fallbackGatewayUrls = await fetchFallbackGatewayUrls();
  await assert.doesNotReject(
    endClass({ gatewayUrl: "http://closed", fallbackGatewayUrls, token: "", className: "physics" }),
  );
});

for (const isFrozen of [true, false]) {
  test(`a long upload ${isFrozen ? "fails at a frozen" : "continues at a responsive"} gateway`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    t.mock.method(globalThis, "fetch", async (_: URL, { method, signal }: RequestInit) => {
      if (method !== "PUT" && !isFrozen) return Response.json({});
      return new Promise((_, reject) => signal?.addEventListener("abort", () => reject(signal.reason)));
    });
    let errorName: string | undefined;
    const slides = new SlideStore({ gatewayUrl: "http://gateway" }, () => ({ token: "" }), "physics", 7, "3");
    slides.setSlide(1, new Blob()).catch((error) => {
      errorName = error.name;
    });
    for (let second = 0; second < 120; second++) {
      await setImmediate();
      t.mock.timers.tick(1000);
    }
    assert.equal(errorName, isFrozen ? "TimeoutError" : undefined);
  });
}

test("concurrent uploads over a narrow link all complete", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const replies: (() => void)[] = [];
  t.mock.method(globalThis, "fetch", (_: URL, { signal }: RequestInit) => {
    return new Promise((resolve, reject) => {
      replies.push(() => resolve(Response.json({})));
      signal?.addEventListener("abort", () => reject(signal.reason));
    });
  });
  const slides = new SlideStore({ gatewayUrl: "http://gateway" }, () => ({ token: "" }), "physics", 7, "3");
  const results = Promise.allSettled(Array.from({ length: 70 }, (_, page) => slides.setSlide(page, new Blob())));
  for (let second = 0; second < 120; second++) {
    await setImmediate();
    await setImmediate();
    replies.shift()?.();
    t.mock.timers.tick(1000);
  }
  assert.equal((await results).filter(({ status }) => status === "rejected").length, 0);
});

test("a queued upload rejects when it is aborted, is never sent, and lets no later one overtake", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const paths: string[] = [];
  let finishUpload = () => {};
  t.mock.method(globalThis, "fetch", (url: URL) => {
    paths.push(url.pathname.split("/pages/")[1] ?? "");
    return new Promise((resolve) => {
      finishUpload = () => resolve(Response.json({}));
    });
  });
  const slides = new SlideStore({ gatewayUrl: "http://gateway" }, () => ({ token: "" }), "physics", 7, "3");
  const controller = new AbortController();
  const errorNames: string[] = [];
  for (const [page, signal] of [undefined, controller.signal, AbortSignal.abort(), undefined].entries())
    slides.setSlide(page, new Blob(), signal).catch((error) => errorNames.push(error.name));
  await setImmediate();
  controller.abort();
  await setImmediate();
  assert.deepEqual([errorNames, paths], [["AbortError", "AbortError"], ["0/slide"]]);
  finishUpload();
  while (paths.length < 2) await setImmediate();
  assert.deepEqual(paths, ["0/slide", "3/slide"]);
  finishUpload();
});
