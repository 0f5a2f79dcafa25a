/** The data types of quizzes and written questions. Options are numbered from 1. */

import type { QuestionOrder, QuestionStatus, QuestionView, QuizPhase, Refusal } from "./generated";

export interface QuizResults {
  correct: number;
  /** The number of students who chose each option. Elements beyond the quiz's options are 0. */
  counts: number[];
}

export interface Quiz {
  /** The index of the event that opened it. */
  id: number;
  phase: QuizPhase;
  text: string;
  options: string[];
  /** 0 if only a request closes the quiz. */
  durationMs: number;
  /** The `positionUs` of a status from which an answer is late, or 0 while that is not known. */
  closesAtUs: number;
  /** Present once `phase` is "revealed". */
  results?: QuizResults;
}

export interface Question {
  id: number;
  user: string;
  name: string;
  text: string;
}

export interface QuestionPage {
  /** While both `waitingCount` and `lastId` are unchanged, so is the list. */
  waitingCount: number;
  lastId: number;
  questions: Question[];
}

/** A group of equal waiting questions by its oldest, or one of a student's own questions. */
export interface QuestionEntry extends Question {
  /** The board's page when the question arrived, from 1, or 0 if it is unknown. */
  pageNumber: number;
  /** The number of questions in the group, or 0 in a student's own list. */
  count: number;
  status: QuestionStatus;
  reply: string;
}

/** A student gets only `entries` and `remainingCount`. */
export interface QuestionList {
  waitingCount: number;
  shortlistCount: number;
  lastId: number;
  /** The number of requested entries that follow `entries`. */
  remainingCount: number;
  entries: QuestionEntry[];
}

export interface QuestionQuery {
  /** "batch" has the groups that the reader holds through "claimQuestions". */
  view: QuestionView;
  order: QuestionOrder;
  /** A part of the question, or empty. */
  text: string;
}

export interface QuestionSettings {
  /** The pinned text, or empty. */
  announcement: string;
  isPaused: boolean;
}

export type PromptRequest =
  | { kind: "openQuiz"; text: string; options: string[]; correct: number; durationMs: number }
  | { kind: "closeQuiz" | "cancelQuiz" | "readQuiz"; quiz: number }
  | { kind: "answerQuiz"; quiz: number; choice: number }
  | { kind: "askQuestion"; text: string }
  /** "listQuestions" reads those after `question`, and "dismissQuestions" discards those up to it. */
  | { kind: "listQuestions" | "publishQuestion" | "dismissQuestion" | "dismissQuestions"; question: number }
  | { kind: "hideQuestion" | "claimQuestions" | "pauseQuestions" | "resumeQuestions" }
  | ({ kind: "listQuestionGroups"; offset: number } & QuestionQuery)
  /** "listOwnQuestions" reads those after `question`. The others decide the group of `question`. */
  | { kind: "listOwnQuestions" | "publishGroup" | "dismissGroup" | "shortlistGroup"; question: number }
  | { kind: "replyToQuestion" | "replyToGroup"; question: number; text: string }
  /** An empty `text` removes the announcement. */
  | { kind: "announce"; text: string };

export type PromptRefusal = Extract<
  Refusal,
  | "quizInProgress"
  | "quizClosed"
  | "answerUnverified"
  | "alreadyAnswered"
  | "tooManyQuestions"
  | "limitReached"
  | "questionsPaused"
  | "questionTaken"
>;

export interface PromptAnswer {
  /** After "answerQuiz" and "readQuiz", the student's recorded answer, or 0. */
  choice?: number;
  /** After "readQuiz" of the teacher or a moderator, the results so far. */
  results?: QuizResults;
  /** After "listQuestions". */
  questionPage?: QuestionPage;
  /** After "listQuestionGroups" and "listOwnQuestions". */
  questionList?: QuestionList;
}

export type PromptEvent =
  /** The class's newest quiz, at each change and after a snapshot. An event of the kind "quizCancel" withdraws it. */
  | ({ type: "quiz" } & Quiz)
  /** Publishes `question`, or hides the published one. A "snapshot" hides it too. */
  | { type: "question"; question?: Question }
  /** At each change, and after a snapshot unless both fields are empty. A "snapshot" resets them. */
  | ({ type: "questionSettings" } & QuestionSettings);
