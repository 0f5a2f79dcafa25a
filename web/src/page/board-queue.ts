/**
 * Sends the teacher's operations on the board once each and in order, also across reloads. Each is stored with its sequence
 * before it leaves. The next page closes the stored session, and sends only the operations after that session's last one.
 */

import type { Answer, BoardOperation, ClosedSession, Session } from "../lib";
import { MAX_REQUEST_WINDOW } from "../shared/generated";
import { rebaseEntries } from "./board-rebase";
import type { ClassStorage } from "./class-storage";

/** Further operations wait in the queue. The rest of the session's window is for other requests. */
const MAX_IN_FLIGHT_COUNT = MAX_REQUEST_WINDOW / 2;

/** The IDs of the strokes that an undo takes from its page and puts back. */
export interface UndoEffect {
  removedIds: string[];
  restoredIds: string[];
}

export interface QueueEntry {
  operation: BoardOperation;
  /** Undefined for an undo whose effect this browser does not know. */
  undoEffect?: UndoEffect | undefined;
  queuedAtMs: number;
  /** The session in which the teacher made the operation. */
  authorSession: string;
  /** That of the request, from just before it is sent. */
  sequence?: number | undefined;
  /** Set once floor control has decided the request. The board has the operation when it has this event. */
  index?: number;
}

export interface StoredQueue {
  /** The last session of this browser that could send operations. The sequences are its own. */
  session: string;
  entries: readonly QueueEntry[];
  /**
   * The last sequence that `session` and each later session had used at this write. A browser that crashes loses its
   * newest writes, so a session that floor control has seen go further may have changed the board in any way.
   */
  lastSequences: Record<string, number>;
}

export interface QueueObserver {
  /** Called when `entries` has changed. */
  handleChange(): void;
  /** Called with the settled request of `operation`. */
  handleResult(operation: BoardOperation, answerPromise: Promise<Answer>, isAccepted: boolean): void;
  /** Called if the board is no longer the one that the earlier page knew, and `discardedCount` operations were for that one. */
  handleObsoleteBoard(discardedCount: number): void;
}

export type QueueSession = Pick<Session, "id" | "submitRequest" | "getNextSequence">;

export class BoardQueue {
  /** The operations that the board on this page may lack, oldest first. */
  entries: readonly QueueEntry[];
  /** Whether a reload would keep the unsaved operations. */
  isStored = true;
  /** Undefined until the board has arrived. */
  shownPage: number | undefined;
  /** The number of entries that this page has dropped as obsolete. */
  droppedEntryCount = 0;
  /** Set if the board is as this browser's earlier page left it. It is final once `isRecovering` is false. */
  continuesEarlierPage: boolean;
  readonly #session: QueueSession;
  readonly #storage: ClassStorage;
  readonly #observer: QueueObserver;
  /** Nothing is sent while this is an earlier session. */
  #sendingSession: string;
  #lastSequences: StoredQueue["lastSequences"];
  #appliedIndex = 0;
  #isFlushScheduled = false;
  #isClosed = false;

  constructor(session: QueueSession, storage: ClassStorage, observer: QueueObserver) {
    this.#session = session;
    this.#storage = storage;
    this.#observer = observer;
    const stored = storage.loadRecord("boardQueue");
    this.entries = stored?.entries ?? [];
    this.#sendingSession = stored?.session ?? session.id;
    this.#lastSequences = stored?.lastSequences ?? {};
    this.continuesEarlierPage = this.isRecovering();
    if (this.isRecovering()) void this.#closeEarlierSession();
  }

  isRecovering(): boolean {
    return this.#sendingSession !== this.#session.id;
  }

  listUnsavedEntries(): QueueEntry[] {
    return this.entries.filter(({ index }) => index === undefined);
  }

  /** Returns whether a request could overtake an operation that hides something from the class. */
  hasUnsentChange(): boolean {
    return this.listUnsavedEntries().some(
      ({ operation, sequence }) => operation.kind !== "draw" && (sequence === undefined || this.isRecovering()),
    );
  }

  addOperation(operation: BoardOperation, undoEffect?: UndoEffect): void {
    this.entries = [
      ...this.entries,
      { operation, undoEffect, queuedAtMs: Date.now(), authorSession: this.#session.id },
    ];
    this.#scheduleFlush();
  }

  /** Stores the entries again, after the caller has set an `undoEffect`. */
  storeChangedEntries(): void {
    this.#scheduleFlush();
  }

  /** Takes the index of the last event that the board on this page has. */
  setAppliedIndex(index: number): void {
    this.#appliedIndex = index;
    if (this.entries.length > 0) this.#scheduleFlush();
  }

  /** Stores the sequences that the session's other requests have used since the last write. */
  storeLastSequence(): void {
    const lastSequence = this.#lastSequences[this.#session.id] ?? 0;
    if (this.#session.getNextSequence() > lastSequence + 1) this.#scheduleFlush();
  }

  /** Stores the unsaved operations for the next page. Call it in the task that closes the session. */
  close(): void {
    this.#storeEntries();
    this.#isClosed = true;
  }

  /** Pages that closed before they could send may have joined after the other device's change, so each is checked in turn. */
  async #closeEarlierSession(): Promise<void> {
    let session = this.#sendingSession;
    let supersededSession: string | undefined;
    while (session !== this.#session.id) {
      const answerPromise = this.#session.submitRequest({ kind: "closeSession", session });
      this.storeLastSequence();
      const answer = await answerPromise.catch(() => undefined);
      if (this.#isClosed || answer?.refusal === "classEnded") return;
      const closed = answer?.closedSession;
      if (closed !== undefined && session === this.#sendingSession) this.#settleSentEntries(closed);
      if (closed?.isSuperseded === false && closed.lastSequence <= (this.#lastSequences[session] ?? 0)) break;
      supersededSession = session;
      session = this.entries[this.#countEntriesThrough(session)]?.authorSession ?? this.#session.id;
    }
    if (supersededSession !== undefined) this.#discardObsoleteEntries(this.#countEntriesThrough(supersededSession));
    this.#sendingSession = this.#session.id;
    this.#lastSequences = {};
    this.#scheduleFlush();
  }

  /** Returns the number of entries that `session` and earlier sessions have made. */
  #countEntriesThrough(session: string): number {
    return (
      this.entries.findLastIndex(
        ({ authorSession }) => authorSession !== this.#session.id && BigInt(authorSession) <= BigInt(session),
      ) + 1
    );
  }

  #settleSentEntries({ lastSequence, lastIndex }: ClosedSession): void {
    for (const entry of this.entries) {
      if (entry.sequence !== undefined && entry.sequence <= lastSequence) entry.index ??= lastIndex;
      else entry.sequence = undefined;
    }
  }

  #discardObsoleteEntries(obsoleteCount: number): void {
    const { entries, discardedCount } = rebaseEntries(
      this.entries.slice(0, obsoleteCount),
      this.entries.slice(obsoleteCount),
      this.shownPage,
    );
    this.continuesEarlierPage = false;
    this.droppedEntryCount += this.entries.length - entries.length;
    this.entries = entries;
    this.#observer.handleObsoleteBoard(discardedCount);
  }

  /** The operations and answers of one task cost one write. */
  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    queueMicrotask(() => {
      this.#isFlushScheduled = false;
      if (!this.#isClosed && this.#storage.isOwner()) this.#flushEntries();
    });
  }

  #flushEntries(): void {
    // Answers can overtake each other. An entry that stayed without its successors would seem to be the last change.
    const firstUnapplied = this.entries.findIndex(({ index = Infinity }) => index > this.#appliedIndex);
    this.entries = firstUnapplied < 0 ? [] : this.entries.slice(firstUnapplied);
    const unsaved = this.listUnsavedEntries();
    // The session's window spans all sequences from its oldest unanswered one.
    const spanLength = this.#session.getNextSequence() - (unsaved[0]?.sequence ?? this.#session.getNextSequence());
    const freeCount = this.isRecovering() ? 0 : Math.max(MAX_IN_FLIGHT_COUNT - spanLength, 0);
    const unsent = unsaved.filter(({ sequence }) => sequence === undefined).slice(0, freeCount);
    for (const [offset, entry] of unsent.entries()) entry.sequence = this.#session.getNextSequence() + offset;
    this.#storeEntries(unsent.length);
    for (const entry of unsent) void this.#sendEntry(entry);
    this.#observer.handleChange();
  }

  /** `unsentCount` entries have a sequence that the session is about to use. */
  #storeEntries(unsentCount = 0): void {
    this.#lastSequences[this.#session.id] = this.#session.getNextSequence() - 1 + unsentCount;
    const record = { session: this.#sendingSession, entries: this.entries, lastSequences: this.#lastSequences };
    this.isStored = this.#storage.storeRecord("boardQueue", record);
  }

  async #sendEntry(entry: QueueEntry): Promise<void> {
    const answerPromise = this.#session.submitRequest({ kind: "board", operation: entry.operation });
    const answer = await answerPromise.catch(() => undefined);
    // The operation stays unsaved, which the screen after the class reports.
    if (this.#isClosed || answer?.refusal === "classEnded") return;
    const isAccepted = answer?.outcome === "accepted";
    if (isAccepted) entry.index = answer.index;
    else this.entries = this.entries.filter((other) => other !== entry);
    this.#observer.handleResult(entry.operation, answerPromise, isAccepted);
    this.#scheduleFlush();
  }
}
