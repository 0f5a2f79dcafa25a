/** Inlined in index.html. It requests the translation and the module two round trips before page.js could. build/main.ts adds the versions. */

import type { ModuleRequest } from "../lib/module-download";

declare global {
  var moduleController: AbortController | undefined;
  var translationRequest: Promise<{ language: string; strings: Record<string, string> } | undefined> | undefined;
  var moduleRequest: ModuleRequest | undefined;
}

const translationUrls = document.documentElement.dataset.translations?.split(" ") ?? [];
const findTranslationUrl = (tag: string) => translationUrls.find((url) => url.startsWith(`locales/${tag}.`));
const language =
  [new URLSearchParams(location.hash.slice(1)).get("lang") ?? "", ...navigator.languages]
    .flatMap((tag) => [tag, tag.replace(/-.*/, "")])
    .map((tag) => tag.toLowerCase())
    .find((tag) => tag === "en" || findTranslationUrl(tag)) ?? "en";
const translationUrl = findTranslationUrl(language);
if (translationUrl !== undefined) {
  globalThis.translationRequest = fetch(translationUrl)
    .then(async (response) => ({ language, strings: await response.json() }))
    .catch(() => undefined);
}

// A browser without VideoDecoder watches through WHEP, and needs no module.
if ("VideoDecoder" in globalThis && location.hash !== "") {
  // These go first, because the module overflows a slow link's queue, and a later request waits for retransmissions.
  for (const url of ["worker.js", "worklet.js"])
    fetch(url)
      .then((response) => response.blob())
      .catch(() => {});
  const { assetBase = "" } = document.documentElement.dataset;
  const moduleUrl = new URL("classroom.wasm", assetBase || location.href);
  globalThis.moduleController = new AbortController();
  globalThis.moduleRequest = {
    response: fetch(moduleUrl, { priority: "low", signal: globalThis.moduleController.signal }),
    startMs: performance.now(),
    isFromCdn: assetBase !== "",
    signal: globalThis.moduleController.signal,
  };
  globalThis.moduleRequest.response.catch(() => {});
}
