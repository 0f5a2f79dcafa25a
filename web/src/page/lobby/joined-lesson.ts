/**
 * Returns a student or moderator to their lesson after a reload. A lesson can overrun while the course's next one has started. The
 * tab's history entry holds the lesson, so the link itself goes on leading to the current one.
 */

import { fetchClassInfo } from "../../lib/classes";
import type { Lesson } from "../../lib/courses";
import type { Link } from "../link";

type JoinedLesson = Pick<Link, "className" | "classId">;

export function storeJoinedLesson({ className, classId }: Link): void {
  history.replaceState({ className, classId } satisfies JoinedLesson, "");
}

/** Resolves with the name of the lesson that this tab was in while that is live, and else with that of `current`. */
export async function selectJoinedLesson(link: Link, current: Lesson): Promise<string> {
  const joined: JoinedLesson | null = history.state;
  if (joined === null || joined.classId === current.classId) return current.className;
  const info = await fetchClassInfo({ ...link, ...joined }).catch(() => undefined);
  return (info?.state === "live" ? joined : current).className;
}
