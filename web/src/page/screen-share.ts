/** The teacher's button that shares a screen, a window or a tab. */

import { getSupport, openScreen, type Session } from "../lib";
import { createButton, setPressed } from "./dom";
import type { Room } from "./room";
import { getErrorMessage, getString } from "./strings";

/** Returns the button. The capture ends with the room. */
export function createScreenShareButton(session: Session, room: Room): HTMLElement {
  const preview = room.boardArea.screenTile;
  let sharedTrack: MediaStreamTrack | undefined;

  function setTrack(track: MediaStreamTrack | undefined): void {
    sharedTrack?.stop();
    sharedTrack = track;
    room.boardArea.setScreenShared(track !== undefined);
    preview.showStream(track && new MediaStream([track]));
    session.setScreen(track && { track, preview: preview.video });
    setPressed(button, track !== undefined);
    room.hideNotice("screen");
    if (track === undefined) return;
    // The browser has a button of its own that ends the capture.
    track.onended = () => setTrack(undefined);
    const action = { label: getString("screen.stop"), handleClick: () => setTrack(undefined) };
    room.showNotice("screen", getString("screen.sharing"), action);
  }

  function showFailure(error: unknown): void {
    const action = { label: getString("notice.dismiss"), handleClick: () => room.hideNotice("screen") };
    room.showNotice("screen", getString("screen.failed", { detail: getErrorMessage(error) }), action);
  }

  async function toggleSharing(): Promise<void> {
    if (sharedTrack !== undefined) return setTrack(undefined);
    try {
      const track = await openScreen();
      if (room.element.isConnected) setTrack(track);
      else track.stop();
    } catch (error) {
      // Closing the browser's dialog and a block by the operating system both give NotAllowedError.
      const isCancelled = error instanceof Error && error.name === "NotAllowedError" && !/system/i.test(error.message);
      if (!isCancelled) showFailure(error);
    }
  }

  const button = createButton("tool", getString("screen.share"), toggleSharing, "screen");
  button.id = "share-screen";
  button.title = getString("screen.share");
  button.hidden = !getSupport().canShareScreen;
  setPressed(button, false);
  room.handleScreenEnd = (errorMessage) => {
    setTrack(undefined);
    if (errorMessage !== undefined) showFailure(errorMessage);
  };
  return button;
}
