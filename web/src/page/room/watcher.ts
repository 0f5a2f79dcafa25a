/** The fallback for a browser that cannot run the client: stock WebRTC playback with the whiteboard. */

import { fetchClassInfo, JoinError, type SessionEvent, type Watch, watchClass } from "../../lib";
import { type Gateways, listGatewayUrls } from "../../lib/gateways";
import { isReceiving } from "../../lib/quality-reporter";
import { reportWatchQuality } from "../../lib/watch-quality";
import { hasErrorCode, readClassInfo } from "../link";
import { type ExitReason, showEnd } from "../lobby/end-screen";
import { watchWaitingRoom } from "../lobby/lesson-watch";
import { type Lobby, showMessage } from "../lobby/lobby";
import { offerOutputMute } from "../media/phone";
import { manageReception } from "../media/reception";
import { createElement, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString } from "../ui/strings";
import { showPrompts } from "./prompts";
import { Room } from "./room";
import { showViewerCode } from "./viewer-code";

/** The mean delay before another attempt. It is jittered, because a gateway's viewers lose it together. */
const RETRY_DELAY_MS = 2000;
/** The mean time before the page leaves a gateway that does not reach the class. It doubles, because no gateway may reach it. */
const MIN_FAILOVER_DELAY_MS = 8000;
const MAX_FAILOVER_DELAY_MS = 64_000;

export async function startWatching(lobby: Lobby): Promise<void> {
  const { link } = lobby;
  try {
    lobby.info ??= await fetchClassInfo(link);
  } catch (error) {
    if (!hasErrorCode(error, "not_found")) throw error;
    await lobby.waitForClass();
  }
  /** The session that plays, if any. */
  let watch: Watch | undefined;
  let layerCount: number | undefined;
  /** Whether the session has delivered the shown page, which its video must not precede. */
  let hasPage = false;
  /** Whether that session's packets have stopped. It stays until another is accepted, because its path can return. */
  let isStalled = false;
  let isConnecting = false;
  let isStopped = false;
  let retryTimer: ReturnType<typeof setTimeout> | undefined;
  let failoverTimer: ReturnType<typeof setTimeout> | undefined;
  let failoverDelayMs = MIN_FAILOVER_DELAY_MS;
  /** Selects the notes of the class that is being watched. */
  const classLink = { ...link, classId: lobby.info?.id };
  const room = new Room({
    link: classLink,
    info: lobby.info,
    isRecorded: lobby.info?.isRecorded ?? false,
    leave: () => stop("left"),
  });
  let viewerCode = lobby.info?.viewerCode;
  showViewerCode(room.element, () => viewerCode);
  room.notices.showMessage("watchOnly", getString("notice.watchOnly"));
  const handlePromptEvent = showPrompts(room);
  const players: HTMLAudioElement[] = [];
  offerOutputMute(room, startPlayers);

  watchWaitingRoom(room);
  const stopQualityReports = reportWatchQuality(
    { gateways: link, getTokens: () => link, className: link.className, getClassId: () => classLink.classId ?? 0 },
    () => ({ watch, isReceiving: isReceiving(room.state.lifecycle.state), layer: Math.max((layerCount ?? 1) - 1, 0) }),
  );

  function stop(reason: ExitReason): void {
    isStopped = true;
    stopQualityReports(reason === "classEnded");
    watch?.close();
    showEnd(
      { ...classLink, isRecorded: lobby.info?.isRecorded, isCanceled: room.state.isBeforeScheduledClass() },
      reason,
    );
  }

  function startPlayers(): void {
    room.notices.hide("audio");
    for (const player of players) player.muted = room.isOutputMuted;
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
    const stream = hasPage ? watch?.teacherStream : undefined;
    room.teacherTile.showStream(room.isScreenShared ? undefined : stream);
    room.boardArea.screenTile.showStream(room.isScreenShared ? stream : undefined);
  }

  function handleEvent(event: SessionEvent): void {
    const wasScreenShared = room.isScreenShared;
    const hadPage = hasPage;
    if (event.type === "board") hasPage = !event.isLoading;
    if (event.type === "lifecycle" && event.state === "unreachable") scheduleFailover();
    else if (event.type === "lifecycle") {
      clearTimeout(failoverTimer);
      [failoverTimer, failoverDelayMs] = [undefined, MIN_FAILOVER_DELAY_MS];
    }
    room.handleEvent(event);
    handlePromptEvent(event);
    if (room.isScreenShared !== wasScreenShared || hasPage !== hadPage) showVideo();
  }

  /** Ends the page if the class or the student's part in it has ended. Resolves with whether another attempt can succeed. */
  async function reportFailure(error: unknown): Promise<boolean> {
    const info = hasErrorCode(error, "not_found") ? await readClassInfo(link) : undefined;
    if (isStopped) return false;
    if (hasErrorCode(error, "banned")) stop("banned");
    else if (hasErrorCode(error, "removed")) stop("removed");
    else if (info?.state === "ended") stop("classEnded");
    else if (hasErrorCode(error, "whep_refused") || (watch === undefined && hasErrorCode(error, "invalid_token"))) {
      isStopped = true;
      watch?.close();
      stopQualityReports(false);
      showMessage(getString("ended.error"), describeError(error));
    } else room.notices.show("failure", describeError(error));
    return (
      info !== undefined ||
      !(error instanceof JoinError) ||
      ["unavailable", "internal", "rate_limited"].includes(error.code)
    );
  }

  function scheduleRetry(): void {
    clearTimeout(retryTimer);
    retryTimer = setTimeout(updateSession, RETRY_DELAY_MS * (0.5 + Math.random()));
  }

  function scheduleFailover(): void {
    if (!isStopped) failoverTimer ??= setTimeout(tryOtherGateways, failoverDelayMs * (0.5 + Math.random()));
  }

  /** Asks the gateways that follow the session's. The session stays unless one of them accepts. */
  async function tryOtherGateways(): Promise<void> {
    failoverTimer = undefined;
    const urls = listGatewayUrls(link);
    const index = urls.indexOf(watch?.gatewayUrl ?? link.gatewayUrl);
    const [gatewayUrl, ...fallbackGatewayUrls] = [...urls.slice(index + 1), ...urls.slice(0, index)];
    if (watch !== undefined && gatewayUrl !== undefined && !isConnecting && !isStopped) {
      failoverDelayMs = Math.min(2 * failoverDelayMs, MAX_FAILOVER_DELAY_MS);
      isConnecting = true;
      await connect({ gatewayUrl, fallbackGatewayUrls }).catch(() => {});
      isConnecting = false;
      void updateSession();
    }
    if (room.state.lifecycle.state === "unreachable") scheduleFailover();
  }

  function showUnreachable(): void {
    handleEvent({ ...room.state.lifecycle, type: "lifecycle", state: "unreachable" });
  }

  /** A new session can belong to a later class with the name. */
  async function updateTitle(): Promise<void> {
    const info = await readClassInfo(link);
    if (info === undefined || isStopped) return;
    [classLink.classId, viewerCode] = [info.id, info.viewerCode];
    document.title = info.title;
    setText(room.element.querySelector("h1 bdi") as HTMLElement, info.title);
  }

  /** Opens a session. The previous one plays until a gateway has accepted the offer, because the token may have expired. */
  async function connect(gateways?: Gateways): Promise<void> {
    let isAccepted = false;
    const closePrevious = () => {
      if (isAccepted) return;
      isAccepted = true;
      watch?.close();
      watch = undefined;
      hasPage = isStalled = false;
      room.notices.hide("video");
      // A later class with the name, or a restored one, uses the same IDs for other slides.
      room.boardArea.discardSlides();
    };
    // The gateway's events can arrive although its media cannot.
    let heldLifecycle: SessionEvent | undefined;
    let isConnected = false;
    let isLost = false;
    const opened = await watchClass({
      ...link,
      ...gateways,
      layer: layerCount ? layerCount - 1 : undefined,
      handleEvent(event) {
        closePrevious();
        if (event.type === "connected") {
          [isConnected, isStalled] = [true, false];
          room.notices.hide("failure");
          void updateTitle();
          if (heldLifecycle) handleEvent(heldLifecycle);
          heldLifecycle = undefined;
        } else if (event.type === "stalled") {
          [isConnected, isStalled] = [false, true];
          heldLifecycle = { ...room.state.lifecycle, type: "lifecycle" };
          showUnreachable();
          scheduleRetry();
        } else if (
          event.type === "disconnected" ||
          (event.type === "ended" && event.reason === "replaced" && isConnecting)
        ) {
          isLost = true;
          watch = undefined;
          if (event.type === "disconnected") showUnreachable();
          scheduleRetry();
        } else if (event.type === "ended") stop(event.reason);
        else if (event.type === "lifecycle" && !isConnected) heldLifecycle = event;
        else handleEvent(event);
      },
    });
    closePrevious();
    if (isStopped || isLost) return opened.close();
    watch = opened;
    showVideo();
    for (const [index, stream] of [watch.teacherStream, ...watch.speakerStreams].entries()) {
      players[index] ??= room.element.appendChild(createElement("audio"));
      players[index].srcObject = new MediaStream(stream.getAudioTracks());
    }
    startPlayers();
  }

  /** A change of layer needs a new session, which interrupts the sound, so only a change between video and none causes one. */
  function needsSession(): boolean {
    return (
      watch === undefined || isStalled || (watch.teacherStream.getVideoTracks().length === 0) !== (layerCount === 0)
    );
  }

  /** Makes one offer at a time, because a gateway keeps the session that it answers last. */
  async function updateSession(): Promise<void> {
    if (isConnecting) return;
    isConnecting = true;
    try {
      while (!isStopped && needsSession()) await connect();
    } catch (error) {
      if (watch === undefined) showUnreachable();
      if (await reportFailure(error)) scheduleRetry();
    } finally {
      isConnecting = false;
    }
  }

  const dataSaverButton = manageReception(room, (preference) => {
    // A hidden tab keeps the video that it has.
    if (document.hidden && layerCount !== undefined) return;
    layerCount = preference.layerCount;
    if (needsSession()) void updateSession();
    else room.notices.hide("failure");
  });
  room.controls.append(createElement("div", { class: "buttons" }, dataSaverButton));
  addEventListener("pagehide", () => stop("left"));
}
