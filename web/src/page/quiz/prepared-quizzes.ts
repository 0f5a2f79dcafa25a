/** The teacher's list of prepared quizzes. Floor control stores it, so it is the same on every device. */

import { type ClassOptions, JoinError } from "../../lib";
import {
  fetchFinishedQuizzes,
  fetchQuizzes,
  importQuizzes,
  type PreparedQuiz,
  type PreparedQuizzes,
  type QuizContent,
  storeQuizzes,
} from "../../lib/quizzes";
import type { ClassStorage } from "../room/class-storage";
import { deferActivation, runBusy } from "../ui/activation";
import { chooseAction, confirmAction, protectDraft } from "../ui/dialog";
import { createButton, createElement, createIconButton, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString } from "../ui/strings";
import { QuizEditor, type QuizHandler } from "./editor";
import { createTextWithFormulas } from "./formulas";

/** Only the gateway's own message names the line of a file, or the field of a quiz. */
function describeFailure(error: unknown): string {
  const isExplained = error instanceof JoinError && ["invalid_request", "too_large", "refused"].includes(error.code);
  return isExplained ? getString("prepared.refused", { reason: error.message }) : describeError(error);
}

/** Returns the elements of `quizzes` that equal none of `others`. */
function subtractQuizzes(quizzes: PreparedQuiz[], others: PreparedQuiz[]): PreparedQuiz[] {
  const keys = new Set(others.map((quiz) => JSON.stringify(quiz)));
  return quizzes.filter((quiz) => !keys.has(JSON.stringify(quiz)));
}

/** Returns what `quiz` of `previous` has probably become in `current`, if it has changed. A quiz has no ID, so only the order tells. */
function findChangedVersion(
  quiz: PreparedQuiz,
  previous: PreparedQuiz[],
  current: PreparedQuiz[],
): PreparedQuiz | undefined {
  const [removed, added] = [subtractQuizzes(previous, current), subtractQuizzes(current, previous)];
  return removed.includes(quiz) ? (added[removed.indexOf(quiz)] ?? added.at(-1)) : undefined;
}

function getContentKey({ text, options, correct }: QuizContent): string {
  return JSON.stringify([text, options, correct]);
}

export class PreparedQuizList {
  readonly element: HTMLElement;
  readonly #link: ClassOptions;
  readonly #openQuiz: QuizHandler;
  readonly #rows = createElement("ol");
  readonly #statusText = createElement("p", { class: "user-text hint", role: "status" });
  readonly #storage: ClassStorage;
  /** The record "openedQuizzes". */
  readonly #openedKeys: Set<string>;
  /** The content of the class's finished quizzes, which another browser may have opened. */
  #finishedKeys: Set<string> | undefined;
  #list: PreparedQuizzes = { revision: 0, quizzes: [], skipped: [] };
  #page = 0;
  #canOpen = false;

  constructor(link: ClassOptions, openQuiz: QuizHandler, storage: ClassStorage) {
    [this.#link, this.#openQuiz, this.#storage] = [link, openQuiz, storage];
    this.#openedKeys = new Set(storage.loadRecord("openedQuizzes"));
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
    // Only this page can open further quizzes, so one read is enough. The next refresh repeats a failed one.
    if (this.#finishedKeys !== undefined || this.#list.quizzes.length === 0) return;
    const finished = await fetchFinishedQuizzes(this.#link).catch(() => undefined);
    this.#finishedKeys = finished && new Set(finished.map(getContentKey));
    if (finished?.length) this.#renderRows();
  }

  /** Prepared quizzes with equal content, such as untitled ones about different pages, are known only from this browser's record. */
  #wasOpened(quiz: PreparedQuiz): boolean {
    const key = getContentKey(quiz);
    const isUnique = () => this.#list.quizzes.filter((other) => getContentKey(other) === key).length === 1;
    return this.#openedKeys.has(JSON.stringify(quiz)) || (this.#finishedKeys?.has(key) === true && isUnique());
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
    // Another device or the HTTP API can have added quizzes, which are not this file's.
    const readFailure = await this.#showReply(fetchQuizzes(this.#link));
    const previousCount = this.#list.quizzes.length;
    const failure = readFailure ?? (await this.#showReply(importQuizzes(this.#link, file)));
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
    const { quizzes } = this.#list;
    const editor = new QuizEditor("prepared.add", "prepared.save", async (edited) => {
      const changed = quiz && findChangedVersion(quiz, quizzes, this.#list.quizzes);
      if (changed === undefined) return this.#replaceQuiz(quiz, edited);
      const labels = { replace: getString("prepared.replace"), keep: getString("prepared.keepBoth") };
      const choice = await chooseAction(getString("prepared.changedTitle"), changed.text, labels, "keep");
      if (choice === undefined) return getString("prepared.notSaved");
      return this.#replaceQuiz(choice === "replace" ? changed : undefined, edited);
    });
    protectDraft(editor.dialog);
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

  /** The key is stored before the request leaves, because a reload does not withdraw that. */
  async #openPreparedQuiz(quiz: PreparedQuiz): Promise<void> {
    const key = JSON.stringify(quiz);
    const wasOpened = this.#wasOpened(quiz);
    const [title, hint] = [getString("prepared.reopenTitle"), getString("prepared.reopenHint")];
    if (wasOpened && !(await confirmAction(title, hint, getString("prepared.reopen")))) return;
    this.#storage.storeRecord("openedQuizzes", [...this.#openedKeys.add(key)]);
    const failure = await this.#openQuiz(quiz);
    if (failure !== undefined && !wasOpened) this.#openedKeys.delete(key);
    this.#storage.storeRecord("openedQuizzes", [...this.#openedKeys]);
    setText(this.#statusText, failure ?? "");
    this.#renderRows();
  }

  #createRow(quiz: PreparedQuiz, number: number): HTMLElement {
    const openButton: HTMLButtonElement = createButton("small", getString("prepared.open", { number }), () =>
      runBusy(openButton, () => this.#openPreparedQuiz(quiz)),
    );
    openButton.disabled = !this.#canOpen;
    const details = [getString(`quiz.kind.${quiz.quizKind}`)];
    if (quiz.page === this.#page) details.push(getString("prepared.isOnPage"));
    if (this.#wasOpened(quiz)) details.push(getString("prepared.wasOpened"));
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
