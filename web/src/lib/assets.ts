/** Locates and loads the library's other files. */

type AssetName =
  | "classroom.wasm"
  | "worker.js"
  | "worklet.js"
  | "opus.js"
  | "pdf.js"
  | "pdf-worker.js"
  | "replay.js"
  | "replay.css"
  | "staff.js";

/** Each file's content hash, which build/main.ts defines. A URL with it is cached without revalidation. */
declare const ASSET_VERSIONS: Record<AssetName, string>;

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
