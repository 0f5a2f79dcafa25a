/** What a student can read of a class through a gateway (docs/api.md): the pages that were shown, and the own quiz results. */

import type { QuizKind } from "../shared/generated";
import type { Slide, Stroke } from "../shared/types";
import { type ClassOptions, downloadFile, downloadJson } from "./classes";

export interface NotesEntry {
  /** The page's index. */
  page: number;
  /** The number by which people know the page. */
  number: number;
}

export interface NotesPage {
  slide?: Slide & { image: Blob };
  hasGrid: boolean;
  strokes: Stroke[];
}

export interface OwnResults {
  /** The number of correct answers. */
  score: number;
  marks: number;
  maxMarks: number;
  quizzes: {
    quizKind: QuizKind;
    text: string;
    options: string[];
    /** The numbers of single options, from 1. Otherwise `correct` is -1, and `answer` is 0. */
    correct: number;
    answer: number;
    /** These have the form "B", "AC" or "9.81", or are empty. */
    correctText: string;
    toleranceText: string;
    answerText: string;
    isCorrect: boolean;
    /** Set for a late answer that the teacher has not accepted. It is not scored, and `answerText` is empty. */
    isLate: boolean;
  }[];
}

/** Lists the pages that the class has been shown and that are not blank. The list can be 2 s old. */
export async function fetchNotes(options: ClassOptions): Promise<NotesEntry[]> {
  return (await downloadJson(options, "/notes")).pages;
}

/** Returns a page of `fetchNotes`. `images` holds slides by their ID: a missing one is downloaded, and added to it. */
export async function fetchNotesPage(
  options: ClassOptions,
  page: number,
  images = new Map<number, Blob>(),
): Promise<NotesPage> {
  const { slide, strokes, has_grid: hasGrid = false } = await downloadJson(options, `/notes/${page}`);
  if (slide === undefined) return { hasGrid, strokes };
  const image = images.get(slide.id) ?? (await downloadFile(options, `/notes/${page}/slides/${slide.id}`));
  images.set(slide.id, image);
  return { slide: { ...slide, image }, hasGrid, strokes };
}

/** Returns the pages of `fetchNotes` as a PDF file. Rejects with the code "refused" until the class has ended. */
export function fetchNotesPdf(options: ClassOptions): Promise<Blob> {
  return downloadFile(options, "/notes.pdf");
}

/** Returns the quizzes with the answers of the token's student. Rejects with the code "refused" until the class has ended. */
export async function fetchOwnResults(options: ClassOptions): Promise<OwnResults> {
  const reply = await downloadJson(options, "/results/me");
  const quizzes: OwnResults["quizzes"] = [];
  for (const { kind, correct_text, tolerance = "", answer_text, is_correct, is_late, ...quiz } of reply.quizzes)
    quizzes.push({
      ...quiz,
      quizKind: kind,
      correctText: correct_text,
      toleranceText: tolerance,
      answerText: answer_text,
      isCorrect: is_correct,
      isLate: is_late,
    });
  return { score: reply.score, marks: reply.marks, maxMarks: reply.max_marks, quizzes };
}
