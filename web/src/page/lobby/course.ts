/** The list of a course's lessons. It is a bundle of its own, because only a link with a course needs it. */

import type { Course, Lesson } from "../../lib/courses";
import { getLinkFragment, type Link } from "../link";
import { createButton, createElement } from "../ui/dom";
import { formatTime, getString, type StringKey } from "../ui/strings";
import { offerLiveLesson } from "./lesson-watch";
import type { showMessage } from "./lobby";

function createAction(label: StringKey, parameters: Record<string, string | number>): HTMLElement {
  return createElement("a", { href: getLinkFragment(parameters) }, getString(label));
}

function createSection(
  name: "current" | "upcoming" | "overdue" | "canceled" | "earlier",
  lessons: Lesson[],
  createActions: (lesson: Lesson) => HTMLElement[],
): HTMLElement[] {
  const rows = lessons.map((lesson) =>
    createElement(
      "li",
      {},
      createElement("h3", { dir: "auto" }, lesson.title),
      createElement("p", {}, formatTime(lesson.start)),
      ...createActions(lesson),
    ),
  );
  if (rows.length === 0) return [];
  const heading = createElement("h2", {}, getString(`course.${name}`));
  return [heading, createElement("ul", { id: `${name}-lessons`, class: "class-list" }, ...rows)];
}

function createSections(
  { current, upcoming, canceled, earlier, isUncertain }: Course,
  isStudent: boolean,
): HTMLElement[] {
  const createEntry = ({ className }: Lesson) => [createAction("course.open", { class: className })];
  const createReview = ({ className, classId, recording }: Lesson) => {
    const isPlayable = recording === "published" || (recording === "unpublished" && !isStudent);
    const replay = isPlayable ? [createAction("recording.watch", { class: className, recording: classId })] : [];
    return [...replay, createAction("course.files", { class: className, id: classId })];
  };
  const overdue = upcoming.filter(({ start }) => start.getTime() < Date.now());
  const future = upcoming.filter((lesson) => !overdue.includes(lesson));
  const nextLesson = current === undefined && !isUncertain ? future.slice(0, 1) : [];
  const laterLessons = createSection("upcoming", future.slice(nextLesson.length), createEntry);
  return [
    ...createSection("current", current ? [current] : nextLesson, createEntry),
    ...createSection("canceled", canceled, () => []),
    ...createSection("overdue", overdue, createEntry),
    ...createSection("earlier", earlier, createReview),
    ...laterLessons,
  ];
}

/** Returns `course` with its current lesson among the other running ones, so that the list does not recommend a guess. */
function demoteCurrentLesson(course: Course): Course {
  const running = course.current ? [course.current, ...course.upcoming] : course.upcoming;
  return { ...course, current: undefined, upcoming: running.sort((a, b) => a.start.getTime() - b.start.getTime()) };
}

export function showCourse(link: Link, course: Course, show: typeof showMessage): void {
  document.title = link.course;
  const retryButton = createButton("secondary", getString("earlier.retry"), () => location.reload());
  const sections = createSections(course.isUncertain ? demoteCurrentLesson(course) : course, link.role === "student");
  const card =
    course.isUncertain || course.isIncomplete
      ? show(
          link.course,
          getString(course.isUncertain ? "course.uncertain" : "course.incomplete"),
          retryButton,
          ...sections,
        )
      : show(link.course, sections.length === 0 ? getString("course.empty") : "", ...sections);
  offerLiveLesson(link, card, () => true, course.current);
}
