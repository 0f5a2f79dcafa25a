/** The quiz as the teacher and moderators see it, with the live histogram. */

import type { ClassOptions, PreparedQuiz, Quiz, QuizResults, Session, SessionEvent } from "../../lib";
import type { ActionLog } from "../room/action-log";
import type { ClassStorage } from "../room/class-storage";
import { deferActivation, runBusy } from "../ui/activation";
import { chooseAction } from "../ui/dialog";
import { createButton, createElement, setButtonText, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { formatShare, getString } from "../ui/strings";
import { QuizEditor } from "./editor";
import { showLateAnswers } from "./late-answers";
import { PreparedQuizList } from "./prepared-quizzes";
import { createRankingButton } from "./ranking";
import { describeInvalidNumber, QuizView } from "./view";

/** Each read is an entry in floor control's log. */
const READ_INTERVAL_MS = 500;
/** After the result, a read only counts the late answers. */
const LATE_READ_INTERVAL_MS = 2000;
/** Without a fault, the result follows a close within 5 s. */
const RESULT_TIMEOUT_MS = 8000;

export class QuizPanel {
  readonly element: HTMLElement;
  readonly #session: Session;
  readonly #log: ActionLog;
  readonly #title = createElement("h2", {}, getString("quiz.title"));
  readonly #summary = createElement("p", { id: "quiz-summary", class: "quiz-state" });
  readonly #body = createElement("div");
  readonly #emptyText = createElement("p", { class: "empty" }, getString("quiz.empty"));
  readonly #newButton: HTMLButtonElement;
  readonly #closeButton: HTMLButtonElement;
  readonly #rankingButton: HTMLButtonElement;
  readonly #lateButton: HTMLButtonElement;
  readonly #prepared: PreparedQuizList | undefined;
  #view: QuizView | undefined;
  #closingId: number | undefined;
  #openedId = 0;
  /** The newest quiz with a result. A read needs the ID of a quiz, also after a later one has been discarded. */
  #revealedId: number | undefined;
  #resolveResult: (() => void) | undefined;
  #readAtMs = 0;
  #isReading = false;

  constructor(link: ClassOptions, session: Session, log: ActionLog, dialogParent: HTMLElement, storage: ClassStorage) {
    this.#session = session;
    this.#log = log;
    const editor = new QuizEditor("quiz.new", "quiz.open", this.#openQuiz);
    this.#rankingButton = createRankingButton("quiet", link);
    this.#lateButton = createButton("small", "", () =>
      runBusy(this.#lateButton, () => showLateAnswers(link, session.role === "teacher")),
    );
    this.#lateButton.hidden = true;
    const viewport = createElement(
      "div",
      { class: "viewport", tabindex: "0" },
      this.#lateButton,
      this.#body,
      this.#rankingButton,
    );
    if (session.role === "teacher") {
      dialogParent.append(editor.dialog);
      this.#prepared = new PreparedQuizList(link, this.#openQuiz, storage);
      viewport.append(this.#prepared.element);
    }
    this.#newButton = createButton("small", getString("quiz.new"), () => editor.dialog.showModal(), "plus");
    this.#newButton.disabled = true;
    this.#closeButton = createButton("small", getString("quiz.close"), () => this.#closeQuiz());
    const header = createElement("header", {}, this.#title, this.#newButton, this.#closeButton);
    this.element = createElement("section", { id: "quiz", class: "panel" }, header, this.#summary, viewport);
    this.#removeQuiz();
  }

  /** Reads the prepared quizzes again. */
  refresh(): void {
    void this.#prepared?.refreshList();
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "lifecycle") {
      // A quiz would reach the students who wait. needsStart is unknown while the state is "connecting".
      this.#newButton.disabled = event.needsStart || event.state === "connecting";
      setText(this.#emptyText, getString(event.needsStart ? "quiz.needsStart" : "quiz.empty"));
    }
    if (event.type === "board") this.#prepared?.setPage(event.page);
    if (event.type === "event" && event.kind === "quizOpen") this.#openedId = event.index;
    if (event.type === "quiz") this.#showQuiz(event);
    if (event.type === "snapshot" || (event.type === "event" && event.kind === "quizCancel")) this.#removeQuiz();
    if (event.type !== "status") return;
    this.#render(event.positionUs);
    const intervalMs = this.#isInProgress() ? READ_INTERVAL_MS : LATE_READ_INTERVAL_MS;
    if (!this.#isReading && performance.now() - this.#readAtMs >= intervalMs) void this.#readResults();
  }

  /** Returns the ID of the quiz that takes answers, unless this page has asked to close it. */
  findOpenQuiz(): number | undefined {
    return this.#view?.isOpen() && this.#view.quiz.id !== this.#closingId ? this.#view.quiz.id : undefined;
  }

  async submitClose(kind: "cancelQuiz" | "closeQuiz", quiz: number): Promise<void> {
    this.#closingId = quiz;
    const label = getString(kind === "cancelQuiz" ? "quiz.discard" : "quiz.reveal");
    if (!(await this.#log.trackRequest(label, this.#session.submitRequest({ kind, quiz }))))
      this.#closingId = undefined;
  }

  /** Closes the quiz in progress and waits for its result, so that the answers in transit count although the class ends next. */
  async finishQuiz(): Promise<void> {
    const quiz = this.findOpenQuiz();
    if (!this.#isInProgress()) return;
    await new Promise<void>((resolve) => {
      this.#resolveResult = resolve;
      setTimeout(resolve, RESULT_TIMEOUT_MS);
      if (quiz !== undefined) this.#session.submitRequest({ kind: "closeQuiz", quiz }).catch(() => resolve());
    });
  }

  #isInProgress(): boolean {
    return this.#view !== undefined && this.#view.quiz.phase !== "revealed";
  }

  readonly #openQuiz = async ({ page: _, ...quiz }: PreparedQuiz): Promise<string | undefined> => {
    const answerPromise = this.#session.submitRequest({ kind: "openQuiz", ...quiz });
    // The request outlives the dialog, which Cancel only closes.
    void this.#log.trackRequest(getString("quiz.open"), answerPromise);
    return (await answerPromise.then(() => undefined, describeInvalidNumber)) ?? describeRefusal(answerPromise);
  };

  async #closeQuiz(): Promise<void> {
    const quiz = this.#view?.quiz.id ?? 0;
    const labels = { cancelQuiz: getString("quiz.discard"), closeQuiz: getString("quiz.reveal") };
    const kind = await chooseAction(getString("quiz.closeTitle"), getString("quiz.closeHint"), labels, "closeQuiz");
    if (kind !== undefined) await this.submitClose(kind, quiz);
  }

  #removeQuiz(): void {
    this.#view?.timer.remove();
    this.#view = undefined;
    this.#body.replaceChildren(this.#emptyText);
    setText(this.#summary, "");
    this.#render();
  }

  #showQuiz(quiz: Quiz): void {
    if (quiz.id !== this.#view?.quiz.id) {
      this.#removeQuiz();
      deferActivation(this.#closeButton);
      this.#view = new QuizView(quiz);
      if (quiz.id === this.#openedId) this.#view.startCountdown();
      this.#title.after(this.#view.timer);
      this.#body.replaceChildren(this.#view.element);
      this.#body.parentElement?.scrollTo(0, 0);
    }
    this.#view.quiz = quiz;
    if (quiz.phase === "revealed") this.#revealedId = quiz.id;
    this.#render();
    if (quiz.results !== undefined) this.#showResults(this.#view, quiz.results);
  }

  #render(positionUs?: number): void {
    const view = this.#view;
    view?.showTime(positionUs);
    const isInProgress = this.#isInProgress();
    if (!isInProgress) this.#resolveResult?.();
    this.#newButton.hidden = isInProgress || this.#session.role !== "teacher";
    this.#prepared?.setCanOpen(!isInProgress && !this.#newButton.disabled);
    this.#rankingButton.hidden = view?.quiz.phase !== "revealed";
    this.#closeButton.hidden = !view?.isOpen();
    const phase = view === undefined ? "title" : view.isOpen() ? "isOpen" : isInProgress ? "isClosing" : "result";
    setText(this.#title, getString(`quiz.${phase}`));
  }

  async #readResults(): Promise<void> {
    const view = this.#view;
    const quiz = view?.quiz.id ?? this.#revealedId;
    if (quiz === undefined) return;
    this.#isReading = true;
    this.#readAtMs = performance.now();
    // After a failure the figures stay, and the next status tries again.
    const answer = await this.#session.submitRequest({ kind: "readQuiz", quiz }).catch(() => undefined);
    this.#isReading = false;
    const count = answer?.lateAnswerCount;
    if (count !== undefined) {
      this.#lateButton.hidden = count === 0;
      setButtonText(this.#lateButton, getString("late.button", { count }));
    }
    if (answer?.results && view !== undefined && view === this.#view)
      this.#showResults(view, view.quiz.results ?? answer.results);
  }

  #showResults(view: QuizView, results: QuizResults): void {
    const count = results.answerCount;
    const share = formatShare(results.correctCount / (count || 1));
    view.showResults(results, "count");
    const [pollKey, quizKey] =
      view.quiz.results === undefined
        ? (["quiz.pollSummary", "quiz.summary"] as const)
        : (["quiz.finalPollSummary", "quiz.finalSummary"] as const);
    const key = results.correctText === "" ? pollKey : quizKey;
    setText(this.#summary, getString(count === 0 ? "quiz.noAnswers" : key, { count, share }));
  }
}
