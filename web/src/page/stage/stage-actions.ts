/** Mutes speakers and removes them from the stage. What is pending when the page closes is continued by the next one. */

import type { Answer, PendingMute, Session, SessionEvent, StageSlot } from "../../lib";
import type { ActionLog, StateSetter } from "../room/action-log";
import type { ClassStorage } from "../room/class-storage";
import type { Room } from "../room/room";
import { getString } from "../ui/strings";

/** A removal has succeeded once the student is off the stage, also through the request of an earlier page or a moderator. */
function acceptCompletedRelease(answer: Answer): Answer {
  return answer.refusal === "notOnStage" ? { ...answer, outcome: "accepted", refusal: "" } : answer;
}

export class StageActions {
  readonly #session: Session;
  readonly #room: Room;
  readonly #log: ActionLog;
  readonly #storage: ClassStorage;
  /** By slot, the mutes whose entries in the log are pending. */
  readonly #loggedMutes = new Map<number, { mute: PendingMute; setState: StateSetter }>();
  /** The invitations of the speakers whose removal is unanswered. */
  readonly #pendingReleases: Set<number>;
  /** The invitations whose mute is part of a removal, and so has no entry of its own in the log. */
  readonly #demotedInvitations = new Set<number>();
  #pendingMutes: PendingMute[];
  #hasStage = false;

  constructor(session: Session, room: Room, log: ActionLog, storage: ClassStorage) {
    this.#session = session;
    this.#room = room;
    this.#log = log;
    this.#storage = storage;
    this.#pendingReleases = new Set(storage.loadRecord("pendingReleases"));
    this.#pendingMutes = storage.loadRecord("pendingMutes") ?? [];
    if (this.#pendingMutes.length > 0) session.resumeMutes(this.#pendingMutes);
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "status") {
      if (JSON.stringify(event.pendingMutes) !== JSON.stringify(this.#pendingMutes))
        this.#storage.storeRecord("pendingMutes", event.pendingMutes);
      this.#pendingMutes = event.pendingMutes;
      this.#logMutes(event.unsavedMutes);
    } else if (event.type === "stage" && !this.#hasStage) {
      this.#hasStage = true;
      const speakers = event.slots.filter(({ invitation }) => this.#pendingReleases.has(invitation));
      this.#pendingReleases.clear();
      this.#storeReleases();
      for (const speaker of speakers) void this.demoteSpeaker(speaker);
    }
  }

  isMutePending(slot: number): boolean {
    return this.#pendingMutes.some((mute) => mute.slot === slot);
  }

  toggleMute({ slot, user }: StageSlot): void {
    if (!this.isMutePending(slot)) this.#session.setMuted(user, !this.#room.mutedSlots.includes(slot));
  }

  /** The removal needs a quorum and a mute does not, so the teacher's removal mutes the speaker too. */
  async demoteSpeaker({ user, name, invitation }: StageSlot): Promise<void> {
    if (this.#session.role === "teacher") {
      this.#demotedInvitations.add(invitation);
      this.#session.setMuted(user, true);
    }
    this.#pendingReleases.add(invitation);
    this.#storeReleases();
    await this.#log.showRequest(
      getString("stage.demote", { name }),
      this.#session.submitRequest({ kind: "demote", user }).then(acceptCompletedRelease),
    );
    this.#pendingReleases.delete(invitation);
    this.#storeReleases();
  }

  #storeReleases(): void {
    this.#storage.storeRecord("pendingReleases", [...this.#pendingReleases]);
  }

  #findSpeaker({ invitation }: PendingMute): StageSlot | undefined {
    return this.#room.slots.find((speaker) => speaker.invitation === invitation);
  }

  #logMutes(unsavedMutes: PendingMute[]): void {
    for (const [slot, { mute, setState }] of this.#loggedMutes) {
      if (this.#pendingMutes.some((pending) => pending.slot === slot && pending.version === mute.version)) continue;
      const isUnsaved = unsavedMutes.some((unsaved) => unsaved.slot === slot && unsaved.version === mute.version);
      if (isUnsaved && !this.isMutePending(slot)) {
        setState("pending", getString(mute.isMuted ? "action.mutedUnsaved" : "action.unmutedUnsaved"));
        continue;
      }
      this.#loggedMutes.delete(slot);
      if (this.#findSpeaker(mute) === undefined) setState("refused", getString("refusal.notOnStage"));
      else if (isUnsaved) setState("saved", getString("action.superseded"));
      else if (this.#room.mutedSlots.includes(slot) === mute.isMuted) setState("saved", getString("action.applied"));
      else setState("refused", getString("refusal.invalid"));
    }
    for (const mute of this.#pendingMutes) {
      const name = this.#findSpeaker(mute)?.name;
      if (
        name === undefined ||
        this.#loggedMutes.has(mute.slot) ||
        (mute.isMuted && this.#demotedInvitations.has(mute.invitation))
      )
        continue;
      const setState = this.#log.addEntry(getString(mute.isMuted ? "stage.mute" : "stage.unmute", { name }));
      setState("pending", getString("action.pending"));
      this.#loggedMutes.set(mute.slot, { mute, setState });
    }
  }
}
