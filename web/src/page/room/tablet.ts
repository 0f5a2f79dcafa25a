/** The screen of a teacher's second device, which has only the board. */

import type { Session, SessionEvent } from "../../lib";
import { BoardEditor } from "../board/editor";
import { confirmAction } from "../ui/dialog";
import { getString } from "../ui/strings";
import { ActionLog } from "./action-log";
import type { ClassStorage } from "./class-storage";
import type { RoleControls, Room } from "./room";

export class TabletControls implements RoleControls {
  readonly #session: Session;
  readonly #room: Room;
  readonly #editor: BoardEditor;
  /** Set from an event that can stand for another teacher's takeover until the next check of the session. */
  #isCheckDue = false;
  #isCheckPending = false;

  constructor(session: Session, room: Room, storage: ClassStorage) {
    this.#session = session;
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
    this.#detectTakeover(event);
    if (event.type !== "lifecycle" && event.type !== "screen") return;
    const { needsStart, isBoardWithheld } = this.#room.state.lifecycle;
    const isVisible = !needsStart && !isBoardWithheld;
    this.#editor.setPublic(isVisible);
    this.#editor.setEnabled(isVisible && !this.#room.isScreenShared);
  }

  /**
   * Events do not name the teacher's user, so floor control is asked whether another one has taken over. Beside an encoder, that
   * happens with the other user's first change of the board. The tablet's own operations get the same answer as a check.
   */
  #detectTakeover(event: SessionEvent): void {
    const isIdle = this.#editor.changes.queue.entries.every(({ deferredAtIndex }) => deferredAtIndex !== undefined);
    this.#isCheckDue ||=
      event.type === "snapshot" ||
      (event.type === "event" && (event.kind === "epoch" || (event.kind === "board" && isIdle)));
    if (event.type !== "status" || !this.#isCheckDue || this.#isCheckPending) return;
    [this.#isCheckDue, this.#isCheckPending] = [false, true];
    const endCheck = () => {
      this.#isCheckPending = false;
    };
    this.#session.submitRequest({ kind: "checkSession" }).then(endCheck, endCheck);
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
