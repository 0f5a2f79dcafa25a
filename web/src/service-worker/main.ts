/**
 * The service worker. It opens the page without waiting for the network, and keeps its files when the browser's HTTP cache
 * is evicted. It handles no request to the API.
 */

import { fetchFromCdn } from "../lib/cdn";
import type { ServiceWorkerCommand, ServiceWorkerReply } from "../shared/service-worker";

declare const self: ServiceWorkerGlobalScope;

const CACHE_NAME = "classroom-assets";
const PAGE_URL = self.registration.scope;

/** By client ID, resolves with whether the gateway has another page than the one that the client got from the cache. */
const revalidations = new Map<string, Promise<boolean>>();
/** It lasts until the browser stops this worker, some 30 s after its last event. */
let hasCdnFailed = false;

/** The policy lists the other gateways, so it can change without the page. Each gateway has its own order. */
async function describePage(response: Response): Promise<string> {
  const policy = response.headers.get("Content-Security-Policy")?.split(/[ ;]+/).sort();
  return `${policy}\n${await response.clone().text()}`;
}

/** Stores the gateway's page, and reports whether it differs from `cached`. */
async function refreshPage(cached?: Response): Promise<boolean> {
  // The priority leaves the first connection to the request that the lobby waits for.
  const response = await fetch(PAGE_URL, { priority: "low" });
  if (!response.ok || response.redirected) return false;
  if (cached !== undefined && (await describePage(cached)) === (await describePage(response))) return false;
  const cache = await caches.open(CACHE_NAME);
  // On a full disk, the next navigation goes to the network.
  await cache.put(PAGE_URL, response).catch(() => cache.delete(PAGE_URL));
  return cached !== undefined;
}

/** Searches every cache, because a downloaded recording keeps its player in its own. */
function findResponse(url: string): Promise<Response | undefined> {
  return caches.match(url, { ignoreVary: true }).catch(() => undefined);
}

async function servePage(event: FetchEvent): Promise<Response> {
  const cached = await findResponse(PAGE_URL);
  const revalidation = refreshPage(cached?.clone()).catch(() => false);
  if (cached !== undefined && event.request.destination !== "document") {
    // The page says which sites may frame and command it, so a frame gets the stored one only if the gateway is unreachable.
    event.waitUntil(revalidation);
    return fetch(event.request).catch(() => cached);
  }
  revalidations.set(event.resultingClientId, revalidation);
  event.waitUntil(revalidation);
  return cached ?? fetch(event.request);
}

/** Replaces the other versions of the asset. A gateway marks a response immutable only if it has the URL's version. */
async function storeAsset(url: string, response: Response): Promise<void> {
  if (!response.ok || !response.headers.get("Cache-Control")?.includes("immutable")) return response.body?.cancel();
  const cache = await caches.open(CACHE_NAME);
  await cache.put(url, response);
  for (const key of await cache.keys(url, { ignoreSearch: true, ignoreVary: true }))
    if (key.url !== url) await cache.delete(key);
}

/** Prefers the CDN that the stored page names. */
async function fetchAsset(url: string): Promise<Response> {
  const cdnUrl = /data-asset-base="(.*?)"/.exec((await (await findResponse(PAGE_URL))?.text()) ?? "")?.[1];
  const blob = cdnUrl && !hasCdnFailed && (await fetchFromCdn(cdnUrl, url.slice(PAGE_URL.length)));
  hasCdnFailed ||= cdnUrl !== undefined && !blob;
  return blob ? new Response(blob, { headers: { "Cache-Control": "immutable" } }) : fetch(url);
}

async function serveAsset(event: ExtendableEvent, url: string): Promise<Response> {
  const cached = await findResponse(url);
  if (cached !== undefined) return cached;
  const response = await fetchAsset(url);
  event.waitUntil(storeAsset(url, response.clone()).catch(() => {}));
  return response;
}

async function executeCommand(event: ExtendableMessageEvent): Promise<void> {
  const [command, client] = [event.data as ServiceWorkerCommand, event.source as Client];
  if (command.type === "storeAssets") {
    for (const url of command.urls)
      if ((await findResponse(url)) === undefined) await storeAsset(url, await fetchAsset(url));
  } else if (await revalidations.get(client.id)) client.postMessage("outdated" satisfies ServiceWorkerReply);
}

self.oninstall = (event) => event.waitUntil(refreshPage().then(() => self.skipWaiting()));
self.onactivate = (event) => event.waitUntil(self.clients.claim());
self.onmessage = (event) => event.waitUntil(executeCommand(event).catch(() => {}));
self.onfetch = (event) => {
  const { method, mode, url } = event.request;
  const { origin, pathname, searchParams } = new URL(url);
  if (method !== "GET" || !url.startsWith(PAGE_URL)) return;
  if (mode === "navigate" && origin + pathname === PAGE_URL) event.respondWith(servePage(event));
  else if (searchParams.has("v") && !pathname.includes("/v1/")) event.respondWith(serveAsset(event, url));
};
