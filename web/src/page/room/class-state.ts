/** Says whether the class is live and how good the connection is, from the library's end-to-end evidence. */

import type { ClassInfo, Lifecycle, Phase, Role, SessionEvent, Status } from "../../lib";
import { createElement, createIcon, setText } from "../ui/dom";
import type { Notices } from "../ui/notices";
import { formatShare, formatTime, getString } from "../ui/strings";

/** A join that takes longer than this is explained. */
const SLOW_CONNECT_MS = 8000;
/** Nobody is asked to stay on the page for a later start. */
const MAX_WAIT_MS = 2 * 3600_000;

function getQuality({ lossRate, roundTripTimeMs }: Status): "good" | "fair" | "poor" {
  if (lossRate > 0.15 || roundTripTimeMs > 400) return "poor";
  return lossRate > 0.03 || roundTripTimeMs > 200 ? "fair" : "good";
}

export class ClassStateView {
  readonly pill = createElement("span", { id: "phase", class: "pill", role: "status" });
  readonly quality: HTMLElement;
  /** Takes the board's position until the class starts. */
  readonly waitingRoom: HTMLElement;
  lifecycle: Lifecycle = { state: "connecting", needsStart: false, teacherName: "" };
  /** Whether the class has been live during this session. */
  hasBeenLive = false;
  readonly #role: Role;
  readonly #notices: Notices;
  #scheduledStart: Date | undefined;
  readonly #qualityText = createElement("span");
  readonly #waitingTitle = createElement("h2");
  readonly #waitingHint = createElement("p");
  readonly #createdAtMs = performance.now();
  #phase: Phase = "connecting";
  #isLeavingStage = false;
  #hasSnapshot = false;

  constructor(role: Role, info: ClassInfo | undefined, notices: Notices) {
    this.#role = role;
    this.#notices = notices;
    this.#scheduledStart = info?.scheduledStart;
    const bars = [createElement("i"), createElement("i"), createElement("i")];
    this.quality = createElement("span", { id: "quality", class: "quality", hidden: "" }, ...bars, this.#qualityText);
    this.waitingRoom = createElement(
      "section",
      { id: "waiting-room", hidden: "" },
      createElement("span", { class: "logo" }, createIcon("clock")),
      this.#waitingTitle,
      this.#waitingHint,
    );
    this.#render();
  }

  handleEvent(event: SessionEvent): void {
    this.hasBeenLive ||= event.type === "lifecycle" && event.state === "live";
    if (event.type === "lifecycle") this.lifecycle = event;
    else if (event.type === "snapshot") this.#hasSnapshot = true;
    else if (event.type === "phase") this.#phase = event.phase;
    else if (event.type === "status") this.#showQuality(event);
    else return;
    this.#render();
  }

  /** A student who has asked to leave the stage is shown as neither invited nor on stage. */
  setLeavingStage(isLeaving: boolean): void {
    this.#isLeavingStage = isLeaving;
    this.#render();
  }

  setScheduledStart(start: Date | undefined): void {
    this.#scheduledStart = start;
    this.#render();
  }

  /** Returns whether an end of the class at this time cancels it. */
  isBeforeScheduledClass(): boolean {
    return this.lifecycle.state === "waiting" && this.#scheduledStart !== undefined;
  }

  isConnected(): boolean {
    return !["connecting", "unreachable", "full"].includes(this.lifecycle.state);
  }

  #showQuality(status: Status): void {
    const quality = getQuality(status);
    this.quality.dataset.quality = quality;
    const delay = status.delayMs + status.outputDelayMs;
    // Loading the locale's data for it would block a phone's join for 100 ms.
    this.quality.onpointerenter = () => {
      this.quality.title = getString("quality.detail", { delay, loss: formatShare(status.lossRate) });
    };
    setText(this.#qualityText, getString(`quality.${quality}`));
  }

  #render(): void {
    const { state } = this.lifecycle;
    // While no node has the class's events, a student hears the teacher and has no board to wait for.
    const classKey = state === "live" && this.lifecycle.isBoardWithheld && this.#hasSnapshot ? "starting" : state;
    const hasSlot = this.#role === "student" && (this.#phase === "invited" || this.#phase === "onStage");
    const slotKey = this.#isLeavingStage ? "leaving" : (this.#phase as "invited" | "onStage");
    const key = hasSlot && this.isConnected() ? slotKey : classKey;
    this.pill.dataset.phase = key;
    setText(this.pill, getString(`phase.${key}`));
    // The last measurements of a lost connection say nothing about it.
    this.quality.hidden = !this.isConnected() || this.#qualityText.textContent === "";
    this.waitingRoom.hidden = state !== "waiting" || this.#role === "teacher";
    const start = this.#scheduledStart;
    const isEarly = start !== undefined && start.getTime() > Date.now();
    setText(
      this.#waitingTitle,
      isEarly ? getString("class.startsAt", { time: formatTime(start) }) : getString("class.waiting"),
    );
    const isDistant = isEarly && start.getTime() - Date.now() > MAX_WAIT_MS;
    setText(this.#waitingHint, getString(isDistant ? "class.returnHint" : "class.waitHint"));
    const notice = this.#describeState();
    if (notice === undefined) this.#notices.hide("state");
    else this.#notices.show("state", notice);
  }

  #describeState(): string | undefined {
    const isTeacher = this.#role === "teacher";
    if (this.lifecycle.isExclusionPending) return getString("notice.exclusionPending");
    switch (this.lifecycle.state) {
      case "connecting":
        return performance.now() - this.#createdAtMs > SLOW_CONNECT_MS ? getString("notice.connecting") : undefined;
      case "unreachable":
        return getString(isTeacher ? "notice.teacherUnreachable" : "notice.unreachable");
      case "full":
        return getString("notice.full");
      case "away":
        return getString("notice.away");
      case "waiting":
        return isTeacher ? getString("notice.preparing") : undefined;
      case "live":
        return undefined;
    }
  }
}
