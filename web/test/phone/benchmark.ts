/** `make bench-phone`: a phone's time to the first audio (T24) and its bytes (T25). docs/performance.md describes it. */

import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { launchBrowser } from "../support/browser";
import { binary, type Cluster, runInScope, type Scope, startCluster } from "../support/cluster";
import { DESKTOP } from "../support/person";
import { Phone } from "./phone";
import { prepareSources, type Sources, scorePictures } from "./pictures";
import type { PhoneProbe } from "./probe";

declare const phoneProbe: PhoneProbe;

type Figures = Record<string, number>;

/** A webcam's picture inside a screencast, from Debian's forensics-samples-files. */
const DEFAULT_VIDEO = "/usr/share/forensics-samples/original-files/movie2/movie-hello.mp4";
const DEFAULT_CROP = "248:140:116:110";
/** Read speech, from Debian's pocketsphinx-testdata. */
const DEFAULT_SPEECH_DIRECTORY = "/usr/share/pocketsphinx/test/data/librivox";
const THROTTLING_RATE = 4;
const SETTLING_DURATION_MS = 10_000;
/** One loop of the default speech. */
const MEASUREMENT_DURATION_MS = 25_000;
/** One loop of the video. */
const RECORDING_DURATION_MS = 16_000;
const STROKE_INTERVAL_MS = 2000;

/** The Musts, as the highest ratio to the baseline. */
const MAX_RATIOS: Figures = {
  "400 kbit/s, empty cache (ms)": 0.5,
  "1.6 Mbit/s, empty cache (ms)": 0.5,
  "1.6 Mbit/s, full cache (ms)": 0.5,
  "portrait (MB/h)": 0.65,
  "audio and board (MB/h)": 0.7,
};
const MIN_FRAME_RATE = 15;

const { values: flags } = parseArgs({
  options: {
    baseline: { type: "string" },
    runs: { type: "string", default: "3" },
    only: { type: "string" },
    video: { type: "string" },
    speech: { type: "string", multiple: true },
    ffprobe: { type: "string", default: "ffprobe" },
  },
});

/** Resolves a flag's path against the repository's root, where make runs. */
function resolvePath(path: string): string {
  return resolve("..", path);
}

/** Starts a cluster whose teacher is a real page that speaks and writes. */
async function startLesson(scope: Scope, binaryPath: string, sources: Sources): Promise<Cluster> {
  const cluster = await startCluster(scope, undefined, binaryPath);
  const extraArgs = [
    "--use-fake-device-for-media-stream",
    "--use-fake-ui-for-media-stream",
    `--use-file-for-fake-video-capture=${sources.cameraPath}`,
    `--use-file-for-fake-audio-capture=${sources.microphonePath}`,
  ];
  const page = await (await launchBrowser(scope, { extraArgs })).newPage({ viewport: DESKTOP });
  await page.goto(`${cluster.gateway_url}/#token=${cluster.issueToken("teacher", "teacher", "Teacher")}`);
  await page.waitForSelector(".has-video");
  await page.click("#join");
  await page.waitForSelector("#phase:has-text('Live')");
  const box = (await page.locator("#board").boundingBox()) as DOMRect;
  const drawStrokes = async () => {
    for (let index = 0; ; index++) {
      const interval = sleep(STROKE_INTERVAL_MS);
      const [x, y] = [box.x + 40 + (index % 12) * 50, box.y + 40 + (Math.floor(index / 12) % 8) * 40];
      await page.mouse.move(x, y);
      await page.mouse.down();
      for (let step = 1; step <= 20; step++) await page.mouse.move(x + 2 * step, y + 15 * Math.sin(step));
      await page.mouse.up();
      await interval;
    }
  };
  // It rejects when the browser closes.
  drawStrokes().catch(() => {});
  return cluster;
}

function createLink(cluster: Cluster, user: string): string {
  return `${cluster.gateway_url}/#token=${cluster.issueToken("student", user, user)}`;
}

/** The teacher is that of `classroom dev`, because a page's encoders would take CPUs from the phone. */
async function measureJoins(scope: Scope, binaryPath: string): Promise<Figures> {
  const cluster = await startCluster(scope, [], binaryPath);
  const figures: Figures = {};
  const measureJoin = async (phone: Phone, name: string) => {
    const { page, milestones } = await phone.openLink(
      createLink(cluster, `join-${Object.keys(figures).length}`),
      THROTTLING_RATE,
    );
    const steps = Object.entries(milestones).sort((a, b) => a[1] - b[1]);
    console.log(`  ${name}: ${steps.map((step) => step.join(" ")).join(", ")}`);
    figures[`${name} (ms)`] = milestones.audio as number;
    return page;
  };
  await runInScope(async (scope) => measureJoin(await Phone.start(scope, 400_000), "400 kbit/s, empty cache"));
  await runInScope(async (scope) => {
    const phone = await Phone.start(scope, 1_600_000);
    await measureJoin(phone, "1.6 Mbit/s, empty cache");
    await sleep(SETTLING_DURATION_MS / 2);
    await phone.restartBrowser();
    await measureJoin(phone, "1.6 Mbit/s, full cache");
  });
  return figures;
}

async function measureBytes(scope: Scope, binaryPath: string, sources: Sources): Promise<Figures> {
  const link = createLink(await startLesson(scope, binaryPath, sources), "student");
  const phone = await Phone.start(scope, 10_000_000);
  const { page } = await phone.openLink(link);
  const figures: Figures = {};
  const readTotals = async () => ({
    cpuSeconds: await phone.readCpuSeconds(),
    pictureCount: await page.evaluate(() => phoneProbe.pictureCount),
    ...(await phone.readCounters()),
  });
  const measureMode = async (mode: string) => {
    await sleep(SETTLING_DURATION_MS);
    const start = await readTotals();
    await sleep(MEASUREMENT_DURATION_MS);
    const end = await readTotals();
    const getRate = (key: keyof typeof start) => ((end[key] - start[key]) * 1000) / (end.timeMs - start.timeMs);
    figures[`${mode} (MB/h)`] = ((getRate("uplinkSize") + getRate("downlinkSize")) * 3600) / 1e6;
    figures[`${mode}, uplink (MB/h)`] = (getRate("uplinkSize") * 3600) / 1e6;
    figures[`${mode}, tab's CPU (% of a core)`] = getRate("cpuSeconds") * 100;
    return getRate("pictureCount");
  };
  figures["frames/s"] = Math.round(await measureMode("portrait"));
  const pictures = await page.evaluate((durationMs) => phoneProbe.recordPictures(durationMs), RECORDING_DURATION_MS);
  await page.click("#data-saver");
  await measureMode("audio and board");
  figures.VMAF = scorePictures(sources, pictures, flags.ffprobe);
  return figures;
}

function getMedian(runs: Figures[], name: string): number {
  return runs.map((figures) => figures[name] ?? NaN).sort((a, b) => a - b)[runs.length >> 1] ?? NaN;
}

/** Prints every run's figures, and returns the Musts that the medians miss. A Must that was not measured is missed. */
function reportFigures(current: Figures[], baseline: Figures[]): string[] {
  const getRatio = (name: string) => getMedian(current, name) / getMedian(baseline, name);
  const formatRuns = (runs: Figures[], name: string) => runs.map((run) => Number(run[name]?.toFixed(1))).join(", ");
  const rows = Object.keys(current[0] ?? {}).map((name) => [
    name,
    { baseline: formatRuns(baseline, name), current: formatRuns(current, name), ratio: getRatio(name).toFixed(3) },
  ]);
  console.table(Object.fromEntries(rows));
  const misses = Object.entries(MAX_RATIOS).flatMap(([name, limit]) => (getRatio(name) <= limit ? [] : [name]));
  if (!(getRatio("VMAF") >= 1)) misses.push("VMAF");
  if (!(getMedian(current, "frames/s") >= MIN_FRAME_RATE)) misses.push("frames/s");
  return misses;
}

await runInScope(async (scope) => {
  if (![undefined, "join", "bytes"].includes(flags.only))
    throw new Error(`--only is "${flags.only}", expected join or bytes`);
  const directory = mkdtempSync(join(tmpdir(), "classroom-sources-"));
  scope.after(() => rmSync(directory, { recursive: true }));
  const listSpeechPaths = () =>
    flags.speech?.map(resolvePath) ??
    readdirSync(DEFAULT_SPEECH_DIRECTORY)
      .filter((name) => name.endsWith(".wav"))
      .map((name) => join(DEFAULT_SPEECH_DIRECTORY, name));
  const crop = flags.video ? "iw:iw*9/16" : DEFAULT_CROP;
  const sources =
    flags.only !== "join" &&
    prepareSources(directory, resolvePath(flags.video ?? DEFAULT_VIDEO), crop, listSpeechPaths());
  const runs = { baseline: [] as Figures[], current: [] as Figures[] };
  const binaryPaths = { baseline: flags.baseline && resolvePath(flags.baseline), current: binary };
  for (let runNumber = 1; runNumber <= Number(flags.runs); runNumber++) {
    for (const version of ["baseline", "current"] as const) {
      const binaryPath = binaryPaths[version];
      if (binaryPath === undefined) continue;
      console.log(`${version}, run ${runNumber}`);
      runs[version].push({
        ...(flags.only !== "bytes" && (await runInScope((scope) => measureJoins(scope, binaryPath)))),
        ...(sources && (await runInScope((scope) => measureBytes(scope, binaryPath, sources)))),
      });
    }
  }
  const misses = reportFigures(runs.current, runs.baseline);
  console.log(misses.length === 0 ? "The Musts of T24 and T25 hold." : `Missed or not compared: ${misses.join("; ")}`);
  process.exitCode = misses.length === 0 ? 0 : 1;
});
