/** Sends the teacher's pointer. Only its newest position matters, so it bypasses the queue of unsaved changes. */

import type { Point, Session } from "../../lib";
import { POINTER_LIFETIME_MS } from "../../shared/generated";
import type { BoardArea } from "./area";

/** Covers a round trip of half a second. Without a quorum, later positions replace each other. */
const MAX_IN_FLIGHT_COUNT = 8;

export class BoardPointer {
  readonly #session: Session;
  readonly #area: BoardArea;
  #inFlightCount = 0;
  #unsent: { page: number; point: Point } | undefined;
  #lastPoint: Point | undefined;
  #lastPointMs = 0;

  constructor(session: Session, area: BoardArea) {
    this.#session = session;
    this.#area = area;
  }

  /** Moves the pointer on the teacher's own screen. */
  showPoint(point: Point): void {
    this.#area.showPointer([point], true);
  }

  /** Moves the pointer on the other screens. The same `point` is sent again only to keep it visible. */
  sendPoint(page: number, point: Point): void {
    if (point === this.#lastPoint && performance.now() - this.#lastPointMs < POINTER_LIFETIME_MS / 2) return;
    [this.#lastPoint, this.#lastPointMs, this.#unsent] = [point, performance.now(), { page, point }];
    void this.#submitUnsent();
  }

  async #submitUnsent(): Promise<void> {
    while (this.#unsent !== undefined && this.#inFlightCount < MAX_IN_FLIGHT_COUNT) {
      const { page, point } = this.#unsent;
      this.#unsent = undefined;
      this.#inFlightCount++;
      // It rejects only once the session has closed.
      await this.#session
        .submitRequest({ kind: "board", operation: { kind: "point", page, points: [point] } })
        .catch(() => {});
      this.#inFlightCount--;
    }
  }
}
