/**
 * Measures when the machine did not run a test's processes. It reads only its own timer and the kernel's counters, so a
 * defect that blocks, delays or drops media inside the product is no stall.
 */

import { readdirSync, readFileSync } from "node:fs";
import type { Scope } from "./cluster";

const TIMER_INTERVAL_MS = 10;
const SAMPLE_INTERVAL_MS = 100;
/** Shorter waits within one timer or sample interval are common on a busy machine, and cost no speech. */
const MIN_STALL_MS = 80;
/** The unit of /proc/stat. */
const CLOCK_TICK_MS = 10;

/** An interval of wall-clock time. */
export interface Stall {
  startMs: number;
  endMs: number;
}

/** Returns the time from `startMs` to `endMs` that at least one of `stalls` covers. */
export function getStalledMs(stalls: Stall[], startMs: number, endMs: number): number {
  let stalledMs = 0;
  let coveredUntilMs = startMs;
  for (const stall of stalls.toSorted((a, b) => a.startMs - b.startMs)) {
    const untilMs = Math.min(stall.endMs, endMs);
    stalledMs += Math.max(untilMs - Math.max(stall.startMs, coveredUntilMs), 0);
    coveredUntilMs = Math.max(coveredUntilMs, untilMs);
  }
  return stalledMs;
}

/** Returns `fallback` if the thread or process has exited, or the kernel lacks the file. */
function readOptional<Value>(read: () => Value, fallback: Value): Value {
  try {
    return read();
  } catch {
    return fallback;
  }
}

function readProcFile(path: string): string {
  return readOptional(() => readFileSync(`/proc/${path}`, "utf8"), "");
}

/**
 * Returns the cumulative time that each CPU has waited for the hypervisor and each thread of this process's descendants for
 * a CPU, and whether one of those processes is stopped.
 */
function readSchedulerState(): { waitTimesMs: Map<string, number>; hasStoppedProcess: boolean } {
  const waitTimesMs = new Map<string, number>();
  for (const [, cpu, stealTicks] of readProcFile("stat").matchAll(/^(cpu\d+)(?: \d+){7} (\d+)/gm))
    waitTimesMs.set(cpu as string, Number(stealTicks) * CLOCK_TICK_MS);
  let hasStoppedProcess = false;
  const pids = [String(process.pid)];
  for (const pid of pids) {
    hasStoppedProcess ||= readProcFile(`${pid}/stat`).includes(") T ");
    for (const threadId of readOptional(() => readdirSync(`/proc/${pid}/task`), [])) {
      pids.push(...readProcFile(`${pid}/task/${threadId}/children`).split(" ").filter(Boolean));
      const [, waitNs] = readProcFile(`${pid}/task/${threadId}/schedstat`).split(" ");
      if (waitNs !== undefined && pid !== pids[0]) waitTimesMs.set(threadId, Number(waitNs) / 1e6);
    }
  }
  return { waitTimesMs, hasStoppedProcess };
}

/** Returns a list that receives each stall until the end of `scope`. Stalls can overlap. A synchronous call in the test counts as one. */
export function recordStalls(scope: Scope): Stall[] {
  const stalls: Stall[] = [];
  const addStall = (endMs: number, durationMs: number) => {
    if (durationMs >= MIN_STALL_MS) stalls.push({ startMs: endMs - durationMs, endMs });
  };
  let previous = readSchedulerState();
  let [timerMs, sampleMs] = [Date.now(), Date.now()];
  const timerId = setInterval(() => {
    const nowMs = Date.now();
    addStall(nowMs, nowMs - timerMs - TIMER_INTERVAL_MS);
    timerMs = nowMs;
    if (nowMs - sampleMs < SAMPLE_INTERVAL_MS) return;
    const current = readSchedulerState();
    const waitsMs = [...current.waitTimesMs].map(([key, waitMs]) => waitMs - (previous.waitTimesMs.get(key) ?? waitMs));
    addStall(nowMs, Math.max(...waitsMs, current.hasStoppedProcess ? nowMs - sampleMs : 0));
    // The sampling itself is no stall.
    timerMs = Date.now();
    [previous, sampleMs] = [current, nowMs];
  }, TIMER_INTERVAL_MS);
  scope.after(() => clearInterval(timerId));
  return stalls;
}
