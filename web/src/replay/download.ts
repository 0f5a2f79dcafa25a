/** The button that downloads a recording's audio, board and shared screen. */

import { createButton, setButtonText } from "../page/dom";
import { storePage } from "../page/offline";
import { DOWNLOADED_STATE_INTERVAL, type Player } from "./player";
import type { RecordingSource } from "./source";
import { describeReplayError, getReplayString } from "./strings";
import { getFileName, type Timeline } from "./timeline";

/** Hides the round trips, and leaves the player two of a browser's six connections. */
const REQUEST_COUNT = 4;

function listFiles({ manifest, segments }: Timeline): string[] {
  const names = ["strokes", ...(manifest.has_captions ? ["captions"] : []), ...manifest.slides];
  for (const [index, segment] of segments.entries()) {
    names.push(getFileName(segment, "main"));
    if (segment.hasScreen) names.push(getFileName(segment, "video0"));
    if (index % DOWNLOADED_STATE_INTERVAL === 0 || segment.logEpoch !== segments[index - 1]?.logEpoch)
      names.push(getFileName(segment, "state"));
  }
  return names;
}

/** Stores the files that the download lacks. It waits while the network is down. */
async function downloadFiles(source: RecordingSource, signal: AbortSignal, showShare: (share: number) => void) {
  const { timeline, download } = source;
  const names = listFiles(timeline);
  const fileCount = names.length;
  // Otherwise the browser may evict the files.
  void navigator.storage?.persist?.();
  // Without a service worker, the download plays only while the page can be loaded.
  storePage().catch(console.warn);
  await download.writeManifest(timeline.manifest);
  const storeFiles = async () => {
    for (let name = names.shift(); name !== undefined && !signal.aborted; name = names.shift()) {
      showShare(1 - (names.length + 1) / fileCount);
      if (!(await download.readFile(name))) await download.writeFile(name, await source.readFile(name, signal));
    }
  };
  await Promise.all(Array.from({ length: REQUEST_COUNT }, storeFiles));
  if (!signal.aborted) download.markComplete();
}

/** `showError` gets "" when a download starts. */
export function createDownloadButton(player: Player, showError: (text: string) => void): HTMLElement {
  const { source } = player;
  let controller: AbortController | undefined;

  async function showState(): Promise<void> {
    const size = Math.ceil(source.timeline.manifest.download_size / 1e6);
    const state = source.download.isComplete() ? "remove" : (await source.download.hasStarted()) ? "resume" : "start";
    if (controller === undefined) setButtonText(button, getReplayString(`download.${state}`, { size }));
  }

  function stopDownload(): Promise<void> {
    controller?.abort();
    controller = undefined;
    return showState();
  }

  async function handleClick(): Promise<void> {
    if (controller !== undefined) return stopDownload();
    if (source.download.isComplete()) return source.download.removeFiles().then(showState);
    controller = new AbortController();
    const { signal } = controller;
    showError("");
    await downloadFiles(source, signal, (share) =>
      setButtonText(button, getReplayString("download.pause", { percent: Math.floor(100 * share) })),
    ).catch((error) => signal.aborted || showError(describeReplayError(error)));
    if (!signal.aborted) await stopDownload();
  }

  const button = createButton("secondary", "", () => void handleClick(), "download");
  button.id = "download";
  button.hidden = true;
  player.observers.push(() => {
    if (!button.hidden || !source.download.isAvailable || !source.timeline.manifest.is_final) return;
    button.hidden = false;
    void showState();
  });
  return button;
}
