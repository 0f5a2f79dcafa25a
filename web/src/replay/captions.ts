/** Shows a recording's WebVTT captions, which the browser parses and times. */

import { createButton, createElement, setPressed, setText } from "../page/ui/dom";
import type { Player } from "./player";
import { getReplayString } from "./strings";

export class Captions {
  readonly element = createElement("p", { id: "captions", dir: "auto", hidden: "" });
  readonly button = createButton("secondary", getReplayString("captions"), () => this.#setShown(!!this.element.hidden));
  readonly #player: Player;
  #track: HTMLTrackElement | undefined;

  constructor(player: Player) {
    this.#player = player;
    this.button.hidden = true;
    if (player.timeline.manifest.has_captions) void this.#loadTrack();
  }

  showCue(): void {
    if (this.#track === undefined) return;
    const { element } = this.#player.audio;
    if (this.#track.parentNode !== element) element.append(this.#track);
    this.#track.track.mode = "hidden";
    const cues = Array.from(this.#track.track.activeCues ?? []) as VTTCue[];
    setText(this.element, cues.map((cue) => cue.getCueAsHTML().textContent).join("\n"));
  }

  /** The gateway comes first, because captions can be corrected after a download. */
  async #loadTrack(): Promise<void> {
    const { source } = this.#player;
    const file = await source.fetchFile("captions").catch(() => source.download.readFile("captions"));
    if (file === undefined) return;
    const src = URL.createObjectURL(new Blob([file], { type: "text/vtt" }));
    this.#track = createElement("track", { kind: "captions", src });
    this.button.hidden = false;
    this.#setShown(true);
  }

  #setShown(isShown: boolean): void {
    this.element.hidden = !isShown;
    setPressed(this.button, isShown);
  }
}
