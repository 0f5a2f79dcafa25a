/** The part of a student's screen that holds the quiz and the published question. */

import type { Session, SessionEvent } from "../../lib";
import { showAnnouncement, showPublishedQuestion } from "../questions/view";
import { showQuizzes } from "../quiz/card";
import { createRankingButton } from "../quiz/ranking";
import { deferActivation } from "../ui/activation";
import { createElement } from "../ui/dom";
import { getString } from "../ui/strings";
import type { Room } from "./room";

/** Returns the event handler. A browser that only watches has no `session`. */
export function showPrompts(room: Room, session?: Session): (event: SessionEvent) => void {
  // The countdown, whose role is "timer", is not announced.
  const container = createElement("div", { class: "prompts", "aria-live": "polite", tabindex: "0" });
  room.side.prepend(container);
  // It stands in for the button on a result's card, which is gone after a while and after a reload.
  const rankingButton = createRankingButton("quiet", room.link);
  let hasRanking = false;
  const updateRankingButton = () => {
    rankingButton.hidden = !hasRanking || container.querySelector("#quiz") !== null;
  };
  rankingButton.id = "show-ranking";
  room.side.append(rankingButton);
  updateRankingButton();
  new MutationObserver(() => {
    // A card that comes or goes moves the others.
    deferActivation(container);
    updateRankingButton();
  }).observe(container, { childList: true });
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
    if (event.type !== "quiz") return;
    // After a reload the page learns only of the newest quiz, and even a poll may follow a scored one.
    hasRanking ||= event.phase === "revealed";
    updateRankingButton();
  };
}
