/** What the lobby shows of the last class that was opened here. With it, the next lobby of that name need not wait for the gateway. */

import type { ClassInfo } from "../../lib";
import type { Link } from "../link";
import { loadValue, storeValue } from "../storage";

export type ClassPreview = Pick<ClassInfo, "title" | "isRecorded">;

/** Only a student's lobby has a preview, because a teacher's buttons depend on the class's state. */
export function loadPreview({ role, className }: Link): ClassPreview | undefined {
  const stored = loadValue("preview");
  return role === "student" && stored?.className === className ? stored : undefined;
}

/** Removes the preview unless the class can be joined. */
export function storePreview({ className }: Link, info: ClassInfo | undefined): void {
  const isOpen = info !== undefined && info.state !== "ended";
  storeValue("preview", isOpen ? { className, title: info.title, isRecorded: info.isRecorded } : undefined);
}
