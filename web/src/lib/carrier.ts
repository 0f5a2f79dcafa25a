/**
 * The main thread's half of the carrier: peer connections whose audio stream holds datagrams. The
 * datagrams themselves go straight to the worker (worker/channel.ts) and never touch this thread.
 */

import type { Command, TransformOptions } from "../shared/messages";
import { buildAnswer, type Credentials, type Endpoint } from "./sdp";
import { isDirect, selectTurnUrls, TURN_DELAY_MS, waitForAllocation } from "./turn";

/**
 * Chromium stops checking an unanswered UDP path after 15 s, and reports no failure while its TCP connection is pending.
 * That can take minutes, in which it does not notice that the path has returned.
 */
const DIAL_TIMEOUT_MS = 12_000;
/** A device without a network gathers no candidate, and its ICE state never changes. */
const GATHERING_TIMEOUT_MS = 300;

/** Chrome's API before RTCRtpScriptTransform. */
type EncodedStreamSource = (RTCRtpSender | RTCRtpReceiver) & { createEncodedStreams(): ReadableWritablePair };

/** Reports whether the browser can read and write the payloads of RTP packets. */
export function hasEncodedTransforms(): boolean {
  if (!("RTCRtpSender" in globalThis)) return false;
  return "RTCRtpScriptTransform" in globalThis || "createEncodedStreams" in RTCRtpSender.prototype;
}

/** Receives the state changes of connections. */
export interface CarrierListener {
  /** The node has answered a connectivity check. */
  handleAnswer?(connectionId: number): void;
  handleOpen(connectionId: number): void;
  handleClose(connectionId: number, reason: string): void;
}

interface Entry {
  connection: RTCPeerConnection;
  destination: MediaStreamAudioDestinationNode;
  isSupplying: boolean;
  /** The `performance.now()` until which the node must answer, or Infinity once it has. */
  answerDeadlineMs: number;
  /** Resolves once the connection has its local description. */
  offer: Promise<string>;
  /** The TURN server that the connection prefers, unless it has none or has found a direct path. */
  turnUrl: string | undefined;
  /** Is set for a direct dial that may use TURN. It replaces the dial by one that does. */
  redialWithTurn?: () => void;
  /** Is set once the dial has been direct for long enough. */
  isDueForTurn?: boolean;
  rtpSenderCount: number;
}

/** Owns the peer connections of one session, and the certificate and audio clock that they share. */
export class Carrier {
  listener: CarrierListener;
  /** The TURN servers of the join reply. */
  turnUrls: string[] = [];
  readonly #connections = new Map<number, Entry>();
  readonly #worker: Worker;
  readonly #certificate: RTCCertificate;
  readonly #audioContext: AudioContext;
  /** The silence that each connection's track encodes. The encoded frames are the containers of upstream datagrams. */
  readonly #silence: ConstantSourceNode;
  #lastPeerNumber = 0;
  /** Set from a dial's fallback to TURN until a connection finds a direct path. Dials then use TURN from their start. */
  #needsTurn = false;
  #turnFailureCount = 0;
  /**
   * The one dial that is getting its TURN allocations. The participant dials a further node every 200 ms while none answers, and the
   * TLS handshakes of all those dials together would starve a slow phone or a busy gateway.
   */
  #allocatingEntry: Entry | undefined;

  constructor(worker: Worker, certificate: RTCCertificate, audioContext: AudioContext, listener: CarrierListener) {
    this.#worker = worker;
    this.#certificate = certificate;
    this.listener = listener;
    this.#audioContext = audioContext;
    this.#silence = new ConstantSourceNode(audioContext, { offset: 0 });
    this.#silence.start();
  }

  /**
   * Connects to `endpoint`, with an upstream of 100 datagrams a second for each of `rtpSenderCount` RTP senders.
   * The listener's `handleOpen` or `handleClose` follows. It resolves once the handshake no longer needs this thread.
   */
  dial(connectionId: number, endpoint: Endpoint, credentials: Credentials, rtpSenderCount = 1): Promise<void> {
    return this.#connect(connectionId, endpoint, credentials, rtpSenderCount).catch((error) =>
      this.#fail(connectionId, String(error)),
    );
  }

  /** Starts or stops a connection's frames. In Chromium a track without a source costs no encoding. */
  setFrameSupply(connectionId: number, isSupplying: boolean): void {
    const entry = this.#connections.get(connectionId);
    if (entry === undefined || entry.isSupplying === isSupplying) return;
    entry.isSupplying = isSupplying;
    if (isSupplying) this.#silence.connect(entry.destination);
    else this.#silence.disconnect(entry.destination);
  }

  /** Releases a connection without notifying the listener. */
  close(connectionId: number): void {
    this.setFrameSupply(connectionId, false);
    const entry = this.#connections.get(connectionId);
    entry?.connection.close();
    entry?.destination.stream.getAudioTracks()[0]?.stop();
    this.#connections.delete(connectionId);
    // The participant often closes several dials together, and none of those should start TURN.
    if (entry !== undefined && entry === this.#allocatingEntry) setTimeout(() => this.#finishAllocation(entry));
  }

  /** Fails the dials that no node has answered in time. The caller polls, because a hidden tab's timers are throttled. */
  expireDials(): void {
    for (const [connectionId, { answerDeadlineMs }] of this.#connections)
      if (performance.now() > answerDeadlineMs) this.#fail(connectionId, `no answer within ${DIAL_TIMEOUT_MS} ms`);
  }

  closeAll(): void {
    for (const connectionId of this.#connections.keys()) this.close(connectionId);
  }

  async #connect(
    connectionId: number,
    endpoint: Endpoint,
    credentials: Credentials,
    rtpSenderCount: number,
  ): Promise<void> {
    if (!this.#connections.has(connectionId))
      this.prepareConnection(connectionId, rtpSenderCount, this.#selectIceServers(credentials));
    const entry = this.#connections.get(connectionId) as Entry;
    entry.answerDeadlineMs = performance.now() + DIAL_TIMEOUT_MS;
    this.setFrameSupply(connectionId, true);
    const sdp = buildAnswer(await entry.offer, endpoint, credentials);
    const checking = new Promise((resolve) => {
      entry.connection.addEventListener("iceconnectionstatechange", resolve);
      setTimeout(resolve, GATHERING_TIMEOUT_MS);
    });
    await Promise.all([entry.connection.setRemoteDescription({ type: "answer", sdp }), checking]);
    if (entry.turnUrl !== undefined || this.turnUrls.length === 0) return;
    entry.redialWithTurn = () => {
      this.close(connectionId);
      void this.dial(connectionId, endpoint, { ...credentials, isNodeActive: false }, rtpSenderCount);
    };
    setTimeout(() => this.#requestTurn(entry), this.#needsTurn ? 0 : TURN_DELAY_MS);
  }

  /** Makes the direct dial of `entry` a candidate for the next TURN allocation, and reports whether it is one. */
  #requestTurn(entry: Entry): boolean {
    entry.isDueForTurn = true;
    const isWaiting = this.#isWaitingForTurn(entry);
    this.#startNextAllocation();
    return isWaiting;
  }

  #isWaitingForTurn({ isDueForTurn, redialWithTurn, answerDeadlineMs, rtpSenderCount }: Entry): boolean {
    if (!isDueForTurn || redialWithTurn === undefined || answerDeadlineMs === Infinity) return false;
    // Beside a direct connection, a silent relay has failed, and its thousands of viewers must not all turn to the gateways. A core
    // has few clients, and a firewall can block its port alone.
    return rtpSenderCount > 1 || !this.#hasDirectConnection();
  }

  #startNextAllocation(): void {
    const next = [...this.#connections.values()].find((entry) => this.#isWaitingForTurn(entry));
    if (this.#allocatingEntry !== undefined || next === undefined) return;
    this.#needsTurn = true;
    next.redialWithTurn?.();
  }

  #finishAllocation(entry: Entry): void {
    if (entry !== this.#allocatingEntry) return;
    this.#allocatingEntry = undefined;
    this.#startNextAllocation();
  }

  #hasDirectConnection(): boolean {
    return [...this.#connections.values()].some(
      ({ connection, turnUrl }) => turnUrl === undefined && connection.connectionState === "connected",
    );
  }

  #selectIceServers({ ticket, password }: Credentials): RTCIceServer[] {
    if (!this.#needsTurn || this.#allocatingEntry !== undefined) return [];
    const preferredUrls = Array.from(this.#connections.values(), ({ turnUrl }) => turnUrl);
    const selectedUrls = selectTurnUrls(this.turnUrls, preferredUrls, this.#turnFailureCount);
    return selectedUrls.map((urls) => ({ urls, username: ticket, credential: password }));
  }

  /** Returns to direct dials if the open connection of `entry` has not needed its TURN servers. */
  async #checkPath(entry: Entry): Promise<void> {
    if (entry.turnUrl === undefined || !(await isDirect(entry.connection))) return;
    entry.turnUrl = undefined;
    this.#needsTurn = false;
  }

  /** Does the part of a later `dial` that depends on no node, which is most of its CPU time. */
  prepareConnection(connectionId: number, rtpSenderCount = 1, iceServers: RTCIceServer[] = []): void {
    const peerNumber = ++this.#lastPeerNumber;
    const connection = new RTCPeerConnection({
      iceServers,
      certificates: [this.#certificate],
      bundlePolicy: "max-bundle",
      ...("RTCRtpScriptTransform" in globalThis ? {} : { encodedInsertableStreams: true }),
    });
    const destination = new MediaStreamAudioDestinationNode(this.#audioContext, { channelCount: 1 });
    const track = destination.stream.getAudioTracks()[0] as MediaStreamTrack;
    const entry: Entry = {
      connection,
      destination,
      isSupplying: false,
      answerDeadlineMs: Infinity,
      offer: Promise.resolve(""),
      turnUrl: iceServers[0]?.urls.toString(),
      rtpSenderCount,
    };
    this.#connections.set(connectionId, entry);
    if (entry.turnUrl !== undefined) {
      this.#allocatingEntry = entry;
      void waitForAllocation(connection).then((isAllocated) => {
        if (!isAllocated) this.#turnFailureCount++;
        this.#finishAllocation(entry);
      });
    }
    connection.oniceconnectionstatechange = () => {
      if (connection.iceConnectionState !== "connected") return;
      entry.answerDeadlineMs = Infinity;
      this.listener.handleAnswer?.(connectionId);
    };
    connection.onconnectionstatechange = () => {
      // "disconnected" is ignored: a working connection flickers to it under heavy loss.
      if (connection.connectionState === "connected") {
        entry.answerDeadlineMs = Infinity;
        this.listener.handleOpen(connectionId);
        void this.#checkPath(entry);
      } else if (connection.connectionState === "failed" && !this.#requestTurn(entry)) {
        this.#fail(connectionId, "ICE or DTLS failed");
      }
    };

    // Chromium delivers nothing unless the transforms are set in the same task as addTransceiver.
    const { sender, receiver } = connection.addTransceiver(track, { direction: "sendrecv" });
    this.#attachTransform(sender, { connectionId, peerNumber, direction: "send" });
    this.#attachTransform(receiver, { connectionId, peerNumber, direction: "receive" });
    // A bundled video section raises Chromium's UDP receive buffer, which a keyframe would overflow.
    connection.addTransceiver("video", { direction: "inactive" });
    for (let index = 1; index < rtpSenderCount; index++) {
      const transceiver = connection.addTransceiver(track, { direction: "sendonly" });
      this.#attachTransform(transceiver.sender, { connectionId, peerNumber, direction: "send" });
    }

    entry.offer = connection.setLocalDescription().then(() => connection.localDescription?.sdp ?? "");
  }

  #attachTransform(target: RTCRtpSender | RTCRtpReceiver, options: TransformOptions): void {
    if ("RTCRtpScriptTransform" in globalThis) {
      target.transform = new RTCRtpScriptTransform(this.#worker, options);
      return;
    }
    const { readable, writable } = (target as EncodedStreamSource).createEncodedStreams();
    this.#worker.postMessage({ type: "attachStreams", options, readable, writable } satisfies Command, [
      readable,
      writable,
    ]);
  }

  #fail(connectionId: number, reason: string): void {
    if (!this.#connections.has(connectionId)) return;
    this.close(connectionId);
    this.listener.handleClose(connectionId, reason);
  }
}
