/** The lessons of a course (docs/timetable.md). */

import { fetchAuthorized, type Tokens } from "./authorization";
import { type Gateways, listGatewayUrls } from "./gateways";
import { askAny, getApiUrl } from "./join";
import { startTimeout } from "./timeout";

/** Exceeds the gateway's wait for floor control. */
const COURSE_TIMEOUT_MS = 8000;
/** The wait for another gateway after a provisional reply. */
const PROVISIONAL_TIMEOUT_MS = 2000;

export interface CourseOptions extends Gateways, Tokens {
  course: string;
}

export interface Lesson {
  className: string;
  classId: number;
  title: string;
  /** The scheduled start, or else the time of the creation. */
  start: Date;
  /** Set for the current lesson while its teacher holds it. */
  isLive: boolean;
  /** Set for an ended class that was recorded. */
  recording: "published" | "unpublished" | "deleted" | undefined;
}

export interface Course {
  /** The lesson that a token of the course joins now. */
  current: Lesson | undefined;
  /** The earliest is first. */
  upcoming: Lesson[];
  /** The latest is first. */
  earlier: Lesson[];
  /** The lessons that have ended without a start, the earliest first, until a week after their time. */
  canceled: Lesson[];
  /** Set if `earlier` lacks lessons. */
  isIncomplete: boolean;
  /** Set if a teacher's own lesson can be another than `current`, because floor control does not answer. */
  isUncertain: boolean;
}

type LessonReply = Pick<Lesson, "title" | "recording"> & { name: string; id: number; start: string; is_live?: boolean };

interface CourseReply {
  current?: LessonReply;
  other_live?: LessonReply;
  upcoming: LessonReply[];
  earlier: LessonReply[];
  canceled?: LessonReply[];
  is_incomplete?: boolean;
  is_uncertain?: boolean;
  provisional?: boolean;
}

function convertLesson({ name, id, title, start, recording, is_live }: LessonReply): Lesson {
  return { className: name, classId: id, title, start: new Date(start), isLive: is_live ?? false, recording };
}

/** Resolves with a provisional reply only if no gateway has another. */
async function requestCourse(options: CourseOptions, query: string): Promise<CourseReply> {
  const path = `/v1/courses/${encodeURIComponent(options.course)}${query}`;
  const controller = startTimeout(COURSE_TIMEOUT_MS);
  let provisional: CourseReply | undefined;
  const readJson = async (gatewayUrl: string | URL, signal: AbortSignal) => {
    const reply: CourseReply = await (await fetchAuthorized(getApiUrl(gatewayUrl, path), options, { signal })).json();
    if (!reply.provisional) return reply;
    provisional ??= reply;
    setTimeout(() => controller.abort(), PROVISIONAL_TIMEOUT_MS);
    throw new Error("the gateway does not reach floor control");
  };
  try {
    return (await askAny(listGatewayUrls(options), readJson, controller)).reply;
  } catch (error) {
    if (provisional === undefined) throw error;
    return provisional;
  }
}

/** Resolves with `Course.current` or, while its teacher reconnects, with another live lesson. It transfers no lists. */
export async function fetchOfferedLesson(
  options: CourseOptions,
): Promise<(Lesson & { isCurrent: boolean }) | undefined> {
  const { current, other_live } = await requestCourse(options, "?view=current");
  const offered = other_live ?? current;
  return offered && { ...convertLesson(offered), isCurrent: offered === current };
}

export async function fetchCourse(options: CourseOptions): Promise<Course> {
  const reply = await requestCourse(options, "");
  return {
    current: reply.current && convertLesson(reply.current),
    upcoming: reply.upcoming.map(convertLesson),
    earlier: reply.earlier.map(convertLesson),
    canceled: (reply.canceled ?? []).map(convertLesson),
    isIncomplete: reply.is_incomplete ?? false,
    isUncertain: reply.is_uncertain ?? false,
  };
}
