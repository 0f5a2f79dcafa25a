/** What one person's page passes on to that person's next page in the same class. */

import type { PendingMute, Session } from "../../lib";
import type { PageHistory } from "../board/history";
import type { StylusState } from "../board/pen";
import type { StoredQueue } from "../board/queue";
import { listKeys, loadValue, storeValue } from "../storage";

/** Outlasts a class. The records of classes whose end this browser never saw would otherwise fill the quota. */
const RECORD_LIFETIME_MS = 48 * 3_600_000;

interface ClassRecords {
  /** The newest session of this browser. */
  owner: string;
  logEpoch: number;
  boardQueue: StoredQueue;
  boardHistory: [page: number, history: PageHistory][];
  /** The pages that the class has been shown, the most recent last. */
  shownPages: number[];
  /** The page that the teacher is looking at before the start. */
  browsedPage: number;
  stylus: StylusState;
  /** When a speaker's page closed without leaving the stage. */
  turnInterruptedAtMs: number;
  /** The IDs of the student's questions that were waiting at the last read. */
  waitingQuestions: number[];
  /** The JSON of each prepared quiz that this browser has asked to open, unless that was refused. */
  openedQuizzes: string[];
  pendingMutes: PendingMute[];
  /** The descriptions of the unanswered actions that the next page does not repeat. */
  pendingActions: string[];
  /** The invitations of the turns on stage whose end this person has asked for, without an answer. */
  pendingReleases: number[];
  /** The names of the files that an upload has not finished. */
  pendingFiles: string[];
  /** The pages that an upload has reserved and not filled, from the first up to the second. */
  unfilledPages: [start: number, end: number];
  /** The student's hand as it was last known or, if `pendingSession` has no answer, as that session asked for it. */
  hand: { isRaised: boolean; pendingSession?: string; pendingSequence?: number };
}

type Owner = Pick<Session, "classId" | "role" | "user">;

function getKeyPrefix({ classId, role, user }: Owner): `class/${string}/` {
  return `class/${classId}/${role}/${encodeURIComponent(user)}/`;
}

/** Reads a record before the join, which takes the records over. */
export function peekRecord<Name extends keyof ClassRecords>(owner: Owner, name: Name): ClassRecords[Name] | undefined {
  return loadValue(`${getKeyPrefix(owner)}${name}` as `class/${string}`)?.value as ClassRecords[Name] | undefined;
}

/** Returns whether the teacher's newest session of this browser in the class was a tablet's. */
export function wasLastTablet(owner: Owner): boolean {
  const getSession = (role: Owner["role"]) => BigInt(peekRecord({ ...owner, role }, "owner") ?? 0);
  return getSession("tablet") > getSession("teacher");
}

export class ClassStorage {
  /** Whether unsaved operations on the board were discarded, because the class has been restored from a backup. */
  readonly hasDiscardedOperations: boolean = false;
  readonly #prefix: `class/${string}/`;
  readonly #sessionId: string;
  #isClosed = false;

  constructor({ id, classId, logEpoch, role, user }: Pick<Session, "id" | "classId" | "logEpoch" | "role" | "user">) {
    this.#prefix = getKeyPrefix({ classId, role, user });
    this.#sessionId = id;
    for (const key of listKeys("class/"))
      if (Date.now() - (loadValue(key)?.storedAtMs ?? 0) > RECORD_LIFETIME_MS) storeValue(key, undefined);
    if (this.loadRecord("logEpoch") !== logEpoch) {
      this.hasDiscardedOperations = (this.loadRecord("boardQueue")?.entries.length ?? 0) > 0;
      this.deleteRecords();
    }
    this.#writeRecord("logEpoch", logEpoch);
    this.#writeRecord("owner", id);
  }

  /** Returns false once another tab has joined. That tab has taken over the records, and this one is about to close. */
  isOwner(): boolean {
    return BigInt(this.loadRecord("owner") ?? 0) <= BigInt(this.#sessionId);
  }

  loadRecord<Name extends keyof ClassRecords>(name: Name): ClassRecords[Name] | undefined {
    return loadValue(this.#getKey(name))?.value as ClassRecords[Name] | undefined;
  }

  /** Returns whether the next page will find `value`. */
  storeRecord<Name extends keyof ClassRecords>(name: Name, value: ClassRecords[Name] | undefined): boolean {
    return !this.#isClosed && this.isOwner() && this.#writeRecord(name, value);
  }

  /** Keeps the records as they are, although closing the session settles every pending request. */
  close(): void {
    this.#isClosed = true;
  }

  deleteRecords(): void {
    for (const key of listKeys(this.#prefix)) storeValue(key, undefined);
  }

  #getKey(name: string): `class/${string}` {
    return `${this.#prefix}${name}`;
  }

  #writeRecord(name: keyof ClassRecords, value: unknown): boolean {
    return storeValue(this.#getKey(name), value === undefined ? undefined : { storedAtMs: Date.now(), value });
  }
}
