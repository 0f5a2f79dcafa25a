/** The messages between the built-in page and the site that has it in an iframe (docs/embedding.md). */

import type { Lifecycle } from "./lifecycle";
import type { EndReason, Phase } from "./types";

export interface EmbeddedState {
  /** "message" explains why the person cannot join. */
  screen: "loading" | "lobby" | "class" | "ended" | "recording" | "message";
  /** These four are set in the screen "class", once they are known. */
  classId?: number | undefined;
  classState?: Lifecycle["state"];
  phase?: Phase;
  isHandRaised?: boolean;
  /** Whether the class's sound is off for this listener. */
  isMuted?: boolean;
  /** Set in the screen "ended". */
  endReason?: EndReason | "left" | "error";
}

export interface EmbeddingCommand {
  protocol: "classroom";
  version: 1;
  command: "getState" | "join" | "leave" | "raiseHand" | "lowerHand" | "mute" | "unmute";
  /** The reply repeats it. */
  id?: string | number;
}

export type EmbeddingEvent = { protocol: "classroom"; version: 1; state: EmbeddedState } & (
  | { type: "state" }
  | {
      type: "reply";
      id: string | number | undefined;
      error?: { code: "unsupported_version" | "unavailable_command" | "failed"; message: string } | undefined;
    }
);
