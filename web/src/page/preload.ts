/** Takes over the request for the module that boot.ts has made. */

import { loadModule } from "../lib";
import { getAssetPath } from "../lib/assets";
import type { ModuleSource } from "../lib/module-download";
import { storePage } from "./offline";

/** Keeps the service worker's installation from competing with the first seconds of the class for a phone's CPU. */
const STORE_DELAY_MS = 2000;

function takeRequest(): ModuleSource | undefined {
  const request = globalThis.moduleRequest;
  globalThis.moduleRequest = undefined;
  return request;
}

/** Lets the service worker keep the client's files. Call it once the module has loaded. Stored files are not fetched again. */
export function scheduleStorage(): void {
  setTimeout(() => storePage(getAssetPath("classroom.wasm")).catch(() => {}), STORE_DELAY_MS);
}

/** The download overlaps the time that the person takes to tap. `joinClass` reports its failure. */
export function continuePreload(): void {
  loadModule(takeRequest(), globalThis.backgroundStart).then(scheduleStorage, () => {});
}

/** Frees the link for a screen that needs no module. */
export function cancelPreload(): void {
  globalThis.moduleController?.abort();
}
