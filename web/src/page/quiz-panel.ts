/** The quiz as the teacher and moderators see it, with the live histogram. */

import type { Quiz, QuizResults, Session, SessionEvent } from "../lib";
import type { ActionLog } from "./action-log";
import { deferActivation } from "./activation";
import { chooseAction } from "./dialog";
import { createButton, createElement, setText } from "./dom";
import { QuizEditor } from "./quiz-editor";
import { countAnswers, QuizView } from "./quiz-view";
import { formatShare, getString } from "./strings";

/** Each read is an entry in floor control's log. */
const READ_INTERVAL_MS = 500;

export class QuizPanel {
  readonly element: HTMLElement;
  readonly #session: Session;
  readonly #log: ActionLog;
  readonly #title = createElement("h2", {}, getString("quiz.title"));
  readonly #summary = createElement("p", { id: "quiz-summary", class: "quiz-state" });
  readonly #body = createElement("div", { class: "viewport", tabindex: "0" });
  readonly #emptyText = createElement("p", { class: "empty" }, getString("quiz.empty"));
  readonly #newButton: HTMLButtonElement;
  readonly #closeButton: HTMLButtonElement;
  #view: QuizView | undefined;
  #closingId: number | undefined;
  #readAtMs = 0;
  #isReading = false;

  constructor(session: Session, log: ActionLog, dialogParent: HTMLElement) {
    this.#session = session;
    this.#log = log;
    const editor = new QuizEditor(session, log);
    if (session.role === "teacher") dialogParent.append(editor.dialog);
    this.#newButton = createButton("small", getString("quiz.new"), () => editor.dialog.showModal(), "plus");
    this.#closeButton = createButton("small", getString("quiz.close"), () => this.#closeQuiz());
    const header = createElement("header", {}, this.#title, this.#newButton, this.#closeButton);
    this.element = createElement("section", { id: "quiz", class: "panel" }, header, this.#summary, this.#body);
    this.#removeQuiz();
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "lifecycle") {
      // A quiz would reach the students who wait.
      this.#newButton.disabled = event.needsStart;
      setText(this.#emptyText, getString(event.needsStart ? "quiz.needsStart" : "quiz.empty"));
    }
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
    const count = countAnswers(results);
    const share = formatShare((results.counts[results.correct - 1] ?? 0) / (count || 1));
    view.showResults(results, "count");
    setText(this.#summary, getString(count === 0 ? "quiz.noAnswers" : "quiz.summary", { count, share }));
  }
}
