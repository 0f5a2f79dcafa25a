/** One person's picture, name and voice activity. */

import { createElement, createIcon, setLabel, setText } from "../ui/dom";
import { getString } from "../ui/strings";

/** Chromium's sink of VideoFrames. It costs half the CPU time of a canvas. */
declare const MediaStreamTrackGenerator:
  | (new (options: {
      kind: "video";
    }) => MediaStreamTrack & { writable: WritableStream<VideoFrame> })
  | undefined;

/** Without a frame for this long, the placeholder replaces the frozen picture. */
const FRAME_TIMEOUT_MS = 3000;
/** A peak above -30 dBFS counts as speech. */
const SPEECH_LEVEL = 0.03;

export class Tile {
  readonly video = createElement("video", { playsinline: "", autoplay: "", "aria-hidden": "true" });
  readonly #avatar = createElement("span", { class: "avatar", "aria-hidden": "true" });
  readonly #hint = createElement("span", { class: "hint" });
  readonly #name = createElement("bdi");
  readonly #mutedIcon = createElement("span", { class: "muted", role: "img", hidden: "" }, createIcon("microphone"));
  readonly element = createElement(
    "div",
    { class: "tile" },
    this.video,
    createElement("div", { class: "placeholder" }, this.#avatar, this.#hint),
    createElement("div", { class: "caption" }, this.#mutedIcon, this.#name),
  );
  /** Shows and closes a frame. Undefined until the first frame. */
  #renderFrame: ((frame: VideoFrame) => void) | undefined;
  #closeRenderer: (() => void) | undefined;
  #lastFrameMs = 0;

  readonly #keepsFrames: boolean;

  /** `keepsFrames` suits a still screen, whose only frame a video element could miss while it starts. */
  constructor(keepsFrames = false) {
    this.#keepsFrames = keepsFrames;
    this.video.muted = true;
  }

  /** `hint` is shown in the absence of video. The avatar has the first letter of `fullName`. */
  setPerson(name: string, hint: string, fullName = name): void {
    setText(this.#name, name);
    setText(this.#avatar, [...fullName.trim()][0]?.toLocaleUpperCase() ?? "");
    setText(this.#hint, hint);
  }

  setMicrophone(state: "on" | "off" | "muted"): void {
    this.#mutedIcon.hidden = state === "on";
    if (state !== "on") setLabel(this.#mutedIcon, getString(`stage.${state}`));
  }

  /** Takes each report of the voice's level. */
  setLevel(level: number): void {
    this.element.classList.toggle("is-speaking", level > SPEECH_LEVEL);
    if (this.#renderFrame !== undefined && performance.now() - this.#lastFrameMs > FRAME_TIMEOUT_MS) {
      this.element.classList.remove("has-video");
    }
  }

  showFrame(frame: VideoFrame): void {
    this.#renderFrame ??= this.#openRenderer();
    this.#renderFrame(frame);
    this.#lastFrameMs = performance.now();
    this.element.classList.toggle("has-video", true);
  }

  /** Shows `stream`, or the placeholder. `isMirrored` suits one's own camera. */
  showStream(stream: MediaStream | undefined, isMirrored = false): void {
    this.#closeRenderer?.();
    this.#renderFrame = this.#closeRenderer = undefined;
    this.video.srcObject = stream ?? null;
    this.video.classList.toggle("is-mirrored", isMirrored);
    this.element.classList.toggle("has-video", (stream?.getVideoTracks().length ?? 0) > 0);
  }

  #openRenderer(): (frame: VideoFrame) => void {
    if (!this.#keepsFrames && typeof MediaStreamTrackGenerator !== "undefined") {
      const track = new MediaStreamTrackGenerator({ kind: "video" });
      const writer = track.writable.getWriter();
      this.showStream(new MediaStream([track]));
      this.#closeRenderer = () => track.stop();
      return (frame) => void writer.write(frame).catch(() => frame.close());
    }
    const canvas = createElement("canvas", { "aria-hidden": "true" });
    const context = canvas.getContext("2d", { alpha: false }) as CanvasRenderingContext2D;
    this.video.after(canvas);
    this.#closeRenderer = () => canvas.remove();
    return (frame) => {
      if (canvas.width !== frame.displayWidth || canvas.height !== frame.displayHeight) {
        canvas.width = frame.displayWidth;
        canvas.height = frame.displayHeight;
      }
      context.drawImage(frame, 0, 0);
      frame.close();
    };
  }
}
