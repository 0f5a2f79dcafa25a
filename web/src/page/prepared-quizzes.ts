/** The teacher's list of prepared quizzes. Floor control stores it, so it is the same on every device. */

import { type ClassOptions, JoinError } from "../lib";
import { fetchQuizzes, importQuizzes, type PreparedQuiz, type PreparedQuizzes, storeQuizzes } from "../lib/quizzes";
import { deferActivation, runBusy } from "./activation";
import { confirmAction } from "./dialog";
import { createButton, createElement, createIconButton, setText } from "./dom";
import { describeError } from "./errors";
import { createTextWithFormulas } from "./formulas";
import { QuizEditor, type QuizHandler } from "./quiz-editor";
import { getString } from "./strings";

/** Only the gateway's own message names the line of a file, or the field of a quiz. */
function describeFailure(error: unknown): string {
  const isExplained = error instanceof JoinError && ["invalid_request", "too_large", "refused"].includes(error.code);
  return isExplained ? getString("prepared.refused", { reason: error.message }) : describeError(error);
}

export class PreparedQuizList {
  readonly element: HTMLElement;
  readonly #link: ClassOptions;
  readonly #openQuiz: QuizHandler;
  readonly #rows = createElement("ol");
  readonly #statusText = createElement("p", { class: "user-text hint", role: "status" });
  /** The JSON of each quiz that this page has opened. */
  readonly #openedKeys = new Set<string>();
  #list: PreparedQuizzes = { revision: 0, quizzes: [], skipped: [] };
  #page = 0;
  #canOpen = false;

  constructor(link: ClassOptions, openQuiz: QuizHandler) {
    [this.#link, this.#openQuiz] = [link, openQuiz];
    const fileInput = createElement("input", { type: "file", accept: ".gift,.txt,.json" });
    const importButton = createButton("quiet", getString("prepared.import"), () => fileInput.click(), "slides");
    fileInput.onchange = async () => {
      for (const file of fileInput.files ?? []) await runBusy(importButton, () => this.#importFile(file));
      fileInput.value = "";
    };
    const addButton = createButton("quiet", getString("prepared.add"), () => this.#editQuiz(), "plus");
    this.element = createElement(
      "div",
      { id: "prepared-quizzes" },
      addButton,
      importButton,
      this.#statusText,
      this.#rows,
    );
  }

  /** Reads the list, which another device or the HTTP API can have changed. */
  async refreshList(): Promise<void> {
    setText(this.#statusText, (await this.#showReply(fetchQuizzes(this.#link))) ?? "");
  }

  /** Lists the quizzes of the board's `page` first. */
  setPage(page: number): void {
    if (page === this.#page) return;
    this.#page = page;
    this.#renderRows();
  }

  setCanOpen(canOpen: boolean): void {
    if (canOpen === this.#canOpen) return;
    this.#canOpen = canOpen;
    this.#renderRows();
  }

  /** Resolves with the description of a failure, or with undefined. */
  async #showReply(replyPromise: Promise<PreparedQuizzes>): Promise<string | undefined> {
    const previous = this.#list;
    try {
      const reply = await replyPromise;
      // The reply to a later request can have arrived first.
      if (this.#list === previous || reply.revision >= this.#list.revision) this.#list = reply;
      this.#renderRows();
      return undefined;
    } catch (error) {
      return describeFailure(error);
    }
  }

  async #importFile(file: File): Promise<void> {
    const previousCount = this.#list.quizzes.length;
    const failure = await this.#showReply(importQuizzes(this.#link, file));
    const lines = [
      getString("prepared.imported", { count: this.#list.quizzes.length - previousCount }),
      ...this.#list.skipped.map((reason) => getString("prepared.skipped", { reason })),
    ];
    setText(this.#statusText, failure ?? lines.join("\n"));
  }

  /** Puts `added` in place of `removed`, or at the end. After a failure it reads the list, so that the next attempt has its revision. */
  async #replaceQuiz(removed: PreparedQuiz | undefined, ...added: PreparedQuiz[]): Promise<string | undefined> {
    const quizzes = [...this.#list.quizzes];
    const index = quizzes.findIndex((quiz) => JSON.stringify(quiz) === JSON.stringify(removed));
    quizzes.splice(index < 0 ? quizzes.length : index, 1, ...added);
    const failure = await this.#showReply(storeQuizzes(this.#link, quizzes, this.#list.revision));
    if (failure !== undefined) await this.refreshList();
    return failure;
  }

  #editQuiz(quiz?: PreparedQuiz): void {
    const editor = new QuizEditor("prepared.add", "prepared.save", (edited) => this.#replaceQuiz(quiz, edited));
    editor.offerPage(this.#page, quiz?.page);
    if (quiz !== undefined) editor.fillForm(quiz);
    editor.dialog.onclose = () => editor.dialog.remove();
    document.body.append(editor.dialog);
    editor.dialog.showModal();
  }

  async #deleteQuiz(quiz: PreparedQuiz): Promise<void> {
    if (await confirmAction(getString("prepared.deleteTitle"), quiz.text, getString("prepared.deleteButton")))
      setText(this.#statusText, (await this.#replaceQuiz(quiz)) ?? "");
  }

  #createRow(quiz: PreparedQuiz, number: number): HTMLElement {
    const key = JSON.stringify(quiz);
    const openButton: HTMLButtonElement = createButton("small", getString("prepared.open", { number }), async () => {
      const failure = await runBusy(openButton, () => this.#openQuiz(quiz));
      setText(this.#statusText, failure ?? "");
      if (failure === undefined) this.#openedKeys.add(key);
      this.#renderRows();
    });
    openButton.disabled = !this.#canOpen;
    const details = [getString(`quiz.kind.${quiz.quizKind}`)];
    if (quiz.page === this.#page) details.push(getString("prepared.isOnPage"));
    if (this.#openedKeys.has(key)) details.push(getString("prepared.wasOpened"));
    return createElement(
      "li",
      { class: "question" },
      createElement("p", { class: "question-details" }, details.join(" · ")),
      createElement("p", { class: "user-text", dir: "auto" }, ...createTextWithFormulas(quiz.text)),
      createElement(
        "div",
        { class: "buttons" },
        openButton,
        createIconButton("pen", getString("prepared.edit", { number }), () => this.#editQuiz(quiz)),
        createIconButton("trash", getString("prepared.delete", { number }), () => this.#deleteQuiz(quiz)),
      ),
    );
  }

  #renderRows(): void {
    const getOrder = ({ page }: PreparedQuiz) => Number(page !== this.#page);
    const entries = [...this.#list.quizzes.entries()].sort(([, a], [, b]) => getOrder(a) - getOrder(b));
    deferActivation(this.#rows);
    this.#rows.replaceChildren(...entries.map(([index, quiz]) => this.#createRow(quiz, index + 1)));
  }
}
