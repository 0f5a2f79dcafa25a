/** The student's controls, from the raised hand over the invitation to the stage and back. */

import { getSupport, type Phase, type Session, type SessionEvent, type Status } from "../../lib";
import type { CaptureDevices } from "../media/capture";
import { createDeviceButton } from "../media/device-check";
import { connectDevices } from "../media/publisher";
import { offerCommands, reportState } from "../parent-channel";
import { QuestionEditor } from "../questions/editor";
import { OwnHand } from "../stage/own-hand";
import { deferActivation } from "../ui/activation";
import { confirmAction } from "../ui/dialog";
import { createButton, createElement, setButtonText, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { getString } from "../ui/strings";
import type { ClassStorage } from "./class-storage";
import { showPrompts } from "./prompts";
import type { RoleControls, Room } from "./room";

/** Longer than other delays, because the button opens a microphone to the whole class. */
const INVITATION_DELAY_MS = 1000;
/** How long Leave waits for floor control to lower the hand and free the slot. */
const LEAVE_TIMEOUT_MS = 3000;

export class StudentControls implements RoleControls {
  readonly #session: Session;
  readonly #room: Room;
  readonly #devices: CaptureDevices;
  readonly #storage: ClassStorage;
  readonly #hand: OwnHand;
  readonly #statusText = createElement("p", { id: "own-state", role: "status" });
  readonly #handButton = createButton("primary", "", () => this.#toggleHand(), "hand");
  readonly #acceptButton = createButton("primary", "", () => this.#acceptInvitation(), "microphone");
  readonly #dataSaverButton: HTMLElement;
  readonly #deviceButton: HTMLElement;
  readonly #questionEditor: QuestionEditor;
  readonly #handlePromptEvent: (event: SessionEvent) => void;
  /** It appears above the audience's row, so that a tap that was meant for that row cannot hit it. */
  readonly #invitation: HTMLElement;
  readonly #audienceRow: HTMLElement;
  readonly #stageRow: HTMLElement;
  #phase: Phase = "connecting";
  /** What the student has asked of floor control about the slot, until the phase changes. */
  #pending: "accept" | "leave" | undefined;
  /** The invitations of the turns that an earlier page has left, without an answer. */
  #inheritedReleases: number[];
  #hasQuorum = true;
  /** Whether the newest invitation has led to the stage. */
  #hasSpoken = false;

  constructor(
    session: Session,
    room: Room,
    devices: CaptureDevices,
    dataSaverButton: HTMLElement,
    storage: ClassStorage,
  ) {
    this.#session = session;
    this.#room = room;
    this.#devices = devices;
    this.#storage = storage;
    this.#dataSaverButton = dataSaverButton;
    this.#inheritedReleases = storage.loadRecord("pendingReleases") ?? [];
    this.#hand = new OwnHand(session, storage, () => this.#render());
    this.#hand.handleLoss = () => {
      if (!this.#hasSlot()) room.notices.showMessage("request", getString("hand.lowered"));
    };
    this.#questionEditor = new QuestionEditor(session, room, storage);
    this.#handlePromptEvent = showPrompts(room, session);
    this.#handButton.id = "hand";
    this.#acceptButton.id = "accept";
    this.#acceptButton.hidden = !getSupport().canSpeak;
    const createRow = (...buttons: HTMLElement[]) => createElement("div", { class: "buttons" }, ...buttons);
    const title = createElement("h2", { id: "invitation-title" }, getString("invitation.title"));
    const hintText = getString(getSupport().canSpeak ? "invitation.hint" : "notice.cannotSpeak");
    const hint = createElement("p", { id: "invitation-hint" }, hintText);
    if (session.isRecorded && getSupport().canSpeak) hint.append(" ", getString("recording.invitationHint"));
    const declineButton = createButton("secondary", getString("invitation.decline"), () => this.#leaveSlot());
    this.#invitation = createElement(
      "div",
      {
        class: "invitation",
        role: "alertdialog",
        tabindex: "-1",
        "aria-labelledby": title.id,
        "aria-describedby": hint.id,
      },
      createElement("div", {}, title, hint),
      createRow(declineButton, this.#acceptButton),
    );
    this.#audienceRow = createRow(dataSaverButton, this.#handButton, this.#questionEditor.button);
    const leaveButton = createButton("danger", getString("speaker.leave"), () => this.#confirmStageExit());
    this.#stageRow = createRow(...connectDevices({ session, room, devices }), leaveButton);
    this.#deviceButton = createDeviceButton(devices);
    room.actions.prepend(this.#deviceButton);
    room.controls.append(this.#statusText, this.#invitation, this.#audienceRow, this.#stageRow);
    devices.microphone.observe(() => this.#render());
    const setHand = (isRaised: boolean) => {
      if (this.#hasSlot()) return "the student is invited or on stage";
      // Another device can have changed the hand. A repeated request keeps its position in the queue.
      return this.#setHand(isRaised);
    };
    offerCommands({ raiseHand: () => setHand(true), lowerHand: () => setHand(false) });
    void this.#hand.shouldRepeatRequest().then((shouldRepeat) => (shouldRepeat ? this.#toggleHand() : undefined));
  }

  handleEvent(event: SessionEvent): void {
    this.#questionEditor.handleEvent(event);
    this.#handlePromptEvent(event);
    this.#hand.handleEvent(event);
    if (event.type === "lifecycle" && event.state === "live") this.#room.notices.hide("teacherAway");
    if (event.type === "phase") this.#changePhase(event.phase);
    else if (event.type === "status") this.#handleStatus(event);
    else if (event.type === "event") this.#explainRelease(event);
    else if (event.type !== "stage" && event.type !== "mutes" && event.type !== "lifecycle") return;
    this.#render();
  }

  async prepareLeave(): Promise<boolean> {
    const hasSlot = this.#hasSlot();
    if (!hasSlot && !this.#hand.isRaised && !this.#hand.isPending) return true;
    const hint = getString(hasSlot ? "leave.slotHint" : "leave.handHint");
    return confirmAction(getString("leave.studentTitle"), hint, getString("leave"));
  }

  async releaseClaims(): Promise<void> {
    if (!this.#hasSlot() && !this.#hand.isRaised && !this.#hand.isPending) return;
    const timeout = new Promise((resolve) => setTimeout(resolve, LEAVE_TIMEOUT_MS));
    await Promise.race([this.#hasSlot() ? this.#leaveSlot() : this.#hand.setRaised(false), timeout]);
  }

  close(): void {
    const keepsTurn = this.#phase === "onStage" && this.#pending !== "leave";
    this.#storage.storeRecord("turnInterruptedAtMs", keepsTurn ? Date.now() : undefined);
  }

  #hasSlot(): boolean {
    return this.#phase === "invited" || this.#phase === "onStage";
  }

  #handleStatus({ phase, hasGrant, hasQuorum }: Status): void {
    this.#hasQuorum = hasQuorum;
    const invitation = this.#findInvitation();
    if (phase !== "invited" || invitation === undefined || this.#pending === "leave") return;
    if (this.#inheritedReleases.includes(invitation)) void this.#leaveSlot();
    // A speaker who has reloaded the page goes on, with the devices off.
    else if (hasGrant) this.#session.acceptInvitation();
  }

  #findInvitation(): number | undefined {
    return this.#room.slots.find(({ user }) => user === this.#session.user)?.invitation;
  }

  #explainRelease({ user, reason }: SessionEvent & { type: "event" }): void {
    if (user !== this.#session.user || reason === undefined || reason === "left" || reason === "unknown") return;
    const key = reason === "demoted" && !this.#hasSpoken ? "withdrawn" : reason;
    this.#room.notices.showMessage(reason === "teacherAway" ? reason : "request", getString(`release.${key}`));
  }

  #changePhase(phase: Phase): void {
    const hadSlot = this.#hasSlot();
    // A control that was hidden or disabled while its request was pending has passed the focus to the body.
    const hadFocus = document.activeElement === document.body || this.#room.controls.contains(document.activeElement);
    this.#phase = phase;
    if (!hadSlot && !this.#hasSlot()) return;
    this.#hasSpoken = phase === "onStage" || (hadSlot && this.#hasSpoken);
    this.#pending = undefined;
    if (!hadSlot) {
      this.#hand.handleInvitation();
      for (const key of ["request", "teacherAway"]) this.#room.notices.hide(key);
    }
    if (phase !== "onStage") for (const device of Object.values(this.#devices)) device.close();
    this.#render();
    deferActivation(this.#room.controls, phase === "invited" ? INVITATION_DELAY_MS : undefined);
    // The invitation itself takes the focus, so that a key meant for the hand cannot open the microphone.
    if (phase === "invited") this.#invitation.focus();
    else if (hadFocus) (phase === "onStage" ? this.#stageRow.querySelector("button") : this.#handButton)?.focus();
  }

  #render(): void {
    const isOnStage = this.#phase === "onStage";
    const { isRaised, isPending } = this.#hand;
    if (!this.#room.signal.aborted) reportState({ isHandRaised: isRaised });
    const isSpeaker = this.#room.slots.some(({ user, isSpeaking }) => isSpeaking && user === this.#session.user);
    this.#invitation.hidden = this.#phase !== "invited" || this.#pending === "leave" || isSpeaker;
    this.#audienceRow.hidden = isOnStage;
    // A speaker needs the data saver's button only to see a shared screen, and a phone has little room for it.
    const saverRow = isOnStage && this.#room.isScreenShared ? this.#stageRow : this.#audienceRow;
    if (this.#dataSaverButton.parentElement !== saverRow) saverRow.prepend(this.#dataSaverButton);
    this.#stageRow.hidden = this.#deviceButton.hidden = !isOnStage;
    for (const button of this.#stageRow.querySelectorAll("button")) button.disabled = this.#pending === "leave";
    setButtonText(this.#handButton, getString(isPending ? "hand.sending" : isRaised ? "hand.lower" : "hand.raise"));
    this.#handButton.className = isRaised ? "raised" : "primary";
    this.#handButton.disabled = this.#hasSlot();
    this.#handButton.setAttribute("aria-busy", String(isPending));
    const isAccepting = this.#pending === "accept";
    setButtonText(this.#acceptButton, getString(isAccepting ? "invitation.preparing" : "invitation.accept"));
    this.#acceptButton.setAttribute("aria-busy", String(isAccepting));
    this.#room.state.setLeavingStage(this.#pending === "leave");
    const state = this.#getOwnState();
    this.#room.element.dataset.speaker = isOnStage ? state : "";
    setText(this.#statusText, state && getString(`own.${state}`));
  }

  #getOwnState() {
    if (this.#pending === "leave") return "leaving";
    if (this.#pending === "accept") return this.#hasQuorum ? "" : "acceptPending";
    if ((this.#hand.isPending || this.#hand.isUnconfirmed()) && !this.#hasQuorum) return "handPending";
    if (this.#phase !== "onStage") return this.#hand.isRaised && !this.#hasSlot() ? "handRaised" : "";
    if (this.#room.state.lifecycle.state === "unreachable") return "unreachable";
    if (this.#room.state.lifecycle.state === "away") return "teacherAway";
    if (this.#room.mutedSlots.includes(this.#room.findOwnSlot() ?? -1)) return "muted";
    return this.#devices.microphone.track ? "live" : "microphoneOff";
  }

  #toggleHand(): void {
    void this.#setHand(!this.#hand.isRaised);
  }

  /** Resolves with the description of a refusal, or with undefined. */
  async #setHand(isRaised: boolean): Promise<string | undefined> {
    this.#room.notices.hide("request");
    const refusal = await this.#hand.setRaised(isRaised);
    if (refusal !== undefined) this.#room.notices.showMessage("request", refusal);
    return refusal;
  }

  async #acceptInvitation(): Promise<void> {
    this.#pending = "accept";
    this.#render();
    // The end of the invitation closes the device, so a late permission leaves `track` undefined.
    await this.#devices.microphone.open();
    if (this.#devices.microphone.track !== undefined) return this.#session.acceptInvitation();
    if (this.#pending === "accept") this.#pending = undefined;
    this.#render();
  }

  async #confirmStageExit(): Promise<void> {
    const label = getString("speaker.leave");
    const isConfirmed = await confirmAction(getString("speaker.leaveTitle"), getString("speaker.leaveHint"), label);
    if (isConfirmed && this.#hasSlot()) await this.#leaveSlot();
  }

  /** The devices close at once, whether or not floor control can answer. */
  async #leaveSlot(): Promise<void> {
    this.#pending = "leave";
    this.#inheritedReleases = [];
    this.#storage.storeRecord("pendingReleases", [this.#findInvitation() ?? 0]);
    for (const device of Object.values(this.#devices)) device.close();
    const refusal = await describeRefusal(this.#session.submitRequest({ kind: "leave" }));
    this.#storage.storeRecord("pendingReleases", undefined);
    if (refusal === undefined || this.#pending !== "leave") return;
    this.#pending = undefined;
    this.#room.notices.showMessage("request", refusal);
    this.#render();
  }
}
