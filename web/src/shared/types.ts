/** The library's public data types. cmd/classroom-wasm writes the notifications as JSON in these shapes. */

import type {
  BoardOperationKind,
  EndReason,
  EventKind,
  LinkQuality,
  Outcome,
  Phase,
  Refusal,
  ReleaseReason,
  RequestKind,
} from "./generated";
import type { LifecycleEvent, LifecycleRequest } from "./lifecycle";
import type { DueAudio, DueVideo } from "./messages";
import type { PromptAnswer, PromptEvent, PromptRequest } from "./prompts";

export type { EndReason, Phase, Role } from "./generated";

/** `Union` itself, which compiles only if Go knows each of its kinds. */
type WithKinds<Kind, Union extends { kind: Kind }> = Union;

/** Limits the video that a participant receives. */
export interface VideoPreference {
  /** The number of the teacher's spatial layers that the screen can use, from 0 (no video) to 3. */
  layerCount: number;
  /** Enables the speakers' video. */
  students: boolean;
}

/**
 * The frames that a session reports as events in place of playing any. With "audio", it receives no video.
 * "untilPause" is "audioAndVideo" until the next pause in the speech, and then "none".
 */
export type Diversion = "none" | "audio" | "audioAndVideo" | "untilPause";

/** A pen sample: x and y from 0 to 65535, and pressure from 0 to 255. */
export type Point = [x: number, y: number, pressure: number];

export interface Stroke {
  /** An unsigned 64-bit integer in decimal. */
  id: string;
  /** 0xRRGGBB. */
  color: number;
  /** In units of 1/1600 of the width of the page, whose aspect ratio is that of its slide, or else 16:9. */
  width: number;
  /** A highlight is translucent, has the same width at any pressure, and lies under the other strokes. */
  isHighlight?: boolean;
  points: Point[];
}

/** The image under the strokes of a page. A "slide" event with the same `id` brings its content. */
export interface Slide {
  id: number;
  /** In pixels. */
  width: number;
  height: number;
}

export type BoardOperation = WithKinds<
  BoardOperationKind,
  | { kind: "draw"; page: number; stroke: Stroke }
  /** `extendsSweep` joins it to the page's newest undo step, if that is an erase too. */
  | { kind: "erase"; page: number; strokeId: string; extendsSweep?: boolean }
  /** With `afterPage`, it creates `page` directly behind that one, or gets "pageTaken". Wait for the answer before drawing. */
  | { kind: "showPage"; page: number; afterPage?: number }
  /** Shows the pointer for 2 s, or hides it. */
  | { kind: "point"; page: number; points: [Point] | [] }
  | { kind: "undo" | "clear" | "deletePage" | "showGrid" | "hideGrid"; page: number }
>;

/** A request to floor control. */
export type FloorRequest = WithKinds<
  RequestKind,
  /** With `lowersWhenAbsent`, floor control lowers the hand about 40 s after the student's last connection. */
  | { kind: "raiseHand"; lowersWhenAbsent?: boolean }
  | { kind: "lowerHand" | "leave" | "lowerAllHands" }
  | { kind: "invite" | "demote" | "remove" | "ban" | "unban"; user: string }
  | { kind: "listHands"; offset: number; after?: number }
  | { kind: "board"; operation: BoardOperation }
  /**
   * Keeps the unanswered requests of this teacher's earlier `session`, a `Session.id`, from taking effect later.
   * `seenIndex` is the last event that its board had when it made the oldest of them.
   */
  | { kind: "closeSession"; session: string; seenIndex?: number }
  /** Changes nothing, and ends a tablet's session as "replaced" if another teacher has taken over. */
  | { kind: "checkSession" }
  | PromptRequest
  | LifecycleRequest
>;

export interface Person {
  user: string;
  name: string;
}

/** The optional fields are present after "listHands". */
export interface ListedPerson extends Person {
  /** That of the student's connection when the hand was raised. */
  linkQuality?: LinkQuality;
  /** The number of times that the student has been on stage in this class. */
  turnCount?: number;
}

/** Floor control's reply to the request with the same `sequence`. */
export interface Answer extends PromptAnswer {
  sequence: number;
  /** Only "pending" is followed by another answer. */
  outcome: Outcome;
  /** The cause of "refused", otherwise "". */
  refusal: Refusal | "" | "unknown";
  /** The index and final stamp of the event that the request caused, or 0. */
  index: number;
  stampUs: number;
  handCount: number;
  hands: ListedPerson[];
  /** With offset 0, the `after` that reads the next page, whichever hands are lowered meanwhile. It is 0 on the last page. */
  nextAfter: number;
  closedSession?: ClosedSession;
}

/** The result of "closeSession". */
export interface ClosedSession {
  /** Floor control has decided the session's board or hand requests up to this sequence, and will execute no later board request. */
  lastSequence: number;
  /** At least the index of every event that the session has caused. */
  lastIndex: number;
  /**
   * Whether a third session has changed the board since that one's last operation and `seenIndex`, or another teacher
   * has replaced that tablet. For a student, whether a session between that one and this one has changed the hand.
   */
  isSuperseded: boolean;
}

/** An occupied student slot. */
export interface StageSlot extends Person {
  /** From 1 to 6. */
  slot: number;
  /** False while the student is only invited. */
  isSpeaking: boolean;
  /** The index of the event that invited the student, which identifies this turn. */
  invitation: number;
}

/** A mute or unmute of the teacher that no core has confirmed. */
export interface PendingMute {
  slot: number;
  invitation: number;
  version: number;
  teacherStamp?: number;
  joinedAt?: number;
  isMuted: boolean;
}

export interface Status {
  phase: Phase;
  /** The time from capture to playout, and the further time in the audio queue and the output device. */
  delayMs: number;
  outputDelayMs: number;
  /** The time being played on the class's timeline, or 0 before playout has started. */
  positionUs: number;
  /** The far end, round-trip time and loss rate of the connection that carries the teacher's audio. */
  node: number;
  roundTripTimeMs: number;
  lossRate: number;
  /** The teacher's audio that playout has passed over since the join. A gap counts at its end. */
  missedAudioMs: number;
  /** The time since any connection last delivered a datagram. */
  datagramAgeMs: number;
  /** The bytes of the datagrams that the session has sent and received, with their IPv4, UDP and SRTP headers. */
  transferredSize: number;
  /** The number of upstream datagrams that the open connections dropped because their queues were full. */
  sendOverflowCount: number;
  handCount: number;
  /** Whether requests have had a path to a quorum of floor control in the last 2 s. */
  hasQuorum: boolean;
  /** Whether the class has this student as a speaker. In the phase "invited", `acceptInvitation` then continues an earlier session's turn. */
  hasGrant: boolean;
  /** Whether the applied events make this session the teacher's. The board then has every change of earlier sessions. */
  hasTakenOver: boolean;
  /** The size of the audience and the number in it that hears on time. Only the teacher gets them. */
  viewerCount: number;
  onTimeCount: number;
  pendingMutes: PendingMute[];
  /** The mutes and unmutes that are in effect, and that floor control is not known to have stored. */
  unsavedMutes: PendingMute[];
}

/** A decoded video frame that is due. The receiver must close `frame`. */
export interface Picture {
  /** 0 is the teacher. */
  slot: number;
  layer: number;
  /** Set for the teacher's shared screen. A still screen has no further picture. */
  isScreen: boolean;
  frame: VideoFrame;
}

/** A change of the stage, the whiteboard, the quiz or the published question. */
export type ClassEvent =
  | PromptEvent
  | LifecycleEvent
  /** The class's state was replaced by that after event `index`. "stage" and "board" follow. */
  | { type: "snapshot"; index: number }
  /** The event `index` was applied. "stage", "board" or "draw" follows if it changed what is shown. */
  | {
      type: "event";
      index: number;
      stampUs: number;
      kind: EventKind | "unknown";
      /** Set for "release". */
      user?: string;
      reason?: ReleaseReason | "unknown";
    }
  | { type: "stage"; slots: StageSlot[] }
  /** Replaces the shown page. While `isLoading` is set, another "board" event will bring its strokes. */
  | {
      type: "board";
      page: number;
      pageCount: number;
      /** The indexes below `pageCount` that are neither shown nor numbered. */
      deletedPages: number[];
      /** The indexes of the other pages as they are numbered, if a page has been inserted. Otherwise they ascend. */
      pageOrder?: number[];
      hasGrid?: boolean;
      isLoading: boolean;
      slide?: Slide;
      strokes: Stroke[];
    }
  /** The content of a slide. It comes once, just before its page is shown or earlier to the teacher, so keep it. */
  | { type: "slide"; id: number; image: Blob }
  /** The teacher has started or stopped sharing a screen. A viewer without video is told too. */
  | { type: "screen"; isShared: boolean }
  /** Shows the teacher's pointer for 2 s, or hides it. */
  | { type: "pointer"; points: [Point] | [] }
  /** Appends points to a stroke of the shown page, and creates the stroke if necessary. */
  | { type: "draw"; stroke: Stroke };

/** What a session reports, in playout order. Pictures and events are reported when they are due. */
export type SessionEvent =
  | ClassEvent
  | ({ type: "picture" } & Picture)
  /** The encoded frames that `divertMedia` asks for. */
  | ({ type: "divertedAudio" } & DueAudio)
  | ({ type: "divertedVideo" } & DueVideo)
  /** Follows the last diverted frame. */
  | { type: "diversionEnded" }
  /** The peak amplitude that each slot played in the last 250 ms, from 0 to 1. */
  | { type: "levels"; levels: number[] }
  /** The slots that the teacher has muted, once a core enforces that. */
  | { type: "mutes"; slots: number[] }
  | ({ type: "answer" } & Answer)
  | { type: "phase"; phase: Phase }
  | ({ type: "status" } & Status)
  /** The browser has suspended or resumed the audio output. Call `resumeAudio` from a user gesture. */
  | { type: "audioState"; isRunning: boolean }
  /** The teacher's or a speaker's video arrives and cannot be decoded, or can be again. */
  | { type: "videoState"; isPlayable: boolean }
  /** A connection failed. The session goes on, and tries it or another node again. */
  | { type: "connectionFailure"; reason: string }
  /** The session goes on without sending from `device`. */
  | { type: "encoderFailure"; device: "microphone" | "camera" | "screen"; message: string }
  /** The session has closed. "replaced" means that the same person has joined again elsewhere. */
  | { type: "ended"; reason: EndReason }
  | { type: "error"; message: string };

/** What one undo does to a page. */
export interface UndoStep {
  removedIds: string[];
  restoredStrokes: Stroke[];
}
