/** The lesson that the tests and the benchmark share: strokes, a promotion, a demotion and the kill of a relay. */

import type { ShownFrame } from "../probe/inject";
import type { Fixture, Person } from "./person";
import { waitUntil } from "./process";
import { evaluateSpeech, findSyllables, getPercentile } from "./syllables";

const STROKE_COUNT = 5;

export interface Lesson {
  fixture: Fixture;
  teacher: Person;
  student: Person;
  /** The length of each steady part. */
  syllableCount: number;
}

/** Returns the number of frames that were captured after a stroke was saved, and shown without it. */
function countEarlyFrames(frames: ShownFrame[], savedTimesMs: number[]): number {
  return frames.filter(
    ({ captureMs, strokeCount }) => strokeCount < savedTimesMs.filter((timeMs) => timeMs <= captureMs).length,
  ).length;
}

export async function runLesson({ fixture, teacher, student, syllableCount }: Lesson) {
  await student.recordFrames();
  await student.waitUntilHeard("teacher", 12);

  const audienceMs = Date.now();
  const readSavedTimes = async () =>
    (await teacher.readProbe("acknowledgedMs")).filter((timeMs) => timeMs > audienceMs);
  for (let index = 1; index <= STROKE_COUNT; index++) {
    // A dot on the middle row is one request, so its acknowledgement bounds its stamp.
    await teacher.drawStroke([index / (STROKE_COUNT + 1), 0.5]);
    await waitUntil("the stroke is saved", async () => (await readSavedTimes()).length === index);
  }
  const savedTimesMs = await readSavedTimes();
  await student.waitUntilStrokeCount(STROKE_COUNT);
  await student.waitUntilHeard("teacher", syllableCount);

  const promotionMs = Date.now();
  await teacher.promoteStudent(student);
  await Promise.all([teacher.waitUntilHeard("student", 12), student.waitUntilHeard("teacher", 12)]);

  const stageMs = Date.now();
  await Promise.all([
    teacher.waitUntilHeard("student", syllableCount),
    student.waitUntilHeard("teacher", syllableCount),
  ]);

  const demotionMs = Date.now();
  await teacher.clickButton("Remove {name} from the stage", student);
  await waitUntil(
    "the student is back on a relay",
    async () => (await student.readProbe("status"))?.phase === "audience",
  );
  await student.waitUntilHeard("teacher", 12);

  const killMs = Date.now();
  const relay = (await student.readProbe("status"))?.node as number;
  fixture.cluster.signalNodes(relay, "SIGKILL");
  await waitUntil("the student has failed over", async () => (await student.readProbe("status"))?.node !== relay);
  await student.waitUntilHeard("teacher", syllableCount);
  const endMs = Date.now();

  const speakers = { teacher, student };
  const [heard, teacherHeard] = [await student.readProbe("heard"), await teacher.readProbe("heard")];
  const evaluateVoice = async (voice: keyof typeof speakers, fromMs: number, toMs: number) =>
    evaluateSpeech(
      await speakers[voice].readProbe("spoken"),
      voice === "teacher" ? heard : teacherHeard,
      voice,
      fromMs,
      toMs,
    );
  const frames = await student.readProbe("shown");
  const frameDelays = frames
    .filter(({ timeMs }) => timeMs >= audienceMs && timeMs < promotionMs)
    .map(({ timeMs, captureMs }) => timeMs - captureMs);
  return {
    speech: {
      audience: await evaluateVoice("teacher", audienceMs, promotionMs),
      promotion: await evaluateVoice("teacher", promotionMs, stageMs),
      stage: await evaluateVoice("teacher", stageMs, demotionMs),
      studentToTeacher: await evaluateVoice("student", stageMs, demotionMs),
      demotion: await evaluateVoice("teacher", demotionMs, killMs),
      relayKill: await evaluateVoice("teacher", killMs, endMs),
      wholeLesson: await evaluateVoice("teacher", audienceMs, endMs),
    },
    ownSyllableCount: findSyllables(heard, "student").length + findSyllables(teacherHeard, "teacher").length,
    video: {
      frameCount: frames.length,
      audienceDelayP50Ms: getPercentile(frameDelays, 0.5),
      audienceDelayP99Ms: getPercentile(frameDelays, 0.99),
      maxFreezeMs: Math.max(
        ...frames.slice(1).map(({ timeMs }, index) => timeMs - (frames[index] as ShownFrame).timeMs),
      ),
      backwardCount: frames
        .slice(1)
        .filter(({ captureMs }, index) => captureMs < (frames[index] as ShownFrame).captureMs).length,
      countAfterStrokes: frames.filter(({ captureMs }) => captureMs >= (savedTimesMs.at(-1) as number)).length,
      countBeforeTheirStroke: countEarlyFrames(frames, savedTimesMs),
    },
    outputDelayMs: Math.round((await student.readProbe("status"))?.outputDelayMs ?? NaN),
  };
}
