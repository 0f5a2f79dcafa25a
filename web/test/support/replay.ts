/** Drives and observes the player of recordings. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import type { Probe } from "../probe/inject";
import { type Observation, SYLLABLE_COUNT, type VoiceName } from "../probe/speech";
import { TAP_URL } from "../probe/tap-url";
import type { Cluster, Scope } from "./cluster";
import type { Person } from "./person";
import { waitUntil } from "./process";
import { findSyllables, type Syllable } from "./syllables";

declare const probe: Probe;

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
