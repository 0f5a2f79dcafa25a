/**
 * Returns a tablet to its lesson after a reload. Beside an encoder with another user ID, no gateway knows that the lesson is its
 * user's, so a course's link can lead to the next teacher's.
 */

import { fetchClassInfo } from "../../lib/classes";
import type { Lesson } from "../../lib/courses";
import type { Link } from "../link";
import type { Room } from "../room/room";
import { loadValue, storeValue } from "../storage";
import { pollWhileShown } from "./lesson-watch";

/** The gateways' limit on an absence that counts as a reconnection. */
const RECONNECTION_TIMEOUT_MS = 120_000;

/** Stores the lesson of `room` with its newest teacher, which can be the laptop and then an encoder. */
export function storeTabletLesson(room: Room): void {
  const { course, user, className, classId } = room.link;
  const storeLesson = (teacherName: string | undefined) =>
    storeValue(
      "tabletLesson",
      teacherName === undefined ? undefined : { course, user, className, classId, teacherName, liveAtMs: Date.now() },
    );
  // A lesson has no teacher while its encoder reconnects.
  if (room.info?.teacher || loadValue("tabletLesson")?.classId !== classId) storeLesson(room.info?.teacher?.name);
  void pollWhileShown(
    room.element,
    () => room.state.lifecycle.state === "live",
    async () => void storeLesson(room.state.lifecycle.teacherName),
  );
}

/**
 * Resolves with the name of the stored lesson while its teacher is live there or can be reconnecting, and else with that of `current`.
 * A user who is in `current` gets that.
 */
export async function selectTabletLesson(link: Link, current: Lesson): Promise<string> {
  const stored = loadValue("tabletLesson");
  if (stored?.course !== link.course || stored.user !== link.user) return current.className;
  if (stored.classId === current.classId) return current.className;
  const [storedInfo, currentInfo] = await Promise.all(
    [stored, current].map(({ className, classId }) => fetchClassInfo({ ...link, className, classId }).catch(() => {})),
  );
  const isLive = storedInfo?.state === "live" && storedInfo.teacher?.name === stored.teacherName;
  const canReconnect =
    (storedInfo?.state === "away" || storedInfo?.state === "unknown") &&
    Date.now() - stored.liveAtMs < RECONNECTION_TIMEOUT_MS &&
    currentInfo?.teacher?.name !== stored.teacherName;
  const isOwn = (isLive || canReconnect) && currentInfo?.teacher?.user !== link.user;
  return (isOwn ? stored : current).className;
}
