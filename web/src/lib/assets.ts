/** Locates and loads the library's other files. */

import { fetchFromCdn } from "./cdn";

type AssetName =
  | "classroom.wasm"
  | "worker.js"
  | "worklet.js"
  | "opus.js"
  | "pdf.js"
  | "pdf-worker.js"
  | "course.js"
  | "replay.js"
  | "replay.css"
  | "page.js"
  | "page.css"
  | "tex.js"
  | "tex.css"
  | "staff.js";

/** Each file's content hash, which build/main.ts defines. A URL with it is cached without revalidation. */
declare const ASSET_VERSIONS: Record<AssetName, string>;

interface AssetSource {
  /** The gateway's directory of assets. */
  baseUrl: string;
  /** A cache of that directory, until it has failed. */
  cdnUrl?: string | undefined;
  /** The results of `loadAssetPath`, by path. */
  loadedUrls: Record<string, Promise<string>>;
}

declare global {
  /** Set by the built-in page, and shared by its bundles. Their own URLs can be those of blobs. */
  var classroomAssets: AssetSource | undefined;
}

/** Returns the file's name with its version. */
export function getAssetPath(name: AssetName): string {
  return `${name}?v=${ASSET_VERSIONS[name]}`;
}

export function getGatewayUrl(path: string): URL {
  return new URL(path, globalThis.classroomAssets?.baseUrl ?? import.meta.url);
}

/** The directory of the library's files, if that can be another than this script's. The built-in page does not use it. */
let libraryBaseUrl: Promise<URL> | undefined;

export function setLibraryBaseUrl(url: Promise<URL> | undefined): void {
  libraryBaseUrl = url;
}

/** Like `getGatewayUrl`, but follows the library to a fallback gateway. */
export async function resolveGatewayUrl(path: string): Promise<URL> {
  return libraryBaseUrl ? new URL(path, await libraryBaseUrl) : getGatewayUrl(path);
}

async function loadFromCdn(source: AssetSource, path: string): Promise<string> {
  const blob = source.cdnUrl && (await fetchFromCdn(source.cdnUrl, path));
  if (blob) return URL.createObjectURL(blob);
  source.cdnUrl = undefined;
  return getGatewayUrl(path).href;
}

/** Resolves with the URL of a verified copy from the CDN, or else with the gateway's URL. */
export function loadAssetPath(path: string): Promise<string> {
  const source = globalThis.classroomAssets;
  if (source === undefined) return resolveGatewayUrl(path).then(({ href }) => href);
  source.loadedUrls[path] ??= loadFromCdn(source, path);
  return source.loadedUrls[path];
}

export function loadAssetUrl(name: AssetName): Promise<string> {
  return loadAssetPath(getAssetPath(name));
}

/** A worker's script must have the document's origin, so a blob imports one from another. */
export async function startWorker(name: AssetName): Promise<Worker> {
  const url = await loadAssetUrl(name);
  if (new URL(url).origin === globalThis.origin) return new Worker(url, { type: "module" });
  const script = new Blob([`import ${JSON.stringify(url)};`], { type: "text/javascript" });
  return new Worker(URL.createObjectURL(script), { type: "module" });
}

/** Puts files in the browser's cache, so that their use needs nothing from a gateway that has died meanwhile. */
export function prefetchAssets(...names: AssetName[]): void {
  for (const name of names) {
    loadAssetUrl(name)
      .then(async (url) => url.startsWith("blob:") || (await fetch(url)).blob())
      .catch(() => {});
  }
}
