/** A person's presence in one class. */

import { type BoardChange, type Command, EARLY_CONNECTION_ID, type Report } from "../shared/messages";
import type {
  Answer,
  Diversion,
  FloorRequest,
  PendingMute,
  Role,
  SessionEvent,
  UndoStep,
  VideoPreference,
} from "../shared/types";
import { AlternateAddresses } from "./alternate-addresses";
import type { AudioGraph } from "./audio";
import { BoardTracker } from "./board-tracker";
import { type CameraSource, startCamera } from "./camera";
import type { Carrier } from "./carrier";
import { getSupport } from "./devices";
import { type Gateways, listGatewayUrls } from "./gateways";
import type { Admission } from "./join";
import { QualityReporter } from "./quality-reporter";
import { SlideStore } from "./slides";
import { fetchTicketStatus } from "./ticket-status";

export interface JoinOptions extends Gateways {
  /** The JWT that the academy signed for this person and class. */
  token: string;
  /** Selects a class of the token's course. The default is the current lesson. */
  className?: string | undefined;
  /** Receives everything that the session reports. */
  handleEvent(event: SessionEvent): void;
  /** Defaults to every layer and the speakers' video. */
  video?: VideoPreference;
  /**
   * Called if no running class has the token's name. The join is repeated when it resolves, and needs no new user gesture.
   * Without it, the join fails with the code "not_found".
   */
  waitForClass?(): Promise<void>;
  /**
   * Joins and connects to a relay during the last seconds of the download. The join then ends the person's previous session
   * even if the download fails, so it suits students and not teachers.
   */
  joinsWhileLoading?: boolean;
  /** Awaited between the join request and the first connection. If it rejects, so does the join, which nobody then notices. */
  waitForApproval?: (() => Promise<void>) | undefined;
  /** With a teacher's token, joins in the role "tablet", which changes the board and does not take the class over. */
  isTablet?: boolean;
  /** Receives the downloaded share of the client, from 0 to 1. */
  handleProgress?(share: number): void;
  /** For an automatic rejoin, the session that ended as "rolledBack". The join then ends no later one of the person. */
  rolledBackSession?: Session | undefined;
}

/** The time that the last datagrams get to leave before the connections close. */
const CLOSE_DELAY_MS = 100;

/** The upstream RTP senders to a core, of 100 datagrams a second each: for the teacher's simulcast, and for a speaker. */
const CORE_RTP_SENDER_COUNTS: Record<Role, number> = { teacher: 6, student: 2, moderator: 1, tablet: 1 };

interface PendingRequest {
  resolve(answer: Answer): void;
  reject(error: Error): void;
}

/** Returns undefined where the browser refuses storage, as Firefox can in another site's iframe. */
function openBroadcastChannel(name: string): BroadcastChannel | undefined {
  try {
    return new BroadcastChannel(name);
  } catch {
    return undefined;
  }
}

/** The main thread's handle of the participant, which runs in a worker. `joinClass` creates it. */
export class Session {
  /** An unsigned 64-bit integer in decimal, which grows with each join. */
  readonly id: string;
  readonly user: string;
  readonly name: string;
  readonly role: Role;
  readonly className: string;
  readonly classId: number;
  /** A page must show this to everyone, and repeat it before a student's microphone opens. */
  readonly isRecorded: boolean;
  /** Set for a student of a class with a viewer code. A page must show it over the board and the teacher's video. */
  readonly viewerCode: string | undefined;
  /** Changes when a restore rolls the class back, after which its event indexes are used again. */
  readonly logEpoch: number;
  /** The gateway that admitted the session. */
  readonly gatewayUrl: string | URL;
  readonly slides: SlideStore;
  readonly #handleEvent: (event: SessionEvent) => void;
  readonly #admission: Admission;
  readonly #alternateAddresses = new AlternateAddresses();
  readonly #fetchTicketStatus: () => ReturnType<typeof fetchTicketStatus>;
  readonly #worker: Worker;
  readonly #audio: AudioGraph;
  /** Tells this browser's other tabs of a new session at once, whatever the state of their connections. */
  readonly #tabChannel: BroadcastChannel | undefined;
  readonly #carrier: Carrier;
  /** Exists for a student. */
  readonly #quality: QualityReporter | undefined;
  /** A request is keyed by its call ID until the worker has assigned its sequence number. */
  readonly #requestsByCallId = new Map<number, PendingRequest>();
  readonly #requestsBySequence = new Map<number, PendingRequest>();
  /** The callers of `readUndoHistory`, whom the worker answers in order. */
  readonly #historyReaders: ((steps: UndoStep[] | undefined) => void)[] = [];
  #nextCallId = 1;
  #lastSequence = 0;
  #isClosed = false;
  #outputLatencyMs = 0;
  #isAudioRunning = true;
  #camera: CameraSource | undefined;
  #screen: CameraSource | undefined;
  #stopCamera: (() => void) | undefined;

  constructor(options: JoinOptions, admission: Admission, worker: Worker, audio: AudioGraph, carrier: Carrier) {
    const { config } = admission;
    ({ session: this.id, user: this.user, name: this.name, role: this.role } = config);
    this.className = admission.className;
    this.classId = config.classId;
    this.isRecorded = admission.isRecorded;
    this.viewerCode = admission.viewerCode;
    this.logEpoch = config.logEpoch;
    this.gatewayUrl = admission.gatewayUrl;
    const gateways = {
      gatewayUrl: admission.gatewayUrl,
      // The caller can extend its list after the join.
      get fallbackGatewayUrls() {
        return listGatewayUrls(options);
      },
    };
    const getTokens = () => ({ token: this.token, fallbackToken: options.token });
    this.slides = new SlideStore(
      gateways,
      getTokens,
      this.className,
      this.classId,
      admission.config.session,
      this.role === "tablet",
    );
    if (this.role === "student") {
      this.#quality = new QualityReporter({
        gateways,
        getTokens: () => ({ token: admission.replayToken ?? options.token, fallbackToken: options.token }),
        className: this.className,
        getClassId: () => this.classId,
        session: this.id,
      });
    }
    this.#handleEvent = (event) => {
      this.#quality?.handleEvent(event);
      options.handleEvent(event);
    };
    this.#admission = admission;
    const joinTicket = this.getTicket();
    this.#fetchTicketStatus = () =>
      fetchTicketStatus(listGatewayUrls(gateways), this.getTicket(), joinTicket, this.id, [
        ...this.#admission.endpoints.keys(),
      ]);
    this.#worker = worker;
    this.#audio = audio;
    this.#carrier = carrier;
    carrier.listener.handleClose = (connectionId, reason) => this.#failConnection(connectionId, reason);
    const board = new BoardTracker<Exclude<Report, BoardChange>>((report) => this.#handleReport(report));
    worker.onmessage = ({ data }: MessageEvent<Report[]>) => {
      for (const report of data) board.handleEvent(report);
    };
    this.#tabChannel = openBroadcastChannel(
      JSON.stringify([config.classId, config.startUnixSeconds, config.role, config.user]),
    );
    this.#tabChannel?.addEventListener("message", ({ data }: MessageEvent<string>) => {
      if (BigInt(data) > BigInt(config.session)) this.#handleReport({ type: "ended", reason: "replaced" });
    });
    this.#tabChannel?.postMessage(config.session);
    // Listeners wait for a missing frame of the teacher, so a teacher without a microphone sends silence.
    if (this.role === "teacher") this.setMicrophone(undefined);
  }

  /**
   * For HTTP requests that name `classId`. A teacher's or moderator's outlasts the token of the join. A tablet's
   * only reads the class and changes slides.
   * Read it for each request, because nodes renew it.
   */
  get token(): string {
    return this.#admission.token;
  }

  /** Plays a student's recording of this class, also after the token of the join has expired. */
  get replayToken(): string | undefined {
    return this.#admission.replayToken;
  }

  /** Returns the newest ticket. After the end "rolledBack", it proves this session to a gateway. */
  getTicket(): string {
    return this.#admission.credentials.ticket;
  }

  /** Returns the proof that a gateway has accepted the token of this session. */
  getRejoinProof(): string | undefined {
    return this.#admission.rejoinProof;
  }

  /**
   * Sends `request` until floor control answers, and resolves with the final answer, which may be a
   * refusal. It rejects if the request is invalid or the session closes first.
   */
  submitRequest(request: FloorRequest): Promise<Answer> {
    if (this.#isClosed) return Promise.reject(new Error("the session is closed"));
    return new Promise((resolve, reject) => {
      const callId = this.#nextCallId++;
      this.#requestsByCallId.set(callId, { resolve, reject });
      this.#postCommand({ type: "submit", callId, request });
    });
  }

  /**
   * Returns the sequence of a teacher's next request, so that it can be stored before the request leaves. It is too high
   * while a request that `submitRequest` will reject is on its way to the worker.
   */
  getNextSequence(): number {
    return this.#lastSequence + this.#requestsByCallId.size + 1;
  }

  /**
   * Resolves with the effects of successive undos on `page`, the next one first, from the session's own copy of the board.
   * Resolves with undefined if that page has not loaded, or the session is closed.
   */
  readUndoHistory(page: number): Promise<UndoStep[] | undefined> {
    if (this.#isClosed) return Promise.resolve(undefined);
    this.#postCommand({ type: "readUndoHistory", page });
    return new Promise((resolve) => this.#historyReaders.push(resolve));
  }

  /** Consents to the current invitation. */
  acceptInvitation(): void {
    this.#postCommand({ type: "accept" });
  }

  /** Before the start, shows `page` on this device alone, through a "board" event. Unlike "showPage", it has no effect afterwards. */
  browsePage(page: number): void {
    this.#postCommand({ type: "browsePage", page });
  }

  /**
   * Sets the microphone, which is published while the phase is "onStage". The caller owns `track`, and
   * mutes it by clearing its `enabled`. `openMicrophone` returns one with echo cancellation.
   */
  setMicrophone(track: MediaStreamTrack | undefined): void {
    if (this.#isClosed || !getSupport().canSpeak) return;
    this.#postCommand({ type: "setMicrophoneOn", isOn: track !== undefined });
    const ports = this.#audio.setMicrophone(track, track !== undefined || this.role === "teacher");
    if (ports !== undefined) this.#postCommand({ type: "attachRecorders", ports }, ports);
  }

  /** Sets the camera, which is published while the phase is "onStage". The caller owns its track. */
  setCamera(source: CameraSource | undefined): void {
    this.#camera = source;
    if (this.#screen === undefined) this.#restartVideo();
  }

  /** Sets the teacher's shared screen, which is published in place of the camera. `openScreen` returns a track. */
  setScreen(source: CameraSource | undefined): void {
    if (source === undefined && this.#screen === undefined) return;
    this.#screen = source;
    this.#restartVideo();
  }

  #restartVideo(): void {
    const source = this.#screen ?? this.#camera;
    this.#stopCamera?.();
    this.#stopCamera =
      source &&
      startCamera(source, source === this.#screen, (command, transfer) => this.#postCommand(command, transfer));
  }

  /** Lets the teacher mute a speaker. The change is in a status's `pendingMutes` until a "mutes" event reports it. */
  setMuted(user: string, isMuted: boolean): void {
    this.#postCommand({ type: "setMuted", user, isMuted });
  }

  /** Continues the `pendingMutes` of this teacher's previous session. They override no later decision. */
  resumeMutes(mutes: PendingMute[]): void {
    this.#postCommand({ type: "resumeMutes", mutes });
  }

  /** Restarts the audio output after an "audioState" event has reported it suspended. */
  resumeAudio(): Promise<void> {
    return this.#audio.resume();
  }

  /** Silences the class for this listener. The session goes on receiving it. */
  setOutputMuted(isMuted: boolean): void {
    this.#audio.setMuted(isMuted);
  }

  setVideoPreference(preference: VideoPreference): void {
    this.#postCommand({ type: "setVideoPreference", preference });
  }

  /** Silences the class while the person plays its recording. Events and requests go on. */
  divertMedia(diversion: Diversion): void {
    this.#postCommand({ type: "divertMedia", diversion });
  }

  /** Leaves the class. No event follows. */
  close(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.setCamera(undefined);
    this.setScreen(undefined);
    this.#tabChannel?.close();
    this.#quality?.close();
    this.#postCommand({ type: "close" });
    for (const resolve of this.#historyReaders) resolve(undefined);
    for (const request of [...this.#requestsByCallId.values(), ...this.#requestsBySequence.values()]) {
      request.reject(new Error("the session closed before the request was answered"));
    }
    setTimeout(() => {
      this.#carrier.closeAll();
      this.#worker.terminate();
      this.#audio.close();
    }, CLOSE_DELAY_MS);
  }

  #postCommand(command: Command, transfer: Transferable[] = []): void {
    this.#worker.postMessage(command, transfer);
  }

  #failConnection(connectionId: number, reason: string): void {
    if (this.#isClosed) return;
    this.#postCommand({ type: "handleClose", connectionId });
    this.#handleEvent({ type: "connectionFailure", reason });
  }

  /** No event tells of a new output device's latency, or of an output that never starts. */
  #pollAudioOutput(): void {
    const latencyMs = this.#audio.getOutputLatencyMs();
    if (latencyMs !== this.#outputLatencyMs) this.#postCommand({ type: "setOutputLatency", latencyMs });
    this.#outputLatencyMs = latencyMs;
    const isRunning = this.#audio.context.state === "running";
    if (isRunning === this.#isAudioRunning) return;
    this.#isAudioRunning = isRunning;
    this.#handleReport({ type: "audioState", isRunning });
  }

  #handleReport(report: Exclude<Report, BoardChange>): void {
    if (this.#isClosed) {
      if (report.type === "picture") report.frame.close();
      return;
    }
    switch (report.type) {
      case "dial": {
        if (report.connectionId === EARLY_CONNECTION_ID) return;
        const endpoint = this.#admission.endpoints.get(report.node);
        if (endpoint === undefined) {
          this.#failConnection(report.connectionId, `node ${report.node} is not in the join reply`);
        } else {
          const rtpSenderCount = this.#admission.config.cores.includes(report.node)
            ? CORE_RTP_SENDER_COUNTS[this.role]
            : 1;
          const target = this.#alternateAddresses.takeDialTarget(report.node, endpoint);
          void this.#carrier.dial(report.connectionId, target, this.#admission.credentials, rtpSenderCount);
        }
        return;
      }
      case "renewal":
        if (report.ticket !== "") this.#admission.credentials = { ticket: report.ticket, password: report.password };
        if (report.sessionToken !== "") this.#admission.token = report.sessionToken;
        for (const endpoint of [...report.relays, ...report.cores]) {
          if (endpoint.address === "") continue;
          this.#admission.endpoints.set(endpoint.node, endpoint);
          this.#alternateAddresses.removeAlternate(endpoint.node);
          // A replaced core stays listed, because it is dialed again behind a partition.
          const others = this.#admission.config.cores.filter((node) => node !== endpoint.node);
          this.#admission.config.cores = report.cores.includes(endpoint) ? [...others, endpoint.node] : others;
        }
        return;
      case "checkTicket":
        this.#fetchTicketStatus().then(
          ({ addresses, ...status }) => {
            const hasNewAddress = this.#alternateAddresses.addAddresses(this.#admission.endpoints, addresses);
            this.#postCommand({ type: "handleTicketStatus", hasNewAddress, ...status });
          },
          // The participant asks again.
          () => {},
        );
        return;
      case "setFrameSupply":
        this.#carrier.setFrameSupply(report.connectionId, report.isSupplying);
        return;
      case "closeConnection":
        this.#carrier.close(report.connectionId);
        return;
      case "undoHistory":
        this.#historyReaders.shift()?.(report.steps);
        return;
      case "submitted":
        this.#lastSequence = report.sequence;
        this.#requestsBySequence.set(report.sequence, this.#requestsByCallId.get(report.callId) as PendingRequest);
        this.#requestsByCallId.delete(report.callId);
        return;
      case "submitError":
        this.#requestsByCallId.get(report.callId)?.reject(new Error(report.message));
        this.#requestsByCallId.delete(report.callId);
        return;
      case "answer":
        if (report.outcome === "pending") break;
        this.#requestsBySequence.get(report.sequence)?.resolve(report);
        this.#requestsBySequence.delete(report.sequence);
        break;
      case "status":
        this.#pollAudioOutput();
        this.#carrier.expireDials();
        break;
      case "ended":
      case "error":
        this.#quality?.close(report.type === "ended" && report.reason === "classEnded");
        this.close();
        break;
    }
    try {
      this.#handleEvent(report);
    } catch (error) {
      // A failing handler must not lose the rest of the batch, which may hold a dial or an answer.
      reportError(error);
    }
  }
}
