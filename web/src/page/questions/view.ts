/** A written question with its author, and the published one as students see it. */

import type { Question, QuestionSettings, SessionEvent } from "../../lib";
import { MAX_QUESTION_SIZE } from "../../shared/generated";
import { createElement, setText } from "../ui/dom";
import { getString } from "../ui/strings";

/** Bounds a question, a reply or an announcement in UTF-16 code units, each of which takes at most 3 bytes of UTF-8. */
export const MAX_TEXT_LENGTH = MAX_QUESTION_SIZE / 3;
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

/** Returns the settings from `event` on, or undefined if it leaves them unchanged. */
export function getQuestionSettings(event: SessionEvent): QuestionSettings | undefined {
  if (event.type === "snapshot") return { announcement: "", isPaused: false };
  return event.type === "questionSettings" ? event : undefined;
}

/** Shows the pinned announcement in `container`, and returns the event handler. */
export function showAnnouncement(container: HTMLElement): (event: SessionEvent) => void {
  const text = createElement("p", { class: "user-text", dir: "auto" });
  const title = createElement("h2", {}, getString("announcement.title"));
  const element = createElement("section", { id: "announcement", class: "prompt" }, title, text);
  return (event) => {
    const announcement = getQuestionSettings(event)?.announcement;
    if (announcement === "") element.remove();
    if (!announcement) return;
    setText(text, limitLineCount(announcement));
    if (element.parentElement === null) container.append(element);
  };
}
