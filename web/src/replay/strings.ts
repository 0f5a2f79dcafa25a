/** Formats the replay's strings in the page's language. */

import { describeError } from "../page/ui/errors";
import { fillTemplate, findTranslation } from "../page/ui/strings";
import { en } from "./locales/en";
import { isRefusal } from "./source";

type Key = keyof typeof en;

export function getReplayString(key: Key, values: Record<string, string | number> = {}): string {
  return fillTemplate(findTranslation(`replay.${key}`) ?? en[key], values);
}

/** A failure whose message is for the person. */
export class ReplayError extends Error {}

export function describeReplayError(error: unknown): string {
  if (error instanceof ReplayError) return error.message;
  if (error instanceof Error && error.name === "QuotaExceededError") return getReplayString("download.full");
  return isRefusal(error) ? getReplayString(`error.${error.code}` as Key) : describeError(error);
}

/** Returns a position such as "4:05" or "1:04:05". */
export function formatPosition(seconds: number): string {
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  const formatPart = (value: number) => String(Math.floor(value)).padStart(2, "0");
  return `${hours > 0 ? `${hours}:${formatPart(minutes)}` : minutes}:${formatPart(seconds % 60)}`;
}
