/** The browser client library. It creates no DOM node and reads no document, so any page or framework can embed it. */

export type * from "../shared/embedding";
export type * from "../shared/lifecycle";
export type * from "../shared/prompts";
export type * from "../shared/types";
export type { CameraSource } from "./camera";
export {
  type ClassInfo,
  type ClassOptions,
  type ClassOptions as AttendanceOptions,
  type EndedClass,
  endClass,
  fetchAttendance,
  fetchBoardPdf,
  fetchClassInfo,
  fetchEncoderProblems,
  fetchEndedClasses,
  fetchQuestions,
  fetchQuestionsCsv,
} from "./classes";
export * from "./courses";
export { getSupport, openCamera, openMicrophone, openScreen, type Support } from "./devices";
export { JoinError } from "./join";
export * from "./notes";
export * from "./quizzes";
export type { JoinOptions, Session } from "./session";
export type { SlideStore } from "./slides";
export { joinClass, loadModule } from "./startup";
export { type Watch, type WatchOptions, watchClass } from "./watch";
