/** Sums what a student's page has played into one record for each minute, as client/quality_meter.go does. */

/** An element of the field "minutes" of `POST CLASS/quality` (docs/quality.md). */
export interface QualityMinute {
  minute: number;
  node: number;
  duration_ms: number;
  connecting_ms: number;
  silence_ms: number;
  freeze_ms: number;
  loss_permille: number;
  round_trip_ms: number;
  layer: number;
  bytes: number;
  failed_connection_count: number;
  failure: string;
}

/** The state of a session, which held since the previous sample. */
export interface QualitySample {
  isReceiving: boolean;
  /** These two count from the start of the session. */
  missedAudioMs: number;
  transferredSize: number;
  lossRate: number;
  roundTripTimeMs: number;
  node: number;
}

const MINUTE_MS = 60_000;
/** The limits of a report. */
const MAX_MINUTE_COUNT = 30;
const MAX_FAILURE_LENGTH = 100;
const MAX_FAILURE_COUNT = 1000;
const MAX_ROUND_TRIP_MS = 60_000;
/** A longer time between two samples means that the page has not run, and is not measured. */
const MAX_SAMPLE_INTERVAL_MS = 5000;
/** The time between two pictures is a freeze within these bounds. After the second, the page counts as showing no video. */
const MIN_FREEZE_MS = 400;
const MAX_FREEZE_MS = 5000;
/** Within this time after an outage, playout resumes and counts the audio that it has missed. */
const RESUMPTION_MS = 3000;

/** The sums of one minute. */
class MinuteSums {
  node = 0;
  durationMs = 0;
  connectingMs = 0;
  silenceMs = 0;
  freezeMs = 0;
  receivingMs = 0;
  /** These two are weighted by `receivingMs`. */
  lossSum = 0;
  roundTripSum = 0;
  /** The time without video, and then that with each layer. */
  layerMs = [0, 0, 0, 0];
  bytes = 0;
  failureCount = 0;
  failure = "";
  /** The `durationMs` that a gateway has stored. */
  storedMs = 0;

  describe(minute: number): QualityMinute {
    const { durationMs, connectingMs, layerMs } = this;
    const getMean = (sum: number) => Math.round(sum / Math.max(this.receivingMs, 1));
    return {
      minute,
      node: this.node,
      duration_ms: durationMs,
      connecting_ms: connectingMs,
      silence_ms: Math.min(Math.round(this.silenceMs), durationMs - connectingMs),
      freeze_ms: Math.min(this.freezeMs, durationMs),
      loss_permille: getMean(1000 * this.lossSum),
      round_trip_ms: Math.min(getMean(this.roundTripSum), MAX_ROUND_TRIP_MS),
      layer: layerMs.indexOf(Math.max(...layerMs)) - 1,
      bytes: this.bytes,
      failed_connection_count: Math.min(this.failureCount, MAX_FAILURE_COUNT),
      failure: this.failure,
    };
  }
}

/** Every time is a whole number of milliseconds, as from `Date.now()`. */
export class QualityMeter {
  readonly #minutes = new Map<number, MinuteSums>();
  #sampledAtMs: number;
  #previous = { missedAudioMs: 0, transferredSize: 0 };
  /** The last sample at which the session was not receiving, or undefined until it first was. */
  #outageAtMs: number | undefined;
  /** The part of the last outage that `missedAudioMs` has yet to include, and that must not count again then. */
  #outageMs = 0;
  /** The last node from which the session has received. */
  #node = 0;
  #picture = { shownAtMs: -Infinity, layer: 0, isScreen: false };

  constructor(nowMs: number) {
    this.#sampledAtMs = nowMs;
  }

  addSample(nowMs: number, sample: QualitySample): void {
    const elapsedMs = nowMs - this.#sampledAtMs;
    const isMeasured = elapsedMs >= 0 && elapsedMs <= MAX_SAMPLE_INTERVAL_MS;
    for (let startMs = this.#sampledAtMs; isMeasured && startMs < nowMs; ) {
      const endMs = Math.min(nowMs, startMs - (startMs % MINUTE_MS) + MINUTE_MS);
      this.#addTime(startMs, endMs - startMs, sample);
      startMs = endMs;
    }
    if (sample.isReceiving) this.#outageAtMs ??= -Infinity;
    if ((!sample.isReceiving || !isMeasured) && this.#outageAtMs !== undefined) {
      this.#outageAtMs = nowMs;
      this.#outageMs += Math.max(elapsedMs, 0);
    }
    const missedMs = Math.max(sample.missedAudioMs - this.#previous.missedAudioMs, 0);
    const countedMs = Math.min(missedMs, this.#outageMs);
    this.#outageMs = nowMs - (this.#outageAtMs ?? 0) > RESUMPTION_MS ? 0 : this.#outageMs - countedMs;
    const sums = this.#getSums(nowMs);
    sums.silenceMs += missedMs - countedMs;
    sums.bytes += Math.max(sample.transferredSize - this.#previous.transferredSize, 0);
    this.#previous = sample;
    this.#sampledAtMs = nowMs;
  }

  hasReceived(): boolean {
    return this.#outageAtMs !== undefined;
  }

  /**
   * Notes a picture of the teacher. A shared screen can stand still, so it has no freezes. A caller that does not see every picture
   * passes the browser's own `freezeMs` since its last call.
   */
  addPicture(nowMs: number, layer: number, isScreen: boolean, freezeMs?: number): void {
    const gapMs = nowMs - this.#picture.shownAtMs;
    const isFreeze = gapMs > MIN_FREEZE_MS && !isScreen && !this.#picture.isScreen;
    if (gapMs <= MAX_FREEZE_MS) this.#getSums(nowMs).freezeMs += freezeMs ?? (isFreeze ? gapMs : 0);
    this.#picture = { shownAtMs: nowMs, layer, isScreen };
  }

  addFailure(nowMs: number, reason: string): void {
    const sums = this.#getSums(nowMs);
    sums.failureCount++;
    sums.failure = reason.replace(/[^ -~]/g, "?").slice(0, MAX_FAILURE_LENGTH);
  }

  /** Returns the minutes that have grown since a gateway stored them, including the present one. */
  listUnstoredMinutes(): QualityMinute[] {
    return [...this.#minutes]
      .filter(([, sums]) => sums.durationMs > sums.storedMs)
      .map(([minute, sums]) => sums.describe(minute));
  }

  /** Takes an earlier result of `listUnstoredMinutes`. */
  markStored(minutes: QualityMinute[]): void {
    for (const { minute, duration_ms: durationMs } of minutes) {
      const sums = this.#minutes.get(minute);
      if (sums !== undefined) sums.storedMs = Math.max(sums.storedMs, durationMs);
    }
  }

  #getSums(timeMs: number): MinuteSums {
    const minute = Math.floor(timeMs / MINUTE_MS);
    const sums = this.#minutes.get(minute) ?? new MinuteSums();
    this.#minutes.set(minute, sums);
    const [oldest = 0] = this.#minutes.keys();
    if (this.#minutes.size > MAX_MINUTE_COUNT) this.#minutes.delete(oldest);
    return sums;
  }

  /** Adds a period that lies within one minute. */
  #addTime(startMs: number, periodMs: number, sample: QualitySample): void {
    const sums = this.#getSums(startMs);
    // A clock that steps back passes through a minute twice.
    const durationMs = Math.min(periodMs, MINUTE_MS - sums.durationMs);
    const { shownAtMs, layer, isScreen } = this.#picture;
    const layerIndex = isScreen || startMs - shownAtMs <= MAX_FREEZE_MS ? layer + 1 : 0;
    sums.layerMs[layerIndex] = (sums.layerMs[layerIndex] ?? 0) + durationMs;
    sums.durationMs += durationMs;
    if (sample.isReceiving) this.#node = sample.node || this.#node;
    sums.node = this.#node;
    if (sample.isReceiving) {
      sums.receivingMs += durationMs;
      sums.lossSum += durationMs * sample.lossRate;
      sums.roundTripSum += durationMs * sample.roundTripTimeMs;
    } else if (this.#outageAtMs === undefined) {
      sums.connectingMs += durationMs;
    } else {
      sums.silenceMs += durationMs;
    }
  }
}
