/** The data types of quizzes and written questions. Options are numbered from 1. An answer's text is "B", "AC" or "9.81". */

import type { QuestionOrder, QuestionStatus, QuestionView, QuizKind, QuizPhase, Refusal } from "./generated";

export interface QuizResults {
  /** 0 unless the quiz has the kind "single". */
  correct: number;
  /** Empty in a poll. */
  correctText: string;
  /** The distance from `correctText` up to which a number is correct, or empty. */
  toleranceText: string;
  answerCount: number;
  correctCount: number;
  /** The number of students who chose each option. Elements beyond the quiz's options are 0. */
  counts: number[];
}

export interface Quiz {
  /** The index of the event that opened it. */
  id: number;
  phase: QuizPhase;
  quizKind: QuizKind;
  /** What a correct answer gains, and what a wrong one loses. */
  marks: number;
  penalty: number;
  text: string;
  options: string[];
  /** The time to answer, which a page counts from the event "quizOpen". It is 0 if only a request closes the quiz. */
  durationMs: number;
  /** For a page that has missed the opening, the `positionUs` of a status at which the duration probably ends, or 0. */
  closesAtUs: number;
  /** Present once `phase` is "revealed". */
  results?: QuizResults;
  /** Of the values of `choiceText` that this session has got, those that `results` accept. */
  correctOwnAnswers: string[];
}

/** A quiz as its teacher writes it. */
export interface QuizDefinition {
  /** Defaults to "single". */
  quizKind?: QuizKind;
  text: string;
  /** Empty for the kind "numeric". */
  options: string[];
  /** The number of an option, or the text of an answer. It is empty in a poll. */
  correct: number | string;
  tolerance?: string;
  /** Both are rounded to hundredths. `marks` of 0 stand for the default, which is 1. */
  marks?: number;
  penalty?: number;
  durationMs: number;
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
  /** Set for a group in another moderator's batch, which only that moderator and the teacher can decide. */
  isHeldByOther?: boolean;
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
  | ({ kind: "openQuiz" } & QuizDefinition)
  | { kind: "closeQuiz" | "cancelQuiz" | "readQuiz"; quiz: number }
  | { kind: "answerQuiz"; quiz: number; choice: number }
  /** `choice` is the text of an answer. A number can have a decimal comma, and the digits of any script. */
  | { kind: "answerQuiz"; quiz: number; choice: string; quizKind: QuizKind }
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
  "quizInProgress" | "alreadyAnswered" | "tooManyQuestions" | "limitReached" | "questionsPaused" | "questionTaken"
>;

export interface PromptAnswer {
  /** After "answerQuiz" and "readQuiz", the student's recorded option or 0, and the text of any recorded answer. */
  choice?: number;
  choiceText?: string;
  /** Set if that answer was committed after the reveal. It is stored, and counts once the teacher accepts it. */
  isLate?: boolean;
  /** After "readQuiz" of the teacher or a moderator, the results so far. */
  results?: QuizResults;
  /** After the same request, the number of late answers to all quizzes of the class that have not been accepted. */
  lateAnswerCount?: number;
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
