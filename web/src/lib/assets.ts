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

/** Puts files in the browser's cache, so that their use needs nothing from a gateway that has died meanwhile. */
export function prefetchAssets(...names: AssetName[]): void {
  for (const name of names) {
    fetch(getAssetUrl(name))
      .then((response) => response.blob())
      .catch(() => {});
  }
}

/** Downloads and compiles the WebAssembly client, once. Call it early to overlap that with the wait for a tap. */
export function loadModule(): Promise<WebAssembly.Module> {
  const fetchModule = () => fetch(getAssetUrl("classroom.wasm"), { signal: startTimeout(MODULE_TIMEOUT_MS).signal });
  if (modulePromise === undefined) {
    prefetchAssets("worker.js", "worklet.js");
    if (!("AudioDecoder" in globalThis)) prefetchAssets("opus.js");
  }
  modulePromise ??= WebAssembly.compileStreaming(fetchModule()).catch((error) => {
    modulePromise = undefined;
    throw error;
  });
  return modulePromise;
}
