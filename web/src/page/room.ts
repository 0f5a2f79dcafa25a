/** The part of the class's screen that every role has: the header, the whiteboard, the teacher and the stage. */

import type { Phase, Role, SessionEvent, StageSlot, Status } from "../lib";
import { BoardArea } from "./board-area";
import { createButton, createElement, createIconButton, setText, showScreen } from "./dom";
import { formatShare, getString } from "./strings";
import { Tile } from "./tile";

const STUDENT_SLOT_COUNT = 6;
/** Heartbeats arrive many times a second, so this long without a datagram is an outage. */
const OUTAGE_TIMEOUT_MS = 2000;

export interface RoomOptions {
  className: string;
  role: Role;
  user: string;
  leave(): void;
}

function getQuality({ datagramAgeMs, lossRate, roundTripTimeMs }: Status) {
  if (datagramAgeMs > OUTAGE_TIMEOUT_MS) return "offline";
  if (lossRate > 0.15 || roundTripTimeMs > 400) return "poor";
  return lossRate > 0.03 || roundTripTimeMs > 200 ? "fair" : "good";
}

export class Room {
  readonly boardArea: BoardArea;
  /** By slot. The first is the teacher's. */
  readonly tiles = Array.from({ length: 1 + STUDENT_SLOT_COUNT }, () => new Tile());
  readonly teacherTile = this.tiles[0] as Tile;
  /** The containers that a role adds its own elements to. */
  readonly facts = createElement("div", { class: "facts" });
  readonly controls = createElement("div", { class: "controls" });
  readonly content = createElement("div", { class: "content" });
  readonly side = createElement("div", { class: "side" }, this.teacherTile.element);
  readonly element: HTMLElement;
  slots: StageSlot[] = [];
  /** Whether this viewer's teacher shares a screen. `handleScreenChange` is called at each change. */
  isScreenShared = false;
  handleScreenChange: () => void = () => {};
  /** Ends the teacher's own capture of a screen. */
  handleScreenEnd: (errorMessage?: string) => void = () => {};
  readonly #user: string;
  readonly #phase = createElement("span", { id: "phase", class: "pill", role: "status" });
  readonly #qualityText = createElement("span");
  readonly #quality = createElement(
    "span",
    { id: "quality", class: "quality", hidden: "" },
    createElement("i"),
    createElement("i"),
    createElement("i"),
    this.#qualityText,
  );
  readonly #notices = createElement("div", { class: "notices", role: "alert" });
  readonly #announcer = createElement("div", { class: "visually-hidden", "aria-live": "polite" });
  readonly #stage = createElement("section", { id: "stage", class: "stage", "aria-label": getString("stage.label") });

  constructor({ className, role, user, leave }: RoomOptions) {
    this.#user = user;
    this.teacherTile.element.id = "teacher";
    this.teacherTile.setPerson(getString("teacher"), getString("video.none"));
    this.boardArea = new BoardArea(role !== "teacher");
    this.#stage.append(...this.tiles.slice(1).map(({ element }) => element));
    this.#showStage([]);
    this.showPhase("connecting");
    this.content.append(this.boardArea.element);
    (role === "student" ? this.side : this.content).append(this.#stage);
    const title = createElement("h1", { tabindex: "-1" }, createElement("bdi", {}, className));
    const leaveButton = createIconButton("leave", getString("leave"), leave);
    const header = createElement(
      "header",
      { class: "bar" },
      title,
      this.#phase,
      this.facts,
      this.#quality,
      leaveButton,
    );
    // It can scroll, so the keyboard must reach it.
    const main = createElement("main", { tabindex: "0" }, this.content, this.side, this.#announcer);
    const footer = createElement("footer", {}, this.#notices, this.controls);
    this.element = createElement("div", { class: `room ${role}` }, header, main, footer);
    showScreen(this.element);
    title.focus();
  }

  handleEvent(event: SessionEvent): void {
    switch (event.type) {
      case "picture":
        // Pictures trail the stage's events by the delay of the audio output.
        if (event.isScreen) this.boardArea.showScreenFrame(event.frame);
        else if (event.slot === 0 || this.slots.some(({ slot }) => slot === event.slot))
          this.tiles[event.slot]?.showFrame(event.frame);
        else event.frame.close();
        break;
      case "levels":
        for (const [slot, tile] of this.tiles.entries()) tile.setLevel(event.levels[slot] ?? 0);
        break;
      case "mutes":
        for (const [slot, tile] of this.tiles.entries()) if (slot > 0) tile.setMuted(event.slots.includes(slot));
        break;
      case "stage":
        this.#showStage(event.slots);
        break;
      case "board":
        this.boardArea.showPage(event);
        break;
      case "draw":
        this.boardArea.appendPoints(event.stroke);
        break;
      case "slide":
        this.boardArea.addSlide(event.id, event.image);
        break;
      case "screen":
        this.isScreenShared = event.isShared;
        this.element.classList.toggle("is-screen-shared", event.isShared);
        this.boardArea.setScreenShared(event.isShared);
        setText(this.#announcer, event.isShared ? getString("screen.shared") : "");
        this.handleScreenChange();
        break;
      case "phase":
        this.showPhase(event.phase);
        break;
      case "status":
        this.#showQuality(event);
        break;
      case "connectionFailure":
        if (this.#phase.dataset.phase === "connecting") this.showNotice("unreachable", getString("notice.unreachable"));
        break;
    }
  }

  showPhase(phase: Phase): void {
    this.#phase.dataset.phase = phase;
    setText(this.#phase, getString(`phase.${phase}`));
    this.hideNotice("unreachable");
  }

  /** Shows `text` above the controls, in place of the notice with the same `key`. */
  showNotice(key: string, text: string, action?: { label: string; handleClick(): void }): void {
    this.hideNotice(key);
    const notice = createElement("p", { class: "notice", "data-key": key }, createElement("span", {}, text));
    if (action !== undefined) notice.append(createButton("small", action.label, action.handleClick));
    this.#notices.append(notice);
  }

  hideNotice(key: string): void {
    this.#notices.querySelector(`[data-key="${key}"]`)?.remove();
  }

  #showQuality(status: Status): void {
    if (status.phase === "connecting") return;
    const quality = getQuality(status);
    if (quality === "offline" && this.#quality.dataset.quality !== quality)
      this.showNotice("offline", getString("quality.offline"));
    else if (quality !== "offline") this.hideNotice("offline");
    this.#quality.hidden = false;
    this.#quality.dataset.quality = quality;
    this.#quality.title = getString("quality.detail", {
      delay: status.delayMs + status.outputDelayMs,
      loss: formatShare(status.lossRate),
    });
    setText(this.#qualityText, getString(`quality.${quality}`));
  }

  #showStage(slots: StageSlot[]): void {
    for (let slot = 1; slot <= STUDENT_SLOT_COUNT; slot++) {
      const tile = this.tiles[slot] as Tile;
      const [previous, current] = [this.slots, slots].map((list) => list.find((entry) => entry.slot === slot));
      if (previous?.user !== current?.user) tile.showStream(undefined);
      if (current?.isSpeaking && !previous?.isSpeaking)
        setText(this.#announcer, getString("stage.joined", { name: current.name }));
      tile.element.dataset.state = current === undefined ? "free" : current.isSpeaking ? "speaking" : "invited";
      const hint = current?.isSpeaking ? "" : getString(current === undefined ? "stage.free" : "stage.invited");
      tile.setPerson(
        current?.user === this.#user ? getString("you") : (current?.name ?? ""),
        hint,
        current?.name ?? "",
      );
    }
    this.slots = slots;
    this.#stage.classList.toggle("is-empty", slots.length === 0);
  }
}
