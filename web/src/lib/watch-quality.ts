/** Measures a page that watches over WHEP from the browser's statistics, across the sessions that follow each other. */

import { QualityReporter, type ReportTarget } from "./quality-reporter";
import type { Watch } from "./watch";

const POLL_INTERVAL_MS = 1000;
const SAMPLES_PER_MS = 48;

/** What the page knows of its present session. */
export interface WatchState {
  watch: Watch | undefined;
  isReceiving: boolean;
  layer: number;
}

const NO_COUNTERS = {
  size: 0,
  lostCount: 0,
  receivedCount: 0,
  concealedMs: 0,
  frameCount: 0,
  freezeMs: 0,
  roundTripMs: 0,
};

/** Returns the counters of a session. Those that a browser lacks stay 0. */
async function readCounters(watch: Watch): Promise<typeof NO_COUNTERS> {
  const counters = { ...NO_COUNTERS };
  const teacherTrackId = watch.teacherStream.getAudioTracks()[0]?.id;
  (await watch.getStats()).forEach((stats) => {
    if (stats.type === "candidate-pair") {
      counters.size += (stats.bytesReceived ?? 0) + (stats.bytesSent ?? 0);
      if (stats.nominated) counters.roundTripMs = 1000 * (stats.currentRoundTripTime ?? 0);
    }
    if (stats.type !== "inbound-rtp") return;
    counters.lostCount += stats.packetsLost ?? 0;
    counters.receivedCount += stats.packetsReceived ?? 0;
    counters.frameCount += stats.framesDecoded ?? 0;
    counters.freezeMs += 1000 * (stats.totalFreezesDuration ?? 0);
    // The silent concealment is that of a teacher who sends nothing, or of an outage, which counts anyway.
    if (stats.trackIdentifier === teacherTrackId)
      counters.concealedMs += ((stats.concealedSamples ?? 0) - (stats.silentConcealedSamples ?? 0)) / SAMPLES_PER_MS;
  });
  return counters;
}

/** Reports the quality of a student's page, and returns the function that ends that. It takes the argument of `QualityReporter.close`. */
export function reportWatchQuality(target: ReportTarget, getState: () => WatchState): (isShared: boolean) => void {
  const reporter = new QualityReporter(target);
  const totals = { missedAudioMs: 0, transferredSize: 0 };
  let previous: { watch: Watch | undefined; counters: typeof NO_COUNTERS } = {
    watch: undefined,
    counters: NO_COUNTERS,
  };
  const timer = setInterval(async () => {
    const { watch, isReceiving, layer } = getState();
    const earlier = watch === previous.watch ? previous.counters : NO_COUNTERS;
    const counters = watch === undefined ? NO_COUNTERS : await readCounters(watch).catch(() => earlier);
    const getGrowth = (name: keyof typeof NO_COUNTERS) => Math.max(counters[name] - earlier[name], 0);
    previous = { watch, counters };
    totals.missedAudioMs += getGrowth("concealedMs");
    totals.transferredSize += getGrowth("size");
    if (getGrowth("frameCount") > 0)
      reporter.meter.addPicture(Date.now(), layer, false, Math.round(getGrowth("freezeMs")));
    const lossRate = getGrowth("lostCount") / Math.max(getGrowth("lostCount") + getGrowth("receivedCount"), 1);
    reporter.meter.addSample(Date.now(), {
      ...totals,
      isReceiving,
      lossRate,
      roundTripTimeMs: counters.roundTripMs,
      node: 0,
    });
  }, POLL_INTERVAL_MS);
  return (isShared) => {
    clearInterval(timer);
    reporter.close(isShared);
  };
}
