/** Submits the teacher's changes of the board, shows whether they are saved, and stores the unanswered ones for a reload. */

import type { BoardOperation, Session, Status } from "../lib";
import type { ActionLog } from "./action-log";
import { createElement, setText } from "./dom";
import { describeRefusal } from "./errors";
import { loadValue, storeValue } from "./storage";
import { getString } from "./strings";

/** Shorter saves are not shown as delayed, so that the indicator does not flicker while the teacher writes. */
const SLOW_SAVE_MS = 600;

export class BoardChanges {
  readonly saveState = createElement("span", { id: "save-state", class: "state" });
  readonly #session: Session;
  readonly #log: ActionLog;
  readonly #storageKey: `pendingOperations/${string}`;
  /** The unanswered operations, oldest first, with their start times. */
  readonly #pending = new Map<BoardOperation, number>();
  /** What an earlier page left unanswered. It stays stored until `forgetInherited`. */
  #inherited: BoardOperation[];
  #refusal: string | undefined;
  #isStored = true;

  constructor(session: Session, log: ActionLog) {
    this.#session = session;
    this.#log = log;
    this.#storageKey = `pendingOperations/${session.classId}/${session.user}`;
    this.#inherited = loadValue(this.#storageKey) ?? [];
  }

  get inherited(): readonly BoardOperation[] {
    return this.#inherited;
  }

  forgetInherited(): void {
    this.#inherited = [];
    this.#isStored = false;
  }

  /** Resolves with the index of the operation's event, or 0 if it was refused. */
  async submitOperation(operation: BoardOperation): Promise<number> {
    this.#pending.set(operation, performance.now());
    this.#isStored = false;
    const answerPromise = this.#session.submitRequest({ kind: "board", operation });
    const refusal = await describeRefusal(answerPromise);
    this.#pending.delete(operation);
    this.#isStored = false;
    if (refusal !== undefined && refusal !== this.#refusal)
      this.#log.addEntry(getString("board.action"))("refused", refusal);
    this.#refusal = refusal;
    return refusal === undefined ? (await answerPromise).index : 0;
  }

  /** Call it also before the session closes, which rejects the pending requests. */
  storePending(): void {
    if (this.#isStored) return;
    this.#isStored = true;
    const operations = [...this.#inherited, ...this.#pending.keys()];
    storeValue(this.#storageKey, operations.length > 0 ? operations : undefined);
  }

  handleStatus(status: Status): void {
    this.storePending();
    const [state, text] = this.#describeState(status);
    this.saveState.dataset.state = state;
    setText(this.saveState, text);
  }

  #describeState({ hasQuorum }: Status): [state: string, text: string] {
    const [oldestMs] = this.#pending.values();
    if (this.#refusal !== undefined) return ["refused", this.#refusal];
    if (oldestMs !== undefined)
      return ["pending", getString(performance.now() - oldestMs > SLOW_SAVE_MS ? "action.delayed" : "board.saving")];
    if (this.#inherited.length > 0) return ["pending", getString("action.delayed")];
    return hasQuorum ? ["saved", getString("board.saved")] : ["pending", getString("board.cannotSave")];
  }
}
