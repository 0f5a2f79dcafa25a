/** The controls that the teacher and moderators share: hands, questions, the quiz, people, and the buttons on the stage tiles. */

import type { FloorRequest, Session, SessionEvent, StageSlot } from "../lib";
import { ActionLog, type StateSetter } from "./action-log";
import { deferActivation, runBusy } from "./activation";
import { confirmAction } from "./dialog";
import { createElement, createIconButton, setLabel } from "./dom";
import { HandQueue } from "./hand-queue";
import { PeoplePanel } from "./people-panel";
import { createOptionsButton, createPersonActions, type PersonActions } from "./person-actions";
import { QuestionPanel } from "./question-panel";
import { QuizPanel } from "./quiz-panel";
import type { RoleControls, Room } from "./room";
import { getString } from "./strings";
import { Tabs } from "./tabs";

const TAB_KEYS = ["hands", "questions", "quiz", "people"] as const;

export class Moderation implements RoleControls {
  readonly log = new ActionLog();
  readonly #session: Session;
  readonly #room: Room;
  readonly #actions: PersonActions;
  readonly #queue: HandQueue;
  readonly #questions: QuestionPanel;
  readonly #quiz: QuizPanel;
  readonly #people: PeoplePanel;
  readonly #tabs = new Tabs<(typeof TAB_KEYS)[number]>();
  /** By slot. */
  readonly #tileControls = new Map<number, { user: string; element: HTMLElement; muteButton: HTMLButtonElement }>();
  readonly #pendingMutes = new Map<number, StateSetter>();
  #mutedSlots: number[] = [];

  constructor(session: Session, room: Room) {
    this.#session = session;
    this.#room = room;
    this.#actions = createPersonActions(session, this.log);
    this.#queue = new HandQueue({
      ...this.#actions,
      listHands: (offset, after) => session.submitRequest({ kind: "listHands", offset, after }),
      lowerAll: () => this.#lowerAllHands(),
    });
    const showCount = (count: number) => this.#tabs.showCount("questions", count);
    this.#questions = new QuestionPanel(session, { ...this.#actions, log: this.log, showCount });
    this.#quiz = new QuizPanel(session, this.log, room.element);
    this.#people = new PeoplePanel(session, this.#actions);
    const panels = { hands: this.#queue, questions: this.#questions, quiz: this.#quiz, people: this.#people };
    for (const key of TAB_KEYS) this.#tabs.addTab(key, getString(`tab.${key}`), panels[key].element);
    this.#tabs.handleSelect = (key) => key === "people" && this.#people.refresh();
    room.side.append(this.#tabs.element, ...TAB_KEYS.map((key) => panels[key].element), this.log.element);
  }

  handleEvent(event: SessionEvent): void {
    this.#questions.handleEvent(event);
    this.#quiz.handleEvent(event);
    this.#people.handleEvent(event);
    if (event.type === "status") {
      // A hidden queue has no rows in view, so it is read when it is shown.
      if (!this.#queue.element.hidden) this.#queue.setReportedCount(event.handCount);
      this.#tabs.showCount("hands", event.handCount);
    } else if (event.type === "event" && event.reason && event.reason !== "demoted" && event.reason !== "unknown") {
      const name = this.#room.slots.find(({ user }) => user === event.user)?.name ?? "";
      this.log.addEntry(getString(`stage.${event.reason}`, { name }));
    } else if (event.type === "mutes") {
      for (const [slot, setState] of this.#pendingMutes) {
        if (event.slots.includes(slot) === this.#mutedSlots.includes(slot)) continue;
        setState("saved", getString("action.applied"));
        this.#pendingMutes.delete(slot);
      }
      this.#mutedSlots = event.slots;
      this.#renderTileControls();
    } else if (event.type === "stage") {
      this.#renderTileControls();
    }
  }

  #submit(description: string, request: FloorRequest): Promise<boolean> {
    return this.log.trackRequest(description, this.#session.submitRequest(request));
  }

  #renderTileControls(): void {
    for (const [slot, { user, element }] of this.#tileControls) {
      if (this.#room.slots.some((entry) => entry.slot === slot && entry.user === user)) continue;
      element.remove();
      this.#tileControls.delete(slot);
      this.#pendingMutes.get(slot)?.("refused", getString("refusal.notOnStage"));
      this.#pendingMutes.delete(slot);
    }
    for (const entry of this.#room.slots) {
      const { muteButton } = this.#tileControls.get(entry.slot) ?? this.#addTileControls(entry);
      const isMuted = this.#mutedSlots.includes(entry.slot);
      muteButton.hidden = this.#session.role !== "teacher";
      muteButton.disabled = !entry.isSpeaking;
      muteButton.classList.toggle("is-off", isMuted);
      setLabel(muteButton, getString(isMuted ? "stage.unmute" : "stage.mute", { name: entry.name }));
    }
  }

  #addTileControls(entry: StageSlot) {
    const { slot, user, name } = entry;
    const muteButton = createIconButton("microphone", "", () => {
      if (this.#pendingMutes.has(slot)) return;
      const setState = this.log.addEntry(muteButton.title);
      setState("pending", getString("action.pending"));
      this.#pendingMutes.set(slot, setState);
      this.#session.setMuted(user, !this.#mutedSlots.includes(slot));
    });
    const demoteLabel = getString("stage.demote", { name });
    const demoteButton = createIconButton("close", demoteLabel, () =>
      runBusy(demoteButton, () => this.#submit(demoteLabel, { kind: "demote", user })),
    );
    const buttons = [muteButton, demoteButton, createOptionsButton(entry, this.#actions)];
    const element = createElement("div", { class: "tile-controls" }, ...buttons);
    deferActivation(element);
    this.#room.tiles[slot]?.element.append(element);
    const controls = { user, element, muteButton };
    this.#tileControls.set(slot, controls);
    return controls;
  }

  async #lowerAllHands(): Promise<void> {
    const label = getString("action.lowerAll");
    if (await confirmAction(getString("hands.lowerAllTitle"), getString("hands.lowerAllHint"), label))
      await this.#submit(label, { kind: "lowerAllHands" });
  }
}
