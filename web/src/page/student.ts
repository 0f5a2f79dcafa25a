/** The student's controls, from the raised hand over the invitation to the stage and back. */

import { getSupport, type Phase, type Session, type SessionEvent } from "../lib";
import type { CaptureDevices } from "./capture";
import { createButton, createElement, setButtonText, setText } from "./dom";
import { showPrompts } from "./prompts";
import { connectDevices } from "./publisher";
import { QuestionEditor } from "./question-editor";
import type { Room } from "./room";
import { describeRefusal, getString } from "./strings";

/** The hand count lags. Once it has had this long to include a raised hand, 0 means that all were lowered. */
const HAND_COUNT_LAG_MS = 3000;

export class StudentControls {
  readonly #session: Session;
  readonly #room: Room;
  readonly #devices: CaptureDevices;
  readonly #statusText = createElement("p", { id: "own-state", role: "status" });
  readonly #handButton = createButton("primary", "", () => this.#toggleHand(), "hand");
  readonly #acceptButton = createButton("primary", "", () => this.#acceptInvitation(), "microphone");
  readonly #invitationTitle = createElement("h2", { id: "invitation-title" }, getString("invitation.title"));
  readonly #questionEditor: QuestionEditor;
  readonly #handlePromptEvent: (event: SessionEvent) => void;
  /** Exactly one of these is shown. */
  readonly #panels: Record<"audience" | "invited" | "onStage", HTMLElement>;
  #phase: Phase = "connecting";
  /** When floor control accepted the raised hand, or undefined if the hand is down. */
  #handRaisedAtMs: number | undefined;
  #isHandPending = false;
  #isAccepting = false;
  #mutedSlots: number[] = [];

  constructor(session: Session, room: Room, devices: CaptureDevices, dataSaverButton: HTMLElement) {
    this.#session = session;
    this.#room = room;
    this.#devices = devices;
    this.#questionEditor = new QuestionEditor(session, room);
    this.#handlePromptEvent = showPrompts(room, session);
    this.#handButton.id = "hand";
    this.#acceptButton.id = "accept";
    const createRow = (...buttons: HTMLElement[]) => createElement("div", { class: "buttons" }, ...buttons);
    const declineButton = createButton("secondary", getString("invitation.decline"), () => this.#leaveStage());
    const hint = createElement(
      "p",
      { id: "invitation-hint" },
      getString(getSupport().canSpeak ? "invitation.hint" : "notice.cannotSpeak"),
    );
    this.#acceptButton.hidden = !getSupport().canSpeak;
    this.#panels = {
      audience: createRow(dataSaverButton, this.#handButton, this.#questionEditor.button),
      invited: createElement(
        "div",
        {
          class: "invitation",
          role: "alertdialog",
          tabindex: "-1",
          "aria-labelledby": "invitation-title",
          "aria-describedby": "invitation-hint",
        },
        createElement("div", {}, this.#invitationTitle, hint),
        createRow(declineButton, this.#acceptButton),
      ),
      onStage: createRow(createButton("danger", getString("speaker.leave"), () => this.#leaveStage())),
    };
    const getOwnTile = () => room.tiles[this.#getOwnSlot() ?? -1];
    this.#panels.onStage.prepend(
      ...connectDevices({ session, room, devices, getOwnTile, handleMicrophoneChange: () => this.#render() }),
    );
    room.controls.append(this.#statusText, ...Object.values(this.#panels));
  }

  handleEvent(event: SessionEvent): void {
    this.#questionEditor.handleEvent(event);
    this.#handlePromptEvent(event);
    if (event.type === "phase") {
      this.#changePhase(event.phase);
    } else if (event.type === "mutes") {
      this.#mutedSlots = event.slots;
      this.#render();
    } else if (event.type === "status" && event.handCount === 0 && this.#handRaisedAtMs !== undefined) {
      if (performance.now() - event.datagramAgeMs - this.#handRaisedAtMs < HAND_COUNT_LAG_MS) return;
      this.#handRaisedAtMs = undefined;
      this.#render();
    }
  }

  #getOwnSlot(): number | undefined {
    return this.#room.slots.find(({ user }) => user === this.#session.user)?.slot;
  }

  #getPanel(): HTMLElement {
    return this.#panels[this.#phase === "invited" || this.#phase === "onStage" ? this.#phase : "audience"];
  }

  #changePhase(phase: Phase): void {
    const previousPanel = this.#getPanel();
    const hadFocus = previousPanel.contains(document.activeElement);
    this.#phase = phase;
    const panel = this.#getPanel();
    if (panel === previousPanel) return;
    // An invitation takes the student out of the hand queue.
    this.#handRaisedAtMs = undefined;
    this.#isAccepting = false;
    this.#room.hideNotice("request");
    if (phase !== "onStage") for (const device of Object.values(this.#devices)) device.close();
    this.#render();
    // The invitation itself takes the focus, so that a key meant for the hand cannot open the microphone.
    if (phase === "invited") panel.focus();
    else if (hadFocus) (phase === "onStage" ? panel.querySelector("button") : this.#handButton)?.focus();
  }

  #render(): void {
    for (const panel of Object.values(this.#panels)) panel.hidden = panel !== this.#getPanel();
    const isRaised = this.#handRaisedAtMs !== undefined;
    setButtonText(
      this.#handButton,
      getString(this.#isHandPending ? "hand.sending" : isRaised ? "hand.lower" : "hand.raise"),
    );
    this.#handButton.className = isRaised ? "raised" : "primary";
    this.#handButton.setAttribute("aria-busy", String(this.#isHandPending));
    setButtonText(this.#acceptButton, getString(this.#isAccepting ? "invitation.preparing" : "invitation.accept"));
    this.#acceptButton.setAttribute("aria-busy", String(this.#isAccepting));

    const isMuted = this.#mutedSlots.includes(this.#getOwnSlot() ?? -1);
    const speakerState = isMuted ? "muted" : this.#devices.microphone.track ? "live" : "microphoneOff";
    const isOnStage = this.#phase === "onStage";
    this.#room.element.dataset.speaker = isOnStage ? speakerState : "";
    setText(
      this.#statusText,
      isOnStage ? getString(`speaker.${speakerState}`) : isRaised ? getString("hand.raised") : "",
    );
  }

  /** Resolves with whether the request was accepted, and shows the reason if it was not. */
  async #submit(kind: "raiseHand" | "lowerHand" | "leave"): Promise<boolean> {
    this.#room.hideNotice("request");
    const refusal = await describeRefusal(this.#session.submitRequest({ kind }));
    if (refusal !== undefined) this.#room.showNotice("request", refusal);
    return refusal === undefined;
  }

  async #toggleHand(): Promise<void> {
    if (this.#isHandPending) return;
    const isRaising = this.#handRaisedAtMs === undefined;
    this.#isHandPending = true;
    this.#render();
    const isAccepted = await this.#submit(isRaising ? "raiseHand" : "lowerHand");
    if (isAccepted) this.#handRaisedAtMs = isRaising ? performance.now() : undefined;
    this.#isHandPending = false;
    this.#render();
  }

  async #acceptInvitation(): Promise<void> {
    if (this.#isAccepting) return;
    this.#isAccepting = true;
    this.#render();
    // The end of the invitation closes the device, so a late permission leaves `track` undefined.
    await this.#devices.microphone.open();
    if (this.#devices.microphone.track !== undefined) return this.#session.acceptInvitation();
    this.#isAccepting = false;
    this.#render();
  }

  /** The devices close at once, whether or not floor control can answer. */
  #leaveStage(): void {
    for (const device of Object.values(this.#devices)) device.close();
    void this.#submit("leave");
  }
}
