/** Keeps a tap from doing what the person did not mean: the second of a double tap, or one on a control that has just moved. */

/** A tap this soon after a button's activation, and this close to it in CSS pixels, repeats it. */
const REPEAT_INTERVAL_MS = 500;
const REPEAT_DISTANCE = 24;
/** The time that a person needs to notice a new control, and to stop a tap that is under way. */
const ACTIVATION_DELAY_MS = 600;
/** A list keeps its rows in position for this long after the pointer's last movement or tap in it. */
const HOLD_DURATION_MS = 1500;

const timerIds = new WeakMap<Element, ReturnType<typeof setTimeout>>();

/** Marks `element`, in which people tap repeatedly on purpose, as to zoom or to turn pages. */
export function allowRepeats<Marked extends HTMLElement>(element: Marked): Marked {
  element.dataset.repeatable = "";
  return element;
}

/** Discards repeated taps and keys, and the activation of busy and deferred buttons, in the whole document. */
export function guardActivation(): void {
  let previous: { event: MouseEvent; isRepeatable: boolean } | undefined;
  const isRepeatable = ({ target }: Event) => (target as Element).closest("[data-repeatable]") !== null;
  const findButton = ({ target }: Event) => (target as Element).closest("button");
  const isRepeat = (event: MouseEvent) =>
    previous !== undefined &&
    !(previous.isRepeatable && isRepeatable(event)) &&
    event.timeStamp - previous.event.timeStamp < REPEAT_INTERVAL_MS &&
    Math.hypot(event.clientX - previous.event.clientX, event.clientY - previous.event.clientY) < REPEAT_DISTANCE;

  function handleClick(event: MouseEvent): void {
    const button = findButton(event);
    if (button === null) return;
    // A click by keyboard has no position.
    const isTap = event.detail > 0;
    const isRepeatedTap = isTap && isRepeat(event);
    if (isTap) previous = { event, isRepeatable: isRepeatable(event) && !isRepeatedTap };
    if (!isRepeatedTap && !button.matches('[aria-disabled="true"], [aria-busy="true"], .is-departed *')) return;
    event.preventDefault();
    event.stopPropagation();
  }

  document.addEventListener("click", handleClick, true);
  // The second tap on a dialog's button would draw on the board behind it.
  document.addEventListener("pointerdown", (event) => isRepeat(event) && event.stopPropagation(), true);
  document.addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter" && findButton(event) && !isRepeatable(event)) event.preventDefault();
  });
}

/** Makes the buttons of `element`, which has just appeared or moved, ignore their activation for a moment. */
export function deferActivation(element: Element, delayMs = ACTIVATION_DELAY_MS): void {
  for (const button of element.matches("button") ? [element] : element.querySelectorAll("button")) {
    button.setAttribute("aria-disabled", "true");
    clearTimeout(timerIds.get(button));
    timerIds.set(
      button,
      setTimeout(() => button.removeAttribute("aria-disabled"), delayMs),
    );
  }
}

/** Makes `button` ignore its activation until `action` settles. Disabling it would take the keyboard focus from it. */
export async function runBusy<Result>(button: HTMLElement, action: () => Promise<Result>): Promise<Result> {
  button.setAttribute("aria-busy", "true");
  try {
    return await action();
  } finally {
    button.removeAttribute("aria-busy");
  }
}

export function isBusy(button: HTMLElement): boolean {
  return button.getAttribute("aria-busy") === "true";
}

/** Changes the rows of a list that others change too, but never while the pointer is at work in it. */
export class SteadyList {
  readonly #list: HTMLElement;
  #heldUntilMs = 0;
  #timerId: ReturnType<typeof setTimeout> | undefined;

  constructor(list: HTMLElement) {
    this.#list = list;
    list.tabIndex = -1;
    list.onpointermove = list.onpointerdown = () => (this.#heldUntilMs = performance.now() + HOLD_DURATION_MS);
    list.onpointerleave = ({ pointerType }) => {
      // A finger leaves at the end of each tap.
      if (pointerType !== "touch") this.release();
    };
  }

  release(): void {
    this.#heldUntilMs = 0;
  }

  /**
   * Removes `departedRows`, and calls `arrangeRows` to add and position the others. While the pointer holds the list, the
   * departed rows only turn grey, and the rest waits. A later call replaces one that waits.
   */
  updateRows(departedRows: HTMLElement[], arrangeRows: () => void): void {
    clearTimeout(this.#timerId);
    const rows = [...this.#list.children] as HTMLElement[];
    for (const row of rows) row.classList.toggle("is-departed", departedRows.includes(row));
    const remainingMs = this.#heldUntilMs - performance.now();
    if (remainingMs > 0 && departedRows.length > 0) {
      this.#timerId = setTimeout(() => this.updateRows(departedRows, arrangeRows), Math.min(remainingMs, 100));
      return;
    }
    const focusIndex = rows.findIndex((row) => row.contains(document.activeElement));
    const offsets = new Map(rows.map((row) => [row, row.offsetTop]));
    for (const row of departedRows) row.remove();
    arrangeRows();
    const arrangedRows = [...this.#list.children] as HTMLElement[];
    for (const row of arrangedRows) if (offsets.get(row) !== row.offsetTop) deferActivation(row);
    if (focusIndex < 0 || this.#list.contains(document.activeElement)) return;
    const nextRow = arrangedRows[Math.min(focusIndex, arrangedRows.length - 1)];
    (nextRow?.querySelector("button") ?? this.#list).focus({ preventScroll: true });
  }
}
