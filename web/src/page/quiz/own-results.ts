/** The dialog with a student's own answers and score in a class that has ended. */

import type { ClassOptions } from "../../lib/classes";
import { fetchOwnResults, type OwnResults } from "../../lib/notes";
import { fetchRanking } from "../../lib/quizzes";
import { showDialog } from "../ui/dialog";
import { createButton, createElement } from "../ui/dom";
import { fillTemplate, getString } from "../ui/strings";
import { createTextWithFormulas } from "./formulas";
import { describeRanking } from "./ranking";
import { describeAnswer, getOptionLetter, hasOnlyLetters } from "./view";

export function describeOutcome(quiz: OwnResults["quizzes"][number]): [state: string, text: string] {
  const describeOption = (index: number) => {
    const [letter, option] = [getOptionLetter(index), quiz.options[index]];
    // The option is isolated, because a translated letter would otherwise give "7 - 9" its direction.
    return option && !hasOnlyLetters(quiz.options) ? fillTemplate(`${letter} ({option})`, { option }) : letter;
  };
  const values = {
    letter: describeAnswer(quiz.answerText, "", describeOption),
    correct: describeAnswer(quiz.correctText, quiz.toleranceText, describeOption),
    reason: getString("quiz.wasLate"),
  };
  if (quiz.quizKind === "poll") return ["closed", getString(quiz.answerText ? "quiz.saved" : "quiz.isPoll", values)];
  const state = quiz.answerText === "" ? "unanswered" : quiz.isCorrect ? "right" : "wrong";
  return [state, getString(quiz.isLate ? "quiz.uncounted" : `quiz.${state}`, values)];
}

function createRow(quiz: OwnResults["quizzes"][number]): HTMLElement {
  const [state, text] = describeOutcome(quiz);
  // Each option lies between isolates, and no formula reaches beyond its option.
  const parts = text.split(/(?=[\u2068\u2069])/);
  return createElement(
    "li",
    {},
    createElement("p", { class: "user-text", dir: "auto" }, ...createTextWithFormulas(quiz.text)),
    createElement("p", { class: "quiz-state", "data-state": state }, ...parts.flatMap(createTextWithFormulas)),
  );
}

export async function showOwnResults(options: ClassOptions): Promise<void> {
  const { score, quizzes } = await fetchOwnResults(options);
  const count = quizzes.filter(({ quizKind }) => quizKind !== "poll").length;
  const ranking = count === 0 ? [] : describeRanking(await fetchRanking(options));
  const dialog = showDialog(
    getString(quizzes.length === 0 ? "results.empty" : "results.score", { score, count }),
    // It takes the focus, so that a long list opens at its top.
    createElement("ol", { id: "own-results", tabindex: "0" }, ...quizzes.map(createRow)),
    ...ranking,
    createButton("primary", getString("close"), () => dialog.close()),
  );
}
