/** The quiz as the teacher and moderators see it, with the live histogram. */

import type { ClassOptions, PreparedQuiz, Quiz, QuizResults, Session, SessionEvent } from "../../lib";
import type { ActionLog } from "../room/action-log";
import type { ClassStorage } from "../room/class-storage";
import { deferActivation } from "../ui/activation";
import { chooseAction } from "../ui/dialog";
import { createButton, createElement, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { formatShare, getString } from "../ui/strings";
import { QuizEditor } from "./editor";
import { PreparedQuizList } from "./prepared-quizzes";
import { createRankingButton } from "./ranking";
import { describeInvalidNumber, QuizView } from "./view";

/** Each read is an entry in floor control's log. */
const READ_INTERVAL_MS = 500;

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
  readonly #prepared: PreparedQuizList | undefined;
  #view: QuizView | undefined;
  #closingId: number | undefined;
  #readAtMs = 0;
  #isReading = false;

  constructor(link: ClassOptions, session: Session, log: ActionLog, dialogParent: HTMLElement, storage: ClassStorage) {
    this.#session = session;
    this.#log = log;
    const editor = new QuizEditor("quiz.new", "quiz.open", this.#openQuiz);
    this.#rankingButton = createRankingButton("quiet", link);
    const viewport = createElement("div", { class: "viewport", tabindex: "0" }, this.#body, this.#rankingButton);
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
    if (event.type === "quiz") this.#showQuiz(event);
    if (event.type === "snapshot" || (event.type === "event" && event.kind === "quizCancel")) this.#removeQuiz();
    if (event.type !== "status") return;
    this.#render(event.positionUs);
    if (!this.#isReading && performance.now() - this.#readAtMs >= READ_INTERVAL_MS) void this.#readResults();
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
      this.#title.after(this.#view.timer);
      this.#body.replaceChildren(this.#view.element);
      this.#body.parentElement?.scrollTo(0, 0);
    }
    this.#view.quiz = quiz;
    this.#render();
    if (quiz.results !== undefined) this.#showResults(this.#view, quiz.results);
  }

  #render(positionUs?: number): void {
    const view = this.#view;
    view?.showTime(positionUs);
    const isInProgress = view !== undefined && view.quiz.phase !== "revealed";
    this.#newButton.hidden = isInProgress || this.#session.role !== "teacher";
    this.#prepared?.setCanOpen(!isInProgress && !this.#newButton.disabled);
    this.#rankingButton.hidden = view?.quiz.phase !== "revealed";
    this.#closeButton.hidden = !view?.isOpen();
    const phase = view === undefined ? "title" : view.isOpen() ? "isOpen" : isInProgress ? "isClosing" : "result";
    setText(this.#title, getString(`quiz.${phase}`));
  }

  async #readResults(): Promise<void> {
    const view = this.#view;
    if (view === undefined || view.quiz.results !== undefined) return;
    this.#isReading = true;
    this.#readAtMs = performance.now();
    // After a failure the figures stay, and the next status tries again.
    const answer = await this.#session.submitRequest({ kind: "readQuiz", quiz: view.quiz.id }).catch(() => undefined);
    this.#isReading = false;
    if (answer?.results && view === this.#view) this.#showResults(view, view.quiz.results ?? answer.results);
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
