/** Drives and observes the player of recordings. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { type Manifest, Timeline } from "../../src/replay/timeline";
import type { Probe } from "../probe/inject";
import { type Observation, SYLLABLE_COUNT, SYLLABLE_MS, type VoiceName } from "../probe/speech";
import { TAP_URL } from "../probe/tap-url";
import type { Cluster, Scope } from "./cluster";
import type { Person } from "./person";
import { waitUntil } from "./process";
import { getStalledMs, type Stall } from "./stalls";
import { findSyllables, type Syllable } from "./syllables";

declare const probe: Probe;

/** The error of an estimated capture time. */
const CAPTURE_ERROR_MS = 200;
/** A stall can cost speech that was captured up to this long before it, and is still on its way. */
const STALL_LAG_MS = 1000;

export function readPosition({ page }: Person): Promise<number> {
  return page.evaluate(() => probe.replayElements[0]?.currentTime ?? 0);
}

/** Adds TAP_URL to Cache Storage, so that the service worker serves the probe's AudioWorklet module offline. */
export function precacheProbeWorklet({ page }: Person): Promise<void> {
  return page.evaluate(async (url) => (await caches.open("test-probe")).add(url), TAP_URL);
}

/** Delays each command that changes the diversion of the page's media by `delayMs`, as a busy worker does. */
export function delayDiversionCommands({ page }: Person, delayMs: number): Promise<void> {
  return page.evaluate((delayMs) => {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (command, ...rest: unknown[]) {
      if (command.type === "divertMedia") setTimeout(() => postMessage.call(this, command), delayMs);
      else Reflect.apply(postMessage, this, [command, ...rest]);
    };
  }, delayMs);
}

/** Moves the slider, and resolves with the milliseconds until the audio can play and no slide is loading. */
export function seekTo({ page }: Person, position: number): Promise<number> {
  return page.evaluate(async (position) => {
    const [slider, startMs] = [document.querySelector("#position") as HTMLInputElement, performance.now()];
    slider.valueAsNumber = position;
    slider.dispatchEvent(new Event("change"));
    while (probe.replayElements[0]?.seeking || document.querySelector(".page-badge.is-loading"))
      await new Promise((resolve) => setTimeout(resolve, 2));
    return performance.now() - startMs;
  }, position);
}

/** Resolves with the next `count` syllables of `voice` that the player puts out. A changed pitch would yield none. */
export function waitUntilReplayed(person: Person, voice: VoiceName, count: number): Promise<Syllable[]> {
  const startMs = Date.now();
  const readSyllables = async () => {
    const recent = (await person.readProbe("replayed")).filter(({ timeMs }) => timeMs > startMs);
    const syllables = findSyllables(recent, voice);
    return syllables.length >= count + 2 ? syllables.slice(2) : undefined;
  };
  return waitUntil(`${person.name} replays the ${voice}`, readSyllables, 250) as Promise<Syllable[]>;
}

/** Returns the pairs of neighbours in `syllables` between which one is skipped or repeated. */
export function findDiscontinuities(syllables: Syllable[]): Syllable[][] {
  return syllables
    .slice(1)
    .map((next, index) => [syllables[index] as Syllable, next] as const)
    .filter(([previous, next]) => next.index !== (previous.index + 1) % SYLLABLE_COUNT)
    .map((pair) => [...pair]);
}

/** Returns the wall-clock time of the class time 0, from the next status of a person in the live class. */
export async function readClassOriginMs({ page }: Person): Promise<number> {
  const handle = await page.waitForFunction(
    (previous) => {
      const { status } = probe;
      return status !== previous && status?.positionUs && Date.now() - status.positionUs / 1000 - status.delayMs;
    },
    await page.evaluateHandle(() => probe.status),
    { polling: 10 },
  );
  return Number(await handle.jsonValue());
}

/** Starts to sample the position of the page's first player. The result returns the wall-clock times and positions so far. */
export async function recordPositions({ page }: Person): Promise<() => Promise<[timeMs: number, position: number][]>> {
  const handle = await page.evaluateHandle(() => {
    const samples: [number, number][] = [];
    setInterval(() => samples.push([Date.now(), probe.replayElements[0]?.currentTime ?? 0]), 50);
    return samples;
  });
  return () => handle.jsonValue();
}

/** Returns a function from the wall-clock time at which a player put out a sound to that of its capture. */
export function createCaptureClock(
  manifest: Manifest,
  classOriginMs: number,
  samples: [timeMs: number, position: number][],
): (outputMs: number) => number {
  const timeline = new Timeline(manifest);
  return (outputMs) => {
    const [, position = NaN] = samples.findLast(([timeMs]) => timeMs <= outputMs) ?? [];
    return classOriginMs + timeline.getClassTime(position).timeUs / 1000;
  };
}

/**
 * Reports whether the machine stalled, around the capture of a pair, for as long as the syllables between them last. A player
 * then lacks their frames. The first needs only a part of its time, because a fragment of a syllable is not identified.
 */
export function enclosesStall(
  pair: Syllable[],
  stalls: Stall[],
  getCaptureMs: (syllable: Syllable) => number,
): boolean {
  const [previous, next] = pair as [Syllable, Syllable];
  const missingCount = (next.index - previous.index - 1 + SYLLABLE_COUNT) % SYLLABLE_COUNT;
  const stalledMs = getStalledMs(stalls, getCaptureMs(previous) - CAPTURE_ERROR_MS, getCaptureMs(next) + STALL_LAG_MS);
  return stalledMs > (missingCount - 1) * SYLLABLE_MS;
}

/**
 * Reports whether the one syllable between a pair was played at twice the speed, but not identified. It lasts 50 ms, of which the
 * transitions can leave too few hops for a run. `observations` must hold at least one of them, and neither neighbour may fill its time.
 */
export function enclosesFastSyllable(
  [previous, next]: Syllable[],
  observations: Observation[],
  voice: VoiceName,
): boolean {
  if (previous === undefined || next?.index !== previous.index + 2) return false;
  const between = observations.filter(({ timeMs }) => timeMs > previous.startMs && timeMs < next.startMs);
  return (
    between.some((observation) => observation[voice] === previous.index + 1) &&
    Math.max(previous.durationMs, next.durationMs) <= 70 &&
    Math.abs(next.startMs - previous.startMs - 100) <= 20 &&
    next.gapMs <= 20
  );
}

export async function allocatePorts(count: number): Promise<number[]> {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => (server.address() as AddressInfo).port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports;
}

/** Runs nginx with a file of deploy/ in front of the gateway, and resolves with its origin. */
export async function startNginx(
  scope: Scope,
  { directory, gateway_url }: Pick<Cluster, "directory" | "gateway_url">,
  fileName = "nginx-recordings.conf",
): Promise<string> {
  const address = `127.0.0.1:${await allocatePorts(1)}`;
  const included = readFileSync(`../deploy/${fileName}`, "utf8")
    .replace("127.0.0.1:8080", new URL(gateway_url).host)
    .replace("127.0.0.1:8000", address);
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${name};`);
  const config = `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${paths.join("")}\n${included} }`;
  writeFileSync(join(directory, "nginx.conf"), config);
  const server = spawn("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "nginx.log"], {
    env: { PATH: `${process.env.PATH}:/usr/sbin` },
    stdio: "inherit",
  });
  scope.after(() => server.kill("SIGKILL"));
  await waitUntil("nginx listens", () => fetch(`http://${address}/v1/health`).catch(() => undefined));
  return `http://${address}`;
}
