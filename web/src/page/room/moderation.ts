/** The controls that the teacher and moderators share: hands, questions, the quiz, people, and the buttons on the stage tiles. */

import type { FloorRequest, Session, SessionEvent, StageSlot } from "../../lib";
import type { Link } from "../link";
import { createDownloadButton } from "../lobby/downloads";
import { QuestionPanel } from "../questions/panel";
import { QuizPanel } from "../quiz/panel";
import { HandQueue } from "../stage/hand-queue";
import { PeoplePanel } from "../stage/people-panel";
import { createOptionsButton, createPersonActions, type PersonActions } from "../stage/person-actions";
import { StageActions } from "../stage/stage-actions";
import { deferActivation, runBusy } from "../ui/activation";
import { confirmAction } from "../ui/dialog";
import { createElement, createIconButton, setLabel } from "../ui/dom";
import { getString } from "../ui/strings";
import { Tabs } from "../ui/tabs";
import { ActionLog } from "./action-log";
import type { ClassStorage } from "./class-storage";
import type { RoleControls, Room } from "./room";

const TAB_KEYS = ["hands", "questions", "quiz", "people"] as const;

export class Moderation implements RoleControls {
  readonly log: ActionLog;
  readonly quiz: QuizPanel;
  readonly #session: Session;
  readonly #room: Room;
  readonly #actions: PersonActions;
  readonly #queue: HandQueue;
  readonly #questions: QuestionPanel;
  readonly #people: PeoplePanel;
  readonly #tabs = new Tabs<(typeof TAB_KEYS)[number]>();
  /** By slot. */
  readonly #tileControls = new Map<number, { user: string; element: HTMLElement; muteButton: HTMLButtonElement }>();
  readonly #stageActions: StageActions;

  constructor(link: Link, session: Session, room: Room, storage: ClassStorage) {
    this.#session = session;
    this.#room = room;
    this.log = new ActionLog(storage, room.notices);
    this.#stageActions = new StageActions(session, room, this.log, storage);
    this.#actions = createPersonActions(session, this.log);
    this.#queue = new HandQueue({
      ...this.#actions,
      listHands: (offset, after) => session.submitRequest({ kind: "listHands", offset, after }),
      showMessage: (text) => room.notices.showBriefly("hands", text),
      lowerAll: () => this.#lowerAllHands(),
    });
    const showCount = (count: number) => this.#tabs.showCount("questions", count);
    const showError = (text: string) => (text ? room.notices.showMessage("files", text) : room.notices.hide("files"));
    const exportButton = createDownloadButton("questions", "icon-button", link, showError);
    room.facts.append(createDownloadButton("attendance", "quiet", link, showError));
    this.#questions = new QuestionPanel(session, { ...this.#actions, log: this.log, showCount }, exportButton);
    this.quiz = new QuizPanel(link, session, this.log, room.element, storage);
    this.#people = new PeoplePanel(session, this.#actions);
    const panels = { hands: this.#queue, questions: this.#questions, quiz: this.quiz, people: this.#people };
    for (const key of TAB_KEYS) this.#tabs.addTab(key, getString(`tab.${key}`), panels[key].element);
    this.#tabs.handleSelect = (key) => key !== "hands" && panels[key].refresh();
    room.side.append(this.#tabs.element, ...TAB_KEYS.map((key) => panels[key].element), this.log.element);
  }

  handleEvent(event: SessionEvent): void {
    this.#questions.handleEvent(event);
    this.quiz.handleEvent(event);
    this.#people.handleEvent(event);
    this.#stageActions.handleEvent(event);
    if (event.type === "status") {
      for (const [slot, { muteButton }] of this.#tileControls)
        muteButton.setAttribute("aria-busy", String(this.#stageActions.isMutePending(slot)));
      // A hidden queue has no rows in view, so it is read when it is shown.
      if (!this.#queue.element.hidden) this.#queue.setReportedCount(event.handCount);
      this.#tabs.showCount("hands", event.handCount);
    } else if (event.type === "event" && event.reason && event.reason !== "demoted" && event.reason !== "unknown") {
      const name = this.#room.slots.find(({ user }) => user === event.user)?.name ?? "";
      this.log.addEntry(getString(`stage.${event.reason}`, { name }));
    } else if (event.type === "mutes" || event.type === "stage") {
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
    }
    for (const entry of this.#room.slots) {
      const { muteButton } = this.#tileControls.get(entry.slot) ?? this.#addTileControls(entry);
      const isMuted = this.#room.mutedSlots.includes(entry.slot);
      muteButton.hidden = this.#session.role !== "teacher";
      muteButton.disabled = !entry.isSpeaking;
      muteButton.classList.toggle("is-off", isMuted);
      setLabel(muteButton, getString(isMuted ? "stage.unmute" : "stage.mute", { name: entry.name }));
    }
  }

  #addTileControls(entry: StageSlot) {
    const { slot, user, name } = entry;
    const muteButton = createIconButton("microphone", "", () => this.#stageActions.toggleMute(entry));
    const demoteButton = createIconButton("close", getString("stage.demote", { name }), () =>
      runBusy(demoteButton, () => this.#stageActions.demoteSpeaker(entry)),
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
