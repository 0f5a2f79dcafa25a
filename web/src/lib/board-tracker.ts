/** Expands the "boardChange" events of the worker and the gateway into the library's "board" events. */

import type { BoardChange, BoardEvent, Report } from "../shared/messages";
import type { Stroke } from "../shared/types";

function copyStroke(stroke: Stroke): Stroke {
  return { ...stroke, points: stroke.points.map(([x, y, pressure]) => [x, y, pressure]) };
}

/**
 * Changes that are already queued yield one "board" event, so a handler that draws slowly does not fall behind.
 * Only the replies to requests can overtake them.
 */
export class BoardTracker<Event extends Report> {
  readonly #emit: (event: Event | BoardEvent) => void;
  #page: Omit<BoardEvent, "type" | "strokes"> | undefined;
  /** In drawing order. The handler gets copies, which it may modify. */
  #strokes = new Map<string, Stroke>();
  readonly #heldEvents: Event[] = [];
  /** The number of held events up to the last change. */
  #changeCount = 0;
  #hasChanged = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(emit: (event: Event | BoardEvent) => void) {
    this.#emit = emit;
  }

  handleEvent(received: Event | BoardChange): void {
    const event: Report = received;
    if (event.type === "boardChange") {
      this.#applyChange(event);
    } else if (event.type === "event" && event.kind === "board") {
      this.#heldEvents.push(received as Event);
    } else {
      // The last held event may be the cause of this one, and is then not part of the changed page.
      const causes = event.type === "board" || event.type === "draw" ? this.#heldEvents.splice(this.#changeCount) : [];
      if (event.type !== "answer" && event.type !== "submitted") this.flushEvents();
      for (const cause of causes) this.#emit(cause);
      if (event.type === "board") this.#replacePage(event);
      if (event.type === "draw") this.#appendPoints(copyStroke(event.stroke));
      this.#emit(received as Event);
      return;
    }
    this.#timer ??= setTimeout(() => this.flushEvents());
  }

  flushEvents(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#changeCount = 0;
    for (const event of this.#heldEvents.splice(0)) this.#emit(event);
    if (!this.#hasChanged || this.#page === undefined) return;
    this.#hasChanged = false;
    this.#emit({ ...this.#page, type: "board", strokes: [...this.#strokes.values()].map(copyStroke) });
  }

  #replacePage({ strokes, ...page }: BoardEvent): void {
    this.#page = page;
    this.#strokes = new Map(strokes.map((stroke) => [stroke.id, copyStroke(stroke)]));
  }

  #appendPoints(stroke: Stroke): void {
    const existing = this.#strokes.get(stroke.id);
    if (existing) existing.points.push(...stroke.points);
    else this.#strokes.set(stroke.id, stroke);
  }

  #applyChange({ removedId, inserted, ...page }: BoardChange): void {
    this.#page = page;
    this.#hasChanged = true;
    this.#changeCount = this.#heldEvents.length;
    if (removedId !== undefined) this.#strokes.delete(removedId);
    if (inserted === undefined) return;
    const entries = [...this.#strokes];
    entries.splice(inserted.index, 0, [inserted.stroke.id, inserted.stroke]);
    this.#strokes = new Map(entries);
  }
}
