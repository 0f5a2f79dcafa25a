/** What a phone's own applications do during a class: keep the screen on, play in the background, and use the whole screen. */

import type { Session } from "../../lib";
import { offerCommands, reportState } from "../parent-channel";
import type { Room } from "../room/room";
import { createElement, createIconButton, setPressed } from "../ui/dom";
import { getString } from "../ui/strings";

/** Chromium gives no media notification to an element that is shorter than 5 s. */
const SILENCE_SECONDS = 10;
const SILENCE_SAMPLE_RATE = 8000;

/** Holds a screen wake lock until `signal` aborts. A browser releases it whenever the tab is hidden. */
export function keepScreenOn(signal: AbortSignal): void {
  let lock: WakeLockSentinel | undefined;
  const requestLock = async () => {
    if (document.hidden) return;
    // A battery saver or an embedding page's policy can refuse it.
    lock = await navigator.wakeLock?.request("screen").catch(() => undefined);
    if (signal.aborted) await lock?.release();
  };
  document.addEventListener("visibilitychange", requestLock, { signal });
  signal.addEventListener("abort", () => lock?.release());
  void requestLock();
}

/** Returns a WAV file of 16-bit mono silence. */
function createSilence(): Blob {
  const size = 2 * SILENCE_SAMPLE_RATE * SILENCE_SECONDS;
  const format = [
    Uint16Array.of(1, 1),
    Uint32Array.of(SILENCE_SAMPLE_RATE, 2 * SILENCE_SAMPLE_RATE),
    Uint16Array.of(2, 16),
  ];
  const chunks = ["fmt ", Uint32Array.of(16), ...format, "data", Uint32Array.of(size), new ArrayBuffer(size)];
  return new Blob(["RIFF", Uint32Array.of(36 + size), "WAVE", ...chunks], { type: "audio/wav" });
}

/**
 * Offers the commands "mute" and "unmute", and returns the function that runs them. `applyMute` gets each new value of
 * `room.isOutputMuted`.
 */
export function offerOutputMute(room: Room, applyMute: (isMuted: boolean) => void): (isMuted: boolean) => void {
  const setMuted = (isMuted: boolean) => {
    room.isOutputMuted = isMuted;
    reportState({ isMuted });
    const action = { label: getString("notice.resumeAudio"), handleClick: () => setMuted(false) };
    if (isMuted) room.notices.show("paused", getString("notice.outputPaused"), action);
    else room.notices.hide("paused");
    applyMute(isMuted);
  };
  offerCommands({ mute: () => setMuted(true), unmute: () => setMuted(false) });
  reportState({ isMuted: false });
  return setMuted;
}

/**
 * Shows the class in the phone's media notification until the room closes, and restarts the sound after a call.
 *
 * A phone gives that notification, audio focus and background time only to a media element. The class's sound stays in its
 * AudioContext, whose latency is known, and the element plays silence beside it.
 */
export function startMediaSession(session: Session, room: Room): void {
  const { mediaSession } = navigator;
  const { signal } = room;
  const element = createElement("audio", { loop: "", src: URL.createObjectURL(createSilence()) });
  const restartOutput = () => {
    if (room.isOutputMuted) return;
    // The room offers a button if the browser refuses these without a tap.
    session.resumeAudio().catch(() => {});
    element.play().catch(() => {});
  };
  const setPaused = offerOutputMute(room, (isPaused) => {
    session.setOutputMuted(isPaused);
    if (mediaSession) mediaSession.playbackState = isPaused ? "paused" : "playing";
    if (isPaused) element.pause();
    else restartOutput();
  });
  // The system pauses the element during a call, and plays it again afterwards.
  element.addEventListener("play", restartOutput, { signal });
  document.addEventListener("visibilitychange", () => document.hidden || restartOutput(), { signal });
  addEventListener("focus", restartOutput, { signal });
  room.element.append(element);
  restartOutput();
  signal.addEventListener("abort", () => {
    URL.revokeObjectURL(element.src);
    element.removeAttribute("src");
    element.load();
  });
  // Android's WebView has no Media Session API.
  if (mediaSession === undefined) return;
  mediaSession.metadata = new MediaMetadata({ title: document.title, artist: getString("title") });
  try {
    mediaSession.setPositionState({ duration: Infinity });
  } catch {
    // An older browser knows no live streams, and shows the position of the silence.
  }
  mediaSession.setActionHandler("play", () => setPaused(false));
  mediaSession.setActionHandler("pause", () => setPaused(true));
  signal.addEventListener("abort", () => {
    mediaSession.metadata = null;
    mediaSession.playbackState = "none";
    for (const action of ["play", "pause"] as const) mediaSession.setActionHandler(action, null);
  });
}

/** Returns a button that gives the board the whole screen. An iPhone has no Fullscreen API, and gives it the whole window. */
export function createFullScreenButton({ element, signal }: Room): HTMLElement {
  const setBoardOnly = (isBoardOnly: boolean) => {
    element.classList.toggle("is-board-only", isBoardOnly);
    setPressed(button, isBoardOnly);
    if (!isBoardOnly && document.fullscreenElement) document.exitFullscreen().catch(() => {});
  };
  const toggleFullScreen = async () => {
    const isEntering = !element.classList.contains("is-board-only");
    setBoardOnly(isEntering);
    if (!isEntering) return;
    await document.documentElement.requestFullscreen({ navigationUI: "hide" });
    await (screen.orientation as ScreenOrientation & { lock(type: string): Promise<void> }).lock("landscape");
  };
  const button = createIconButton("expand", getString("board.fullScreen"), () => toggleFullScreen().catch(() => {}));
  button.id = "full-screen";
  setPressed(button, false);
  document.addEventListener("fullscreenchange", () => document.fullscreenElement ?? setBoardOnly(false), { signal });
  signal.addEventListener("abort", () => setBoardOnly(false));
  return button;
}
