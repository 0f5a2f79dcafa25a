/** The student's quiz: choose an option, send it once, and see the result. */

import type { Answer, ClassOptions, Quiz, Session, SessionEvent } from "../../lib";
import { loadValue, storeValue } from "../storage";
import { createButton, createElement, createIconButton, setButtonText, setText } from "../ui/dom";
import { describeRefusal } from "../ui/errors";
import { getString } from "../ui/strings";
import { closeRanking, createRankingButton } from "./ranking";
import { describeAnswer, describeInvalidNumber, QuizView } from "./view";

/** After this time the result gives its space back to the teacher's picture. */
const RESULT_DURATION_MS = 30_000;

class QuizCard {
  readonly element: HTMLElement;
  readonly view: QuizView;
  /** Whether this page or an earlier one has sent an answer. */
  hasSentAnswer = false;
  readonly #container: HTMLElement;
  readonly #session: Session | undefined;
  readonly #statusText = createElement("p", { class: "quiz-state", role: "status" });
  readonly #resultsLabel = createElement("p", { class: "hint" }, getString("quiz.receivedSoFar"));
  readonly #sendButton = createButton("primary", "", () => this.#sendAnswer());
  readonly #closeButton = createIconButton("close", getString("close"), () => this.element.remove());
  readonly #rankingButton: HTMLElement;
  /** The answer that floor control has recorded, or "". */
  #recordedText = "";
  #isLate = false;
  /** The revealed quiz, while the student still has time to answer. It has overtaken the countdown if the opening arrived late. */
  #deferredResult: Quiz | undefined;
  /** The reason why the typed number was not sent. */
  #inputError: string | undefined;
  #isSending = false;
  #isLoading = false;
  #refusal: string | undefined;

  constructor(container: HTMLElement, quiz: Quiz, link: ClassOptions, session: Session | undefined) {
    this.#container = container;
    this.#session = session;
    this.view = new QuizView(quiz);
    this.view.element.oninput = () => {
      this.#inputError = undefined;
      this.render();
    };
    this.view.numberInput.onkeydown = ({ key, isComposing }) => {
      if (key === "Enter" && !isComposing) this.#sendButton.click();
    };
    this.#rankingButton = createRankingButton("secondary", link);
    const title = createElement("h2", { id: "quiz-title" }, getString("quiz.title"));
    this.element = createElement(
      "section",
      { id: "quiz", class: "prompt", "aria-labelledby": title.id },
      createElement("header", {}, title, this.view.timer, this.#closeButton),
      this.view.element,
      this.#resultsLabel,
      this.#sendButton,
      this.#statusText,
      this.#rankingButton,
    );
  }

  setQuiz(quiz: Quiz): void {
    if (quiz.phase === "revealed") this.#deferredResult = quiz;
    else this.view.quiz = quiz;
    // A recount follows the teacher's acceptance of late answers.
    if (this.#isLate) this.loadAnswer();
    this.render();
  }

  /** Shows the deferred result, unless the student can still answer in time by this device's countdown. */
  #applyResult(): void {
    const { view } = this;
    const canAnswer = this.#session !== undefined && view.isOpen() && view.hasTimeLeft() && this.#recordedText === "";
    if (this.#deferredResult === undefined || canAnswer) return;
    // A student who has closed the answered card still gets its result, but no recount.
    if (view.quiz.phase !== "revealed" && !this.element.isConnected) this.#container.prepend(this.element);
    [view.quiz, this.#deferredResult] = [this.#deferredResult, undefined];
    setTimeout(() => this.element.remove(), RESULT_DURATION_MS);
  }

  /** Reads the answer that an earlier session of the student may have given, or whether a late one has been accepted. */
  loadAnswer(): void {
    if (this.#recordedText !== "" && !this.#isLate) return;
    this.#isLoading = this.#session !== undefined;
    // Without it the student can still answer, and then learns the recorded choice.
    this.#session?.submitRequest({ kind: "readQuiz", quiz: this.view.quiz.id }).then(this.#showRecorded, () => {});
  }

  readonly #showRecorded = (answer: Answer): Answer => {
    this.#isLoading = false;
    if (answer.choiceText) this.view.choiceText = this.#recordedText = answer.choiceText;
    if (answer.choiceText) this.#isLate = answer.isLate === true;
    this.render();
    return answer;
  };

  async #sendAnswer(): Promise<void> {
    if (this.#session === undefined || this.#isSending) return;
    const [hadSentAnswer, { id, quizKind }] = [this.hasSentAnswer, this.view.quiz];
    this.#isSending = this.hasSentAnswer = true;
    storeValue("answeredQuiz", { classId: this.#session.classId, user: this.#session.user, quizId: id });
    this.render();
    const answerPromise = this.#session.submitRequest({
      kind: "answerQuiz",
      quiz: id,
      quizKind,
      choice: this.view.choiceText,
    });
    this.#inputError = await answerPromise.then(() => undefined, describeInvalidNumber);
    if (this.#inputError === undefined) this.#refusal = await describeRefusal(answerPromise.then(this.#showRecorded));
    else this.hasSentAnswer = hadSentAnswer;
    if (!this.hasSentAnswer) storeValue("answeredQuiz", undefined);
    this.#isSending = false;
    this.render();
  }

  render(positionUs?: number): void {
    this.#applyResult();
    const { view } = this;
    const { results } = view.quiz;
    view.showTime(positionUs);
    const canAnswer = this.#session !== undefined && view.isOpen() && this.#recordedText === "";
    if (!canAnswer && !this.#isSending) view.choiceText = this.#recordedText;
    if (results !== undefined) view.showResults(results, "share");
    view.element.disabled = !canAnswer || this.#isSending;
    this.#resultsLabel.hidden = results === undefined;
    this.#closeButton.hidden = canAnswer || this.#isSending;
    this.#rankingButton.hidden = !results?.correctText;
    this.#sendButton.hidden = !canAnswer && (!this.#isSending || this.#recordedText !== "");
    this.#sendButton.disabled = view.choiceText === "";
    this.#sendButton.setAttribute("aria-busy", String(this.#isSending));
    setButtonText(this.#sendButton, getString(this.#isSending ? "quiz.sending" : "quiz.send"));
    const [state, text] = this.#describeState();
    this.#statusText.dataset.state = state;
    setText(this.#statusText, text);
  }

  #describeState(): [state: string, text: string] {
    const { results } = this.view.quiz;
    const letter = describeAnswer(this.#recordedText);
    if (this.#isSending && letter === "") return ["pending", ""];
    if (results !== undefined && this.#isLoading) return ["pending", ""];
    if (this.#isLate) {
      const reason = getString("quiz.late", { letter });
      const correct = describeAnswer(results?.correctText ?? "", results?.toleranceText);
      return ["late", correct === "" ? reason : getString("quiz.uncounted", { reason, correct })];
    }
    if (results?.correctText) {
      const state =
        letter === ""
          ? "unanswered"
          : this.view.quiz.correctOwnAnswers.includes(this.#recordedText)
            ? "right"
            : "wrong";
      const key = state === "unanswered" && this.hasSentAnswer ? "uncounted" : state;
      const reason = this.#refusal ?? getString("quiz.notCounted");
      const correct = describeAnswer(results.correctText, results.toleranceText);
      return [state, getString(`quiz.${key}`, { letter, reason, correct })];
    }
    if (letter !== "") return ["saved", getString("quiz.saved", { letter })];
    if (this.#refusal !== undefined) return ["wrong", this.#refusal];
    if (!this.view.isOpen()) return ["closed", getString("quiz.closed")];
    if (this.#inputError !== undefined) return ["wrong", this.#inputError];
    if (this.#deferredResult !== undefined) return ["open", getString("quiz.willBeLate")];
    return ["open", getString(this.#session === undefined ? "quiz.watchOnly" : "quiz.once")];
  }
}

/** Shows each quiz in `container`, and returns the event handler. Without `session` it cannot be answered. */
export function showQuizzes(
  container: HTMLElement,
  link: ClassOptions,
  session?: Session,
): (event: SessionEvent) => void {
  let card: QuizCard | undefined;
  /** The newest quiz that opened during this session. */
  let openedId = 0;
  return (event) => {
    if (event.type === "status") card?.render(event.positionUs);
    if (event.type === "event" && event.kind === "quizOpen") openedId = event.index;
    // A snapshot can follow a cancellation, and is followed by its own quiz.
    if (event.type === "snapshot" || (event.type === "event" && event.kind === "quizCancel")) {
      card?.element.remove();
      [card, openedId] = [undefined, 0];
    }
    if (event.type !== "quiz") return;
    const answered = loadValue("answeredQuiz");
    const awaitsResult =
      answered?.quizId === event.id && answered.classId === session?.classId && answered.user === session.user;
    if (event.id !== card?.view.quiz.id) {
      card?.element.remove();
      // Of those who join after the result, only a student who answered has a use for it.
      card = event.phase === "revealed" && !awaitsResult ? undefined : new QuizCard(container, event, link, session);
      if (card === undefined) return;
      card.hasSentAnswer = awaitsResult;
      // A page that reloads just after the opening sees that again, although its earlier session has answered.
      if (awaitsResult) openedId = 0;
      closeRanking();
      container.prepend(card.element);
      if (event.id === openedId) card.view.startCountdown();
      else card.loadAnswer();
    } else if (event.id !== openedId && event.phase === "revealed") {
      // An earlier session's answer can be recorded after the first read. The result or a recount follows it.
      card.loadAnswer();
    }
    card.setQuiz(event);
    if (event.phase === "revealed" && awaitsResult) storeValue("answeredQuiz", undefined);
  };
}
