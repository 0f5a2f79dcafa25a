/** The written questions that wait for the teacher or a moderator, oldest first, and the published one. */

import type { FloorRequest, Question, Session, SessionEvent } from "../lib";
import type { ActionLog } from "./action-log";
import { deferActivation, SteadyList } from "./activation";
import { confirmAction } from "./dialog";
import { createButton, createElement, createIconButton, setText } from "./dom";
import { createPersonButtons, type PersonActions } from "./person-actions";
import { createQuestionText, limitLineCount } from "./question-view";
import { getString } from "./strings";

/** Each read is an entry in floor control's log. */
const READ_INTERVAL_MS = 1000;
/** The list starts with this many questions, and "Show more" adds as many. */
const BATCH_LENGTH = 20;

export interface QuestionActions extends PersonActions {
  log: ActionLog;
  showCount(waitingCount: number): void;
}

export class QuestionPanel {
  readonly element: HTMLElement;
  readonly #session: Session;
  readonly #actions: QuestionActions;
  readonly #published = createElement("ol", { id: "published-question" });
  readonly #list = createElement("ol", { id: "waiting-questions" });
  readonly #steadyList = new SteadyList(this.#list);
  readonly #emptyText = createElement("p", { class: "empty" }, getString("list.loading"));
  readonly #moreButton = createButton("quiet", getString("question.more"), () => {
    this.#maxLength += BATCH_LENGTH;
    this.#readAtMs = 0;
  });
  readonly #dismissAllButton = createButton("quiet", getString("question.dismissAll"), () => this.#dismissAll());
  /** By ID. A row keeps its element, and with it the keyboard focus. */
  readonly #rows = new Map<number, HTMLElement>();
  /** A prefix of the list at the time when it had `#waitingCount` questions and `#lastId` was the newest. */
  #questions: Question[] = [];
  #waitingCount = 0;
  #lastId = 0;
  #maxLength = BATCH_LENGTH;
  #readAtMs = 0;
  #isReading = false;

  constructor(session: Session, actions: QuestionActions) {
    this.#session = session;
    this.#actions = actions;
    this.element = createElement(
      "section",
      { id: "questions", class: "panel" },
      createElement("header", {}, createElement("h2", {}, getString("question.title")), this.#dismissAllButton),
      createElement("div", { class: "viewport" }, this.#list, this.#emptyText, this.#moreButton),
      // Above the list, it would move the rows.
      this.#published,
    );
    this.#moreButton.hidden = this.#dismissAllButton.disabled = true;
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "question" || event.type === "snapshot") {
      this.#showPublished(event.type === "question" ? event.question : undefined);
    } else if (event.type === "status" && !this.#isReading && performance.now() - this.#readAtMs >= READ_INTERVAL_MS) {
      this.#isReading = true;
      this.#readAtMs = performance.now();
      // After a failure the rows stay, and a later status tries again.
      void this.#readQuestions()
        .catch(() => {})
        .then(() => (this.#isReading = false));
    }
  }

  async #readQuestions(): Promise<void> {
    for (let hasRestarted = false; ; ) {
      const after = this.#questions.at(-1)?.id ?? 0;
      const { questionPage } = await this.#session.submitRequest({ kind: "listQuestions", question: after });
      if (questionPage === undefined) return;
      const { waitingCount, lastId, questions } = questionPage;
      const hasLostQuestions = waitingCount - this.#waitingCount !== lastId - this.#lastId;
      // The next read finds a second loss, so a busy list is still rendered.
      if (hasLostQuestions && hasRestarted && after !== 0) break;
      [this.#waitingCount, this.#lastId] = [waitingCount, lastId];
      if (hasLostQuestions && after !== 0) {
        [this.#questions, hasRestarted] = [[], true];
        continue;
      }
      this.#questions = [...this.#questions, ...questions].slice(0, this.#maxLength);
      if (questions.length === 0 || this.#questions.length >= Math.min(waitingCount, this.#maxLength)) break;
    }
    this.#render();
  }

  #render(): void {
    const ids = new Set(this.#questions.map(({ id }) => id));
    const departedRows = [...this.#rows].filter(([id]) => !ids.has(id)).map(([, row]) => row);
    this.#steadyList.updateRows(departedRows, () => {
      for (const [id, row] of this.#rows) if (row.parentElement === null) this.#rows.delete(id);
      for (const question of this.#questions) if (!this.#rows.has(question.id)) this.#addRow(question);
      setText(this.#emptyText, getString("question.empty"));
      this.#emptyText.hidden = this.#waitingCount > 0;
    });
    this.#moreButton.hidden = this.#waitingCount <= this.#maxLength;
    this.#dismissAllButton.disabled = this.#waitingCount === 0;
    this.#actions.showCount(this.#waitingCount);
  }

  async #submit(description: string, request: FloorRequest): Promise<void> {
    await this.#actions.log.trackRequest(description, this.#session.submitRequest(request));
    this.#readAtMs = 0;
  }

  /** Questions that arrive while the dialog is open stay. */
  async #dismissAll(): Promise<void> {
    const [label, question] = [getString("action.dismissAll"), this.#lastId];
    if (await confirmAction(getString("question.dismissAllTitle"), getString("question.dismissAllHint"), label))
      await this.#submit(label, { kind: "dismissQuestions", question });
  }

  /** The dialog quotes the question, so that nobody publishes or deletes another than they meant. */
  async #decideQuestion(action: "publish" | "dismiss", { id, name, text }: Question): Promise<void> {
    const [title, label] = [getString(`question.${action}Title`, { name }), getString(`question.${action}`)];
    if (await confirmAction(title, limitLineCount(text), label, action === "publish" ? "primary" : "danger"))
      await this.#submit(getString(`question.${action}Name`, { name }), { kind: `${action}Question`, question: id });
  }

  #addRow(question: Question): void {
    const { id, name } = question;
    const publishButton = createButton("small", getString("question.publish"), () =>
      this.#decideQuestion("publish", question),
    );
    publishButton.setAttribute("aria-label", getString("question.publishName", { name }));
    const dismissButton = createIconButton("trash", getString("question.dismissName", { name }), () =>
      this.#decideQuestion("dismiss", question),
    );
    const row = this.#createRow(question, name, publishButton, dismissButton);
    this.#rows.set(id, this.#list.appendChild(row));
  }

  #showPublished(question: Question | undefined): void {
    this.#published.replaceChildren();
    if (question === undefined) return;
    const hideButton = createButton("small", getString("question.hide"), () =>
      this.#submit(getString("action.hideQuestion"), { kind: "hideQuestion" }),
    );
    const title = getString("question.published", { name: question.name });
    this.#published.append(this.#createRow(question, title, hideButton));
    deferActivation(this.#published);
  }

  #createRow(question: Question, title: string, mainButton: HTMLElement, ...iconButtons: HTMLElement[]): HTMLElement {
    const [inviteButton, optionsButton] = createPersonButtons(question, this.#actions);
    return createElement(
      "li",
      { class: "question" },
      createElement("p", { class: "name" }, createElement("bdi", {}, title)),
      createQuestionText(question),
      createElement("div", { class: "buttons" }, mainButton, inviteButton, ...iconButtons, optionsButton),
    );
  }
}
