/** The fallback for a browser that cannot run the client: stock WebRTC playback with the whiteboard. */

import { fetchClassInfo, JoinError, type SessionEvent, type Watch, watchClass } from "../lib";
import { createElement } from "./dom";
import { type ExitReason, showEnd } from "./end-screen";
import { describeError } from "./errors";
import { hasErrorCode, readClassInfo } from "./link";
import type { Lobby } from "./lobby";
import { showPrompts } from "./prompts";
import { manageReception } from "./reception";
import { Room } from "./room";
import { getString } from "./strings";

/** The mean delay before another attempt. It is jittered, because a gateway's viewers lose it together. */
const RETRY_DELAY_MS = 2000;

export async function startWatching(lobby: Lobby): Promise<void> {
  const { link } = lobby;
  try {
    lobby.info ??= await fetchClassInfo(link);
  } catch (error) {
    if (!hasErrorCode(error, "not_found")) throw error;
    await lobby.waitForClass();
  }
  let watch: Watch | undefined;
  let layerCount = 0;
  /** Identifies the newest connection attempt. */
  let generation = 0;
  const room = new Room({ link, info: lobby.info, leave: () => stop("left") });
  room.notices.showMessage("watchOnly", getString("notice.watchOnly"));
  const handlePromptEvent = showPrompts(room);
  const players: HTMLAudioElement[] = [];

  function stop(reason: ExitReason): void {
    generation++;
    watch?.close();
    showEnd(link, reason);
  }

  function startPlayers(): void {
    room.notices.hide("audio");
    Promise.all(players.map((player) => player.play())).catch((error: Error) => {
      if (error.name !== "NotAllowedError") return;
      room.notices.show("audio", getString("notice.audioPaused"), {
        label: getString("notice.resumeAudio"),
        handleClick: startPlayers,
      });
    });
  }

  /** One track carries the camera or the screen. */
  function showVideo(): void {
    room.teacherTile.showStream(room.isScreenShared ? undefined : watch?.teacherStream);
    room.boardArea.screenTile.showStream(room.isScreenShared ? watch?.teacherStream : undefined);
  }

  function handleEvent(event: SessionEvent): void {
    const wasScreenShared = room.isScreenShared;
    room.handleEvent(event);
    handlePromptEvent(event);
    if (room.isScreenShared !== wasScreenShared) showVideo();
  }

  /** Ends the page if `error` is final, and otherwise resolves with true. */
  async function reportFailure(error: unknown): Promise<boolean> {
    if (hasErrorCode(error, "banned")) stop("banned");
    else if (hasErrorCode(error, "removed")) stop("removed");
    else if (hasErrorCode(error, "not_found") && (await readClassInfo(link))?.state === "ended") stop("classEnded");
    else room.notices.show("failure", describeError(error));
    return !(error instanceof JoinError) || ["unavailable", "rate_limited"].includes(error.code);
  }

  async function connect(): Promise<void> {
    const attempt = ++generation;
    const retry = () => {
      handleEvent({ ...room.state.lifecycle, type: "lifecycle", state: "unreachable" });
      setTimeout(() => attempt === generation && connect(), RETRY_DELAY_MS * (0.5 + Math.random()));
    };
    watch?.close();
    // The gateway's events can arrive although its media cannot.
    let heldLifecycle: SessionEvent | undefined;
    let isConnected = false;
    try {
      const opened = await watchClass({
        ...link,
        layer: layerCount === 0 ? undefined : layerCount - 1,
        handleEvent(event) {
          if (event.type === "connected") {
            isConnected = true;
            room.notices.hide("failure");
            if (heldLifecycle) handleEvent(heldLifecycle);
            heldLifecycle = undefined;
          } else if (event.type === "disconnected") retry();
          else if (event.type === "ended") stop(event.reason);
          else if (event.type === "lifecycle" && !isConnected) heldLifecycle = event;
          else handleEvent(event);
        },
      });
      if (attempt !== generation) return opened.close();
      watch = opened;
    } catch (error) {
      if (attempt === generation && (await reportFailure(error))) retry();
      return;
    }
    showVideo();
    for (const [index, stream] of [watch.teacherStream, ...watch.speakerStreams].entries()) {
      players[index] ??= room.element.appendChild(createElement("audio"));
      players[index].srcObject = new MediaStream(stream.getAudioTracks());
    }
    startPlayers();
  }

  // A change of layer needs a new session, which interrupts the sound, so only the data saver causes one.
  const dataSaverButton = manageReception(room, (preference) => {
    if (document.hidden || (generation > 0 && (preference.layerCount === 0) === (layerCount === 0))) return;
    layerCount = preference.layerCount;
    void connect();
  });
  room.controls.append(createElement("div", { class: "buttons" }, dataSaverButton));
  addEventListener("pagehide", () => stop("left"));
}
