/** The student's hand, as floor control has it. It is read again whenever something other than a tap may have changed it. */

import type { Session, SessionEvent } from "../../lib";
import type { ClassStorage } from "../room/class-storage";
import { describeRefusal } from "../ui/errors";

/** A longer time between two statuses means that the page was frozen, and may have missed a lost connection. */
const MAX_STATUS_INTERVAL_MS = 5000;

export class OwnHand {
  isRaised = false;
  isPending = false;
  /** Called when a raised hand turns out to be lowered, without a request of this page. */
  handleLoss: () => void = () => {};
  readonly #session: Session;
  readonly #storage: ClassStorage;
  readonly #handleChange: () => void;
  /** Counts the requests, so that the answer to an overtaken read is ignored. */
  #generation = 0;
  /** Whether the hand must be read before `isRaised` is trusted. An earlier session may have raised it. */
  #isStale = true;
  #isReading = false;
  #isUnreachable = false;
  #lastStatusMs = Infinity;

  constructor(session: Session, storage: ClassStorage, handleChange: () => void) {
    this.#session = session;
    this.#storage = storage;
    this.#handleChange = handleChange;
    const stored = storage.loadRecord("hand");
    this.isRaised = stored !== undefined && stored.isRaised !== (stored.pendingSession !== undefined);
  }

  /** Resolves with whether an earlier page has left an undecided request that no later one, on any device, has superseded. */
  async shouldRepeatRequest(): Promise<boolean> {
    const { pendingSession: session, pendingSequence = 0 } = this.#storage.loadRecord("hand") ?? {};
    if (session === undefined) return false;
    this.isPending = true;
    const answer = await this.#session.submitRequest({ kind: "closeSession", session }).catch(() => undefined);
    if (this.#storage.loadRecord("hand")?.pendingSession === this.#session.id) return false;
    this.isPending = false;
    const closed = answer?.closedSession;
    const isUndecided = closed?.isSuperseded === false && closed.lastSequence < pendingSequence;
    if (isUndecided && this.#storage.loadRecord("hand")?.pendingSession === session) return true;
    this.#storeHand();
    this.#handleChange();
    return false;
  }

  /** Returns whether floor control may have lowered the hand since it was last known to be raised. */
  isUnconfirmed(): boolean {
    return this.isRaised && this.#isStale;
  }

  handleEvent(event: SessionEvent): void {
    // Floor control lowers the hand of a student who stays disconnected.
    const hasReconnected = event.type === "lifecycle" && this.#isUnreachable && event.state !== "unreachable";
    if (event.type === "lifecycle") this.#isUnreachable = event.state === "unreachable";
    const hasResumed = event.type === "status" && Date.now() - this.#lastStatusMs > MAX_STATUS_INTERVAL_MS;
    if (event.type === "status") this.#lastStatusMs = Date.now();
    if (
      hasReconnected ||
      hasResumed ||
      event.type === "snapshot" ||
      (event.type === "event" && event.kind === "handsLowered")
    ) {
      this.#isStale ||= this.isRaised || this.isPending;
      this.#generation++;
    } else if (event.type === "status" && this.#isStale && !this.isPending && !this.#isReading) {
      // While no hand is raised, a wave of joins costs floor control nothing. The count arrives with `hasQuorum`.
      if (this.isRaised || event.handCount > 0) void this.#readHand();
      else if (event.hasQuorum) this.#isStale = false;
    }
  }

  /** An invitation takes the student out of the queue. */
  handleInvitation(): void {
    this.#generation++;
    this.#isStale = this.isPending;
    this.isRaised = false;
    this.#storeHand();
  }

  /** Resolves with the description of a refusal, or with undefined. */
  async setRaised(isRaised: boolean): Promise<string | undefined> {
    const generation = ++this.#generation;
    this.isPending = true;
    this.#storage.storeRecord("hand", {
      isRaised,
      pendingSession: this.#session.id,
      pendingSequence: this.#session.getNextSequence(),
    });
    this.#handleChange();
    const refusal = await describeRefusal(
      this.#session.submitRequest(isRaised ? { kind: "raiseHand", lowersWhenAbsent: true } : { kind: "lowerHand" }),
    );
    this.isPending = false;
    if (refusal === undefined) [this.isRaised, this.#isStale] = [isRaised, generation !== this.#generation];
    this.#storeHand();
    this.#handleChange();
    return refusal;
  }

  #storeHand(): void {
    this.#storage.storeRecord("hand", { isRaised: this.isRaised });
  }

  async #readHand(): Promise<void> {
    const generation = this.#generation;
    this.#isReading = true;
    // After a failure the next status tries again.
    const answer = await this.#session.submitRequest({ kind: "readHand" }).catch(() => undefined);
    this.#isReading = false;
    if (answer?.outcome !== "accepted" || generation !== this.#generation) return;
    if (this.isRaised && answer.hands.length === 0) this.handleLoss();
    [this.isRaised, this.#isStale] = [answer.hands.length > 0, false];
    this.#storeHand();
    this.#handleChange();
  }
}
