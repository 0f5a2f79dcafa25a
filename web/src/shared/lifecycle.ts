/** The data types of a class's lifecycle, and of the requests that read people. */

import type { ClassState } from "./generated";

export interface Lifecycle {
  /**
   * "connecting" lasts until playout starts. "unreachable" means that nothing new has come from the class's cores for 2 s,
   * "waiting" that the class has not started, and "away" that nothing comes from its teacher. "full" means that the
   * student waits for a relay with room.
   */
  state: ClassState;
  /** Set until the teacher of a class with a scheduled start submits "startClass". Until then no frame is sent. */
  needsStart: boolean;
  /** That of the newest teacher, or "". */
  teacherName: string;
  /** Set while nodes withhold the class for a removal or ban, and cannot learn whether it still applies. */
  isExclusionPending?: boolean;
  /** Set while the board may lack a change that preceded the start. A page must hide the board meanwhile. */
  isBoardWithheld?: boolean;
}

export type LifecycleEvent =
  | ({ type: "lifecycle" } & Lifecycle)
  /** The slots of the teacher and of speakers from which no microphone has been heard for 1.5 s. It can include the own. */
  | { type: "microphones"; offSlots: number[] };

/** A read's answer has its people in `hands`. Its `nextAfter` is not 0 if more follow. */
export type LifecycleRequest =
  /** The class sees `page` first, or a blank page if that is "none". The default is the page that this device shows. */
  | { kind: "startClass"; page?: number | "none" }
  /** Reads the student's own hand if it is raised. */
  | { kind: "readHand" }
  /** Reads the students whose name or ID contains `text`. */
  | { kind: "findStudents"; text: string }
  /** Reads the banned students whose ID is above `user`, which is "" for the first page. */
  | { kind: "listBans"; user: string };
