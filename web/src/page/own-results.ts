/** The dialog with a student's own answers and score in a class that has ended. */

import type { ClassOptions } from "../lib/classes";
import { fetchOwnResults, type OwnResults } from "../lib/notes";
import { showDialog } from "./dialog";
import { createButton, createElement } from "./dom";
import { getOptionLetter } from "./quiz-view";
import { getString } from "./strings";

function createRow({ text, options, correct, answer, isUnverified }: OwnResults["quizzes"][number]): HTMLElement {
  const describeOption = (choice: number) => {
    const [letter, option] = [getOptionLetter(choice - 1), options[choice - 1]];
    return option && option !== letter ? `${letter} (${option})` : letter;
  };
  const state = answer === 0 ? "unanswered" : answer === correct ? "right" : "wrong";
  const values = {
    letter: describeOption(answer),
    correct: describeOption(correct),
    reason: getString("refusal.answerUnverified"),
  };
  return createElement(
    "li",
    {},
    createElement("p", { class: "user-text", dir: "auto" }, text),
    createElement(
      "p",
      { class: "quiz-state", "data-state": state },
      getString(isUnverified ? "quiz.uncounted" : `quiz.${state}`, values),
    ),
  );
}

export async function showOwnResults(options: ClassOptions): Promise<void> {
  const { score, quizzes } = await fetchOwnResults(options);
  const dialog = showDialog(
    getString(quizzes.length === 0 ? "results.empty" : "results.score", { score, count: quizzes.length }),
    // It takes the focus, so that a long list opens at its top.
    createElement("ol", { id: "own-results", tabindex: "0" }, ...quizzes.map(createRow)),
    createButton("primary", getString("close"), () => dialog.close()),
  );
}
