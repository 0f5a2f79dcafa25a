/** A viewer's choice of video quality, and the count of the data that the class has used. */

import { loadValue, storeValue } from "../storage";
import { showDialog } from "../ui/dialog";
import { createButton, createElement, setText } from "../ui/dom";
import { getString } from "../ui/strings";

/** MB an hour on an upright phone with a clean link and no speakers, rounded from `make bench-phone`. */
const HOURLY_MEGABYTES = { standard: 145, low: 80, saver: 15 };
/** The same for a window that is large enough for the highest layer. */
const MAX_HOURLY_MEGABYTES = 600;
const USAGE_INTERVAL_MS = 1000;

export type Quality = keyof typeof HOURLY_MEGABYTES;

let isDataSaverOn =
  loadValue("dataSaver") ?? (navigator as { connection?: { saveData?: boolean } }).connection?.saveData ?? false;
/** Kept while the data saver is on, so that turning it off returns to the earlier choice. */
let isVideoLow = loadValue("lowVideo") ?? false;

export function getQuality(): Quality {
  return isDataSaverOn ? "saver" : isVideoLow ? "low" : "standard";
}

export function setSavingData(isSaving: boolean): void {
  isDataSaverOn = isSaving;
  storeValue("dataSaver", isSaving);
}

function setQuality(quality: Quality): void {
  setSavingData(quality === "saver");
  if (quality === "saver") return;
  isVideoLow = quality === "low";
  storeValue("lowVideo", isVideoLow);
}

export function createQualityOptions(handleChange = () => {}): HTMLElement {
  const options = (Object.keys(HOURLY_MEGABYTES) as Quality[]).map((quality) => {
    const radio = createElement("input", { type: "radio", name: "quality" });
    radio.checked = quality === getQuality();
    radio.onchange = () => {
      setQuality(quality);
      handleChange();
    };
    const sizes = { size: HOURLY_MEGABYTES[quality], maxSize: MAX_HOURLY_MEGABYTES };
    const hint = createElement("small", {}, getString(`data.${quality}Hint`, sizes));
    return createElement(
      "label",
      { class: "option" },
      radio,
      createElement("span", {}, getString(`data.${quality}`), hint),
    );
  });
  return createElement(
    "div",
    { class: "quality-options", role: "radiogroup", "aria-label": getString("data.title") },
    ...options,
  );
}

/** `getUsedSize` returns the bytes that the session has sent and received, or undefined if it does not count them. */
export function showDataDialog(getUsedSize: () => number | undefined, handleChange: () => void): void {
  const usage = createElement("p", { id: "data-usage" });
  const showUsage = () => {
    const size = getUsedSize();
    setText(usage, size === undefined ? "" : getString("data.used", { size: Math.ceil(size / 1e6) }));
  };
  showUsage();
  const timerId = setInterval(showUsage, USAGE_INTERVAL_MS);
  const closeButton = createButton("primary", getString("data.done"), () => dialog.close());
  const buttons = createElement("div", { class: "buttons" }, closeButton);
  const dialog = showDialog(getString("data.title"), usage, createQualityOptions(handleChange), buttons);
  dialog.addEventListener("close", () => clearInterval(timerId));
}
