/** The controls of a player, and the line that says why it waits. */

import { MAX_COORDINATE } from "../page/board/view";
import { getQuality, setSavingData } from "../page/media/data-settings";
import { formatPlainText } from "../page/quiz/formulas";
import { allowRepeats } from "../page/ui/activation";
import { createButton, createElement, createIconButton, setButtonText, setPressed, setText } from "../page/ui/dom";
import { formatDuration, getString } from "../page/ui/strings";
import { Captions } from "./captions";
import { decodeJson } from "./format";
import type { Player } from "./player";
import { describeReplayError, formatPosition, getReplayString } from "./strings";
import type { Timeline } from "./timeline";

const RATES = [0.75, 1, 1.25, 1.5, 1.75, 2];
const SKIP_SECONDS = 10;
/** In the units of a stroke's width. It suits a finger on a phone. */
const TAP_RADIUS = 40;
/** A teacher starts to explain shortly before writing. */
const STROKE_LEAD_SECONDS = 1;
const GAP_NOTICE_SECONDS = 4;
/** A shorter gap cannot hold a word. */
const MIN_SHOWN_GAP_SECONDS = 0.2;

export class Controls {
  readonly element: HTMLElement;
  /** The rows to which a screen adds its own buttons. A button shows and hides the second. */
  readonly buttons: HTMLElement;
  readonly options: HTMLElement;
  readonly #player: Player;
  readonly #captions: Captions;
  readonly #playButton = createButton("primary", "", () => this.#player.setPaused(!this.#player.isPaused));
  readonly #slider = createElement("input", { id: "position", type: "range", step: "any" });
  readonly #gapMarks = createElement("div", { class: "gap-marks" });
  readonly #time = createElement("span", { id: "time", dir: "ltr" });
  readonly #status = createElement("p", { id: "replay-status", role: "status" });
  readonly #speed = createElement("select", { id: "speed", "aria-label": getReplayString("speed") });
  readonly #chapters = createElement("select", { id: "chapters", "aria-label": getReplayString("chapters") });
  #timeline: Timeline | undefined;
  #failure: { error: unknown; text: string } | undefined;
  #isDragging = false;

  constructor(player: Player, hasRoomForOptions: boolean) {
    this.#player = player;
    this.#captions = new Captions(player);
    this.#playButton.id = "play";
    this.#slider.setAttribute("aria-label", getReplayString("position"));
    this.#slider.oninput = () => {
      this.#isDragging = true;
    };
    this.#slider.onchange = () => {
      this.#isDragging = false;
      player.seekTo(this.#slider.valueAsNumber);
    };
    this.#speed.append(...RATES.map((rate) => new Option(`${rate}×`, String(rate))));
    this.#speed.onchange = () => {
      player.rate = Number(this.#speed.value);
    };
    this.#chapters.onchange = () => player.seekTo(Number(this.#chapters.value));
    player.scene.boardArea.board.canvas.onclick = (event) => void this.#seekToStroke(event).catch(console.warn);
    const createSkipButton = (key: "back" | "forward", text: string, seconds: number) => {
      const button = createButton("secondary", text, () => player.seekTo(player.position + seconds));
      button.title = getReplayString(key);
      return allowRepeats(button);
    };
    const createRow = (...children: HTMLElement[]) => createElement("div", { class: "replay-row" }, ...children);
    this.options = createRow(this.#chapters, this.#createModeButton(), this.#captions.button);
    const showOptions = (isShown: boolean) => {
      this.options.hidden = !isShown;
      moreButton.setAttribute("aria-expanded", String(isShown));
    };
    const moreButton = createIconButton("more", getReplayString("more"), () => showOptions(!!this.options.hidden));
    showOptions(hasRoomForOptions);
    this.buttons = createRow(
      createSkipButton("back", `−${SKIP_SECONDS}`, -SKIP_SECONDS),
      this.#playButton,
      createSkipButton("forward", `+${SKIP_SECONDS}`, SKIP_SECONDS),
      this.#speed,
      moreButton,
    );
    this.element = createElement(
      "div",
      { class: "replay-controls" },
      createElement("div", { class: "replay-overlay" }, this.#status, this.#captions.element),
      createElement(
        "div",
        { class: "seek-bar" },
        createElement("div", { class: "slider" }, this.#slider, this.#gapMarks),
        this.#time,
      ),
      this.buttons,
      this.options,
    );
    player.observers.push(() => this.#render());
    this.#render();
  }

  #createModeButton(): HTMLElement {
    const showMode = () => {
      setPressed(button, getQuality() === "saver");
      this.#player.scene.teacherTile.element.hidden = getQuality() === "saver";
      this.#player.scene.boardArea.screenTile.setPerson(
        "",
        getString(getQuality() === "saver" ? "screen.saver" : "screen.loading"),
      );
    };
    const button = createButton("secondary", getReplayString("audioOnly"), () => {
      setSavingData(getQuality() !== "saver");
      showMode();
      if (getQuality() === "saver" && this.#player.scene.isScreenShared) this.#player.seekTo(this.#player.position);
    });
    showMode();
    return button;
  }

  async #seekToStroke({ clientX, clientY }: MouseEvent): Promise<void> {
    const { scene, source, timeline, position } = this.#player;
    const { board } = scene.boardArea;
    const { left, top, width, height } = board.canvas.getBoundingClientRect();
    const [x, y] = [(clientX - left) / width, (clientY - top) / height];
    // The smallest radius with a match selects the nearest stroke.
    const id = [1, 1 / 2, 1 / 8]
      .flatMap((share) => board.findStrokes([x * MAX_COORDINATE, y * MAX_COORDINATE, 0], share * TAP_RADIUS))
      .pop();
    if (id === undefined) return;
    const { logEpoch } = timeline.getClassTime(position);
    const key = `${logEpoch}/${scene.page}/${id}`;
    const file = (await source.download.readFile("strokes")) ?? (await source.fetchFile("strokes"));
    const timeUs = decodeJson<Record<string, number>>(file)[key];
    if (timeUs !== undefined) this.#player.seekTo(timeline.getPosition({ logEpoch, timeUs }) - STROKE_LEAD_SECONDS);
  }

  #showTimeline(timeline: Timeline): void {
    const { manifest, durationSeconds } = timeline;
    this.#slider.max = String(durationSeconds);
    const options = manifest.chapters.map(({ start_seconds, page = 0, quiz }) => {
      const title = getReplayString(quiz ? "chapter.quiz" : "chapter.page", {
        page,
        text: formatPlainText(quiz ?? ""),
      });
      return new Option(`${formatPosition(start_seconds)} ${title}`, String(start_seconds));
    });
    // A replacement would close the list while the person chooses.
    if (JSON.stringify(manifest.chapters) !== JSON.stringify(this.#timeline?.manifest.chapters))
      this.#chapters.replaceChildren(new Option(getReplayString("chapter.start"), "0"), ...options);
    const marks = manifest.gaps
      .filter(({ missing_seconds }) => missing_seconds >= MIN_SHOWN_GAP_SECONDS)
      .map(({ start_seconds }) => {
        const mark = createElement("i");
        mark.style.insetInlineStart = `${(100 * start_seconds) / durationSeconds}%`;
        return mark;
      });
    this.#gapMarks.replaceChildren(...marks);
    this.#timeline = timeline;
  }

  #render(): void {
    const { timeline, position, isPaused, rate } = this.#player;
    if (timeline !== this.#timeline) this.#showTimeline(timeline);
    const shownPosition = this.#player.isAtEnd() ? timeline.durationSeconds : position;
    const duration = formatPosition(Math.max(timeline.durationSeconds, position));
    const time = `${formatPosition(this.#isDragging ? this.#slider.valueAsNumber : shownPosition)} / ${duration}`;
    if (time !== this.#time.textContent) {
      if (!this.#isDragging) this.#slider.valueAsNumber = shownPosition;
      this.#slider.setAttribute("aria-valuetext", time);
      setText(this.#time, time);
    }
    const chapterIndex = timeline.manifest.chapters.filter(
      ({ start_seconds }) => start_seconds <= position + 1e-4,
    ).length;
    if (this.#chapters.selectedIndex !== chapterIndex) this.#chapters.selectedIndex = chapterIndex;
    if (this.#speed.value !== String(rate)) this.#speed.value = String(rate);
    setButtonText(this.#playButton, getReplayString(isPaused ? "play" : "pause"));
    setText(this.#status, this.#describeState());
    this.#captions.showCue();
  }

  #describeState(): string {
    const { failure, position, timeline } = this.#player;
    if (failure !== undefined) {
      if (failure !== this.#failure?.error) this.#failure = { error: failure, text: describeReplayError(failure) };
      return this.#failure.text;
    }
    if (this.#player.source.isRetrying()) return getReplayString("retrying");
    if (this.#player.isLoading()) return getReplayString("loading");
    const current = timeline.manifest.gaps.filter(
      (gap) => gap.start_seconds <= position && position < gap.end_seconds + GAP_NOTICE_SECONDS,
    );
    const losses = current.filter(({ track }) => track !== "strokes" && track !== "slide");
    const seconds = Math.max(0, ...losses.map(({ missing_seconds }) => missing_seconds));
    if (seconds >= MIN_SHOWN_GAP_SECONDS)
      return getReplayString("gap", { duration: formatDuration(Math.ceil(seconds)) });
    if (current.some(({ track }) => track === "slide")) return getReplayString("gap.slide");
    return losses.length < current.length ? getReplayString("gap.strokes") : "";
  }
}
