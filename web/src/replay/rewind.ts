/**
 * Plays the recording of a running class in its room, faster, until it reaches the live class. The session stays connected, and
 * diverts its frames to the player.
 */

import type { Session, SessionEvent } from "../lib";
import type { Room } from "../page/room/room";
import { createButton, createElement } from "../page/ui/dom";
import type { Diversion } from "../shared/types";
import { CatchUp } from "./catch-up";
import { Controls } from "./controls";
import { LiveTail } from "./live-tail";
import { BUFFER_SECONDS, Player } from "./player";
import { Progress } from "./progress";
import type { RecordingSource } from "./source";
import { getReplayString } from "./strings";
import { type ClassTime, SEGMENT_US } from "./timeline";

const CATCH_UP_RATE = 1.5;
/** This long before the end of the recording, the player continues with the live session's frames. */
const BRIDGE_LEAD_SECONDS = 1;
/** The session receives video while the player is within this time of the recording's end. */
const LIVE_VIDEO_LEAD_SECONDS = 12;
/** Without live audio for this long, the teacher or the connection has gone. */
const SILENCE_TIMEOUT_MS = 1000;
/** Frames of different slots arrive out of order by less than this. */
const REORDER_US = 100_000;
/** The player closes this long after it has got its last frames, which silence follows. */
const DRAIN_DURATION_MS = 3000;

export interface RewindHost {
  session: Session;
  room: Room;
  /** Starts a rewind at a class time. */
  rewindTo(timeUs: number): void;
}

export class Rewind {
  /** False once the room shows the live class again. */
  isBehind = true;
  readonly #host: RewindHost;
  readonly #player: Player;
  readonly #catchUp: CatchUp;
  readonly #progress: Progress;
  readonly #controls: Controls;
  readonly #tail = new LiveTail();
  readonly #label = createElement("span", { id: "behind", class: "pill" }, getReplayString("rewind.label"));
  #diversion: Diversion = "audio";

  constructor(host: RewindHost, source: RecordingSource, start: ClassTime, backSeconds: number) {
    const { session, room } = host;
    this.#host = host;
    const player = new Player(source);
    this.#player = player;
    this.#catchUp = new CatchUp(player);
    this.#progress = new Progress(player, false);
    this.#controls = new Controls(player, matchMedia("(min-width: 60rem)").matches);
    const liveButton = createButton("danger", getReplayString("rewind.live"), () => this.close());
    liveButton.id = "go-live";
    const startButton = createButton("secondary", getReplayString("rewind.start"), () => player.seekTo(0));
    this.#controls.options.append(startButton);
    this.#controls.buttons.append(liveButton);
    session.divertMedia("audio");
    for (const [live, recorded] of this.#listReplacements()) live.replaceWith(recorded);
    room.controls.before(this.#controls.element);
    room.element.classList.add("is-behind");
    player.observers.push(() => this.#handleTick());
    this.#applyMute();
    this.seekTo(start, backSeconds);
  }

  getClassTime(): ClassTime {
    return this.#player.timeline.getClassTime(this.#player.position);
  }

  /** Makes the recording's next player start where this one is. */
  storePosition(): void {
    this.#progress.storePosition(this.getClassTime());
  }

  /** `backSeconds` counts in the recording, which skips the teacher's absences. */
  seekTo(start: ClassTime, backSeconds: number): void {
    this.#host.room.closeNotes();
    this.#player.rate = CATCH_UP_RATE;
    this.#player.seekTo(this.#player.timeline.getEarlierPosition(start, backSeconds));
    this.#player.setPaused(false);
  }

  handleEvent(event: SessionEvent): void {
    if (!this.isBehind) return;
    this.#tail.handleEvent(event);
    // The end of an earlier rewind's diversion precedes this one's frames.
    if (event.type === "diversionEnded" && this.#tail.newestUs > 0) this.#drainPlayer();
    const needsStudent =
      event.type === "phase" ? event.phase === "invited" : event.type === "event" && event.kind === "quizOpen";
    if (!needsStudent) return;
    const { timeUs } = this.getClassTime();
    this.close();
    const action = { label: getReplayString("rewind.resume"), handleClick: () => this.#host.rewindTo(timeUs) };
    this.#host.room.notices.showMessage("rewind", getReplayString("rewind.interrupted"), action);
  }

  /** Returns to the live class at once. */
  close(): void {
    this.#showLiveClass();
    this.#player.close();
  }

  #listReplacements(): [live: Element, recorded: Element][] {
    const [{ room }, { scene }] = [this.#host, this.#player];
    return [
      [room.boardArea.element, scene.boardArea.element],
      [room.teacherTile.element, scene.side],
      [room.state.pill, this.#label],
    ];
  }

  #showLiveClass(): void {
    if (!this.isBehind) return;
    this.isBehind = false;
    this.#setDiversion("none");
    for (const [live, recorded] of this.#listReplacements()) recorded.replaceWith(live);
    this.#controls.element.remove();
    this.#host.room.element.classList.remove("is-behind");
    this.#progress.close();
  }

  /** Runs at each tick, because the player can replace its element. */
  #applyMute(): void {
    this.#player.audio.element.muted = this.#host.room.isOutputMuted;
  }

  #handleTick(): void {
    const [player, tail] = [this.#player, this.#tail];
    const { lastSegment, position } = player;
    this.#applyMute();
    if (!this.#host.room.element.isConnected) this.close();
    if (this.isBehind && !player.isLive) this.#catchUp.restoreRate();
    if (!this.isBehind || lastSegment === undefined) return;
    const remainingSeconds = player.timeline.durationSeconds - position;
    const bridgeUs = (lastSegment.number + 1) * SEGMENT_US;
    const isSilent = performance.now() - tail.receivedAtMs > SILENCE_TIMEOUT_MS;
    if (player.isLive || (player.isEndLoaded() && remainingSeconds < BRIDGE_LEAD_SECONDS && tail.startUs <= bridgeUs)) {
      player.addLiveContent(tail.takeContent(bridgeUs), tail.newestUs - REORDER_US);
      this.#approachLiveClass(tail.newestUs / 1e6 + lastSegment.offsetSeconds - position, isSilent);
    } else if (player.isAtEnd() && isSilent && this.#host.room.state.isConnected()) {
      this.close();
    } else {
      this.#setDiversion(remainingSeconds < LIVE_VIDEO_LEAD_SECONDS ? "audioAndVideo" : "audio");
    }
  }

  #setDiversion(diversion: Diversion): void {
    if (diversion === this.#diversion || this.#diversion === "none") return;
    this.#diversion = diversion;
    this.#host.session.divertMedia(diversion);
  }

  /** Shows the live class, while the player finishes the diverted frames. */
  #drainPlayer(): void {
    const [player, tail] = [this.#player, this.#tail];
    // The student can have sought back just before the pause.
    if (!player.isLive) {
      this.close();
      return;
    }
    this.#showLiveClass();
    // The silence after the last frames pushes them through the element.
    player.addLiveContent(tail.takeContent(0), tail.newestUs + SEGMENT_US);
    setTimeout(() => player.close(), DRAIN_DURATION_MS);
  }

  #approachLiveClass(lagSeconds: number, isSilent: boolean): void {
    const player = this.#player;
    // After a long pause, the recording has these frames too.
    if (lagSeconds > BUFFER_SECONDS) player.seekTo(player.position);
    this.#setDiversion(this.#catchUp.updateLag(lagSeconds, isSilent, performance.now()));
  }
}
