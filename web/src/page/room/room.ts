/** The part of the class's screen that every role has: the header, the whiteboard, the teacher and the stage. */

import type { ClassInfo, SessionEvent, StageSlot } from "../../lib";
import { SLOT_COUNT } from "../../shared/generated";
import { BoardArea } from "../board/area";
import { NotesBrowser } from "../board/notes-browser";
import type { Link } from "../link";
import { createFullScreenButton, keepScreenOn } from "../media/phone";
import { reportScreen, reportState } from "../parent-channel";
import { Tile } from "../stage/tile";
import { deferActivation, runBusy } from "../ui/activation";
import { createBrandLogo, createButton, createElement, createIconButton, setText, showScreen } from "../ui/dom";
import { Notices } from "../ui/notices";
import { getString } from "../ui/strings";
import { ClassStateView } from "./class-state";

/** A student who is looking at the page has usually answered an invitation within this time. */
const UNANSWERED_DELAY_MS = 8000;

export interface RoomOptions {
  link: Link;
  info: ClassInfo | undefined;
  isRecorded: boolean;
  leave(): void;
  /** Replaces `leave` for an embedding site's command, which opens no dialog. It resolves with the description of a failure. */
  leaveForParent?(): Promise<string | undefined>;
}

/** What a role adds to the room. */
export interface RoleControls {
  /** Gets each event after the room. */
  handleEvent(event: SessionEvent): void;
  /** Runs at a tap on Leave, and resolves with whether to go on. */
  prepareLeave?(): Promise<boolean>;
  /** Gives up a slot or a raised hand, before the person leaves. */
  releaseClaims?(): Promise<void>;
  hasUnsavedChanges?(): boolean;
  /** Runs before the session closes. */
  close?(): void;
}

export class Room {
  readonly info: ClassInfo | undefined;
  readonly boardArea: BoardArea;
  readonly notices = new Notices();
  readonly state: ClassStateView;
  /** By slot. The first is the teacher's. */
  readonly tiles = Array.from({ length: SLOT_COUNT }, () => new Tile());
  readonly teacherTile = this.tiles[0] as Tile;
  /** The containers that a role adds its own elements to. Those in `actions` keep their distance from the header's end. */
  readonly facts = createElement("div", { class: "facts" });
  readonly actions = createElement("div", { class: "bar-actions" });
  readonly controls = createElement("div", { class: "controls" });
  readonly content = createElement("div", { class: "content" });
  readonly side = createElement("div", { class: "side" }, this.teacherTile.element);
  readonly element: HTMLElement;
  readonly notesButton: HTMLElement = createButton(
    "quiet notes-button",
    getString("notes.open"),
    () => runBusy(this.notesButton, () => this.#openNotes()),
    "previous",
  );
  /** Aborts when another screen replaces the room. */
  readonly signal: AbortSignal;
  slots: StageSlot[] = [];
  /** The slots that the teacher has muted. */
  mutedSlots: number[] = [];
  /** Set while the embedding site or the media notification has muted the class. Every source of its sound must obey it. */
  isOutputMuted = false;
  /** Whether this viewer sees the teacher's screen. */
  isScreenShared = false;
  /** Called at each change of `isScreenShared` and of the class's state. */
  handleTeacherChange: () => void = () => {};
  /** Called when a gateway has said that the class has ended. */
  handleClassEnd: () => void = () => {};
  /** Gets each event before the room. */
  observeEvent: (event: SessionEvent) => void = () => {};
  readonly link: Link;
  readonly #main: HTMLElement;
  readonly #announcer = createElement("div", { class: "visually-hidden", "aria-live": "polite" });
  readonly #stage = createElement("section", { id: "stage", class: "stage", "aria-label": getString("stage.label") });
  /** The invitations that are older than UNANSWERED_DELAY_MS. */
  readonly #unansweredInvitations = new Set<number | undefined>();
  #isScreenReported = false;
  #isOwnMicrophoneOn = false;
  #silentSlots: number[] = [];
  #page = 0;
  #notesBrowser: NotesBrowser | undefined;

  constructor({ link, info, isRecorded, leave, leaveForParent = async () => void leave() }: RoomOptions) {
    this.link = link;
    this.info = info;
    this.state = new ClassStateView(link.role, info, this.notices);
    this.teacherTile.element.id = "teacher";
    this.boardArea = new BoardArea(link.role !== "teacher" && link.role !== "tablet");
    this.#stage.append(...this.tiles.slice(1).map(({ element }) => element));
    this.#showStage([]);
    this.notices.handleResize = () => deferActivation(this.#stage);
    this.content.append(this.state.waitingRoom, this.boardArea.element);
    this.notesButton.hidden = true;
    if (link.role === "student") this.side.prepend(this.notesButton);
    (link.role === "student" ? this.side : this.content).append(this.#stage);
    const title = createElement("h1", { tabindex: "-1" }, createElement("bdi", {}, info?.title ?? link.className));
    this.actions.append(createIconButton("leave", getString("leave"), leave));
    const { pill, quality } = this.state;
    const header = createElement("header", { class: "bar" }, title, pill, quality, this.facts, this.actions);
    header.prepend(createBrandLogo() ?? "");
    if (isRecorded) pill.after(createElement("span", { id: "recorded", class: "pill" }, getString("recording.label")));
    // It can scroll, so the keyboard must reach it.
    this.#main = createElement("main", { tabindex: "0" }, this.content, this.side, this.#announcer);
    const footer = createElement("footer", {}, this.notices.element, this.controls);
    this.element = createElement("div", { class: `room ${link.role}` }, header, this.#main, footer);
    this.#withholdBoard({ needsStart: info === undefined || info.scheduledStart !== undefined });
    this.signal = showScreen(this.element);
    reportScreen({ screen: "class", classId: link.classId ?? info?.id }, { leave: leaveForParent });
    keepScreenOn(this.signal);
    if (link.role === "student") this.boardArea.element.append(createFullScreenButton(this));
    title.focus();
  }

  handleEvent(event: SessionEvent): void {
    this.observeEvent(event);
    this.state.handleEvent(event);
    this.#notesBrowser?.handleEvent(event);
    switch (event.type) {
      case "picture":
        // Pictures trail the stage's events by the delay of the audio output.
        if (event.isScreen) this.boardArea.showScreenFrame(event.frame);
        else if (event.slot === 0 || this.slots.some(({ slot }) => slot === event.slot))
          this.tiles[event.slot]?.showFrame(event.frame);
        else event.frame.close();
        break;
      case "videoState":
        if (event.isPlayable) this.notices.hide("video");
        else this.notices.showMessage("video", getString("video.unplayable"));
        break;
      case "levels":
        for (const [slot, tile] of this.tiles.entries()) tile.setLevel(event.levels[slot] ?? 0);
        break;
      case "mutes":
        this.mutedSlots = event.slots;
        this.#showMicrophones();
        break;
      case "microphones":
        this.#silentSlots = event.offSlots;
        this.#showMicrophones();
        break;
      case "stage":
        this.#showStage(event.slots);
        break;
      case "board":
        // A phone that was scrolled to the speakers would hide the top of the new page.
        if (event.page !== this.#page && this.link.role === "student") this.#main.scrollTo(0, 0);
        this.#page = event.page;
        this.boardArea.showPage(event);
        this.notesButton.hidden = this.boardArea.countPages() < 2;
        break;
      case "draw":
        this.boardArea.appendPoints(event.stroke);
        break;
      case "pointer":
        this.boardArea.showPointer(event.points);
        break;
      case "slide":
        this.boardArea.addSlide(event.id, event.image);
        break;
      case "screen":
        this.#isScreenReported = event.isShared;
        this.#showTeacher();
        break;
      case "phase":
        reportState({ phase: event.phase });
        break;
      case "lifecycle":
        reportState({ classState: event.state });
        this.#withholdBoard(event);
        this.#showTeacher();
        break;
    }
  }

  closeNotes(): void {
    this.#notesBrowser?.close();
  }

  async #openNotes(): Promise<void> {
    this.#notesBrowser ??= new NotesBrowser(this.link, this);
    await this.#notesBrowser.open(this.#page, this.boardArea.getPageNumber());
  }

  /** Hides the board in every connection state until the start is known, and with it the picture, which must not precede it. */
  #withholdBoard({ needsStart, isBoardWithheld = false }: { needsStart: boolean; isBoardWithheld?: boolean }): void {
    if (this.link.role === "teacher") return;
    this.boardArea.setWithheld(needsStart || isBoardWithheld);
    this.teacherTile.element.classList.toggle("is-withheld", needsStart || isBoardWithheld);
  }

  /** Returns the slot that this person holds. */
  findOwnSlot(): number | undefined {
    const { role, user } = this.link;
    return role === "teacher" ? 0 : this.slots.find((entry) => role === "student" && entry.user === user)?.slot;
  }

  /** A person never receives their own voice, so their own tile follows the device. */
  setOwnMicrophone(isOn: boolean): void {
    this.#isOwnMicrophoneOn = isOn;
    this.#showMicrophones();
  }

  #showMicrophones(): void {
    for (const [slot, tile] of this.tiles.entries()) {
      const isOff = slot === this.findOwnSlot() ? !this.#isOwnMicrophoneOn : this.#silentSlots.includes(slot);
      tile.setMicrophone(this.mutedSlots.includes(slot) ? "muted" : isOff ? "off" : "on");
    }
  }

  /** The last picture of an absent teacher's screen would hide the board for good. */
  #showTeacher(): void {
    const { state } = this.state.lifecycle;
    const isShared = this.#isScreenReported && state !== "away";
    this.element.dataset.state = state;
    if (isShared !== this.isScreenShared) {
      this.isScreenShared = isShared;
      this.element.classList.toggle("is-screen-shared", isShared);
      this.boardArea.setScreenShared(isShared);
      setText(this.#announcer, isShared ? getString("screen.shared") : "");
    }
    this.handleTeacherChange();
  }

  /** Floor control learns of a departure seconds late, so it invites an absent student too. The staff then see no answer. */
  #watchInvitation(invitation: number | undefined): void {
    if (this.link.role === "student") return;
    setTimeout(() => {
      this.#unansweredInvitations.add(invitation);
      this.#showStage(this.slots);
    }, UNANSWERED_DELAY_MS);
  }

  #showStage(slots: StageSlot[]): void {
    for (let slot = 1; slot < SLOT_COUNT; slot++) {
      const tile = this.tiles[slot] as Tile;
      const [previous, current] = [this.slots, slots].map((list) => list.find((entry) => entry.slot === slot));
      if (previous?.user !== current?.user) tile.showStream(undefined);
      if (current?.isSpeaking && !previous?.isSpeaking)
        setText(this.#announcer, getString("stage.joined", { name: current.name }));
      const state = current === undefined ? "free" : current.isSpeaking ? "speaking" : "invited";
      tile.element.dataset.state = state;
      const name = current?.name ?? "";
      if (state === "invited" && previous?.invitation !== current?.invitation)
        this.#watchInvitation(current?.invitation);
      const isUnanswered = state === "invited" && this.#unansweredInvitations.has(current?.invitation);
      const hint = state === "speaking" ? "" : getString(`stage.${isUnanswered ? "unanswered" : state}`);
      tile.setPerson(current?.user === this.link.user ? getString("you") : name, hint, name);
    }
    this.slots = slots;
    this.#stage.classList.toggle("is-empty", slots.length === 0);
    this.#showMicrophones();
  }
}
