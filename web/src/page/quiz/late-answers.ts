/** The dialog in which the staff see the answers that arrived after a quiz's result, and the teacher accepts them. */

import type { ClassOptions } from "../../lib/classes";
import { acceptLateAnswers, fetchLateAnswers, type LateQuiz } from "../../lib/quizzes";
import { hasErrorCode } from "../link";
import { deferActivation, runBusy } from "../ui/activation";
import { showDialog } from "../ui/dialog";
import { createButton, createElement, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString } from "../ui/strings";
import { createTextWithFormulas } from "./formulas";
import { describeAnswer } from "./view";

/** Returns the button that accepts the answer of `user`, or all answers without one. A moderator gets none. */
type AcceptButtonFactory = (quizId: number, user?: string) => HTMLElement[];

function createQuizSection(quiz: LateQuiz, createAcceptButton: AcceptButtonFactory): HTMLElement {
  const rows = quiz.answers.map(({ user, name, text, isCorrect }) => {
    const cells = [name, `${describeAnswer(text)} ${isCorrect ? getString("quiz.correctOption") : ""}`];
    return createElement(
      "tr",
      {},
      ...cells.map((cell) => createElement("td", {}, createElement("bdi", {}, cell))),
      createElement("td", {}, ...createAcceptButton(quiz.id, user)),
    );
  });
  const values = { number: quiz.number, count: quiz.answerCount, correct: quiz.correctCount, listed: rows.length };
  return createElement(
    "section",
    {},
    createElement("h3", {}, getString("late.summary", values)),
    createElement("p", { class: "user-text", dir: "auto" }, ...createTextWithFormulas(quiz.text)),
    ...createAcceptButton(quiz.id),
    createElement("table", {}, ...rows),
    createElement("p", { class: "hint" }, rows.length < quiz.answerCount ? getString("late.truncated", values) : ""),
  );
}

export async function showLateAnswers(options: ClassOptions, canAccept: boolean): Promise<void> {
  const list = createElement("div", { id: "late-answers", tabindex: "0" });
  const errorText = createElement("p", { class: "error", role: "alert" });
  const showError = (error: unknown) =>
    setText(errorText, hasErrorCode(error, "refused") ? getString("late.archived") : describeError(error));
  const loadList = async () => {
    const sections = (await fetchLateAnswers(options)).map((quiz) => createQuizSection(quiz, createAcceptButton));
    list.replaceChildren(...(sections.length > 0 ? sections : [createElement("p", {}, getString("late.empty"))]));
    setText(errorText, "");
    // Another student's row can have moved under the pointer.
    deferActivation(list);
    list.focus();
  };
  const createAcceptButton: AcceptButtonFactory = (quizId, user) => {
    const acceptAnswers = () => acceptLateAnswers(options, quizId, user).then(loadList).catch(showError);
    const label = getString(user === undefined ? "late.acceptAll" : "late.accept");
    const button: HTMLButtonElement = createButton("small", label, () => runBusy(button, acceptAnswers));
    return canAccept ? [button] : [];
  };
  await loadList().catch(showError);
  const dialog = showDialog(
    getString("late.title"),
    createElement("p", { class: "hint" }, getString("late.hint")),
    list,
    errorText,
    createButton("primary", getString("close"), () => dialog.close()),
  );
}
