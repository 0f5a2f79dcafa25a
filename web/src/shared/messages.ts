/** The private protocol between the main thread and the worker. */

import type { AudioInput, FloorRequest, SessionEvent, VideoInput, VideoPreference } from "./types";

/** Identifies an encoded transform to the worker. */
export interface TransformOptions {
  connectionId: number;
  direction: "send" | "receive";
}

/** The fields of participant.Config. */
export interface ParticipantConfig {
  classId: number;
  shard: number;
  cores: number[];
  startUnixSeconds: number;
  isTeacher: boolean;
  user: string;
  name: string;
  /** An unsigned 64-bit integer in decimal. */
  session: string;
  relays: number[];
  video: VideoPreference;
  verifySyntheticFrames: boolean;
}

/** A message to the worker. */
export type Command =
  | { type: "start"; module: WebAssembly.Module; config: ParticipantConfig }
  | { type: "handleOpen" | "handleClose"; connectionId: number }
  | { type: "submit"; callId: number; request: FloorRequest }
  | { type: "accept" }
  | { type: "publishAudio"; input: AudioInput }
  | { type: "publishVideo"; input: VideoInput }
  | { type: "setVideoPreference"; preference: VideoPreference }
  | { type: "close" };

/** A message from the worker, which posts arrays of them. */
export type Report =
  | SessionEvent
  | { type: "dial"; connectionId: number; node: number }
  | { type: "closeConnection"; connectionId: number }
  | { type: "submitted"; callId: number; sequence: number }
  | { type: "submitError"; callId: number; message: string };
