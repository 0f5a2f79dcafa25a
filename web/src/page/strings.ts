/** Selects the language, and formats its strings and numbers. */

import type { Answer } from "../lib";
import { en } from "./locales/en";

export type StringKey = keyof typeof en;

/** By primary language subtag. The type checker rejects a translation that lacks a string. */
const CATALOGS: Record<string, Record<StringKey, string>> = { en };

export const language =
  navigator.languages.map((tag) => tag.split("-")[0] as string).find((subtag) => subtag in CATALOGS) ?? "en";
const catalog = CATALOGS[language] ?? en;
const numberFormat = new Intl.NumberFormat(language, { maximumFractionDigits: 0 });
const shareFormat = new Intl.NumberFormat(language, { style: "percent", maximumFractionDigits: 1 });

export function formatNumber(value: number): string {
  return numberFormat.format(value);
}

/** Rounds down, so that 100% means everyone. */
export function formatShare(share: number): string {
  return shareFormat.format(Math.floor(share * 1000) / 1000);
}

/** Returns the string `key` with its placeholders filled. Text is isolated, because a name may run right to left. */
export function getString(key: StringKey, values: Record<string, string | number> = {}): string {
  return catalog[key].replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = values[name] ?? "";
    return typeof value === "number" ? formatNumber(value) : `\u2068${value}\u2069`;
  });
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Waits for `answerPromise`, and returns the description of its refusal or failure, or undefined if it was accepted. */
export async function describeRefusal(answerPromise: Promise<Answer>): Promise<string | undefined> {
  try {
    const { outcome, refusal } = await answerPromise;
    if (outcome === "accepted") return undefined;
    return getString("action.refused", { reason: getString(`refusal.${refusal || "unknown"}`) });
  } catch (error) {
    return getString("action.refused", { reason: getErrorMessage(error) });
  }
}
