/** The screen after the class, or after this person's part in it. */

import type { ClassInfo, EndReason } from "../lib";
import { createButton, createElement, setText } from "./dom";
import { createDownloadButton } from "./downloads";
import { listJoinedClasses } from "./joined-classes";
import { type Link, pollClassEnd, readClassInfo } from "./link";
import { showMessage } from "./lobby";
import { formatTime, getString, isStringKey } from "./strings";

export type ExitReason = EndReason | "left" | "error";

function createDownloads(link: Link, hasEnded: boolean): HTMLElement[] {
  if (link.role === "student") return [];
  const errorText = createElement("p", { class: "error", role: "alert" });
  const kinds = hasEnded ? (["attendance", "board", "allPages"] as const) : (["attendance"] as const);
  const showError = (text: string) => setText(errorText, text);
  return [...kinds.map((kind) => createDownloadButton(kind, "secondary", link, showError)), errorText];
}

export function showEnd(link: Link, reason: ExitReason, ...notes: HTMLElement[]): void {
  const elements = [...notes];
  if (reason !== "classEnded")
    elements.push(createButton("primary", getString("ended.rejoin"), () => location.reload()));
  const getText = (suffix: "" | "Hint") => {
    const roleKey = `ended.${link.role}.${reason}${suffix}`;
    return getString(isStringKey(roleKey) ? roleKey : `ended.${reason}${suffix}`);
  };
  const card = showMessage(
    getText(""),
    getText("Hint"),
    ...elements,
    ...createDownloads(link, reason === "classEnded"),
  );
  if (link.role !== "student" && reason !== "classEnded")
    void pollClassEnd(link, card, () => showEnd(link, "classEnded", ...notes));
}

/** Says which of the classes with one name a screen is about. */
export function describeEndedClass({ title, endedAt }: ClassInfo): HTMLElement {
  return createElement(
    "p",
    { id: "class-state" },
    endedAt ? getString("ended.time", { title, time: formatTime(endedAt) }) : "",
  );
}

/**
 * Shows the files of the class that `link` led to before class `classId`, and resolves with whether there is one.
 * `openNewest` leaves that screen.
 */
export async function showEarlierClass(
  link: Link,
  classId: number,
  openNewest: () => void,
  readInfo = readClassInfo,
): Promise<boolean> {
  const earlierId = findEarlierClass(link, classId);
  const earlier = earlierId === undefined ? undefined : await readInfo({ ...link, classId: earlierId });
  if (earlier === undefined) return false;
  showMessage(
    getString("ended.earlier"),
    getString("ended.earlierHint"),
    describeEndedClass(earlier),
    createButton("primary", getString("ended.openNewer"), openNewest),
    ...createEarlierButtons(link, earlier.id, openNewest),
    ...createDownloads({ ...link, classId: earlier.id }, true),
  );
  return true;
}

/** Returns the button that calls `showEarlierClass`, or none if there is no such class. */
export function createEarlierButtons(link: Link, classId: number, openNewest: () => void): HTMLElement[] {
  if (findEarlierClass(link, classId) === undefined) return [];
  return [createButton("quiet", getString("ended.openEarlier"), () => showEarlierClass(link, classId, openNewest))];
}

function findEarlierClass(link: Link, classId: number): number | undefined {
  const ids = [...listJoinedClasses(link), classId];
  return ids[ids.indexOf(classId) - 1];
}
