/** Keeps a screen without a live class current: the class can be moved, and the teacher can be in another lesson of the course. */

import { fetchClassInfo } from "../../lib/classes";
import { fetchOfferedLesson, type Lesson } from "../../lib/courses";
import { getLinkFragment, hasErrorCode, type Link } from "../link";
import type { Room } from "../room/room";
import { createButton, createElement } from "../ui/dom";
import { getString } from "../ui/strings";

/** The mean time between two questions. It is jittered, because thousands wait. */
const WATCH_INTERVAL_MS = 8000;

/** Calls `refresh` periodically while `isNeeded` holds, until `screen` is replaced or the link has expired. */
export async function pollWhileShown(
  screen: Element,
  isNeeded: () => boolean,
  refresh: () => Promise<void>,
): Promise<void> {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, WATCH_INTERVAL_MS * (0.5 + Math.random())));
    if (!screen.isConnected) return;
    try {
      if (isNeeded()) await refresh();
    } catch (error) {
      if (hasErrorCode(error, "invalid_token")) return;
    }
  }
}

function selectOtherLiveLesson({ className, classId }: Link, current: Lesson | undefined): Lesson | undefined {
  const isOwn = classId === undefined ? current?.className === className : current?.classId === classId;
  return current?.isLive && !isOwn ? current : undefined;
}

/** The session token of a teacher or moderator covers only its class, so this uses the link's own. */
function fetchLessonOfLink(link: Link): ReturnType<typeof fetchOfferedLesson> {
  return fetchOfferedLesson({ ...link, token: link.fallbackToken ?? link.token });
}

function openLesson({ className }: Lesson): void {
  const fragment = getLinkFragment({ class: className });
  if (fragment === location.hash) location.reload();
  else location.assign(fragment);
}

/** Shows below the heading of `card` which other lesson of the link's course is live. `current` is a value to start with. */
export function offerLiveLesson(link: Link, card: HTMLElement, isNeeded = () => true, current?: Lesson): void {
  if (link.course === "") return;
  const offer = createElement("div", { id: "live-lesson", role: "status" });
  let offeredId: number | undefined;
  const showOffer = (current: Lesson | undefined) => {
    const lesson = selectOtherLiveLesson(link, current);
    if (lesson?.classId === offeredId) return;
    offeredId = lesson?.classId;
    if (lesson === undefined) return offer.remove();
    offer.replaceChildren(
      createElement("p", {}, getString("course.live", { title: lesson.title })),
      createButton("primary", getString("course.join"), () => openLesson(lesson)),
    );
    card.querySelector("h1")?.after(offer);
  };
  showOffer(current);
  void pollWhileShown(card, isNeeded, async () => showOffer(await fetchLessonOfLink(link)));
}

/**
 * Updates the start that `room` shows, and leads to another lesson that is live while this one has no teacher. It calls `moveTo`
 * unless the person may mean to stay, and otherwise offers the lesson.
 */
export function watchWaitingRoom(room: Room, moveTo?: (lesson: Lesson) => void): void {
  const { link, notices } = room;
  const getState = () => room.state.lifecycle.state;
  const lacksTeacher = () => room.element.isConnected && (getState() === "waiting" || getState() === "away");
  void pollWhileShown(
    room.element,
    () => getState() === "waiting",
    async () => room.state.setScheduledStart((await fetchClassInfo(link)).scheduledStart),
  );
  if (link.course === "") return;
  // An earlier lesson, or another teacher's, is another group's, and this one's teacher may return. A person who has never
  // seen this lesson live has come for the next one.
  const isSuccessor = async ({ className, classId, start }: Lesson) =>
    getState() === "waiting" ||
    (start > (room.info?.scheduledStart ?? 0) &&
      (!room.state.hasBeenLive ||
        (await fetchClassInfo({ ...link, className, classId })).teacher?.name === room.state.lifecycle.teacherName));
  const followTeacher = async () => {
    const offered = lacksTeacher() ? await fetchLessonOfLink(link) : undefined;
    const lesson = selectOtherLiveLesson(link, offered);
    if (lesson === undefined || !lacksTeacher()) return notices.hide("lesson");
    if (moveTo && link.followsCourse && offered?.isCurrent && (await isSuccessor(lesson)) && lacksTeacher())
      return moveTo(lesson);
    const action = { label: getString("course.join"), handleClick: () => openLesson(lesson) };
    notices.show("lesson", getString("course.live", { title: lesson.title }), action);
  };
  void pollWhileShown(room.element, () => true, followTeacher);
}
