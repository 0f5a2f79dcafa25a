/** Inlined in index.html, behind browser-check.ts. It loads the role's script, and starts everything that a join waits for before that script arrives. */

import { loadAssetPath, loadAssetUrl, prefetchAssets } from "../lib/assets";
import { type BackgroundStart, beginBackgroundStart } from "../lib/background-start";
import { type ClassInfo, fetchClassInfo } from "../lib/classes";
import { type ModuleSource, requestModule } from "../lib/module-download";
import { parseLink } from "./link";
import { loadStyleSheet } from "./ui/style-sheet";

declare global {
  var moduleController: AbortController | undefined;
  var translationRequest: Promise<{ language: string; strings: Record<string, string> } | undefined> | undefined;
  var moduleRequest: ModuleSource | undefined;
  var backgroundStart: BackgroundStart | undefined;
  var classInfoRequest: Promise<ClassInfo> | undefined;
  var styleSheetRequest: Promise<unknown>;
}

const { dataset, style } = document.documentElement;
const parameters = new URLSearchParams(location.hash.slice(1));
const token = parameters.get("token");
const link = token && !Number(parameters.get("recording")) ? parseLink(token) : undefined;
// A service worker has the assets, or takes them from the CDN itself.
const hasServiceWorker = detectServiceWorker();
globalThis.classroomAssets = {
  baseUrl: location.href,
  cdnUrl: hasServiceWorker ? undefined : dataset.assetBase,
  loadedUrls: {},
};
if (dataset.color) style.setProperty("--accent", dataset.color);

function detectServiceWorker(): boolean {
  try {
    return Boolean(navigator.serviceWorker?.controller);
  } catch {
    // The browser refuses this document storage.
    return false;
  }
}

function requestTranslation(): void {
  const paths = dataset.translations?.split(" ") ?? [];
  const findPath = (tag: string) => paths.find((path) => path.startsWith(`locales/${tag}.`));
  const language =
    [parameters.get("lang") ?? "", ...navigator.languages]
      .flatMap((tag) => [tag, tag.replace(/-.*/, "")])
      .map((tag) => tag.toLowerCase())
      .find((tag) => tag === "en" || findPath(tag)) ?? "en";
  const path = findPath(language);
  if (path === undefined) return;
  globalThis.translationRequest = loadAssetPath(path)
    .then(async (url) => ({ language, strings: await (await fetch(url)).json() }))
    .catch(() => undefined);
}

if (link !== undefined && (link.className !== "" || link.course === "")) {
  globalThis.classInfoRequest = fetchClassInfo(link);
  globalThis.classInfoRequest.catch(() => {});
}
void loadAssetUrl((link?.role ?? "student") === "student" ? "page.js" : "staff.js").then((src) =>
  document.head.append(Object.assign(document.createElement("script"), { type: "module", src, onerror: showFailure })),
);
globalThis.styleSheetRequest = loadAssetUrl("page.css").then(loadStyleSheet).catch(console.warn);
requestTranslation();

async function showFailure(): Promise<void> {
  const translation = await globalThis.translationRequest;
  document.body.textContent = translation?.strings["error.network"] || NETWORK_ERROR_TEXT;
}

/** The English text of "error.network", which build/main.ts defines. */
declare const NETWORK_ERROR_TEXT: string;

// A browser without VideoDecoder watches through WHEP, and needs no module.
if ("VideoDecoder" in globalThis && link !== undefined) {
  if (hasServiceWorker) globalThis.backgroundStart = beginBackgroundStart();
  else prefetchAssets("worker.js", "worklet.js");
  globalThis.moduleController = new AbortController();
  // It goes last, because it overflows a slow link's queue, and a later request waits for retransmissions.
  globalThis.moduleRequest = requestModule(globalThis.moduleController.signal, hasServiceWorker);
}
