/** The library's public data types. cmd/classroom-wasm writes the notifications as JSON in these shapes. */

export type Phase = "connecting" | "audience" | "invited" | "onStage" | "returning" | "ended";

/** Limits the video that a participant receives. */
export interface VideoPreference {
  /** The number of the teacher's spatial layers that the screen can use, from 0 (no video) to 3. */
  layerCount: number;
  /** Enables the speakers' video. */
  students: boolean;
}

/** A pen sample: x and y from 0 to 65535, and pressure from 0 to 255. */
export type Point = [x: number, y: number, pressure: number];

export interface Stroke {
  /** An unsigned 64-bit integer in decimal. */
  id: string;
  /** 0xRRGGBB. */
  color: number;
  width: number;
  points: Point[];
}

export type BoardOperation =
  | { kind: "draw"; page: number; stroke: Stroke }
  | { kind: "erase"; page: number; strokeId: string }
  | { kind: "undo" | "clear" | "showPage"; page: number };

/** A request to floor control. */
export type FloorRequest =
  | { kind: "raiseHand" | "lowerHand" | "leave" | "lowerAllHands" }
  | { kind: "invite" | "demote"; user: string }
  | { kind: "listHands"; offset: number }
  | { kind: "board"; operation: BoardOperation };

export interface Person {
  user: string;
  name: string;
}

/** Floor control's reply to the request with the same `sequence`. */
export interface Answer {
  sequence: number;
  /** Only "pending" is followed by another answer. */
  outcome: "accepted" | "pending" | "refused";
  /** The cause of "refused", otherwise "". */
  refusal:
    | ""
    | "forbidden"
    | "invalid"
    | "stageFull"
    | "alreadyOnStage"
    | "notOnStage"
    | "noQuorum"
    | "classEnded"
    | "rateLimited"
    | "unknown";
  /** The index and final stamp of the event that the request caused, or 0. */
  index: number;
  stampUs: number;
  handCount: number;
  hands: Person[];
}

/** An occupied student slot. */
export interface StageSlot extends Person {
  /** From 1 to 6. */
  slot: number;
  /** False while the student is only invited. */
  isSpeaking: boolean;
}

export interface Status {
  phase: Phase;
  /** The time from capture to playout. */
  delayMs: number;
  /** The far end, round-trip time and loss rate of the connection that carries the teacher's audio. */
  node: number;
  roundTripTimeMs: number;
  lossRate: number;
  /** The number of upstream datagrams that the open connections dropped because their queues were full. */
  sendOverflowCount: number;
  handCount: number;
}

interface Frame {
  /** 0 is the teacher. */
  slot: number;
  grant: number;
  incarnation: number;
  sequence: number;
  /** The capture time on the class timeline. */
  captureUs: number;
  /** The result of the check that `JoinOptions.verifySyntheticFrames` enables. */
  integrity: "unchecked" | "verified" | "corrupt";
  payload: Uint8Array<ArrayBuffer>;
}

export interface AudioFrame extends Frame {
  isSilent: boolean;
  /** The frame is time-scaled to last 20 ms / rate. */
  rate: number;
}

export interface VideoFrame extends Frame {
  layer: number;
  isKeyframe: boolean;
  /** The last event stamped at or before the capture time, in the teacher's video. */
  eventIndex: number;
  /** False if the frame is only decoded, as a reference of later frames. */
  isDisplayed: boolean;
}

/** One encoded frame of 20 ms from the microphone. */
export interface AudioInput {
  /** The time of the first sample, as `performance.timeOrigin + performance.now()`. */
  captureMs: number;
  isSilent: boolean;
  payload: Uint8Array;
}

/** One encoded frame of one spatial layer from the camera. */
export interface VideoInput {
  /** On the same clock as `AudioInput.captureMs`. */
  captureMs: number;
  layer: number;
  isKeyframe: boolean;
  isDiscardable: boolean;
  payload: Uint8Array;
}

/** What a session reports, in playout order. Frames and events are reported when they are due. */
export type SessionEvent =
  | ({ type: "audio" } & AudioFrame)
  | ({ type: "video" } & VideoFrame)
  /** The class's state was replaced by that after event `index`. "stage" and "board" follow. */
  | { type: "snapshot"; index: number }
  /** The event `index` was applied. "stage", "board" or "draw" follows if it changed what is shown. */
  | { type: "event"; index: number; stampUs: number; kind: "invite" | "grant" | "release" | "board" | "end" }
  | { type: "stage"; slots: StageSlot[] }
  /** Replaces the shown page. */
  | { type: "board"; page: number; strokes: Stroke[] }
  /** Appends points to a stroke of the shown page, and creates the stroke if necessary. */
  | { type: "draw"; stroke: Stroke }
  | ({ type: "answer" } & Answer)
  | { type: "phase"; phase: Phase }
  | ({ type: "status" } & Status)
  /** A connection failed. The session goes on, and tries it or another node again. */
  | { type: "connectionFailure"; reason: string }
  /** The session has stopped. */
  | { type: "error"; message: string };
