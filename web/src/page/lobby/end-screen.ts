/** The screen after the class, or after this person's part in it. */

import type { ClassInfo, EndReason } from "../../lib";
import { findReturnUrl } from "../embedding";
import { type Link, pollClassEnd } from "../link";
import { reportScreen } from "../parent-channel";
import { createButton, createElement } from "../ui/dom";
import { formatTime, getString, isStringKey } from "../ui/strings";
import { createDownloads } from "./downloads";
import { offerLiveLesson } from "./lesson-watch";
import { showMessage } from "./lobby";

export type ExitReason = EndReason | "left" | "error";

/** Returns the screen's card. */
export function showEnd(link: Link, reason: ExitReason, ...notes: HTMLElement[]): HTMLElement {
  const elements = [...notes];
  const isCanceled = reason === "classEnded" && link.isCanceled && link.role === "student";
  if (reason !== "classEnded")
    elements.push(createButton("primary", getString("ended.rejoin"), () => location.reload()));
  const getText = (suffix: "" | "Hint") => {
    if (isCanceled) return getString(`ended.canceled${suffix}`);
    const roleKey = `ended.${link.role}.${reason}${suffix}`;
    return getString(isStringKey(roleKey) ? roleKey : `ended.${reason}${suffix}`);
  };
  const card = showMessage(
    getText(""),
    getText("Hint"),
    ...elements,
    ...createDownloads(link, reason === "classEnded" && !isCanceled),
  );
  const href = findReturnUrl();
  if (href) card.append(createElement("a", { id: "return", href, target: "_top" }, getString("ended.return")));
  reportScreen({ screen: "ended", endReason: reason });
  if (reason === "classEnded" && link.role !== "teacher") offerLiveLesson(link, card);
  if (link.role !== "student" && reason !== "classEnded")
    void pollClassEnd(link, card, () => showEnd(link, "classEnded", ...notes));
  return card;
}

/** Says which of the classes with one name a screen is about. */
export function describeEndedClass({ title, endedAt }: ClassInfo): HTMLElement {
  return createElement(
    "p",
    { id: "class-state" },
    endedAt ? getString("ended.time", { title, time: formatTime(endedAt) }) : title,
  );
}
