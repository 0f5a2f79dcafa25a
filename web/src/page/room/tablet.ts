/** The screen of a teacher's second device, which has only the board. */

import type { Session, SessionEvent } from "../../lib";
import { BoardEditor } from "../board/editor";
import { confirmAction } from "../ui/dialog";
import { getString } from "../ui/strings";
import { ActionLog } from "./action-log";
import type { ClassStorage } from "./class-storage";
import type { RoleControls, Room } from "./room";

export class TabletControls implements RoleControls {
  readonly #room: Room;
  readonly #editor: BoardEditor;

  constructor(session: Session, room: Room, storage: ClassStorage) {
    this.#room = room;
    // Its sound would reach the microphone of the teacher's other device.
    session.setOutputMuted(true);
    session.setVideoPreference({ layerCount: 0, students: false });
    const log = new ActionLog(storage, room.notices);
    this.#editor = new BoardEditor(session, room, log, storage);
    room.side.append(log.element);
    room.content.prepend(this.#editor.toolbar);
    room.element.classList.add("teacher");
    room.boardArea.screenTile.setPerson("", getString("screen.shared"));
  }

  handleEvent(event: SessionEvent): void {
    this.#editor.handleEvent(event);
    if (event.type !== "lifecycle" && event.type !== "screen") return;
    const { needsStart, isBoardWithheld } = this.#room.state.lifecycle;
    const isVisible = !needsStart && !isBoardWithheld;
    this.#editor.setPublic(isVisible);
    this.#editor.setEnabled(isVisible && !this.#room.isScreenShared);
  }

  async prepareLeave(): Promise<boolean> {
    return (
      !this.hasUnsavedChanges() ||
      confirmAction(getString("leave.studentTitle"), getString("leave.unsaved"), getString("leave"))
    );
  }

  hasUnsavedChanges(): boolean {
    return this.#editor.changes.queue.listUnsavedEntries().length > 0;
  }

  close(): void {
    this.#editor.close();
  }
}
