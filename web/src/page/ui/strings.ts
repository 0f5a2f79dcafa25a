/** Selects the language, and formats its strings and numbers. */

import type {} from "../boot";
import { en } from "../locales/en";

export type StringKey = keyof typeof en;

declare global {
  /** Shared with the bundles that load later, which have their own copy of this module. */
  var appliedCatalog: { language: string; strings: Record<StringKey, string> } | undefined;
}

export let language = globalThis.appliedCatalog?.language ?? "en";
let catalog = globalThis.appliedCatalog?.strings ?? en;
/** Created only once a number needs it, because loading locale data delays a phone's lobby by 100 ms. */
let numberFormat: Intl.NumberFormat | undefined;

/** Applies the translation that boot.ts has requested. English stands in for its missing strings, or if it fails to load. */
export async function loadTranslation(): Promise<void> {
  const translation = await globalThis.translationRequest;
  if (translation === undefined) return;
  language = translation.language;
  catalog = { ...en, ...Object.fromEntries(Object.entries(translation.strings).filter(([, text]) => text)) };
  globalThis.appliedCatalog = { language, strings: catalog };
  document.documentElement.lang = language;
  document.documentElement.dir = catalog.direction;
}

export function formatNumber(value: number): string {
  if (language === "en" && Number.isInteger(value) && Math.abs(value) < 1000) return String(value);
  numberFormat ??= new Intl.NumberFormat(language, { maximumFractionDigits: 0 });
  return numberFormat.format(value);
}

/** Never rounds up to 100%, so that 100% means everyone. */
export function formatShare(share: number): string {
  return new Intl.NumberFormat(language, { style: "percent", maximumFractionDigits: 1 }).format(
    share < 1 ? Math.min(share, 0.999) : share,
  );
}

export function formatDuration(seconds: number): string {
  const [unit, value] = seconds < 60 ? ["second", seconds] : ["minute", seconds / 60];
  return new Intl.NumberFormat(language, { style: "unit", unit, unitDisplay: "long", maximumFractionDigits: 0 }).format(
    value,
  );
}

/** Writes `time` in the device's time zone, with its date unless that is today's. */
export function formatTime(time = new Date()): string {
  const isToday = time.toDateString() === new Date().toDateString();
  return time.toLocaleString(language, { timeStyle: "short", ...(isToday ? {} : { dateStyle: "medium" }) });
}

export function getString(key: StringKey, values: Record<string, string | number> = {}): string {
  return fillTemplate(catalog[key], values);
}

/** Fills the placeholders of `template`. Text is isolated, because a name may run right to left. */
export function fillTemplate(template: string, values: Record<string, string | number>): string {
  return template.replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = values[name] ?? "";
    return typeof value === "number" ? formatNumber(value) : `\u2068${value}\u2069`;
  });
}

/** Returns the operator's text for a key of another bundle. */
export function findTranslation(key: string): string | undefined {
  return catalog[key as StringKey];
}

export function isStringKey(key: string): key is StringKey {
  return key in catalog;
}
