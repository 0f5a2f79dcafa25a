/** The requests about a class's prepared quizzes and its ranking (docs/quizzes.md). */

import type { QuizDefinition } from "../shared/prompts";
import { type ClassOptions, downloadJson } from "./classes";

/** Add `kind: "openQuiz"` to make it a request. */
export interface PreparedQuiz extends Required<QuizDefinition> {
  correct: string;
  /** The index of the board's page to which the quiz belongs. */
  page?: number | undefined;
}

export interface PreparedQuizzes {
  revision: number;
  quizzes: PreparedQuiz[];
  /** The line and the kind of each question that `importQuizzes` has left out. */
  skipped: string[];
}

export interface RankedStudent {
  rank: number;
  name: string;
  marks: number;
}

export interface Ranking {
  /** The number of revealed quizzes, without polls. */
  quizCount: number;
  maxMarks: number;
  studentCount: number;
  top: RankedStudent[];
  /** Set for a student who has joined the class. */
  own: RankedStudent | undefined;
}

async function requestQuizzes(options: ClassOptions, query: string, request?: RequestInit): Promise<PreparedQuizzes> {
  const { revision, skipped = [], ...reply } = await downloadJson(options, `/quizzes${query}`, request);
  const defaults = { options: [], correct: "", tolerance: "", marks: 0, penalty: 0 };
  const quizzes: PreparedQuiz[] = [];
  for (const { kind, duration_seconds, ...quiz } of reply.quizzes)
    quizzes.push({ ...defaults, ...quiz, quizKind: kind, durationMs: duration_seconds * 1000 });
  return { revision, quizzes, skipped };
}

/** Returns the prepared quizzes with their answers. Only the teacher or a moderator may call it. */
export function fetchQuizzes(options: ClassOptions): Promise<PreparedQuizzes> {
  return requestQuizzes(options, "");
}

/** Replaces the prepared quizzes. Rejects with the code "refused" unless the stored list still has `revision`. */
export function storeQuizzes(
  options: ClassOptions,
  quizzes: PreparedQuiz[],
  revision: number,
): Promise<PreparedQuizzes> {
  const converted = quizzes.map(({ quizKind, durationMs, ...quiz }) => ({
    ...quiz,
    kind: quizKind,
    duration_seconds: durationMs / 1000,
  }));
  return requestQuizzes(options, `?revision=${revision}`, { method: "PUT", body: JSON.stringify(converted) });
}

/** Appends the quizzes of a JSON or GIFT `file` that the list lacks. The code "invalid_request" comes with the faulty line. */
export function importQuizzes(options: ClassOptions, file: Blob): Promise<PreparedQuizzes> {
  return requestQuizzes(options, "?unsupported=skip", { method: "POST", body: file });
}

/** Returns the ten best students and the token's own rank, also during the class. */
export async function fetchRanking(options: ClassOptions): Promise<Ranking> {
  const { quiz_count, max_marks, student_count, top, own } = await downloadJson(options, "/ranking");
  return { quizCount: quiz_count, maxMarks: max_marks, studentCount: student_count, top, own };
}

export type QuizContent = Pick<PreparedQuiz, "text" | "options" | "correct">;

/** Returns the quizzes whose results the class has. A student gets none. */
export async function fetchFinishedQuizzes(options: ClassOptions): Promise<QuizContent[]> {
  const reply: { quizzes?: (QuizContent & { correct_text?: string })[] } = await downloadJson(options, "/ranking");
  return (reply.quizzes ?? []).map(({ text, options, correct_text = "" }) => ({
    text,
    options,
    correct: correct_text,
  }));
}

/** The answers to one quiz that were committed after its reveal, and have not been accepted. */
export interface LateQuiz {
  id: number;
  /** The position among the class's quizzes, from 1. */
  number: number;
  text: string;
  answerCount: number;
  correctCount: number;
  /** The first 100 answers, in order of user ID. */
  answers: { user: string; name: string; text: string; isCorrect: boolean }[];
}

/** Returns the quizzes that have late answers. Only the teacher or a moderator may call it. */
export async function fetchLateAnswers(options: ClassOptions): Promise<LateQuiz[]> {
  const reply = await downloadJson(options, "/late-answers");
  const quizzes: LateQuiz[] = [];
  for (const { answer_count, correct_count, answers, ...quiz } of reply.quizzes) {
    const converted: LateQuiz["answers"] = [];
    for (const { is_correct, ...answer } of answers) converted.push({ ...answer, isCorrect: is_correct });
    quizzes.push({ ...quiz, answerCount: answer_count, correctCount: correct_count, answers: converted });
  }
  return quizzes;
}

/** Makes the late answer of `user` count, or all late answers to the quiz. Rejects with the code "refused" once the class is archived. */
export async function acceptLateAnswers(options: ClassOptions, quizId: number, user?: string): Promise<void> {
  const body = JSON.stringify({ quiz_id: quizId, user, is_for_all: user === undefined });
  await downloadJson(options, "/late-answers", { method: "POST", body });
}
