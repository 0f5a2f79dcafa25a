/** The button with which a teacher or moderator saves the attendance and scores, during the class or after it. */

import { type AttendanceOptions, fetchAttendance } from "../lib";
import { createButton, createElement } from "./dom";
import { getErrorMessage, getString } from "./strings";

/** The browser reads the file after the click has returned. */
const FILE_LIFETIME_MS = 60_000;

/** `showError` gets an empty message at the start of each attempt. */
export function createAttendanceButton(
  className: string,
  options: AttendanceOptions,
  showError: (message: string) => void,
): HTMLButtonElement {
  const button = createButton(className, getString("attendance.download"), saveFile, "download");
  button.title = getString("attendance.hint");

  async function saveFile(): Promise<void> {
    if (button.getAttribute("aria-busy") === "true") return;
    button.setAttribute("aria-busy", "true");
    showError("");
    try {
      const href = URL.createObjectURL(await fetchAttendance(options));
      const date = new Date().toISOString().slice(0, 10);
      createElement("a", { href, download: `${options.className} ${date}.csv` }).click();
      setTimeout(() => URL.revokeObjectURL(href), FILE_LIFETIME_MS);
    } catch (error) {
      showError(getString("attendance.failed", { detail: getErrorMessage(error) }));
    }
    button.removeAttribute("aria-busy");
  }

  return button;
}
