/** The controls that the teacher and moderators share: hands, questions, the quiz, and the buttons on the stage tiles. */

import type { FloorRequest, Person, Session, SessionEvent, StageSlot } from "../lib";
import { ActionLog, type StateSetter } from "./action-log";
import { createButton, createElement, createIconButton, setLabel } from "./dom";
import { HandQueue } from "./hand-queue";
import { QuestionPanel } from "./question-panel";
import { QuizPanel } from "./quiz-panel";
import type { Room } from "./room";
import { getString } from "./strings";
import { Tabs } from "./tabs";

export class Moderation {
  readonly log = new ActionLog();
  readonly #session: Session;
  readonly #room: Room;
  readonly #queue: HandQueue;
  readonly #questions: QuestionPanel;
  readonly #quiz: QuizPanel;
  readonly #tabs = new Tabs<"hands" | "questions" | "quiz">();
  /** By slot. */
  readonly #tileControls = new Map<number, { user: string; element: HTMLElement; muteButton: HTMLElement }>();
  readonly #pendingMutes = new Map<number, StateSetter>();
  #mutedSlots: number[] = [];

  constructor(session: Session, room: Room) {
    this.#session = session;
    this.#room = room;
    const invite = ({ user, name }: Person) =>
      this.#submit(getString("hands.inviteName", { name }), { kind: "invite", user });
    const showOptions = (person: Person) => this.#showOptions(person);
    this.#queue = new HandQueue({
      listHands: (offset, after) => session.submitRequest({ kind: "listHands", offset, after }),
      invite,
      lowerAll: () => this.#submit(getString("action.lowerAll"), { kind: "lowerAllHands" }),
      showOptions,
    });
    const showCount = (count: number) => this.#tabs.showCount("questions", count);
    this.#questions = new QuestionPanel(session, { log: this.log, invite, showOptions, showCount });
    this.#quiz = new QuizPanel(session, this.log, room.element);
    const panels = { hands: this.#queue.element, questions: this.#questions.element, quiz: this.#quiz.element };
    for (const key of ["hands", "questions", "quiz"] as const)
      this.#tabs.addTab(key, getString(`tab.${key}`), panels[key]);
    room.side.append(this.#tabs.element, ...Object.values(panels), this.log.element);
  }

  /** Call it after the room has handled `event`. */
  handleEvent(event: SessionEvent): void {
    this.#questions.handleEvent(event);
    this.#quiz.handleEvent(event);
    if (event.type === "status") {
      // A hidden queue has no rows in view, so it is read when it is shown.
      if (!this.#queue.element.hidden) this.#queue.setReportedCount(event.handCount);
      this.#tabs.showCount("hands", event.handCount);
    } else if (
      event.type === "event" &&
      (event.reason === "left" || event.reason === "expired" || event.reason === "disconnected")
    ) {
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
      this.#pendingMutes.get(slot)?.(
        "refused",
        getString("action.refused", { reason: getString("refusal.notOnStage") }),
      );
      this.#pendingMutes.delete(slot);
    }
    for (const entry of this.#room.slots) {
      const { muteButton } = this.#tileControls.get(entry.slot) ?? this.#addTileControls(entry);
      const isMuted = this.#mutedSlots.includes(entry.slot);
      muteButton.hidden = !entry.isSpeaking || this.#session.role !== "teacher";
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
    const element = createElement(
      "div",
      { class: "tile-controls" },
      muteButton,
      createIconButton("close", demoteLabel, () => this.#submit(demoteLabel, { kind: "demote", user })),
      createIconButton("more", getString("person.options", { name }), () => this.#showOptions(entry)),
    );
    this.#room.tiles[slot]?.element.append(element);
    const controls = { user, element, muteButton };
    this.#tileControls.set(slot, controls);
    return controls;
  }

  #showOptions({ user, name }: Person): void {
    const createAction = (kind: "remove" | "ban") =>
      createButton("danger", getString(`person.${kind}`), () => {
        dialog.close();
        void this.#submit(getString(`action.${kind}`, { name }), { kind, user });
      });
    const cancelButton = createButton("secondary", getString("cancel"), () => dialog.close());
    const dialog = createElement(
      "dialog",
      { "aria-labelledby": "dialog-title" },
      createElement("h2", { id: "dialog-title" }, createElement("bdi", {}, name)),
      createElement("p", {}, getString("person.hint")),
      createElement("div", { class: "buttons" }, cancelButton, createAction("remove"), createAction("ban")),
    );
    dialog.onclose = () => dialog.remove();
    this.#room.element.append(dialog);
    dialog.showModal();
  }
}
