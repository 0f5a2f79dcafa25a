/** Downloads the slides that the teacher looks through before the start. The class's nodes do not know which those are. */

import type { Session, SessionEvent } from "../../lib";
import type { Room } from "../room/room";

const RETRY_DELAY_MS = 2000;

export class SlidePreview {
  readonly #session: Session;
  readonly #room: Room;
  /** The ID of the shown page's slide. */
  #slideId: number | undefined;
  #isLoading = false;

  constructor(session: Session, room: Room) {
    this.#session = session;
    this.#room = room;
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "board") this.#slideId = event.slide?.id;
    if (event.type === "board" || event.type === "lifecycle") void this.#loadSlides();
  }

  #findMissingSlide(): number | undefined {
    const { state, boardArea, signal } = this.#room;
    const isNeeded = this.#slideId !== undefined && state.lifecycle.needsStart && !signal.aborted;
    return isNeeded && !boardArea.slideFiles.has(this.#slideId as number) ? this.#slideId : undefined;
  }

  /** Loads one slide at a time, and so skips those that the teacher has already passed. */
  async #loadSlides(): Promise<void> {
    if (this.#isLoading) return;
    this.#isLoading = true;
    for (let id = this.#findMissingSlide(); id !== undefined; id = this.#findMissingSlide()) {
      const image = await this.#session.slides.fetchSlide(id).catch(() => undefined);
      if (image !== undefined) this.#room.boardArea.addSlide(id, image);
      else await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
    this.#isLoading = false;
  }
}
