/** The code by which the academy finds the student whose screen a restream shows (docs/restreaming.md). */

import { createElement, setText } from "../ui/dom";

/** The code jumps, because a continuous movement would keep a phone drawing, and blur in a recording. */
const MOVE_INTERVAL_MS = 2000;

/** Every page of a board, live or recorded, and every picture of the teacher. */
const PICTURE_SELECTOR = ".board, #teacher";

/** Puts `label` at a random position in the part of `picture` that its parent shows, so that no fixed mask or crop removes it. */
function moveLabel(label: HTMLElement, picture: Element): void {
  const [box, view] = [picture, picture.parentElement as Element].map((element) => element.getBoundingClientRect());
  if (box === undefined || view === undefined || box.width === 0) return;
  const selectOffset = (start: "left" | "top", end: "right" | "bottom", labelSize: number) => {
    // A parent without a box of its own hides nothing.
    const visible = view.width === 0 ? box : view;
    const [min, max] = [Math.max(box[start], visible[start]), Math.min(box[end], visible[end]) - labelSize];
    const offset = min + Math.random() * Math.max(max - min, 0) - box[start];
    return `${(100 * offset) / (box[end] - box[start])}%`;
  };
  label.style.left = selectOffset("left", "right", label.offsetWidth);
  label.style.top = selectOffset("top", "bottom", label.offsetHeight);
}

/** Shows the result of `getCode`, if any, over every picture in `screen`, for as long as that is in the document. */
export function showViewerCode(screen: Element, getCode: () => string | undefined): void {
  const updateLabels = () => {
    if (!screen.isConnected) return clearInterval(timerId);
    const code = getCode();
    for (const picture of screen.querySelectorAll(PICTURE_SELECTOR)) {
      let label = picture.querySelector<HTMLElement>(":scope > .viewer-code");
      if (code === undefined) {
        label?.remove();
        continue;
      }
      label ??= picture.appendChild(createElement("span", { class: "viewer-code", dir: "ltr", "aria-hidden": "true" }));
      setText(label, code);
      moveLabel(label, picture);
      // The browser's own window for a video would have no code.
      for (const video of picture.querySelectorAll("video")) video.toggleAttribute("disablepictureinpicture", true);
    }
  };
  const timerId = setInterval(updateLabels, MOVE_INTERVAL_MS);
  updateLabels();
}
