/** Locates and loads the library's other files. */

import { startTimeout } from "./timeout";

type AssetName = "classroom.wasm" | "worker.js" | "worklet.js" | "opus.js" | "pdf.js" | "pdf-worker.js";

/** Each file's content hash, which build.mjs defines. A URL with it is cached without revalidation. */
declare const ASSET_VERSIONS: Record<AssetName, string>;

/** The module takes 80 s at 100 kbit/s. */
const MODULE_TIMEOUT_MS = 120_000;

let modulePromise: Promise<WebAssembly.Module> | undefined;

export function getAssetUrl(name: AssetName): URL {
  return new URL(`${name}?v=${ASSET_VERSIONS[name]}`, import.meta.url);
}

/** Downloads and compiles the WebAssembly client, once. Call it early to overlap that with the wait for a tap. */
export function loadModule(): Promise<WebAssembly.Module> {
  const fetchModule = () => fetch(getAssetUrl("classroom.wasm"), { signal: startTimeout(MODULE_TIMEOUT_MS).signal });
  // With these in the browser's cache, a join needs nothing more from a gateway that has died meanwhile.
  for (const name of modulePromise ? [] : (["worker.js", "worklet.js"] as const)) {
    fetch(getAssetUrl(name))
      .then((response) => response.blob())
      .catch(() => {});
  }
  modulePromise ??= WebAssembly.compileStreaming(fetchModule()).catch((error) => {
    modulePromise = undefined;
    throw error;
  });
  return modulePromise;
}
