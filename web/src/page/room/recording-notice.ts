/** Tells a teacher and moderators when a class that should be recorded is not. */

import { type Link, readClassInfo } from "../link";
import { getString } from "../ui/strings";
import type { Room } from "./room";

const POLL_INTERVAL_MS = 3000;

/** Runs for as long as `room` is in the document. A failed request leaves the notice as it is. */
export async function pollRecordingState(link: Link, room: Room): Promise<void> {
  while (room.element.isConnected) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    const info = await readClassInfo(link);
    if (info?.isRecordingInterrupted) room.notices.show("recording", getString("recording.interrupted"));
    else if (info) room.notices.hide("recording");
  }
}
