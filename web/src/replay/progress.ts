/** Remembers a person's position in a recording, and reports how much a student has played (docs/recording.md). */

import { fetchAuthorized } from "../lib/authorization";
import { getApiUrl } from "../lib/join";
import { hasErrorCode, type Link } from "../page/link";
import { getReplayKey, loadValue, type ReplayProgress, storeValue } from "../page/storage";
import type { Player } from "./player";
import type { ClassTime } from "./timeline";

const STORE_INTERVAL_MS = 1000;
const REPORT_INTERVAL_MS = 60_000;
const DEVICE_COUNT = 1024;

/** Each report has the device's total, so the next one makes up for a failure. */
function createReport({ device, seconds: exactSeconds, reportedSeconds }: ReplayProgress): RequestInit {
  const seconds = Math.floor(exactSeconds);
  const body = JSON.stringify({ device, seconds, added_seconds: Math.max(seconds - reportedSeconds, 0) });
  return { method: "POST", body, keepalive: true };
}

/** Reports the record `key` without a player. A deleted recording has no attendance to report to, so that counts as done. */
export async function reportStoredProgress(link: Link, key: `replay/${string}`): Promise<void> {
  const stored = loadValue(key) as Required<ReplayProgress>;
  const path = `/v1/classes/${encodeURIComponent(stored.className)}/recording/views?id=${key.split("/")[1]}`;
  const isReported = await fetchAuthorized(getApiUrl(link.gatewayUrl, path), link, createReport(stored)).then(
    () => true,
    (error) => hasErrorCode(error, "not_found"),
  );
  if (isReported) storeValue(key, { ...(loadValue(key) ?? stored), reportedSeconds: Math.floor(stored.seconds) });
}

export class Progress {
  readonly #player: Player;
  readonly #key: `replay/${string}`;
  readonly #timers: ReturnType<typeof setInterval>[];
  readonly #handleVisibilityChange = () => void this.#reportSeconds();
  #stored: ReplayProgress;
  #countedSeconds = 0;
  /** Whether a report has been sent, with or without success. */
  #hasReported = false;
  /** The position at the last write. It is undefined for a rewind, whose position is not remembered. */
  #storedPosition: number | undefined;

  constructor(player: Player, remembersPosition = true) {
    this.#player = player;
    this.#storedPosition = remembersPosition ? player.position : undefined;
    this.#key = getReplayKey(player.timeline.manifest.id, player.source.link.user);
    const device = Math.floor(Math.random() * DEVICE_COUNT);
    this.#stored = loadValue(this.#key) ?? { device, seconds: 0, reportedSeconds: 0, logEpoch: 0, timeUs: 0 };
    this.#timers = [
      // The first report is early, because only a student in the attendance can be found by a viewer code. An earlier page may
      // also have played without a network.
      setInterval(() => (this.#hasReported ? this.#storeProgress() : void this.#reportSeconds()), STORE_INTERVAL_MS),
      setInterval(() => void this.#reportSeconds(), REPORT_INTERVAL_MS),
    ];
    document.addEventListener("visibilitychange", this.#handleVisibilityChange);
  }

  /** Returns where the person stopped, or 0 after the end. */
  getStoredPosition(): number {
    return this.#player.timeline.getPosition(this.#stored);
  }

  storePosition(classTime: ClassTime): void {
    this.#updateRecord(() => classTime);
  }

  close(): void {
    for (const timer of this.#timers) clearInterval(timer);
    document.removeEventListener("visibilitychange", this.#handleVisibilityChange);
    void this.#reportSeconds();
  }

  /** Reads the record first, because another tab may have changed it. */
  #updateRecord(getChange: (stored: ReplayProgress) => Partial<ReplayProgress>): void {
    const stored = loadValue(this.#key) ?? this.#stored;
    this.#stored = { ...stored, ...getChange(stored) };
    storeValue(this.#key, this.#stored);
  }

  #storeProgress(): void {
    const { timeline, position, playedSeconds } = this.#player;
    // A paused tab leaves the position to one that plays.
    const hasMoved = this.#storedPosition !== undefined && position !== this.#storedPosition;
    const classTime = hasMoved ? timeline.getClassTime(this.#player.isAtEnd() ? 0 : position) : {};
    if (hasMoved) this.#storedPosition = position;
    this.#updateRecord(({ seconds }) => ({
      ...classTime,
      className: timeline.manifest.name,
      seconds: seconds + playedSeconds - this.#countedSeconds,
    }));
    this.#countedSeconds = playedSeconds;
  }

  async #reportSeconds(): Promise<void> {
    this.#storeProgress();
    const [{ source }, seconds] = [this.#player, Math.floor(this.#stored.seconds)];
    if (source.link.role !== "student" || seconds <= this.#stored.reportedSeconds) return;
    this.#hasReported = true;
    await source.sendRequest("/views", createReport(this.#stored)).then(
      () => this.#updateRecord(() => ({ reportedSeconds: seconds })),
      () => {},
    );
  }
}
