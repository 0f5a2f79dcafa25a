/** A written question with its author, and the published one as students see it. */

import type { Question, SessionEvent } from "../lib";
import { createElement } from "./dom";
import { getString } from "./strings";

/** Line breaks must not let a question fill the screen. */
const MAX_LINE_COUNT = 8;

/** Drops empty lines, and shows the line breaks beyond MAX_LINE_COUNT as a symbol. */
export function limitLineCount(text: string): string {
  const lines = text.split(/\s*\n\s*/);
  return [...lines.splice(0, MAX_LINE_COUNT - 1), lines.join(" ↵ ")].join("\n").trim();
}

export function createQuestionText({ text }: Question): HTMLElement {
  return createElement("p", { class: "user-text", dir: "auto" }, limitLineCount(text));
}

/** Shows the published question in `container`, and returns the event handler. `user` is the viewer. */
export function showPublishedQuestion(container: HTMLElement, user: string): (event: SessionEvent) => void {
  const element = createElement("section", { id: "published-question", class: "prompt" });
  return (event) => {
    if (event.type !== "question" && event.type !== "snapshot") return;
    const question = event.type === "question" ? event.question : undefined;
    if (question === undefined) return element.remove();
    const title = getString(question.user === user ? "question.yours" : "question.from", { name: question.name });
    element.replaceChildren(createElement("h2", {}, title), createQuestionText(question));
    container.append(element);
  };
}
