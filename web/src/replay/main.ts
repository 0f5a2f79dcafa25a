/** The entry point of replay.js, which the page loads when a person opens a recording or rewinds. */

import { fetchCourse } from "../lib/courses";
import { JoinError } from "../lib/join";
import { getLinkFragment, type Link } from "../page/link";
import type { showMessage } from "../page/lobby/lobby";
import { showViewerCode } from "../page/room/viewer-code";
import { createButton, createElement, createIconButton, showScreen } from "../page/ui/dom";
import { Notices } from "../page/ui/notices";
import { formatTime, getString } from "../page/ui/strings";
import { canPlayAudio } from "./audio";
import { Controls } from "./controls";
import { createDownloadButton } from "./download";
import { createDownloadList, listDownloads } from "./download-list";
import { Player } from "./player";
import { Progress } from "./progress";
import { isRefusal, RecordingSource } from "./source";
import { describeReplayError, getReplayString, ReplayError } from "./strings";

export { removeRevokedDownloads } from "./download-check";
export { appendDownloads, listDownloads } from "./download-list";
export { reportStoredProgress } from "./progress";
export { Rewind } from "./rewind";
export { describeReplayError };

/** Rejects if the recording cannot be played. */
export async function openRecording(link: Link): Promise<RecordingSource> {
  if (!canPlayAudio()) throw new ReplayError(getReplayString("error.unsupported"));
  const source = await RecordingSource.openRecording(link);
  if (source.timeline.durationSeconds === 0) throw new ReplayError(getReplayString("error.empty"));
  return source;
}

function showPlayer(source: RecordingSource, notice: string | undefined): void {
  const player = new Player(source);
  const [controls, notices] = [new Controls(player, matchMedia("(min-height: 30rem)").matches), new Notices()];
  const showError = (text: string) => (text ? notices.showMessage("download", text) : notices.hide("download"));
  controls.options.append(createDownloadButton(player, showError));
  if (notice !== undefined) notices.showMessage("opening", notice);
  const { start } = source.timeline.manifest;
  const date = createElement("span", { id: "replay-date", class: "fact" }, start ? formatTime(new Date(start)) : "");
  document.title = source.timeline.manifest.title;
  const title = createElement("h1", { tabindex: "-1" }, createElement("bdi", {}, document.title));
  const leaveButton = createIconButton("leave", getString("leave"), () =>
    location.assign(getLinkFragment({ lessons: "all" })),
  );
  const hint = createElement("p", { class: "replay-hint" }, getReplayString("strokeHint"));
  const content = createElement("div", { class: "content" }, player.scene.boardArea.element);
  const screen = createElement(
    "div",
    { id: "replay", class: "room student" },
    createElement("header", { class: "bar" }, title, createElement("div", { class: "facts" }, date), leaveButton),
    createElement("main", { tabindex: "0" }, content, createElement("div", { class: "side" }, player.scene.side, hint)),
    createElement("footer", {}, notices.element, controls.element),
  );
  showScreen(screen);
  showViewerCode(screen, () => source.timeline.manifest.viewer_code);
  title.focus();
  // A reload then returns to this recording, and Back to the screen that has opened it.
  const { name, id } = source.timeline.manifest;
  if (!new URLSearchParams(location.hash.slice(1)).has("recording"))
    history.pushState(null, "", getLinkFragment({ class: name, recording: id }));
  player.seekTo(new Progress(player).getStoredPosition());
  player.setPaused(false);
  // The browser's own handler would move the element to a position that has no frames.
  navigator.mediaSession?.setActionHandler("seekto", ({ seekTime = 0 }) => player.seekTo(seekTime));
  for (const [action, seconds] of [
    ["seekbackward", -10],
    ["seekforward", 10],
  ] as const)
    navigator.mediaSession?.setActionHandler(action, () => player.seekTo(player.position + seconds));
  setInterval(() => {
    const duration = player.timeline.durationSeconds;
    navigator.mediaSession?.setPositionState({ duration, position: Math.min(player.position, duration) });
  }, 1000);
}

/** Resolves with the name of the class `link.classId` in `link.course`. A download has it without a gateway. */
async function findClassName(link: Link): Promise<string> {
  const stored = (await listDownloads(link)).find(({ id }) => id === link.classId);
  if (stored !== undefined) return stored.name;
  const { current, upcoming, earlier, isIncomplete } = await fetchCourse(link);
  const lesson = [current, ...upcoming, ...earlier].find((listed) => listed?.classId === link.classId);
  if (lesson !== undefined) return lesson.className;
  const message = `course "${link.course}" lists no class with ID ${link.classId}`;
  throw new JoinError(isIncomplete ? "unavailable" : "not_found", message);
}

/** Replaces the page with the player, or with the reason why there is none. Resolves with whether it plays. */
export async function showReplay(
  link: Link,
  showFailure: (...message: Parameters<typeof showMessage>) => void,
  notice?: string,
): Promise<boolean> {
  try {
    // A token names no lesson, so the person selects among several downloads.
    const manifests = link.classId === undefined ? await listDownloads(link) : [];
    if (manifests.length > 1) {
      const title = link.className || link.course;
      showFailure(title, getReplayString("download.select"), createDownloadList(manifests));
      return false;
    }
    const selected = { ...link, classId: manifests[0]?.id ?? link.classId };
    if (link.className === "" && link.course !== "") selected.className = await findClassName(selected);
    showPlayer(await openRecording(selected), notice);
    return true;
  } catch (error) {
    const retryButton = createButton("primary", getReplayString("retry"), () => void showReplay(link, showFailure));
    const isDeleted = isRefusal(error) && error.code === "not_found";
    showFailure(getReplayString("unavailable"), describeReplayError(error), ...(isDeleted ? [] : [retryButton]));
    return false;
  }
}
