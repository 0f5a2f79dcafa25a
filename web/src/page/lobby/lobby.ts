/** The screen before the class, and the frame of those that hold only a message. */

import { type ClassInfo, fetchClassInfo, type Role } from "../../lib";
import { isFinalError } from "../../lib/join";
import { ClassEndedError, type Link, pollClassInfo, readClassInfo } from "../link";
import type { CaptureDevices } from "../media/capture";
import { createQualityOptions } from "../media/data-settings";
import { DeviceCheck } from "../media/device-check";
import { pollEncoderProblems } from "../media/encoder-problems";
import { getScreen, reportScreen } from "../parent-channel";
import { peekRecord, wasLastTablet } from "../room/class-storage";
import { deferActivation, isBusy, runBusy } from "../ui/activation";
import { confirmAction } from "../ui/dialog";
import {
  createBrandLogo,
  createButton,
  createElement,
  createIcon,
  setButtonText,
  setText,
  showScreen,
} from "../ui/dom";
import { describeError } from "../ui/errors";
import { formatTime, getString } from "../ui/strings";
import type { ClassPreview } from "./class-preview";
import { createEarlierClassesButton } from "./earlier-classes";
import { offerLiveLesson, pollWhileShown } from "./lesson-watch";

/** Floor control keeps the slot of a disconnected speaker for this time. */
const TURN_HOLD_MS = 15_000;

/** A teacher can also join with a second device. */
type JoinMode = "normal" | "tablet";

export interface LobbyActions {
  /** Runs inside a student's tap, and replaces the screen unless it rejects. */
  enterClass(lobby: Lobby): Promise<void>;
  showEndedClass(info: ClassInfo): void;
}

function createCard(title: string, ...children: HTMLElement[]): HTMLElement {
  const heading = createElement("h1", { tabindex: "-1" }, createElement("bdi", {}, title));
  const logo = createBrandLogo() ?? createElement("span", { class: "logo" }, createIcon("board"));
  return createElement("div", { class: "card" }, logo, heading, ...children);
}

export function showMessage(title: string, hint: string, ...buttons: HTMLElement[]): HTMLElement {
  const card = createCard(title, createElement("p", {}, hint), ...buttons);
  showScreen(createElement("main", { class: "lobby" }, card));
  reportScreen({ screen: "message" });
  deferActivation(card);
  card.querySelector("h1")?.focus();
  return card;
}

export class Lobby {
  readonly link: Link;
  /** Undefined if the class does not exist yet, or the gateway did not answer. */
  info: ClassInfo | undefined;
  mode: JoinMode = "normal";
  readonly #actions: LobbyActions;
  readonly #devices: CaptureDevices;
  readonly #check: DeviceCheck | undefined;
  readonly #card: HTMLElement;
  readonly #isJoinable: Promise<boolean>;
  #endPreview: ((isJoinable: boolean) => void) | undefined;
  readonly #stateText = createElement("p", { id: "class-state" });
  readonly #recordingHint = createElement("p", { id: "recorded" }, getString("recording.lobbyHint"));
  readonly #options: HTMLElement;
  readonly #errorText = createElement("p", { id: "error", class: "error", role: "alert" });
  readonly #waitText = createElement("p", { id: "wait", role: "status" });
  readonly #progress = createElement("progress", { hidden: "", "aria-label": getString("lobby.loading") });
  readonly #joinButton = createButton("primary", "", () =>
    runBusy(this.#joinButton, () => this.#joinClass(this.#wasTablet ? "tablet" : "normal")),
  );
  /** Set if this browser's last session in the class was a drawing tablet. The main button then returns to that. */
  readonly #wasTablet: boolean;

  /** `preview` stands in for `info` until `replacePreview` or `cancelPreview`. */
  constructor(
    link: Link,
    info: ClassInfo | undefined,
    devices: CaptureDevices,
    actions: LobbyActions,
    preview?: ClassPreview,
  ) {
    this.#isJoinable = preview
      ? new Promise((resolve) => {
          this.#endPreview = resolve;
        })
      : Promise.resolve(true);
    this.link = link;
    this.info = info;
    this.#actions = actions;
    this.#devices = devices;
    this.#check = link.role === "teacher" ? new DeviceCheck(devices, link.name) : undefined;
    this.#wasTablet = link.role === "teacher" && info !== undefined && wasLastTablet({ ...link, classId: info.id });
    this.#joinButton.id = "join";
    this.#showJoinLabel();
    const encoderText = createElement("p", { id: "encoder", class: "error", role: "alert" });
    this.#options = this.#check?.form ?? createQualityOptions();
    const card = createCard(
      "",
      createElement("p", { class: "greeting" }, link.name && getString("lobby.greeting", { name: link.name })),
      this.#stateText,
      createElement(
        "p",
        {},
        getString(this.#isPreparing() ? "lobby.prepareHint" : `lobby.${link.role as Exclude<Role, "tablet">}Hint`),
      ),
      this.#options,
      this.#joinButton,
      ...(this.#check ? [this.#createOtherModeButton()] : []),
      // Text that appears under the button does not move it.
      createElement("div", { class: "outcome" }, this.#progress, this.#errorText, this.#waitText, encoderText),
      createEarlierClassesButton(link),
    );
    this.#card = card;
    this.#showClass(preview ?? info);
    const camera = this.#check ? [this.#check.preview.element] : [];
    showScreen(createElement("main", { class: this.#check ? "lobby with-preview" : "lobby" }, ...camera, card));
    // A teacher's join publishes the devices, so it needs the teacher's own tap.
    reportScreen({ screen: "lobby" }, this.#check ? {} : { join: () => this.#joinForParent() });
    // A teacher who joined would replace the encoder, so this screen is the only one that can report on it.
    if (this.#check) void pollEncoderProblems(link, card, (text) => setText(encoderText, text));
    if (link.role !== "teacher") offerLiveLesson(link, card, () => this.info?.state !== "live");
    // A link with an ID is mostly that of an ended class, which a gateway can report as running for a second.
    const isUnsettled = () =>
      link.classId !== undefined || this.info?.state === "scheduled" || this.info?.state === "waiting";
    void pollWhileShown(
      card,
      () => isUnsettled() && !isBusy(this.#joinButton),
      () => this.#refreshInfo(),
    );
  }

  /** Joins without a tap, for a person who has tapped in another lesson's lobby. */
  joinAgain(): void {
    void runBusy(this.#joinButton, () => this.#joinClass("normal"));
  }

  async #refreshInfo(): Promise<void> {
    const info = await fetchClassInfo(this.link);
    if (!this.#card.isConnected || isBusy(this.#joinButton) || info.state === "unknown") return;
    this.info = info;
    if (info.state === "ended") {
      this.#closeDevices();
      return this.#actions.showEndedClass(info);
    }
    setText(this.#stateText, this.#describeClass());
    this.#showJoinLabel();
  }

  replacePreview(info: ClassInfo | undefined): void {
    this.info = info;
    this.#showClass(info);
    this.#endPreview?.(true);
  }

  cancelPreview(): void {
    this.#endPreview?.(false);
  }

  /** Resolves once no preview is shown. Rejects if the link has led to another screen. */
  async waitForDescription(): Promise<void> {
    if (!(await this.#isJoinable)) throw new Error("the class of the preview cannot be joined");
  }

  /** Resolves once a class that could not be found exists. Rejects with a ClassEndedError if it has ended. */
  async waitForClass(): Promise<void> {
    this.info = await readClassInfo(this.link);
    if (this.info?.state !== "ended") {
      setButtonText(this.#joinButton, getString("lobby.waiting"));
      setText(this.#waitText, getString("lobby.waitHint", { name: this.link.className }));
      this.info = await pollClassInfo(this.link, () => true);
    }
    if (this.info.state === "ended") throw new ClassEndedError();
  }

  /** Shows the downloaded `share` of the client, from 0 to 1. */
  showProgress(share: number): void {
    this.#progress.hidden = share === 0 || share === 1 || !isBusy(this.#joinButton);
    this.#progress.value = share;
  }

  #showClass(shown: ClassPreview | undefined): void {
    setText(this.#card.querySelector("bdi") as HTMLElement, shown?.title || this.link.className || getString("title"));
    setText(this.#stateText, this.#describeClass());
    this.#stateText.after(...this.#createTurnHints());
    if (shown?.isRecorded) this.#options.before(this.#recordingHint);
    else this.#recordingHint.remove();
  }

  #closeDevices(): void {
    this.#check?.close();
    for (const device of Object.values(this.#devices)) device.close();
  }

  /** Returns the hint for a speaker who has reloaded, which lasts as long as the turn is held. */
  #createTurnHints(): HTMLElement[] {
    const interruptedAtMs = this.info && peekRecord({ ...this.link, classId: this.info.id }, "turnInterruptedAtMs");
    const remainingMs = (interruptedAtMs ?? 0) + TURN_HOLD_MS - Date.now();
    if (remainingMs <= 0) return [];
    const hint = createElement("p", { id: "turn-hint" }, getString("lobby.turnHeld", { seconds: TURN_HOLD_MS / 1000 }));
    // Its removal would move the join button.
    setTimeout(() => hint.style.setProperty("visibility", "hidden"), remainingMs);
    return [hint];
  }

  #createOtherModeButton(): HTMLElement {
    const mode = this.#wasTablet ? "normal" : "tablet";
    const joinClass = () => isBusy(this.#joinButton) || runBusy(this.#joinButton, () => this.#joinClass(mode));
    return createButton("secondary", getString(this.#wasTablet ? "lobby.teachHere" : "lobby.tablet"), joinClass);
  }

  #getOtherTeacher(): string | undefined {
    const teacher = this.info?.teacher;
    return this.#check && teacher && teacher.user !== this.link.user ? teacher.name : undefined;
  }

  #isPreparing(): boolean {
    const hasNotStarted = this.info?.state === "scheduled" || this.info?.state === "waiting";
    return this.link.role === "teacher" && hasNotStarted && this.info?.scheduledStart !== undefined;
  }

  #describeClass(): string {
    const name = this.#getOtherTeacher();
    if (name !== undefined) return getString("lobby.otherTeacher", { name });
    const start = this.info?.state === "scheduled" ? this.info.scheduledStart : undefined;
    return start ? getString("class.startsAt", { time: formatTime(start) }) : "";
  }

  #showJoinLabel(): void {
    const teacherKey = this.#getOtherTeacher() ? "takeOver" : this.#isPreparing() ? "prepare" : "start";
    setButtonText(
      this.#joinButton,
      getString(`lobby.${this.#wasTablet ? "tablet" : this.#check ? teacherKey : "join"}`),
    );
  }

  /** Another teacher can have joined while this one checked the devices, so the gateway is asked again. */
  async #confirmTakeover(): Promise<boolean> {
    let needsConfirmation: boolean;
    try {
      this.info = await fetchClassInfo(this.link);
      needsConfirmation = this.info.state === "unknown";
    } catch (error) {
      needsConfirmation = !isFinalError(error);
    }
    if (!this.#joinButton.isConnected) return false;
    if (needsConfirmation)
      return confirmAction(
        getString("takeover.unknownTitle"),
        getString("takeover.unknownHint"),
        getString("takeover.join"),
      );
    const name = this.#getOtherTeacher();
    if (name === undefined && this.#wasTablet && this.info?.teacher !== undefined)
      return confirmAction(
        getString("takeover.tabletTitle"),
        getString("takeover.tabletHint"),
        getString("takeover.confirm"),
      );
    if (name === undefined) return true;
    const [title, hint] = [getString("takeover.title", { name }), getString("takeover.hint", { name })];
    return confirmAction(title, hint, getString("takeover.confirm"));
  }

  /** Resolves with the description of a failure, or with "". */
  async #joinForParent(): Promise<string | null> {
    if (isBusy(this.#joinButton)) return "a join is in progress";
    await runBusy(this.#joinButton, () => this.#joinClass("normal"));
    return this.#errorText.textContent || (getScreen() === "class" ? null : "the class cannot be joined");
  }

  async #joinClass(mode: JoinMode): Promise<void> {
    this.mode = mode;
    setButtonText(this.#joinButton, getString("lobby.joining"));
    setText(this.#errorText, "");
    try {
      if (this.#check && mode !== "tablet" && !(await this.#confirmTakeover())) return;
      if (!this.#joinButton.isConnected) return;
      await this.#actions.enterClass(this);
      if (mode === "tablet") this.#closeDevices();
      else this.#check?.close();
    } catch (error) {
      if (!(error instanceof ClassEndedError)) return setText(this.#errorText, describeError(error));
      this.#closeDevices();
      this.#actions.showEndedClass(this.info as ClassInfo);
    } finally {
      setText(this.#waitText, "");
      this.#progress.hidden = true;
      this.#showJoinLabel();
    }
  }
}
