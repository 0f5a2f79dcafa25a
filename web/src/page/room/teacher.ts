/** The teacher's screen. */

import { endClass, getSupport, type Session, type SessionEvent, type Status } from "../../lib";
import { BoardEditor } from "../board/editor";
import type { Link } from "../link";
import type { CaptureDevices } from "../media/capture";
import { createDeviceButton } from "../media/device-check";
import { connectDevices } from "../media/publisher";
import { ScreenShare } from "../media/screen-share";
import { SlidePreview } from "../slides/preview";
import { SlideUpload } from "../slides/upload";
import { deferActivation, runBusy } from "../ui/activation";
import { chooseAction, confirmAction } from "../ui/dialog";
import { createButton, createElement, createIcon, setText } from "../ui/dom";
import { describeError } from "../ui/errors";
import { formatDuration, formatShare, getString } from "../ui/strings";
import type { ClassStorage } from "./class-storage";
import { Moderation } from "./moderation";
import type { RoleControls, Room } from "./room";

/** Below this share of students who hear on time, the figure is highlighted. */
const LOW_ON_TIME_SHARE = 0.95;

export class TeacherControls implements RoleControls {
  readonly #link: Link;
  readonly #session: Session;
  readonly #room: Room;
  readonly #devices: CaptureDevices;
  readonly #moderation: Moderation;
  readonly #editor: BoardEditor;
  readonly #screenShare: ScreenShare;
  readonly #upload: SlideUpload;
  readonly #preview: SlidePreview;
  readonly #viewerText = createElement("span", { id: "viewer-count" });
  readonly #viewers = createElement("span", { class: "fact", hidden: "" }, createIcon("people"), this.#viewerText);
  readonly #onTimeText = createElement("span", { id: "on-time" });
  readonly #onTime = createElement("span", { class: "fact", hidden: "" }, createIcon("sound"), this.#onTimeText);
  readonly #startButton = createButton("primary", getString("start.button"), () => this.#startClass());
  readonly #endButton = createButton("danger", getString("end.button"), () => this.#endClass());
  /** Ends the wait of End class for unsaved changes, with whether to go on. */
  #resolveSaving: ((isEnding: boolean) => void) | undefined;
  /** Ends the wait of Start class for the removal of slides, with whether to go on. */
  #resolveRemoval: ((isStarting: boolean) => void) | undefined;
  #isStartPending = false;

  constructor(link: Link, session: Session, room: Room, devices: CaptureDevices, storage: ClassStorage) {
    this.#link = link;
    this.#session = session;
    this.#room = room;
    this.#devices = devices;
    session.setVideoPreference({ layerCount: 0, students: true });
    this.#moderation = new Moderation(link, session, room, storage);
    this.#editor = new BoardEditor(session, room, this.#moderation.log, storage);
    this.#screenShare = new ScreenShare(session, room, (isShared) => this.#editor.setEnabled(!isShared));
    this.#upload = new SlideUpload(link, session, room, this.#editor.pages, storage);
    this.#preview = new SlidePreview(session, room);
    this.#upload.element.prepend(this.#screenShare.button);
    this.#editor.toolbar.append(this.#upload.element);
    room.content.prepend(this.#editor.toolbar);

    room.teacherTile.setPerson(getString("you"), getString("video.none"), session.name);
    const toggles = connectDevices({ session, room, devices });
    room.teacherTile.element.after(createElement("div", { class: "toggles" }, ...toggles, createDeviceButton(devices)));
    if (!getSupport().canSpeak) room.notices.show("cannotSpeak", getString("notice.cannotSpeak"));
    this.#editor.changes.saveState.after(this.#viewers, this.#onTime);
    this.#startButton.hidden = true;
    room.actions.prepend(this.#startButton, this.#endButton);
  }

  handleEvent(event: SessionEvent): void {
    this.#moderation.handleEvent(event);
    this.#editor.handleEvent(event);
    this.#screenShare.handleEvent(event);
    this.#upload.handleEvent(event);
    this.#preview.handleEvent(event);
    if (event.type === "status") this.#showAudience(event);
    if (event.type === "status" && !this.hasUnsavedChanges()) this.#resolveSaving?.(true);
    if (event.type === "status" && this.#editor.pendingRemovalCount === 0) this.#resolveRemoval?.(true);
    if (event.type === "lifecycle") this.#renderActions(event.needsStart);
  }

  prepareLeave(): Promise<boolean> {
    const seconds = this.#room.info?.awayTimeoutSeconds;
    const hasTimeout = seconds !== undefined && !this.#room.state.lifecycle.needsStart;
    const timeout = hasTimeout ? ` ${getString("leave.timeoutHint", { duration: formatDuration(seconds) })}` : "";
    const unsaved = this.hasUnsavedChanges() ? ` ${getString("leave.unsaved")}` : "";
    const hint = getString("leave.teacherHint") + timeout + unsaved;
    return confirmAction(getString("leave.teacherTitle"), hint, getString("leave"));
  }

  hasUnsavedChanges(): boolean {
    const { changes, pendingRemovalCount } = this.#editor;
    return (
      changes.queue.listUnsavedEntries().length > 0 ||
      pendingRemovalCount > 0 ||
      this.#isStartPending ||
      this.#upload.isUploading() ||
      this.#moderation.log.hasPendingActions()
    );
  }

  close(): void {
    this.#editor.close();
    this.#upload.cancelUpload();
    this.#screenShare.stop();
  }

  /** The counts come over the connection, so they are withheld while it is lost. */
  #showAudience({ viewerCount, onTimeCount }: Status): void {
    const { state } = this.#room.state.lifecycle;
    this.#viewers.hidden = state !== "live" && state !== "waiting";
    setText(
      this.#viewerText,
      getString(state === "live" ? "audience.count" : "audience.waiting", { count: viewerCount }),
    );
    this.#onTime.hidden = state !== "live" || viewerCount === 0 || this.#devices.microphone.track === undefined;
    const share = onTimeCount / (viewerCount || 1);
    this.#onTime.classList.toggle("is-low", share < LOW_ON_TIME_SHARE);
    setText(this.#onTimeText, getString("audience.onTime", { share: formatShare(share) }));
  }

  #renderActions(needsStart: boolean): void {
    this.#editor.setPublic(!needsStart);
    if (this.#startButton.hidden === !needsStart && this.#endButton.hidden === needsStart) return;
    this.#startButton.hidden = !needsStart;
    this.#endButton.hidden = needsStart;
    deferActivation(this.#room.actions);
  }

  /** The start names the page that the teacher has confirmed, so no later turn and no other device can change what students see first. */
  async #startClass(): Promise<void> {
    const label = getString("start.button");
    const { failedRemovalCount, pages } = this.#editor;
    const isScreenShared = this.#screenShare.isSharing();
    const hint = getString(isScreenShared ? "start.screenHint" : "start.hint");
    if (!(await confirmAction(getString("start.title"), hint, label, "primary"))) return;
    const { notices } = this.#room;
    const page = isScreenShared ? "none" : pages.getFirstPage();
    const isStarting =
      this.#editor.pendingRemovalCount === 0 || (await runBusy(this.#startButton, () => this.#waitUntilRemoved()));
    notices.hide("start");
    if (!isStarting) return;
    if (this.#editor.failedRemovalCount > failedRemovalCount)
      return notices.showMessage("start", getString("start.removalFailed"));
    this.#isStartPending = true;
    pages.endBrowsing();
    await runBusy(this.#startButton, () =>
      this.#moderation.log.showRequest(label, this.#session.submitRequest({ kind: "startClass", page })),
    );
    this.#isStartPending = false;
  }

  /** A slide's removal goes through a gateway, so the start would overtake it. Resolves with whether to go on. */
  #waitUntilRemoved(): Promise<boolean> {
    return new Promise((resolve) => {
      this.#resolveRemoval = resolve;
      this.#room.notices.show(
        "start",
        getString("start.removalPending"),
        { label: getString("start.now"), handleClick: () => resolve(true) },
        { label: getString("cancel"), handleClick: () => resolve(false) },
      );
    });
  }

  /** Resolves with whether to end the class. An open quiz counts, unless the teacher discards it here. */
  async #confirmEnd(): Promise<boolean> {
    const { quiz } = this.#moderation;
    const [title, hint, quizId] = [getString("end.title"), getString("end.hint"), quiz.findOpenQuiz()];
    if (quizId === undefined) return confirmAction(title, hint, getString("end.button"));
    const labels = { count: getString("end.countQuiz"), discard: getString("end.discardQuiz") };
    const choice = await chooseAction(title, `${getString("end.quizHint")} ${hint}`, labels);
    if (choice === "discard") void quiz.submitClose("cancelQuiz", quizId);
    return choice !== undefined;
  }

  async #endClass(): Promise<void> {
    const { problemCount } = this.#upload;
    const { refusedRequestCount } = this.#moderation.log;
    const { failedRemovalCount } = this.#editor;
    if (!(await this.#confirmEnd())) return;
    const { notices } = this.#room;
    await runBusy(this.#endButton, async () => {
      if (this.hasUnsavedChanges() && !(await this.#waitUntilSaved())) return notices.hide("end");
      // A failure ends an upload too. The last screen would hide its report, and warns only of changes that are still unsaved.
      if (this.#upload.problemCount > problemCount && !this.hasUnsavedChanges())
        return notices.showMessage("end", getString("end.uploadFailed"));
      if (this.#editor.failedRemovalCount > failedRemovalCount && !this.hasUnsavedChanges())
        return notices.showMessage("end", getString("end.removalFailed"));
      if (this.#moderation.log.refusedRequestCount > refusedRequestCount && !this.hasUnsavedChanges())
        return notices.showMessage("end", getString("end.actionRefused"));
      notices.show("end", getString("end.pending"));
      await this.#moderation.quiz.finishQuiz();
      await endClass(this.#link, this.#session.id);
      // A session without a connection would not learn of the end.
      this.#room.handleClassEnd();
    }).catch((error) => notices.showMessage("end", getString("end.failed", { reason: describeError(error) })));
  }

  /** The request that ends the class takes another path than the board's, and would overtake them. Resolves with whether to go on. */
  #waitUntilSaved(): Promise<boolean> {
    return new Promise((resolve) => {
      this.#resolveSaving = resolve;
      this.#room.notices.show(
        "end",
        getString("end.unsaved"),
        { label: getString("end.discard"), handleClick: () => resolve(true) },
        { label: getString("cancel"), handleClick: () => resolve(false) },
      );
    });
  }
}
