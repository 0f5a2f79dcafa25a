/** Magnifies the content of a scrolling element, by buttons, a pinch, or the wheel with Ctrl. */

import { allowRepeats } from "../ui/activation";
import { createElement, createIconButton } from "../ui/dom";
import { getString } from "../ui/strings";

const MIN_FACTOR = 0.25;
const MAX_FACTOR = 5;
const STEP = 1.5;
/** The view does not follow the teacher's pen for this long after the person has moved it. */
const FOLLOW_DELAY_MS = 4000;

export class Zoom {
  readonly #zoomOut = createIconButton("minus", getString("zoom.out"), () => this.#scaleBy(1 / STEP));
  readonly #zoomIn = createIconButton("plus", getString("zoom.in"), () => this.#scaleBy(STEP));
  readonly controls = allowRepeats(
    createElement("div", { class: "zoom group", hidden: "" }, this.#zoomOut, this.#zoomIn),
  );
  readonly #viewport: HTMLElement;
  readonly #content: HTMLElement;
  #factor = 1;
  #movedAtMs = -Infinity;

  /** The style sheet multiplies the width of `content` by --zoom. */
  constructor(viewport: HTMLElement, content: HTMLElement) {
    this.#viewport = viewport;
    this.#content = content;
    const observer = new ResizeObserver(() => {
      this.#zoomOut.disabled = !this.#canShrink();
      this.#zoomIn.disabled = this.#factor >= MAX_FACTOR;
    });
    for (const element of [viewport, content]) observer.observe(element);
    let pinchDistance = 0;
    const handleTouch = (event: TouchEvent) => {
      this.#movedAtMs = performance.now();
      const [first, second] = Array.from(event.touches);
      // On the teacher's drawing surface, a second contact is the palm.
      const isDrawing = getComputedStyle(event.target as Element).touchAction === "none";
      if (first === undefined || second === undefined || this.controls.hidden || isDrawing) return;
      if (event.cancelable) event.preventDefault();
      const distance = Math.hypot(first.clientX - second.clientX, first.clientY - second.clientY) || 1;
      if (event.type === "touchmove")
        this.#scaleBy(
          distance / pinchDistance,
          (first.clientX + second.clientX) / 2,
          (first.clientY + second.clientY) / 2,
        );
      pinchDistance = distance;
    };
    const handleWheel = (event: WheelEvent) => {
      this.#movedAtMs = performance.now();
      if (!event.ctrlKey || this.controls.hidden) return;
      event.preventDefault();
      this.#scaleBy(Math.min(Math.max(Math.exp(-event.deltaY / 100), 1 / STEP), STEP), event.clientX, event.clientY);
    };
    for (const type of ["touchstart", "touchmove"] as const)
      viewport.addEventListener(type, handleTouch, { passive: false });
    viewport.addEventListener("wheel", handleWheel, { passive: false });
  }

  /** Turning it off also restores the content's size. */
  setEnabled(isEnabled: boolean): void {
    this.controls.hidden = !isEnabled;
    if (!isEnabled) this.#setFactor(1);
  }

  /** Scrolls to the point at the fractions `x` and `y` of the content, if it is out of view. */
  followPoint(x: number, y: number): void {
    if (this.controls.hidden || performance.now() - this.#movedAtMs < FOLLOW_DELAY_MS) return;
    const [view, content] = [this.#viewport.getBoundingClientRect(), this.#content.getBoundingClientRect()];
    const getDistance = (offset: number, length: number) => (offset < 0 || offset > length ? offset - length / 2 : 0);
    const left = getDistance(content.left + x * content.width - view.left, view.width);
    const top = getDistance(content.top + y * content.height - view.top, view.height);
    if (left !== 0 || top !== 0) this.#viewport.scrollBy(left, top);
  }

  #canShrink(): boolean {
    const { scrollWidth, scrollHeight, clientWidth, clientHeight } = this.#viewport;
    return (
      this.#factor > 1 || (this.#factor > MIN_FACTOR && (scrollWidth > clientWidth || scrollHeight > clientHeight + 1))
    );
  }

  #setFactor(factor: number): void {
    // Steps and pinches must be able to return to exactly 1.
    this.#factor = Math.abs(factor - 1) < 0.001 ? 1 : Math.min(Math.max(factor, MIN_FACTOR), MAX_FACTOR);
    this.#viewport.style.setProperty("--zoom", String(this.#factor));
  }

  /** Keeps the content still under the given point of the window, or else under the middle of the view. */
  #scaleBy(ratio: number, clientX?: number, clientY?: number): void {
    if (ratio < 1 && !this.#canShrink()) return;
    const [view, before] = [this.#viewport.getBoundingClientRect(), this.#content.getBoundingClientRect()];
    const [x, y] = [clientX ?? view.left + view.width / 2, clientY ?? view.top + view.height / 2];
    this.#setFactor(this.#factor > 1 ? Math.max(this.#factor * ratio, 1) : this.#factor * ratio);
    const after = this.#content.getBoundingClientRect();
    this.#viewport.scrollBy(
      after.left + ((x - before.left) / before.width) * after.width - x,
      after.top + ((y - before.top) / before.height) * after.height - y,
    );
  }
}
