/** A student's own questions with what has become of them, during the class and after it. */

import type { QuestionEntry, Session } from "../../lib";
import { type ClassOptions, fetchQuestions } from "../../lib/classes";
import { showDialog } from "../ui/dialog";
import { createButton, createElement } from "../ui/dom";
import { getString } from "../ui/strings";
import { createQuestionText } from "./view";

/** Only students with a waiting question poll, and a class has at most 10,000 of those. */
const POLL_INTERVAL_MS = 10_000;

type OwnQuestion = Omit<QuestionEntry, "count">;

const isWaiting = ({ status }: OwnQuestion) => status === "waiting" || status === "shortlisted";

function createRow(question: OwnQuestion): HTMLElement {
  const status = createElement("p", { class: "question-details" }, getString(`question.status.${question.status}`));
  const row = createElement("li", {}, createQuestionText(question), status);
  if (question.reply !== "") row.append(createElement("p", { class: "user-text reply", dir: "auto" }, question.reply));
  return row;
}

export interface OwnQuestionObserver {
  /** Follows each read. */
  handleRead(waitingIds: number[]): void;
  /** Takes a question that was waiting, and now has a final status. */
  handleClosure(question: OwnQuestion): void;
}

/** Keeps `list` current while a question of the session's student waits. */
export class OwnQuestions {
  readonly #session: Session;
  readonly #list: HTMLElement;
  readonly #observer: OwnQuestionObserver;
  /** In ascending order of ID. */
  readonly #questions = new Map<number, OwnQuestion>();
  readonly #waitingIds: Set<number>;
  #readAtMs = Number.POSITIVE_INFINITY;
  #isReading = false;

  /** `waitingIds` are those of an earlier page's last read. */
  constructor(session: Session, list: HTMLElement, waitingIds: number[], observer: OwnQuestionObserver) {
    this.#session = session;
    this.#list = list;
    this.#observer = observer;
    this.#waitingIds = new Set(waitingIds);
    if (waitingIds.length > 0) this.refresh();
  }

  /** Makes the next `pollQuestions` read. */
  refresh(): void {
    this.#readAtMs = 0;
  }

  /** Reads the list if that is due. */
  async pollQuestions(): Promise<void> {
    if (this.#isReading || performance.now() < this.#readAtMs) return;
    this.#isReading = true;
    this.#readAtMs = performance.now() + POLL_INTERVAL_MS;
    // After a failure the rows stay, and the next poll tries again.
    const isComplete = await this.#readQuestions().catch(() => false);
    this.#isReading = false;
    if (!isComplete) return;
    const questions = [...this.#questions.values()];
    if (!questions.some(isWaiting) && this.#readAtMs !== 0) this.#readAtMs = Number.POSITIVE_INFINITY;
    this.#list.replaceChildren(...questions.reverse().map(createRow));
    this.#observer.handleRead([...this.#waitingIds]);
  }

  /** Skips the questions before the first that waits, because their statuses are final. */
  async #readQuestions(): Promise<boolean> {
    const known = [...this.#questions.values()];
    const firstWaiting = known.find(isWaiting);
    for (let after = firstWaiting ? firstWaiting.id - 1 : (known[known.length - 1]?.id ?? 0); ; ) {
      const { questionList } = await this.#session.submitRequest({ kind: "listOwnQuestions", question: after });
      if (questionList === undefined) return false;
      for (const question of questionList.entries) {
        if (isWaiting(question)) this.#waitingIds.add(question.id);
        else if (this.#waitingIds.delete(question.id)) this.#observer.handleClosure(question);
        this.#questions.set(question.id, question);
        after = question.id;
      }
      if (questionList.remainingCount === 0) return true;
    }
  }
}

/** Shows the questions of the token's student in a class that has ended. */
export async function showOwnQuestions(options: ClassOptions): Promise<void> {
  const questions = await fetchQuestions(options);
  const dialog = showDialog(
    getString(questions.length === 0 ? "question.noneAsked" : "question.own"),
    createElement("ol", { class: "own-questions", tabindex: "0" }, ...questions.map(createRow)),
    createButton("primary", getString("close"), () => dialog.close()),
  );
}
