/** The page's side of its service worker. Without one, as in a private window, the page works from the network. */

import { getGatewayUrl } from "../lib/assets";
import type { ServiceWorkerCommand } from "../shared/service-worker";
import manifest from "./manifest.webmanifest" with { type: "json" };
import { createElement } from "./ui/dom";

const RELOAD_KEY = "classroom/updatedAtMs";
/** During an upgrade, the gateways behind one name have different pages, which must not cause a loop. */
const MIN_RELOAD_INTERVAL_MS = 10_000;

/** Makes an installed page open the present link. No gateway can put that in the manifest, because none gets the fragment. */
export function setInstalledLink(): void {
  const icons = manifest.icons.map((icon) => ({ ...icon, src: new URL(icon.src, location.href).href }));
  // A browser updates an installed page from any manifest with its ID, in which it ignores a fragment. It never requests the ID.
  const id = `${location.pathname}?${encodeURIComponent(location.hash)}`;
  const file = new Blob([JSON.stringify({ ...manifest, id, start_url: location.href, icons })]);
  document.head.append(createElement("link", { rel: "manifest", href: URL.createObjectURL(file) }));
}

/** Reloads a page that came from the cache if the gateway has another. That is known about when the lobby appears. */
export async function reloadIfOutdated(): Promise<void> {
  const { serviceWorker } = navigator;
  if (!serviceWorker?.controller) return;
  serviceWorker.controller.postMessage({ type: "checkPage" } satisfies ServiceWorkerCommand);
  await new Promise((resolve) => {
    serviceWorker.onmessage = resolve;
  });
  // A page that has reached its class works, and the next visit gets the new one.
  if (document.querySelector('.room[data-state]:not([data-state="connecting"])')) return;
  if (Date.now() - Number(sessionStorage.getItem(RELOAD_KEY)) < MIN_RELOAD_INTERVAL_MS) return;
  sessionStorage.setItem(RELOAD_KEY, String(Date.now()));
  location.reload();
}

/** Keeps the page, the assets that it has loaded and `extraPaths` for later visits. Call it once the link has spare capacity. */
export async function storePage(...extraPaths: string[]): Promise<void> {
  await navigator.serviceWorker.register("service-worker.js");
  const paths = [...Object.keys(globalThis.classroomAssets?.loadedUrls ?? {}), ...extraPaths];
  const urls = paths.map((path) => getGatewayUrl(path).href);
  (await navigator.serviceWorker.ready).active?.postMessage({
    type: "storeAssets",
    urls,
  } satisfies ServiceWorkerCommand);
}
