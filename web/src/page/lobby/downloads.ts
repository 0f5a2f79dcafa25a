/** The buttons with which a teacher or moderator saves the attendance and the board. */

import { type ClassOptions, fetchAttendance, fetchBoardPdf, fetchQuestionsCsv } from "../../lib";
import { fetchNotesPdf } from "../../lib/notes";
import { hasErrorCode, type Link } from "../link";
import { showOwnQuestions } from "../questions/own-questions";
import { showLateAnswers } from "../quiz/late-answers";
import { showOwnResults } from "../quiz/own-results";
import { runBusy } from "../ui/activation";
import { createButton, createElement, type IconName, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { getString } from "../ui/strings";
import { createReplayButton } from "./recording";

/** The browser reads the file after the click has returned. */
const FILE_LIFETIME_MS = 60_000;

const FILES = {
  attendance: { fetchFile: fetchAttendance, suffix: ".csv" },
  questions: { fetchFile: fetchQuestionsCsv, suffix: " questions.csv" },
  board: { fetchFile: (options: ClassOptions) => fetchBoardPdf(options, "shown"), suffix: ".pdf" },
  allPages: { fetchFile: fetchBoardPdf, suffix: " all pages.pdf" },
  notes: { fetchFile: fetchNotesPdf, suffix: ".pdf" },
};

function describeFailure(error: unknown, { role }: Link): string {
  if (hasErrorCode(error, "refused"))
    return getString(role === "student" ? "download.noNotes" : "download.shownUnknown");
  // A student's link that has led to the class is forbidden only by a ban.
  if (role === "student" && ["forbidden", "banned"].some((code) => hasErrorCode(error, code)))
    return getString("ended.banned");
  return hasErrorCode(error, "not_found") ? getString("download.missing") : describeError(error);
}

/** Returns YYYY-MM-DD in the device's time zone. */
function formatLocalDate(time: Date): string {
  return new Date(time.getTime() - time.getTimezoneOffset() * 60_000).toISOString().slice(0, 10);
}

/** The dialogs that can be opened after the class. The last is for the staff. */
const DIALOGS = {
  "results.open": showOwnResults,
  "question.own": showOwnQuestions,
  "late.title": (link: Link) => showLateAnswers(link, link.role === "teacher"),
};

function createDialogButton(
  key: keyof typeof DIALOGS,
  icon: IconName,
  link: Link,
  showError: (message: string) => void,
): HTMLElement {
  const openDialog = () => {
    showError("");
    return runBusy(button, () => DIALOGS[key](link)).catch((error) => showError(describeFailure(error, link)));
  };
  const button: HTMLElement = createButton("secondary", getString(key), openDialog, icon);
  return button;
}

/** `showError` gets an empty message at the start of each attempt. */
export function createDownloadButton(
  kind: keyof typeof FILES,
  style: string,
  options: Link,
  showError: (message: string) => void,
): HTMLButtonElement {
  const button = createButton(style, getString(`download.${kind}`), () => runBusy(button, saveFile), "download");
  button.title = getString(`download.${kind}Hint`);

  async function saveFile(): Promise<void> {
    showError("");
    try {
      const href = URL.createObjectURL(await FILES[kind].fetchFile(options));
      const date = formatLocalDate(options.endedAt ?? new Date());
      createElement("a", { href, download: `${options.className} ${date}${FILES[kind].suffix}` }).click();
      setTimeout(() => URL.revokeObjectURL(href), FILE_LIFETIME_MS);
    } catch (error) {
      showError(describeFailure(error, options));
    }
  }

  return button;
}

/** Returns the buttons for the files of the link's class, and the element that shows their errors. */
export function createDownloads(link: Link, hasEnded: boolean): HTMLElement[] {
  const errorText = createElement("p", { class: "error", role: "alert" });
  const kinds = hasEnded ? (["attendance", "questions", "board", "allPages"] as const) : (["attendance"] as const);
  const showError = (text: string) => setText(errorText, text);
  const replayButtons = hasEnded && link.isRecorded ? [createReplayButton(link)] : [];
  if (link.role === "student")
    return hasEnded
      ? [
          ...replayButtons,
          createDownloadButton("notes", "secondary", link, showError),
          createDialogButton("results.open", "check", link, showError),
          createDialogButton("question.own", "question", link, showError),
          errorText,
        ]
      : [];
  return [
    ...replayButtons,
    ...kinds.map((kind) => createDownloadButton(kind, "secondary", link, showError)),
    ...(hasEnded ? [createDialogButton("late.title", "check", link, showError)] : []),
    errorText,
  ];
}
