/** The part of a student's screen that holds the quiz and the published question. */

import type { Session, SessionEvent } from "../../lib";
import { showAnnouncement, showPublishedQuestion } from "../questions/view";
import { showQuizzes } from "../quiz/card";
import { deferActivation } from "../ui/activation";
import { createElement } from "../ui/dom";
import { getString } from "../ui/strings";
import type { Room } from "./room";

/** Returns the event handler. A browser that only watches has no `session`. */
export function showPrompts(room: Room, session?: Session): (event: SessionEvent) => void {
  // The countdown, whose role is "timer", is not announced.
  const container = createElement("div", { class: "prompts", "aria-live": "polite", tabindex: "0" });
  room.side.prepend(container);
  // A card that comes or goes moves the others.
  new MutationObserver(() => deferActivation(container)).observe(container, { childList: true });
  const handlers = [
    showQuizzes(container, room.link, session),
    showPublishedQuestion(container, session?.user ?? ""),
    showAnnouncement(container),
  ];
  return (event) => {
    if (event.type === "event" && event.kind === "quizCancel")
      room.notices.showBriefly("quiz", getString("quiz.discarded"));
    if (event.type === "event" && event.kind === "quizOpen") room.notices.hide("quiz");
    for (const handleEvent of handlers) handleEvent(event);
  };
}
