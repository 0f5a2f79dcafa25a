/** What a replay shows: the board, the teacher, the speakers' names, the quiz, the published question and the announcement. */

import { BoardTracker } from "../lib/board-tracker";
import { BoardArea } from "../page/board/area";
import { showAnnouncement, showPublishedQuestion } from "../page/questions/view";
import { QuizView } from "../page/quiz/view";
import { Tile } from "../page/stage/tile";
import { createElement, setText } from "../page/ui/dom";
import { getString } from "../page/ui/strings";
import { POINTER_LIFETIME_MS } from "../shared/generated";
import type { ClassEvent, Picture } from "../shared/types";
import type { RecordedEvent } from "./format";
import type { RecordingSource } from "./source";
import { getReplayString } from "./strings";

/** A quiz stays for this long after its close. */
const QUIZ_RESULT_DURATION_US = 20e6;

export class Scene {
  readonly boardArea = new BoardArea(true);
  readonly teacherTile = new Tile(true);
  readonly #speakers = createElement("p", { id: "replay-speakers" });
  readonly #prompts = createElement("div", { class: "recorded-prompts" });
  readonly side = createElement(
    "div",
    { class: "replay-side" },
    this.teacherTile.element,
    this.#speakers,
    this.#prompts,
  );
  page = 0;
  isScreenShared = false;
  readonly #source: RecordingSource;
  readonly #tracker = new BoardTracker<ClassEvent>((event) => this.#showEvent(event));
  readonly #showQuestion: (event: ClassEvent) => void;
  readonly #showAnnouncement = showAnnouncement(this.#prompts);
  readonly #quizCard = createElement("section", { id: "recorded-quiz", class: "prompt" });
  /** The slides of the log epoch that are loaded, without a signal, or are being loaded. */
  readonly #slideLoads = new Map<number, AbortSignal | undefined>();
  #quiz: QuizView | undefined;
  #logEpoch = 0;
  /** It is large after a seek, which applies the events since a checkpoint at once. */
  #lastEventAgeUs = 0;

  constructor(source: RecordingSource) {
    this.#source = source;
    this.#showQuestion = showPublishedQuestion(this.#prompts, source.link.user);
    this.teacherTile.element.id = "teacher";
    this.teacherTile.setPerson(getString("teacher"), "");
    this.boardArea.element.classList.add("recorded-board");
  }

  /** Loads the slide that `event` shows, if any. */
  async loadSlide(event: RecordedEvent | undefined, logEpoch: number, signal: AbortSignal): Promise<void> {
    const id = event?.type === "board" || event?.type === "boardChange" ? event.slide?.id : undefined;
    if (logEpoch !== this.#logEpoch) {
      this.#logEpoch = logEpoch;
      this.#slideLoads.clear();
      this.boardArea.discardSlides();
    }
    if (id === undefined || (this.#slideLoads.has(id) && !this.#slideLoads.get(id)?.aborted)) return;
    this.#slideLoads.set(id, signal);
    // The board says that the slide is loading, and the replay goes on.
    const file = await this.#source.readFile(`${logEpoch}-${id}-slide`, signal).catch(() => undefined);
    if (file === undefined) return;
    this.#slideLoads.set(id, undefined);
    this.boardArea.addSlide(id, new Blob([file]));
  }

  /** Applies `events`, which are due at the class time `timeUs`. */
  applyEvents(events: RecordedEvent[], timeUs: number): void {
    for (const event of events) {
      if (event.type === "event") this.#lastEventAgeUs = timeUs - event.stampUs;
      this.#tracker.handleEvent(event);
    }
    this.#tracker.flushEvents();
    const quiz = this.#quiz?.quiz;
    const isShown = quiz !== undefined && (quiz.phase === "open" || timeUs < quiz.closesAtUs + QUIZ_RESULT_DURATION_US);
    if (!isShown) this.#quizCard.remove();
    else if (this.#quizCard.parentNode === null) this.#prompts.prepend(this.#quizCard);
  }

  showPicture({ isScreen, frame }: Picture): void {
    if (isScreen) this.boardArea.showScreenFrame(frame);
    else this.teacherTile.showFrame(frame);
  }

  showPlayability(isPlayable: boolean): void {
    const hint = isPlayable ? "" : getString("video.unplayable");
    this.teacherTile.setPerson(getString("teacher"), hint);
    this.boardArea.screenTile.setPerson("", hint);
  }

  discardPictures(): void {
    for (const tile of [this.teacherTile, this.boardArea.screenTile]) tile.showStream(undefined);
  }

  #showEvent(event: ClassEvent): void {
    this.#showQuestion(event);
    this.#showAnnouncement(event);
    if (event.type === "board") {
      this.page = event.page;
      this.boardArea.showPage(event);
    } else if (event.type === "draw") {
      this.boardArea.appendPoints(event.stroke);
    } else if (event.type === "pointer") {
      this.boardArea.showPointer(this.#lastEventAgeUs < POINTER_LIFETIME_MS * 1000 ? event.points : []);
    } else if (event.type === "screen" && event.isShared !== this.isScreenShared) {
      this.isScreenShared = event.isShared;
      this.boardArea.setScreenShared(event.isShared);
    } else if (event.type === "stage") {
      const names = event.slots.filter(({ isSpeaking }) => isSpeaking).map(({ name }) => name);
      setText(this.#speakers, names.length > 0 ? getReplayString("speakers", { names: names.join(", ") }) : "");
    } else if (event.type === "quiz") {
      this.#quiz = new QuizView(event);
      if (event.results) this.#quiz.showResults(event.results, "share");
      this.#quizCard.replaceChildren(createElement("h2", {}, getReplayString("quiz")), this.#quiz.element);
    } else if (event.type === "snapshot" || (event.type === "event" && event.kind === "quizCancel")) {
      this.#quiz = undefined;
    }
  }
}
