/** The teacher's button that shares a screen, a window or a tab. */

import { getSupport, openScreen, type Session, type SessionEvent } from "../../lib";
import { mayLackPermission } from "../embedding";
import type { Room } from "../room/room";
import { createButton, setPressed } from "../ui/dom";
import { getString } from "../ui/strings";

export class ScreenShare {
  readonly button = createButton("tool", getString("screen.share"), () => this.#toggleSharing(), "screen");
  readonly #session: Session;
  readonly #room: Room;
  readonly #handleChange: (isShared: boolean) => void;
  #track: MediaStreamTrack | undefined;

  constructor(session: Session, room: Room, handleChange: (isShared: boolean) => void) {
    this.#session = session;
    this.#room = room;
    this.#handleChange = handleChange;
    this.button.id = "share-screen";
    this.button.title = getString("screen.share");
    this.button.hidden = !getSupport().canShareScreen;
    setPressed(this.button, false);
  }

  handleEvent(event: SessionEvent): void {
    if (event.type === "encoderFailure" && event.device === "screen") this.#reportFailure(event.message);
    if (event.type === "lifecycle" && this.#track !== undefined) this.#showNotice();
  }

  isSharing(): boolean {
    return this.#track !== undefined;
  }

  stop(): void {
    this.#setTrack(undefined);
  }

  #setTrack(track: MediaStreamTrack | undefined): void {
    const { boardArea, notices } = this.#room;
    this.#track?.stop();
    this.#track = track;
    boardArea.setScreenShared(track !== undefined);
    boardArea.screenTile.showStream(track && new MediaStream([track]));
    this.#session.setScreen(track && { track, preview: boardArea.screenTile.video });
    setPressed(this.button, track !== undefined);
    this.#handleChange(track !== undefined);
    notices.hide("screen");
    if (track === undefined) return;
    // The browser has a button of its own that ends the capture.
    track.onended = () => this.stop();
    this.#showNotice();
  }

  #showNotice(): void {
    const isSeen = this.#room.state.lifecycle.state === "live";
    this.#room.notices.show("screen", getString(isSeen ? "screen.sharing" : "screen.unseen"), {
      label: getString("screen.stop"),
      handleClick: () => this.stop(),
    });
  }

  #reportFailure(error: unknown): void {
    console.warn(error);
    this.stop();
    this.#room.notices.showMessage("screen", getString("screen.failed"));
  }

  async #toggleSharing(): Promise<void> {
    if (this.#track !== undefined) return this.stop();
    try {
      const track = await openScreen();
      if (this.#room.element.isConnected) this.#setTrack(track);
      else track.stop();
    } catch (error) {
      // Closing the browser's dialog, and a block by the operating system or an iframe, all give NotAllowedError.
      const isCancelled = error instanceof Error && error.name === "NotAllowedError" && !/system/i.test(error.message);
      if (!isCancelled) this.#reportFailure(error);
      else if (mayLackPermission("display-capture"))
        this.#room.notices.showMessage("screen", getString("screen.embedded"));
    }
  }
}
