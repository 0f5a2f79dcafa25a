/**
 * Sends the teacher's operations on the board once each and in order, also across reloads. Each is stored with its sequence
 * before it leaves. The next page closes the stored session, and sends only the operations after that session's last one.
 */

import type { Answer, BoardOperation, ClosedSession, Session } from "../lib";
import { MAX_REQUEST_WINDOW } from "../shared/generated";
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
  /** That of the request, from just before it is sent. */
  sequence?: number | undefined;
  /** Set once floor control has decided the request. The board has the operation when it has this event. */
  index?: number;
}

export interface StoredQueue {
  /** The last session of this browser that could send operations. The sequences are its own. */
  session: string;
  entries: readonly QueueEntry[];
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
  readonly #session: QueueSession;
  readonly #storage: ClassStorage;
  readonly #observer: QueueObserver;
  /** Nothing is sent while this is an earlier session. */
  #sendingSession: string;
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
    if (this.isRecovering()) void this.#closeEarlierSession();
  }

  isRecovering(): boolean {
    return this.#sendingSession !== this.#session.id;
  }

  listUnsavedEntries(): QueueEntry[] {
    return this.entries.filter(({ index }) => index === undefined);
  }

  addOperation(operation: BoardOperation, undoEffect?: UndoEffect): void {
    this.entries = [...this.entries, { operation, undoEffect, queuedAtMs: Date.now() }];
    this.#scheduleFlush();
  }

  /** Takes the index of the last event that the board on this page has. */
  setAppliedIndex(index: number): void {
    this.#appliedIndex = index;
    if (this.entries.length > 0) this.#scheduleFlush();
  }

  /** Stores the unsaved operations for the next page. Call it in the task that closes the session. */
  close(): void {
    this.#storeEntries();
    this.#isClosed = true;
  }

  async #closeEarlierSession(): Promise<void> {
    const inheritedCount = this.entries.length;
    const request = { kind: "closeSession", session: this.#sendingSession } as const;
    const answer = await this.#session.submitRequest(request).catch(() => undefined);
    if (this.#isClosed || answer?.refusal === "classEnded") return;
    const closed = answer?.closedSession;
    if (closed !== undefined) this.#settleSentEntries(closed);
    if (closed === undefined || closed.isSuperseded) this.#discardObsoleteEntries(inheritedCount);
    this.#sendingSession = this.#session.id;
    this.#scheduleFlush();
  }

  #settleSentEntries({ lastSequence, lastIndex }: ClosedSession): void {
    for (const entry of this.entries) {
      if (entry.sequence !== undefined && entry.sequence <= lastSequence) entry.index ??= lastIndex;
      else entry.sequence = undefined;
    }
  }

  /** This page's own operations stay, unless they depend on an inherited turn or on the inherited undo history. */
  #discardObsoleteEntries(inheritedCount: number): void {
    const unsavedCount = this.listUnsavedEntries().length;
    const own = this.entries.slice(inheritedCount);
    const hasInheritedTurn = this.entries
      .slice(0, inheritedCount)
      .some(({ operation }) => operation.kind === "showPage");
    const firstDependent = hasInheritedTurn ? 0 : own.findIndex(({ operation }) => operation.kind === "undo");
    this.entries = firstDependent < 0 ? own : own.slice(0, firstDependent);
    this.#observer.handleObsoleteBoard(unsavedCount - this.entries.length);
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
    const window = this.listUnsavedEntries().slice(0, this.isRecovering() ? 0 : MAX_IN_FLIGHT_COUNT);
    const unsent = window.filter(({ sequence }) => sequence === undefined);
    for (const [offset, entry] of unsent.entries()) entry.sequence = this.#session.getNextSequence() + offset;
    this.#storeEntries();
    for (const entry of unsent) void this.#sendEntry(entry);
    this.#observer.handleChange();
  }

  #storeEntries(): void {
    const record = { session: this.#sendingSession, entries: this.entries };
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
