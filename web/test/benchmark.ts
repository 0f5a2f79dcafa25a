/** Measures delays, gaps, CPU time and download size in real browsers. The arguments name the parts to run. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import type { VoiceName } from "./probe/speech";
import { binary, runInScope, type Scope } from "./support/cluster";
import type { Link } from "./support/front";
import { runLesson } from "./support/lesson";
import { DESKTOP, Fixture, type Person, PHONE } from "./support/person";
import { waitUntil } from "./support/process";
import { evaluateSpeech, getPercentile, type Verdict } from "./support/syllables";

const SYLLABLE_COUNT = 100;
const STAGE_DURATION_MS = 30_000;
const SETTLING_DURATION_MS = 8000;
const CROWD_SIZE = 5000;
const CPU_INTERVAL_MS = 10_000;
const CAMERA = { width: 1280, frameRate: 30, isNumbered: true, paletteIndex: 0 };
const seed = Number(process.env.SEED ?? 1);

async function reportLesson(title: string, fixture: Fixture, teacher: Person, student: Person): Promise<void> {
  const { speech, ...rest } = await runLesson({ fixture, teacher, student, syllableCount: SYLLABLE_COUNT });
  console.log(title);
  console.table(speech);
  console.log(
    JSON.stringify({ ...rest, teacherOverflowCount: (await teacher.readProbe("status"))?.sendOverflowCount }),
  );
}

function measureLesson(title: string, link: Link, throttlingRate = 1): Promise<void> {
  return runInScope(async (scope) => {
    const fixture = await Fixture.start(scope);
    const teacherLink = { lossRate: 0, roundTripTimeMs: 20 };
    const teacher = await fixture.enterClass("teacher", "teacher", {
      voice: "teacher",
      camera: CAMERA,
      link: teacherLink,
    });
    const student = await fixture.openLobby("student", "student", { voice: "student", link });
    if (throttlingRate > 1) {
      const devTools = await student.page.context().newCDPSession(student.page);
      await devTools.send("Emulation.setCPUThrottlingRate", { rate: throttlingRate });
    }
    await student.joinClass();
    await reportLesson(title, fixture, teacher, student);
  });
}

/** Measures what `studentCount` students on `link` hear and see of a teacher on `teacherLink`, from 8 s after the last join. */
function measureAudience(title: string, teacherLink: Link, link: Link, studentCount: number): Promise<void> {
  return runInScope(async (scope) => {
    const fixture = await Fixture.start(scope);
    const camera = { ...CAMERA, width: 640, frameRate: 15 };
    const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera, link: teacherLink });
    const students: Person[] = [];
    for (let index = 1; index <= studentCount; index++)
      students.push(await fixture.enterClass("student", `student-${index}`, { link }));
    await sleep(SETTLING_DURATION_MS);
    for (const student of students) await student.recordFrames();
    const [startMs, endMs] = [Date.now(), Date.now() + STAGE_DURATION_MS];
    await sleep(STAGE_DURATION_MS + 1000);
    const rows: Record<string, object> = {};
    for (const student of students) {
      const [spoken, heard] = [await teacher.readProbe("spoken"), await student.readProbe("heard")];
      const frames = (await student.readProbe("shown")).filter(({ timeMs }) => timeMs >= startMs && timeMs < endMs);
      const framesPerSecond = (1000 * frames.length) / STAGE_DURATION_MS;
      rows[student.name] = { ...evaluateSpeech(spoken, heard, "teacher", startMs, endMs), framesPerSecond };
    }
    console.log(title);
    console.table(rows);
  });
}

/** Measures every direction between the teacher, a speaker on a clean link and a second speaker on `link`. */
function measureStage(title: string, link: Link): Promise<void> {
  return runInScope(async (scope) => {
    const fixture = await Fixture.start(scope);
    const enter = (voice: VoiceName, link: Link) =>
      fixture.enterClass(voice === "teacher" ? voice : "student", voice, {
        voice,
        link,
        camera: { ...CAMERA, width: voice === "teacher" ? 640 : 320, frameRate: 15 },
      });
    const people: Record<VoiceName, Person> = {
      teacher: await enter("teacher", { lossRate: 0, roundTripTimeMs: 20 }),
      student: await enter("student", { lossRate: 0, roundTripTimeMs: 40 }),
      secondStudent: await enter("secondStudent", link),
    };
    await people.secondStudent.waitUntilHeard("teacher", 48);
    for (const voice of ["student", "secondStudent"] as const) {
      await people.teacher.promoteStudent(people[voice]);
      await people.teacher.waitUntilHeard(voice, 12);
    }
    const startMs = Date.now();
    await sleep(STAGE_DURATION_MS);
    const verdicts: Record<string, Verdict> = {};
    for (const [voice, speaker] of Object.entries(people) as [VoiceName, Person][]) {
      for (const listener of Object.values(people).filter((person) => person !== speaker)) {
        const [heard, spoken] = [await listener.readProbe("heard"), await speaker.readProbe("spoken")];
        verdicts[`${voice} to ${listener.name}`] = evaluateSpeech(
          spoken,
          heard,
          voice,
          startMs,
          startMs + STAGE_DURATION_MS,
        );
      }
    }
    console.log(`stage with a clean student, and secondStudent at ${title}`);
    console.table(verdicts);
  });
}

/** Returns the CPU time of all processes of `browser` over an interval, in percent of one core. */
async function measureCpuPercent(browser: Browser): Promise<number> {
  const devTools = await browser.newBrowserCDPSession();
  const readSeconds = async () =>
    (await devTools.send("SystemInfo.getProcessInfo")).processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
  const startSeconds = await readSeconds();
  await sleep(CPU_INTERVAL_MS);
  return Math.round((((await readSeconds()) - startSeconds) * 100_000) / CPU_INTERVAL_MS);
}

/** Alternates the student's page and its WHEP fallback, which is native WebRTC playback of the same stream. */
async function measureStudentCpu(scope: Scope, size: string, viewport: typeof PHONE): Promise<void> {
  const fixture = await Fixture.start(scope, []);
  const results = { client: [] as number[], native: [] as number[] };
  for (const kind of ["client", "native", "client", "native", "client", "native"] as const) {
    const missingApis = kind === "native" ? ["VideoDecoder"] : [];
    const { page } = await fixture.enterClass("student", "student", { viewport, missingApis, isUnobserved: true });
    const readSize = () =>
      page
        .locator("#teacher video")
        .evaluate(({ videoWidth, videoHeight }: HTMLVideoElement) => `${videoWidth}x${videoHeight}`);
    await waitUntil(`the picture is ${size}`, async () => (await readSize()) === size);
    await sleep(2000);
    results[kind].push(await measureCpuPercent(fixture.browser));
    await page.context().close();
  }
  console.log(`student, ${size}, percent of a core: ${JSON.stringify(results)}`);
}

async function measureTeacherCpu(scope: Scope): Promise<void> {
  const fixture = await Fixture.start(scope);
  const teacher = await fixture.openLobby("teacher", "teacher", {
    voice: "teacher",
    camera: CAMERA,
    isUnobserved: true,
  });
  await sleep(3000);
  const lobbyPercent = await measureCpuPercent(fixture.browser);
  await teacher.joinClass();
  await sleep(3000);
  console.log(
    `teacher, percent of a core: ${lobbyPercent} in the device check, ${await measureCpuPercent(fixture.browser)} teaching`,
  );
}

async function measureJoin(scope: Scope): Promise<void> {
  const fixture = await Fixture.start(scope);
  await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
  for (const missingApis of [[], ["AudioDecoder"]]) {
    const student = await fixture.openLobby("student", "student", { missingApis });
    let previousSize = 0;
    for (const visit of ["first visit", "second visit"]) {
      await student.page.waitForLoadState("networkidle");
      const tapMs = Date.now();
      await student.joinClass();
      const sound = await waitUntil("there is sound", async () =>
        (await student.readProbe("heard")).find(({ peak }) => peak > 0),
      );
      const size = student.front.getSentSize();
      console.log(
        `${visit}, missing [${missingApis}]: ${size - previousSize} HTTP bytes, first sound ${sound.timeMs - tapMs} ms after the tap`,
      );
      previousSize = size;
      await student.page.reload();
    }
    await student.page.close();
  }
}

/** The browser's teacher replaces the scenario's, so the synthetic viewers receive its media and fail their own checks. */
async function measureCrowd(scope: Scope): Promise<void> {
  const fixture = await Fixture.start(scope);
  const scenario = {
    duration: "600s",
    cluster: { regions: ["north", "south"] },
    links: { clean: 1 },
    classes: [
      {
        name: "crowd",
        viewers: CROWD_SIZE,
        stage: { interval: "0s" },
        joins: [{ at: "1s", over: "15s", share: 1 }],
        storms: [{ at: "20s", over: "2s", share: 1, hold: "6s" }],
      },
    ],
  };
  const path = join(fixture.cluster.directory, "crowd.yaml");
  writeFileSync(path, JSON.stringify(scenario));
  const generator = spawn(`${binary}-bench`, ["run", path, "--cluster", fixture.cluster.config], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(generator, "close");
  scope.after(() => generator.kill("SIGTERM") && exit);
  fixture.className = await waitUntil("the scenario's class exists", async () => {
    const { classes } = (await (await fixture.cluster.requestAsAdmin("GET", "/v1/classes")).json()) as {
      classes: { name: string }[];
    };
    return classes.find(({ name }) => name.includes("crowd"))?.name;
  });
  await sleep(8000);
  const teacher = await fixture.enterClass("teacher", "teacher", {
    voice: "teacher",
    camera: CAMERA,
    viewport: DESKTOP,
  });
  await teacher.waitUntilText("#hand-count", /^[1-9],\d+/);
  const intervals = await teacher.page.locator(".viewport").evaluate(async (viewport) => {
    const times: number[] = [];
    while (times.length < 200) {
      viewport.scrollBy(0, 300);
      times.push(await new Promise(requestAnimationFrame));
    }
    viewport.scrollTo(0, 0);
    return times.slice(1).map((time, index) => Math.round(time - (times[index] as number)));
  });
  console.log(
    `scrolling ${await teacher.readText("#hand-count")} hands: frame interval p50 ${getPercentile(intervals, 0.5)} ms, p99 ${getPercentile(intervals, 0.99)} ms`,
  );
  await teacher.clickAndConfirm("Lower all", "Lower all hands");
  await teacher.clickButton("Clear page");
  const student = await fixture.enterClass("student", "browser-student", {
    voice: "student",
    link: { lossRate: 0, roundTripTimeMs: 40 },
  });
  await teacher.waitUntilText("#viewer-count", /^5,00/);
  await reportLesson(`beside ${CROWD_SIZE} synthetic viewers`, fixture, teacher, student);
  console.log(`the teacher's page shows: ${(await teacher.readText(".fact")).replace("\n", ", ")}`);
}

const parts: Record<string, () => Promise<void>> = {
  clean: () => measureLesson("no loss, round trip 40 ms", { lossRate: 0, roundTripTimeMs: 40 }),
  loss20: () => measureLesson("20% loss, round trip 80 ms", { lossRate: 0.2, roundTripTimeMs: 80, seed }),
  loss40: () => measureLesson("40% loss, round trip 80 ms", { lossRate: 0.4, roundTripTimeMs: 80, seed }),
  stage0: () => measureStage("no loss, round trip 80 ms", { lossRate: 0, roundTripTimeMs: 80 }),
  stage20: () => measureStage("20% loss, round trip 80 ms", { lossRate: 0.2, roundTripTimeMs: 80, seed }),
  stage40: () => measureStage("40% loss, round trip 80 ms", { lossRate: 0.4, roundTripTimeMs: 80, seed }),
  stageBursts: () =>
    measureStage("30% loss in bursts, round trip 80 ms", {
      lossRate: 0,
      burstLossRate: 0.3,
      roundTripTimeMs: 80,
      seed,
    }),
  stageNarrow: () =>
    measureStage("20% loss at 450 kbit/s, round trip 80 ms", {
      lossRate: 0.2,
      roundTripTimeMs: 80,
      bitsPerSecond: 450_000,
      seed,
    }),
  sharedLink: () =>
    measureAudience(
      "four students share 600 kbit/s",
      { lossRate: 0, roundTripTimeMs: 20 },
      { lossRate: 0, roundTripTimeMs: 40, bitsPerSecond: 600_000, isShared: true },
      4,
    ),
  uplink: () =>
    measureAudience(
      "the teacher has 600 kbit/s with 2% loss",
      { lossRate: 0.02, roundTripTimeMs: 40, bitsPerSecond: 600_000, seed },
      { lossRate: 0, roundTripTimeMs: 40 },
      1,
    ),
  throttled: () => measureLesson("main thread throttled 4x, round trip 40 ms", { lossRate: 0, roundTripTimeMs: 40 }, 4),
  cpu180: () => runInScope((scope) => measureStudentCpu(scope, "320x180", PHONE)),
  cpu720: () => runInScope((scope) => measureStudentCpu(scope, "1280x720", { width: 940, height: 1200 })),
  cpuTeacher: () => runInScope(measureTeacherCpu),
  join: () => runInScope(measureJoin),
  crowd: () => runInScope(measureCrowd),
};

const names = process.argv.length > 2 ? process.argv.slice(2) : Object.keys(parts);
for (const name of names) {
  const runPart = parts[name];
  if (runPart === undefined) throw new Error(`the part is "${name}", expected one of ${Object.keys(parts).join(", ")}`);
  await runPart();
}
