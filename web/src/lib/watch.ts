/** Watching over WHEP with stock WebRTC, for browsers in which `joinClass` cannot run. */

import { SLOT_COUNT } from "../shared/generated";
import type { BoardChange } from "../shared/messages";
import type { ClassEvent, EndReason, SessionEvent } from "../shared/types";
import { BoardTracker } from "./board-tracker";
import { createEventChannel, readEvents } from "./event-channel";
import { type Gateways, listGatewayUrls, selectGateway } from "./gateways";
import { checkResponse, getApiUrl, isFinalError, JOIN_TIMEOUT_MS, JoinError } from "./join";
import { startTimeout } from "./timeout";
import { parseIceServers, TURN_DELAY_MS } from "./turn";
import { type SlideAnnouncement, SlideLoader } from "./watch-slides";

/** A gateway sends a report for each track every second, also while the class is silent. */
const STATS_INTERVAL_MS = 500;
const MAX_IDLE_POLL_COUNT = 7;

type VideoState = Extract<SessionEvent, { type: "videoState" }>;

type GatewayEvent =
  | VideoState
  | Exclude<ClassEvent, { type: "slide" }>
  | BoardChange
  | SlideAnnouncement
  | { type: "end"; reason: EndReason | "disconnected" };

export interface WatchOptions extends Gateways {
  token: string;
  /** Selects a class of the token's course. The default is the current lesson. */
  className?: string | undefined;
  /** The teacher's spatial layer, from 0 to 2. Without it there is no video. */
  layer: number | undefined;
  /**
   * Receives the stage and the whiteboard. "disconnected" or "ended" is the last event; after the first, watch again.
   * "stalled" says that nothing arrives, as after a change of the network. Watch again, unless "connected" follows first.
   */
  handleEvent(
    event:
      | ClassEvent
      | VideoState
      | { type: "connected" }
      | { type: "stalled" }
      | { type: "disconnected" }
      | { type: "ended"; reason: EndReason },
  ): void;
}

export interface Watch {
  /** The gateway that has the session. */
  gatewayUrl: string | URL;
  /** The teacher's audio and video. */
  teacherStream: MediaStream;
  /** One audio stream for each student slot. */
  speakerStreams: MediaStream[];
  /** As that of the session's RTCPeerConnection. */
  getStats(): Promise<RTCStatsReport>;
  close(): void;
}

/** Sends the offer to one gateway at a time, because each answer is a session. */
async function sendOffer(
  gateways: Gateways,
  path: string,
  request: RequestInit,
): Promise<{ response: Response; gatewayUrl: string | URL }> {
  const selectedUrl = await selectGateway(gateways, false);
  try {
    const response = await fetch(getApiUrl(selectedUrl, path), {
      ...request,
      signal: startTimeout(JOIN_TIMEOUT_MS).signal,
    });
    await checkResponse(response);
    return { response, gatewayUrl: selectedUrl };
  } catch (error) {
    const [gatewayUrl, ...fallbackGatewayUrls] = listGatewayUrls(gateways).filter((url) => url !== selectedUrl);
    // A gateway without a WebRTC address answers "not_found".
    if (gatewayUrl === undefined || (isFinalError(error) && error.code !== "not_found")) throw error;
    return sendOffer({ gatewayUrl, fallbackGatewayUrls }, path, request).catch((nextError) => {
      throw error instanceof JoinError && !(nextError instanceof JoinError) ? error : nextError;
    });
  }
}

/** Reports each time that packets stop or resume arriving, until `connection` closes. ICE takes over 15 s to report a dead path. */
async function monitorPackets(connection: RTCPeerConnection, handleChange: (isArriving: boolean) => void) {
  for (let [previousSize, idleCount] = [0, 0]; ; ) {
    await new Promise((resolve) => setTimeout(resolve, STATS_INTERVAL_MS));
    const report = await connection.getStats().catch(() => undefined);
    if (connection.signalingState === "closed") return;
    let size = 0;
    report?.forEach((stats) => {
      if (stats.type === "candidate-pair") size += stats.bytesReceived ?? 0;
    });
    // The sum also falls, when the browser discards the pairs of a lost interface.
    if (size > previousSize) {
      if (idleCount >= MAX_IDLE_POLL_COUNT) handleChange(true);
      idleCount = 0;
    } else if (++idleCount === MAX_IDLE_POLL_COUNT) handleChange(false);
    previousSize = size;
  }
}

/** Resolves when `connection` has a path, or after `timeoutMs`. */
function waitForPath(connection: RTCPeerConnection, timeoutMs: number): Promise<void> {
  return new Promise((resolve) => {
    const resolveIfConnected = () => connection.iceConnectionState === "connected" && resolve();
    connection.addEventListener("iceconnectionstatechange", resolveIfConnected);
    resolveIfConnected();
    setTimeout(resolve, timeoutMs);
  });
}

export function watchClass(options: WatchOptions): Promise<Watch> {
  return openWatch(options, []);
}

/** Without `iceServers`, it starts again with the answer's TURN servers if the gateway does not answer directly. */
async function openWatch(options: WatchOptions, iceServers: RTCIceServer[]): Promise<Watch> {
  const { token, className, layer, handleEvent, ...gateways } = options;
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers });
  try {
    const addReceiver = (kind: string) => connection.addTransceiver(kind, { direction: "recvonly" }).receiver.track;
    const videoTracks = layer === undefined ? [] : [addReceiver("video")];
    const teacherStream = new MediaStream([...videoTracks, addReceiver("audio")]);
    const speakerStreams = Array.from({ length: SLOT_COUNT - 1 }, () => new MediaStream([addReceiver("audio")]));
    const channel = createEventChannel(connection);
    const offer = await connection.createOffer();
    await connection.setLocalDescription(offer);
    const headers = { Authorization: `Bearer ${token}` };
    const classQuery = className ? `&class=${encodeURIComponent(className)}` : "";
    const { response, gatewayUrl } = await sendOffer(
      gateways,
      `/v1/whep?layer=${layer ?? 0}&events=channel${classQuery}`,
      {
        method: "POST",
        headers: { ...headers, "Content-Type": "application/sdp" },
        body: offer.sdp ?? "",
      },
    );
    const resourceUrl = new URL(response.headers.get("Location") ?? "", response.url).href;
    const sdp = await response.text();

    // This stream has only the end event. A restarted gateway refuses it long before ICE fails.
    const events = new EventSource(`${resourceUrl}/events`);
    const close = () => {
      if (connection.signalingState === "closed") return;
      events.close();
      slides.setShownSlide(undefined);
      connection.close();
      // The server also ends a session whose connection has closed.
      fetch(resourceUrl, { method: "DELETE", headers, keepalive: true }).catch(() => {});
    };
    const disconnect = () => {
      close();
      handleEvent({ type: "disconnected" });
    };
    const slides = new SlideLoader(resourceUrl, (id, image) => {
      if (connection.signalingState !== "closed") handleEvent({ type: "slide", id, image });
    });
    const board = new BoardTracker<ClassEvent>((event) => {
      if (connection.signalingState === "closed") return;
      if (event.type === "board") slides.setShownSlide(event.slide?.id);
      handleEvent(event);
    });
    const handleMessage = (data: string) => {
      const event: GatewayEvent = JSON.parse(data);
      if (event.type === "slide" || event.type === "encryptedSlide") return slides.handleAnnouncement(event);
      if (event.type === "videoState") return handleEvent(event);
      if (event.type !== "end") return board.handleEvent(event);
      board.flushEvents();
      if (event.reason === "disconnected") return disconnect();
      close();
      handleEvent({ type: "ended", reason: event.reason });
    };
    readEvents(channel, handleMessage);
    events.onmessage = ({ data }) => handleMessage(data);
    events.onerror = () => {
      if (events.readyState === EventSource.CLOSED) disconnect();
    };
    const fallbackServers = iceServers.length === 0 ? parseIceServers(response.headers.get("Link")) : [];
    let hasConnected = false;
    connection.oniceconnectionstatechange = () => {
      if (connection.iceConnectionState === "failed" && (hasConnected || fallbackServers.length === 0)) disconnect();
      if (connection.iceConnectionState !== "connected" || hasConnected) return;
      hasConnected = true;
      handleEvent({ type: "connected" });
      void monitorPackets(connection, (isArriving) => handleEvent({ type: isArriving ? "connected" : "stalled" }));
    };
    // ICE can connect before this resolves, so the handlers are set first.
    await connection.setRemoteDescription({ type: "answer", sdp }).catch((error) => {
      close();
      throw error;
    });
    if (fallbackServers.length > 0) {
      await waitForPath(connection, TURN_DELAY_MS);
      if (!hasConnected && connection.signalingState !== "closed") {
        close();
        return openWatch(options, fallbackServers);
      }
    }
    return { gatewayUrl, teacherStream, speakerStreams, getStats: () => connection.getStats(), close };
  } catch (error) {
    connection.close();
    throw error;
  }
}
