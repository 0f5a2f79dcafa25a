/** Takes the teacher's changes of the board, and shows whether they are saved. */

import type { Answer, Session, SessionEvent, Status, Stroke } from "../../lib";
import type { ActionLog } from "../room/action-log";
import type { ClassStorage } from "../room/class-storage";
import type { Room } from "../room/room";
import { loadValue, storeValue } from "../storage";
import { createElement, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { getString } from "../ui/strings";
import { BoardHistory } from "./history";
import { BoardQueue } from "./queue";
import type { PageMapper } from "./rebase";
import { BoardUndo } from "./undo";

/** Shorter saves are not shown as delayed, so that the indicator does not flicker while the teacher writes. */
export const SLOW_SAVE_MS = 600;

export class BoardChanges {
  readonly saveState = createElement("span", { id: "save-state", class: "state" });
  readonly queue: BoardQueue;
  readonly history: BoardHistory;
  readonly undo: BoardUndo;
  /** By ID, the whole of each stroke of which the board lacks some points. The pen maintains it. */
  pendingStrokes = new Map<string, Stroke>();
  /** Called when the queue's entries have changed. */
  handleChange: () => void = () => {};
  /** Is `QueueObserver.handleMovedPages`. */
  handleMovedPages: (mapPage: PageMapper) => void = () => {};
  readonly #log: ActionLog;
  /** The page whose strokes the board on this page has. */
  #loadedPage: number | undefined;
  #loadedStrokeIds = new Set<string>();
  /** Infinity until the board has arrived. */
  #pageCount = Infinity;
  #status: Status | undefined;
  #refusal: string | undefined;

  constructor(session: Session, room: Room, log: ActionLog, storage: ClassStorage) {
    this.#log = log;
    const reportLoss = () => room.notices.showMessage("recovery", getString("board.notRepeated"));
    this.queue = new BoardQueue(session, storage, {
      handleChange: () => {
        // Only a status returns it to "Saved", so that it does not flicker.
        if (this.queue.listUnsavedEntries().length > 0) this.#renderState();
        this.handleChange();
      },
      handleResult: ({ page }, answerPromise, isAccepted) => {
        if (!isAccepted) this.#discardGestures(page);
        void this.#showResult(answerPromise);
      },
      handleObsoleteBoard: (discardedCount) => {
        this.#discardGestures();
        if (discardedCount > 0) reportLoss();
      },
      handleAppendedPage: () => room.notices.showMessage("appendedPage", getString("board.addedAtEnd")),
      handleMovedPages: (mapPage) => {
        this.history.movePages(mapPage);
        this.undo.movePages(mapPage);
        this.handleMovedPages(mapPage);
      },
    });
    this.history = new BoardHistory(this.queue, storage, (page) => {
      if (page >= this.#pageCount) return [];
      return page === this.#loadedPage ? room.boardArea.board.listStrokeIds() : undefined;
    });
    this.undo = new BoardUndo(session, this.queue, this.history, {
      findStroke: (id) => this.pendingStrokes.get(id) ?? room.boardArea.board.getStroke(id),
      handleChange: () => this.handleChange(),
    });
    const unnumberedKey = `pendingOperations/${session.classId}/${session.user}` as const;
    if (storage.hasDiscardedOperations || loadValue(unnumberedKey) !== undefined) reportLoss();
    storeValue(unnumberedKey, undefined);
  }

  handleEvent(event: SessionEvent): void {
    this.queue.storeLastSequence();
    if (event.type === "event" || event.type === "snapshot") {
      this.queue.setAppliedIndex(event.index);
      // A snapshot after the first can skip the other device's changes of any page.
      if (event.type === "snapshot" && this.#pageCount !== Infinity) this.#discardGestures();
    } else if (event.type === "draw") {
      if (!this.#loadedStrokeIds.has(event.stroke.id)) this.#detectForeignChange([event.stroke.id]);
      this.#loadedStrokeIds.add(event.stroke.id);
    } else if (event.type === "board") {
      const [previous, current] = [this.#loadedStrokeIds, new Set(event.strokes.map(({ id }) => id))];
      if (event.page === this.#loadedPage && !event.isLoading)
        this.#detectForeignChange([...previous, ...current].filter((id) => previous.has(id) !== current.has(id)));
      this.#loadedStrokeIds = current;
      this.#loadedPage = event.isLoading ? undefined : event.page;
      this.#pageCount = event.pageCount;
      this.queue.shownPage = event.page;
    } else if (event.type === "status") {
      this.#status = event;
      this.queue.setHoldsTurns(!event.hasQuorum);
      this.#renderState();
    }
  }

  /** The history mirrors the board's undo records, so it is void once the teacher's other device has added or removed strokes. */
  #detectForeignChange(changedIds: string[]): void {
    const page = this.#loadedPage;
    const operations = this.queue.entries.flatMap(({ operation }) => (operation.page === page ? operation : []));
    if (page === undefined || operations.some(({ kind }) => kind === "undo" || kind === "clear")) return;
    const ownIds = new Set(
      operations.map((own) => (own.kind === "draw" ? own.stroke.id : own.kind === "erase" && own.strokeId)),
    );
    if (changedIds.some((id) => !ownIds.has(id))) this.#discardGestures(page);
  }

  #discardGestures(page?: number): void {
    this.history.discardGestures(page);
    this.undo.discardRedoSteps(page);
  }

  async #showResult(answerPromise: Promise<Answer>): Promise<void> {
    const refusal = await describeRefusal(answerPromise);
    if (refusal !== undefined && refusal !== this.#refusal)
      this.#log.addEntry(getString("board.action"))("refused", refusal);
    this.#refusal = refusal;
    if (refusal !== undefined) this.#renderState();
  }

  #renderState(): void {
    if (this.#status === undefined) return;
    const [state, text] = this.#describeState(this.#status);
    this.saveState.dataset.state = state;
    setText(this.saveState, text);
  }

  #describeState({ hasQuorum }: Status): [state: string, text: string] {
    const [oldest] = this.queue.listActiveEntries();
    if (this.#refusal !== undefined) return ["refused", this.#refusal];
    if (oldest === undefined && this.queue.listDeferredPages().length > 0)
      return ["pending", getString("board.deferred")];
    if (oldest === undefined)
      return hasQuorum ? ["saved", getString("board.saved")] : ["pending", getString("board.cannotSave")];
    if (Date.now() - oldest.queuedAtMs <= SLOW_SAVE_MS) return ["pending", getString("board.saving")];
    return ["pending", getString(this.queue.isStored ? "action.delayed" : "board.notStored")];
  }
}
