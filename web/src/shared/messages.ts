/** The private protocol between the main thread, the worker and the WebAssembly module. */

import type {
  Diversion,
  FloorRequest,
  PendingMute,
  Role,
  SessionEvent,
  Stroke,
  UndoStep,
  VideoPreference,
} from "./types";

/** The connection that the main thread dials before the module runs. The worker numbers the others from 2. */
export const EARLY_CONNECTION_ID = 1;

/** Identifies an encoded transform to the worker. */
export interface TransformOptions {
  connectionId: number;
  /** Grows with each peer connection. A later one with the same `connectionId` replaces one that has not opened. */
  peerNumber: number;
  direction: "send" | "receive";
}

/** The fields of participant.Config. */
export interface ParticipantConfig {
  classId: number;
  logEpoch: number;
  shard: number;
  cores: number[];
  startUnixSeconds: number;
  isScheduled: boolean;
  maxLayerCount: number;
  requestKey: string;
  role: Role;
  user: string;
  name: string;
  /** An unsigned 64-bit integer in decimal. */
  session: string;
  /** A domain of 0 is unknown. */
  relays: { node: number; domain: number }[];
  video: VideoPreference;
}

/** A node as the join reply lists it. */
export interface NodeEndpoint {
  node: number;
  /** Equal for relays that are likely to fail together. */
  domain?: number;
  address: string;
  tcp_address?: string;
  second_address?: string;
  fingerprint: string;
}

/** Credentials and relays for later connections. An empty ticket or token has not changed. */
interface Renewal {
  type: "renewal";
  ticket: string;
  password: string;
  sessionToken: string;
  relays: NodeEndpoint[];
  /** The class's cores, if some have been replaced. */
  cores: NodeEndpoint[];
}

/** An encoded frame whose playout time has come. */
interface DueFrame {
  /** 0 is the teacher. */
  slot: number;
  grant: number;
  incarnation: number;
  sequence: number;
  /** The capture time on the class timeline. */
  captureUs: number;
  payload: Uint8Array<ArrayBuffer>;
}

export interface DueAudio extends DueFrame {
  /** The frame is time-scaled to last 20 ms / rate. */
  rate: number;
  isSilent: boolean;
}

export interface DueVideo extends DueFrame {
  layer: number;
  isKeyframe: boolean;
  /** False if the frame is only decoded, as a reference of later frames. */
  isDisplayed: boolean;
  isScreen: boolean;
}

export type BoardEvent = Extract<SessionEvent, { type: "board" }>;

/** A "board" event whose strokes are the previous ones, with at most one removed or inserted. A gateway sends it too. */
export interface BoardChange extends Omit<BoardEvent, "type" | "strokes"> {
  type: "boardChange";
  removedId?: string;
  /** `index` is the position in the drawing order. */
  inserted?: { index: number; stroke: Stroke };
}

/** What the module emits. */
export type ModuleEvent =
  | BoardChange
  | Exclude<SessionEvent, { type: "slide" }>
  | { type: "slide"; id: number; payload: Uint8Array<ArrayBuffer> }
  | Renewal
  | { type: "checkTicket" }
  | { type: "undoHistory"; steps?: UndoStep[] }
  | ({ type: "audio" } & DueAudio)
  | ({ type: "video" } & DueVideo);

/** A message to the worker. */
export type Command =
  | { type: "loadModule"; packed: Uint8Array | Blob }
  | { type: "handleEarlyDial"; node: number }
  | { type: "start"; config: ParticipantConfig; playerPort: MessagePort; opusUrl: string }
  | { type: "handleAnswer" | "handleOpen" | "handleClose"; connectionId: number }
  | ({ type: "attachStreams"; options: TransformOptions } & ReadableWritablePair)
  | { type: "submit"; callId: number; request: FloorRequest }
  | {
      type: "handleTicketStatus";
      isAccepted: boolean;
      hasNewAddress: boolean;
      revokedNodes: number[];
      relayNotice: Uint8Array;
    }
  | { type: "accept" }
  | { type: "browsePage"; page: number }
  | { type: "readUndoHistory"; page: number }
  | { type: "setMuted"; user: string; isMuted: boolean }
  | { type: "resumeMutes"; mutes: PendingMute[] }
  | { type: "setMicrophoneOn"; isOn: boolean }
  | { type: "attachRecorders"; ports: MessagePort[] }
  | { type: "setCamera"; frames: ReadableStream<VideoFrame> | undefined; isScreen: boolean }
  | { type: "encodeCameraFrame"; frame: VideoFrame }
  | { type: "setOutputLatency"; latencyMs: number }
  | { type: "setVideoPreference"; preference: VideoPreference }
  | { type: "divertMedia"; diversion: Diversion }
  | { type: "close" };

/** A message from the worker, which posts arrays of them. */
export type Report =
  | SessionEvent
  | BoardChange
  | Renewal
  | { type: "checkTicket" }
  | { type: "undoHistory"; steps?: UndoStep[] }
  | { type: "dial"; connectionId: number; node: number }
  | { type: "setFrameSupply"; connectionId: number; isSupplying: boolean }
  | { type: "closeConnection"; connectionId: number }
  | { type: "submitted"; callId: number; sequence: number }
  | { type: "submitError"; callId: number; message: string };

/** Asks pdf-worker.js whether `file`, whose pages it has rendered, is damaged in part. */
export interface DamageQuery {
  file: Blob;
  replyPort: MessagePort;
}
