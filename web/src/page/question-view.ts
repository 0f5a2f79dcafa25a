/** A written question with its author, and the published one as students see it. */

import type { Question, SessionEvent } from "../lib";
import { createElement } from "./dom";
import { getString } from "./strings";

export function createQuestionText({ text }: Question): HTMLElement {
  return createElement("p", { class: "user-text", dir: "auto" }, text);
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
    element.scrollIntoView({ block: "nearest" });
  };
}
