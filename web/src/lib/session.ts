/** A person's presence in one class. */

import type { Command, Report } from "../shared/messages";
import type { Answer, AudioInput, FloorRequest, SessionEvent, VideoInput, VideoPreference } from "../shared/types";
import { Carrier } from "./carrier";
import { type Admission, requestAdmission } from "./join";

export interface JoinOptions {
  /** The JWT that the academy signed for this person and class. */
  token: string;
  /** The gateway's base URL. */
  gatewayUrl: string | URL;
  /** Receives everything that the session reports. */
  handleEvent(event: SessionEvent): void;
  /** Defaults to every layer and the speakers' video. */
  video?: VideoPreference;
  /** Checks each payload against the format of generated frames, and sets the frame's `integrity`. */
  verifySyntheticFrames?: boolean;
}

/** The time that the last datagrams get to leave before the connections close. */
const CLOSE_DELAY_MS = 100;

/**
 * Joins a class. Call it from a user gesture: without one the AudioContext stays suspended, and the
 * session cannot send. It loads worker.js and classroom.wasm from the directory of this script.
 */
export async function joinClass(options: JoinOptions): Promise<Session> {
  if (!("RTCRtpScriptTransform" in globalThis)) {
    throw new Error("this browser lacks RTCRtpScriptTransform: use Chrome 141, Firefox 117, Safari 15.4 or later");
  }
  const audioContext = new AudioContext({ sampleRate: 48000 });
  const worker = new Worker(new URL("worker.js", import.meta.url), { type: "module" });
  try {
    const modulePromise = WebAssembly.compileStreaming(fetch(new URL("classroom.wasm", import.meta.url)));
    const workerPromise = new Promise((resolve, reject) => {
      worker.onmessage = resolve;
      worker.onerror = () => reject(new Error("worker.js failed to load"));
    });
    const admissionPromise = requestAdmission(options.gatewayUrl, options.token);
    const [module, admission] = await Promise.all([modulePromise, admissionPromise, workerPromise]);
    return new Session(options, admission, module, worker, audioContext);
  } catch (error) {
    worker.terminate();
    void audioContext.close();
    throw error;
  }
}

interface PendingRequest {
  resolve(answer: Answer): void;
  reject(error: Error): void;
}

/** The main thread's handle of the participant, which runs in a worker. `joinClass` creates it. */
export class Session {
  readonly user: string;
  readonly name: string;
  readonly isTeacher: boolean;
  readonly #options: JoinOptions;
  readonly #admission: Admission;
  readonly #worker: Worker;
  readonly #audioContext: AudioContext;
  readonly #carrier: Carrier;
  /** A request is keyed by its call ID until the worker has assigned its sequence number. */
  readonly #requestsByCallId = new Map<number, PendingRequest>();
  readonly #requestsBySequence = new Map<number, PendingRequest>();
  #nextCallId = 1;
  #isClosed = false;

  constructor(
    options: JoinOptions,
    admission: Admission,
    module: WebAssembly.Module,
    worker: Worker,
    audioContext: AudioContext,
  ) {
    ({ user: this.user, name: this.name, isTeacher: this.isTeacher } = admission.config);
    this.#options = options;
    this.#admission = admission;
    this.#worker = worker;
    this.#audioContext = audioContext;
    this.#carrier = new Carrier(worker, admission.certificate, audioContext, {
      handleOpen: (connectionId) => this.#postCommand({ type: "handleOpen", connectionId }),
      handleClose: (connectionId, reason) => this.#failConnection(connectionId, reason),
    });
    worker.onmessage = ({ data }: MessageEvent<Report[]>) => {
      for (const report of data) this.#handleReport(report);
    };
    const { video = { layerCount: 3, students: true }, verifySyntheticFrames = false } = options;
    this.#postCommand({ type: "start", module, config: { ...admission.config, video, verifySyntheticFrames } });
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

  /** Consents to the current invitation. */
  acceptInvitation(): void {
    this.#postCommand({ type: "accept" });
  }

  /** Publishes a copy of `input` if the phase is "onStage". */
  publishAudio(input: AudioInput): void {
    this.#postCommand({ type: "publishAudio", input });
  }

  /** Publishes a copy of `input` if the phase is "onStage". */
  publishVideo(input: VideoInput): void {
    this.#postCommand({ type: "publishVideo", input });
  }

  setVideoPreference(preference: VideoPreference): void {
    this.#postCommand({ type: "setVideoPreference", preference });
  }

  /** Leaves the class. No event follows. */
  close(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#postCommand({ type: "close" });
    for (const request of [...this.#requestsByCallId.values(), ...this.#requestsBySequence.values()]) {
      request.reject(new Error("the session closed before the request was answered"));
    }
    setTimeout(() => {
      this.#carrier.closeAll();
      this.#worker.terminate();
      void this.#audioContext.close();
    }, CLOSE_DELAY_MS);
  }

  #postCommand(command: Command): void {
    this.#worker.postMessage(command);
  }

  #failConnection(connectionId: number, reason: string): void {
    if (this.#isClosed) return;
    this.#postCommand({ type: "handleClose", connectionId });
    this.#options.handleEvent({ type: "connectionFailure", reason });
  }

  #handleReport(report: Report): void {
    if (this.#isClosed) return;
    switch (report.type) {
      case "dial": {
        const endpoint = this.#admission.endpoints.get(report.node);
        if (endpoint === undefined) {
          this.#failConnection(report.connectionId, `node ${report.node} is not in the join reply`);
        } else {
          this.#carrier.dial(report.connectionId, endpoint, this.#admission.credentials);
        }
        return;
      }
      case "closeConnection":
        this.#carrier.close(report.connectionId);
        return;
      case "submitted":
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
      case "error":
        this.close();
        break;
    }
    try {
      this.#options.handleEvent(report);
    } catch (error) {
      // A failing handler must not lose the rest of the batch, which may hold a dial or an answer.
      reportError(error);
    }
  }
}
