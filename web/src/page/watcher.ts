/** The fallback for a browser that cannot run the client: stock WebRTC playback with the whiteboard. */

import { type EndReason, JoinError, type Watch, watchClass } from "../lib";
import { createElement } from "./dom";
import { type Claims, describeJoinError } from "./lobby";
import { showPrompts } from "./prompts";
import { manageReception } from "./reception";
import { Room } from "./room";
import { getString } from "./strings";

/** The mean delay before another attempt. It is jittered, because a gateway's viewers lose it together. */
const RETRY_DELAY_MS = 2000;

export async function startWatching(
  token: string,
  claims: Claims,
  isSavingData: boolean,
  showEnd: (reason: EndReason | "left") => void,
): Promise<void> {
  let watch: Watch | undefined;
  let layerCount = 0;
  /** Identifies the newest connection attempt. */
  let generation = 0;
  const room = new Room({ className: claims.className, role: "student", user: "", leave: () => stop("left") });
  room.showNotice("watchOnly", getString("notice.watchOnly"));
  const handlePromptEvent = showPrompts(room);
  const players: HTMLAudioElement[] = [];

  function stop(reason: EndReason | "left"): void {
    generation++;
    watch?.close();
    showEnd(reason);
  }

  function startPlayers(): void {
    room.hideNotice("audio");
    Promise.all(players.map((player) => player.play())).catch((error: Error) => {
      if (error.name !== "NotAllowedError") return;
      room.showNotice("audio", getString("notice.audioPaused"), {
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

  async function connect(): Promise<void> {
    const attempt = ++generation;
    const retry = () => setTimeout(() => attempt === generation && connect(), RETRY_DELAY_MS * (0.5 + Math.random()));
    watch?.close();
    room.showPhase("connecting");
    try {
      const opened = await watchClass({
        token,
        gatewayUrl: location.origin,
        layer: layerCount === 0 ? undefined : layerCount - 1,
        handleEvent(event) {
          if (event.type === "connected") room.showPhase("audience");
          else if (event.type === "disconnected") retry();
          else if (event.type === "ended") stop(event.reason);
          else for (const handle of [room.handleEvent.bind(room), handlePromptEvent]) handle(event);
          if (event.type === "screen") showVideo();
        },
      });
      if (attempt !== generation) return opened.close();
      watch = opened;
    } catch (error) {
      if (attempt !== generation) return;
      room.showNotice("unreachable", describeJoinError(error));
      if (!(error instanceof JoinError) || ["unavailable", "rate_limited"].includes(error.code)) retry();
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
  const dataSaverButton = manageReception(room, isSavingData, (preference) => {
    if (document.hidden || (generation > 0 && (preference.layerCount === 0) === (layerCount === 0))) return;
    layerCount = preference.layerCount;
    void connect();
  });
  room.controls.append(createElement("div", { class: "buttons" }, dataSaverButton));
  addEventListener("pagehide", () => stop("left"));
}
