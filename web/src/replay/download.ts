/** The button that downloads a recording's audio, board and shared screen. */

import { getAssetPath } from "../lib/assets";
import { storePage } from "../page/offline";
import { confirmAction } from "../page/ui/dialog";
import { createButton, setButtonText } from "../page/ui/dom";
import { DOWNLOADED_STATE_INTERVAL, type Player } from "./player";
import { isRefusal, type RecordingSource } from "./source";
import { describeReplayError, getReplayString, ReplayError } from "./strings";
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

type ShowShare = (share: number) => void;

function isCurrentTimeline(source: RecordingSource, { manifest }: Timeline): boolean {
  return JSON.stringify(manifest) === JSON.stringify(source.timeline.manifest);
}

/** Stores the missing files of `timeline`. Rejects if the download is removed, or the source gets another manifest. */
async function storeFiles(source: RecordingSource, timeline: Timeline, signal: AbortSignal, showShare: ShowShare) {
  const { download } = source;
  const names = listFiles(timeline);
  const queue = [...names];
  const writeFile = await download.startDownload(timeline.manifest);
  const interruption = new ReplayError(getReplayString("download.interrupted"));
  const storeQueuedFiles = async () => {
    for (let name = queue.shift(); name !== undefined && !signal.aborted; name = queue.shift()) {
      showShare(1 - (queue.length + 1) / names.length);
      if (await download.readFile(name)) continue;
      const file = await source.readFile(name, signal);
      if (!isCurrentTimeline(source, timeline) || !(await download.hasStarted())) throw interruption;
      await writeFile(name, file);
    }
  };
  await Promise.all(Array.from({ length: REQUEST_COUNT }, storeQueuedFiles)).finally(() => queue.splice(0));
  if (!signal.aborted && !(await download.markComplete(names))) throw interruption;
}

/** Stores the files that the download lacks. It waits while the network is down, and follows a changed manifest. */
export async function downloadFiles(source: RecordingSource, signal: AbortSignal, showShare: ShowShare): Promise<void> {
  // Otherwise the browser may evict the files.
  void navigator.storage?.persist?.();
  // Without a service worker, the download plays only while the page can be loaded. Its quizzes can have formulas.
  storePage(getAssetPath("tex.js"), getAssetPath("tex.css")).catch(console.warn);
  showShare(0);
  // The player's manifest can precede an erasure. The new revision also changes the files' URLs, which bypasses HTTP caches.
  await source.refreshManifest().catch((error) => {
    if (isRefusal(error)) throw error;
  });
  while (!signal.aborted && source.timeline.manifest.is_final) {
    const { timeline } = source;
    if (timeline.manifest.refuses_download) throw new ReplayError(getReplayString("download.refused"));
    try {
      return await storeFiles(source, timeline, signal, showShare);
    } catch (error) {
      if (!isRefusal(error) && !(error instanceof ReplayError)) throw error;
      // Only the manifest tells a removed file from a deleted recording.
      if (isCurrentTimeline(source, timeline)) await source.refreshManifest();
      if (isCurrentTimeline(source, timeline)) throw error;
    }
  }
  // A recording with a gap is not final while a recorder is down.
  if (!signal.aborted) throw new ReplayError(getReplayString("download.notFinal"));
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

  /** Without a network, or after the link has expired, the lesson cannot be downloaded again. */
  async function removeDownload(): Promise<void> {
    const [title, hint] = [getReplayString("download.removeTitle"), getReplayString("download.removeHint")];
    if (await confirmAction(title, hint, getReplayString("download.confirmRemoval")))
      await source.download.removeFiles();
    await showState();
  }

  async function handleClick(): Promise<void> {
    if (controller !== undefined) return stopDownload();
    if (source.download.isComplete()) return removeDownload();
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
  // A new manifest or another tab can remove the download.
  let shownTimeline: Timeline | undefined;
  player.observers.push(() => {
    if (shownTimeline === source.timeline || !source.download.isAvailable) return;
    shownTimeline = source.timeline;
    button.hidden = !shownTimeline.manifest.is_final || shownTimeline.manifest.refuses_download === true;
    void showState();
  });
  addEventListener("storage", () => void showState());
  return button;
}
