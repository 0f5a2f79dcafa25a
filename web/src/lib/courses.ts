/** The lessons of a course (docs/timetable.md). */

import { fetchAuthorized, type Tokens } from "./authorization";
import { type Gateways, listGatewayUrls } from "./gateways";
import { askAny, getApiUrl } from "./join";
import { startTimeout } from "./timeout";

/** Exceeds the gateway's wait for floor control. */
const COURSE_TIMEOUT_MS = 8000;

export interface CourseOptions extends Gateways, Tokens {
  course: string;
}

export interface Lesson {
  className: string;
  classId: number;
  title: string;
  /** The scheduled start, or else the time of the creation. */
  start: Date;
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
  /** Set if `earlier` lacks lessons. */
  isIncomplete: boolean;
}

type LessonReply = Pick<Lesson, "title" | "recording"> & { name: string; id: number; start: string };

function convertLesson({ name, id, title, start, recording }: LessonReply): Lesson {
  return { className: name, classId: id, title, start: new Date(start), recording };
}

export async function fetchCourse(options: CourseOptions): Promise<Course> {
  const path = `/v1/courses/${encodeURIComponent(options.course)}`;
  const readJson = async (gatewayUrl: string | URL, signal: AbortSignal) =>
    (await fetchAuthorized(getApiUrl(gatewayUrl, path), options, { signal })).json();
  const { reply } = await askAny(listGatewayUrls(options), readJson, startTimeout(COURSE_TIMEOUT_MS));
  return {
    current: reply.current && convertLesson(reply.current),
    upcoming: reply.upcoming.map(convertLesson),
    earlier: reply.earlier.map(convertLesson),
    isIncomplete: reply.is_incomplete ?? false,
  };
}
