/**
 * Sends the teacher's operations on the board once each and in order, also across reloads. Each is stored with its sequence
 * before it leaves. The next page closes the stored session, and sends only the operations after that session's last one.
 */

import type { Answer, BoardOperation, ClosedSession, Session } from "../../lib";
import { MAX_REQUEST_WINDOW } from "../../shared/generated";
import type { ClassStorage } from "../room/class-storage";
import {
  cancelRevertedEntries,
  cancelUnsentTurns,
  isInsertion,
  isTurn,
  moveNewPages,
  type PageMapper,
  rebaseEntries,
} from "./rebase";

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
  /** The last event that the board had when the teacher made the operation, or when a recovery found it still valid. */
  seenIndex?: number;
  /** That of the request, from just before it is sent. */
  sequence?: number | undefined;
  /** Set once floor control has decided the request. The board has the operation when it has this event. */
  index?: number;
  /** Set while the operation waits for its page to be shown. It is the board's last event when the refused request was sent. */
  deferredAtIndex?: number | undefined;
}

function isDeferred({ deferredAtIndex }: QueueEntry): boolean {
  return deferredAtIndex !== undefined;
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
  /** The last event that the board of `session` had at this write. */
  seenIndex?: number;
}

export interface QueueObserver {
  /** Called when `entries` has changed. */
  handleChange(): void;
  /** Called with the settled request of `operation`. */
  handleResult(operation: BoardOperation, answerPromise: Promise<Answer>, isAccepted: boolean): void;
  /** Called if the board is no longer the one that the earlier page knew, and `discardedCount` operations were for that one. */
  handleObsoleteBoard(discardedCount: number): void;
  /** Called when the queue's new pages have got other indexes, because another device has used one of theirs. */
  handleMovedPages?(mapPage: PageMapper): void;
  /** Called when a new page goes to the end, because the board has no capacity for it at the chosen position. */
  handleAppendedPage?(): void;
}

export type QueueSession = Pick<Session, "id" | "submitRequest" | "getNextSequence">;

export class BoardQueue {
  /** The operations that the board on this page may lack, oldest first. */
  entries: readonly QueueEntry[];
  /** Whether a reload would keep the unsaved operations. */
  isStored = true;
  /** Undefined until the board has arrived. */
  shownPage: number | undefined;
  /** Returns the lowest index that no page has or will get from an upload, apart from the queue's new pages. */
  getFreePage: () => number = () => 0;
  /** Returns the page behind which a new page with this index is the last one. */
  getPredecessor: (newPage: number) => number = (newPage) => newPage - 1;
  readonly #session: QueueSession;
  readonly #storage: ClassStorage;
  readonly #observer: QueueObserver;
  /** Nothing is sent while this is an earlier session. */
  #sendingSession: string;
  #lastSequences: StoredQueue["lastSequences"];
  #appliedIndex = 0;
  /** `StoredQueue.seenIndex` of the earlier page. */
  readonly #storedSeenIndex: number;
  #holdsTurns = false;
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
    this.#storedSeenIndex = stored?.seenIndex ?? 0;
    if (this.isRecovering()) void this.#closeEarlierSession();
  }

  isRecovering(): boolean {
    return this.#sendingSession !== this.#session.id;
  }

  listUnsavedEntries(): QueueEntry[] {
    return this.entries.filter(({ index }) => index === undefined);
  }

  /** Returns the unsaved entries that do not wait for their page. */
  listActiveEntries(): QueueEntry[] {
    return this.listUnsavedEntries().filter((entry) => !isDeferred(entry));
  }

  /** Returns the pages with writing that is sent once they are shown. */
  listDeferredPages(): number[] {
    return [...new Set(this.entries.filter(isDeferred).map(({ operation }) => operation.page))];
  }

  /** A turn that is held while floor control cannot store it can still be taken back. */
  setHoldsTurns(holdsTurns: boolean): void {
    if (holdsTurns !== this.#holdsTurns) this.#scheduleFlush();
    this.#holdsTurns = holdsTurns;
  }

  /** Drops the unanswered turns, which an earlier page has left. They would otherwise follow the start, and overrule its page. */
  discardTurns(): void {
    this.entries = this.entries.filter(({ operation, index }) => index !== undefined || !isTurn(operation));
    this.#scheduleFlush();
  }

  addOperation(operation: BoardOperation, undoEffect?: UndoEffect): void {
    this.entries = [
      ...(operation.kind === "showPage" ? cancelUnsentTurns(this.entries) : this.entries),
      { operation, undoEffect, queuedAtMs: Date.now(), authorSession: this.#session.id, seenIndex: this.#appliedIndex },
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
    let lastIndex = 0;
    let oldest = this.listUnsavedEntries().find(({ authorSession }) => BigInt(authorSession) <= BigInt(session));
    while (session !== this.#session.id) {
      const seenIndex = oldest === undefined ? this.#storedSeenIndex : (oldest.seenIndex ?? 0);
      const answerPromise = this.#session.submitRequest({ kind: "closeSession", session, seenIndex });
      this.storeLastSequence();
      const answer = await answerPromise.catch(() => undefined);
      if (this.#isClosed || answer?.refusal === "classEnded") return;
      const closed = answer?.closedSession;
      if (closed !== undefined && session === this.#sendingSession) this.#settleSentEntries(closed);
      lastIndex = closed?.lastIndex ?? lastIndex;
      if (closed?.isSuperseded === false && closed.lastSequence <= (this.#lastSequences[session] ?? 0)) break;
      supersededSession = session;
      oldest = this.entries[this.#countEntriesThrough(session)];
      session = oldest?.authorSession ?? this.#session.id;
    }
    if (supersededSession !== undefined) this.#discardObsoleteEntries(this.#countEntriesThrough(supersededSession));
    for (const entry of this.entries) entry.seenIndex = Math.max(entry.seenIndex ?? 0, lastIndex);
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
    const firstUnapplied = this.entries.findIndex(
      (entry) => !isDeferred(entry) && (entry.index ?? Infinity) > this.#appliedIndex,
    );
    this.entries = this.entries.filter(
      (entry, index) => isDeferred(entry) || (firstUnapplied >= 0 && index >= firstUnapplied),
    );
    for (const page of this.listDeferredPages()) this.#cancelDeferredUndos(page);
    this.#resumeDeferredEntries();
    const unsaved = this.listActiveEntries();
    // The session's window spans all sequences from its oldest unanswered one.
    const spanLength = this.#session.getNextSequence() - (unsaved[0]?.sequence ?? this.#session.getNextSequence());
    const freeCount = this.isRecovering() ? 0 : Math.max(MAX_IN_FLIGHT_COUNT - spanLength, 0);
    const unsent = this.#selectSendableEntries(unsaved).slice(0, freeCount);
    for (const [offset, entry] of unsent.entries()) entry.sequence = this.#session.getNextSequence() + offset;
    this.#storeEntries(unsent.length);
    for (const entry of unsent) void this.#sendEntry(entry);
    this.#observer.handleChange();
  }

  /** An undo names no stroke, so a late one would revert newer writing. It is applied to the deferred entries once no answer for `page` is due. */
  #cancelDeferredUndos(page: number): void {
    if (this.listActiveEntries().some(({ operation }) => operation.page === page)) return;
    const deferred = this.entries.filter((entry) => isDeferred(entry) && entry.operation.page === page);
    const remaining = cancelRevertedEntries(deferred).filter(({ operation }) => operation.kind !== "undo");
    this.entries = this.entries.filter((entry) => !deferred.includes(entry) || remaining.includes(entry));
  }

  /** Queues the deferred entries of the shown page again, once an event may have made it public and no answer for it is due. */
  #resumeDeferredEntries(): void {
    const page = this.shownPage;
    const deferred = this.entries.filter((entry) => isDeferred(entry) && entry.operation.page === page);
    if (deferred.length === 0 || this.isRecovering()) return;
    if (deferred.some(({ deferredAtIndex = 0 }) => deferredAtIndex >= this.#appliedIndex)) return;
    if (this.listActiveEntries().some(({ operation }) => operation.page === page)) return;
    for (const entry of deferred) Object.assign(entry, { deferredAtIndex: undefined, authorSession: this.#session.id });
    this.entries = [...this.entries.filter((entry) => !deferred.includes(entry)), ...deferred];
  }

  /** What follows an insertion waits for its answer, because the new page's index may turn out to be another device's page. */
  #selectSendableEntries(unsaved: readonly QueueEntry[]): QueueEntry[] {
    const sendable: QueueEntry[] = [];
    for (const entry of unsaved) {
      const { operation } = entry;
      if (entry.sequence === undefined) {
        if (this.#holdsTurns && isTurn(operation)) break;
        sendable.push(entry);
      }
      if (isInsertion(operation)) break;
    }
    return sendable;
  }

  /** `unsentCount` entries have a sequence that the session is about to use. */
  #storeEntries(unsentCount = 0): void {
    this.#lastSequences[this.#session.id] = this.#session.getNextSequence() - 1 + unsentCount;
    const seenIndex = this.isRecovering() ? this.#storedSeenIndex : this.#appliedIndex;
    const record = {
      session: this.#sendingSession,
      entries: this.entries,
      lastSequences: this.#lastSequences,
      seenIndex,
    };
    this.isStored = this.#storage.storeRecord("boardQueue", record);
  }

  async #sendEntry(entry: QueueEntry): Promise<void> {
    const sentAtIndex = this.#appliedIndex;
    const answerPromise = this.#session.submitRequest({ kind: "board", operation: entry.operation });
    const answer = await answerPromise.catch(() => undefined);
    // The operation stays unsaved, which the screen after the class reports.
    if (this.#isClosed || answer?.refusal === "classEnded") return;
    this.#scheduleFlush();
    if (answer?.refusal === "pageTaken") return this.#repeatInsertion(entry);
    if (answer?.refusal === "limitReached" && this.#moveInsertionToEnd(entry)) return;
    if (answer?.refusal === "pageNotShown") {
      Object.assign(entry, { sequence: undefined, deferredAtIndex: sentAtIndex });
      return;
    }
    const isAccepted = answer?.outcome === "accepted";
    const { kind, page } = entry.operation;
    if (isAccepted && (kind === "clear" || kind === "deletePage")) {
      const earlier = this.entries.slice(0, this.entries.indexOf(entry));
      const removed = new Set(earlier.filter((other) => isDeferred(other) && other.operation.page === page));
      this.entries = this.entries.filter((other) => !removed.has(other));
    }
    if (isAccepted) entry.index = answer.index;
    else if (isInsertion(entry.operation)) this.#dropNewPage(entry);
    else this.entries = this.entries.filter((other) => other !== entry);
    this.#observer.handleResult(entry.operation, answerPromise, isAccepted);
  }

  #repeatInsertion(insertion: QueueEntry): void {
    insertion.sequence = undefined;
    const offset = Math.max(this.getFreePage() - insertion.operation.page, 1);
    const mapPage = moveNewPages(this.entries.slice(this.entries.indexOf(insertion)), offset);
    this.#observer.handleMovedPages?.(mapPage);
  }

  /** A board holds few pages between others, and any number at its end. Returns false if `entry` inserts no page elsewhere. */
  #moveInsertionToEnd(entry: QueueEntry): boolean {
    const { operation } = entry;
    const afterPage = this.getPredecessor(operation.page);
    if (operation.kind !== "showPage" || operation.afterPage === afterPage) return false;
    Object.assign(entry, { operation: { ...operation, afterPage }, sequence: undefined });
    this.#observer.handleAppendedPage?.();
    return true;
  }

  /** Drops a refused insertion, and the operations on its page. */
  #dropNewPage(insertion: QueueEntry): void {
    this.entries = this.entries.filter(
      ({ operation, index }) => index !== undefined || operation.page !== insertion.operation.page,
    );
  }
}
