/** Echo on a simulated loudspeaker: a sound server of the test's own feeds the browser's output back to its microphone. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";
import { Fixture } from "./support/person";
import { isRealtime } from "./support/realtime";

/** -34 dBFS, about 30 dB below the peaks of the teacher's speech. */
const AUDIBLE_PEAK = 0.02;
/** The canceller learns the room from the first second of speech. */
const CONVERGENCE_MS = 2000;
const MEASUREMENT_MS = 4000;
/** The teacher hears an echo for more than this share of the speech if nothing cancels it. */
const MIN_UNCANCELLED_SHARE = 0.5;
/** -26 dBFS. An unconverged canceller passes peaks of -13 to 0 dBFS. */
const MAX_EARLY_ECHO_PEAK = 0.05;
/**
 * In samples. The simulated loudspeaker runs on the CPUs of both browsers and the cluster. With the default of 10 ms
 * it drops buffers when those are busy, and each drop changes the echo's delay (journal/decisions/browser-playout.md).
 */
const DEVICE_BUFFER_SIZE = 2048;

/** A stall drops a device buffer, after which the canceller must converge again (K53). */
const skip =
  browserTestOptions.skip ||
  (!isRealtime && "runs in `make test-realtime`") ||
  (isFirefox && "it is written for Chromium");

/** Returns a WAV file of half a second with three ticks of 5 ms, in base64. */
function recordTick(): string {
  const samples = Int16Array.from({ length: 24_000 }, (_, index) =>
    index % 8000 < 240 ? 16_000 * Math.sin(index / 4) : 0,
  );
  // 48,000 bytes of mono, 16-bit samples at 48 kHz.
  const header = "52494646a4bb000057415645666d7420100000000100010080bb000000770100020010006461746180bb0000";
  return Buffer.concat([Buffer.from(header, "hex"), Buffer.from(samples.buffer)]).toString("base64");
}

test("a new speaker is heard while the teacher's microphone carries short sounds", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const [teacher, student] = await Promise.all([
    fixture.enterClass("teacher", "teacher", { voice: "teacher", recording: recordTick() }),
    fixture.enterClass("student", "student", { voice: "student" }),
  ]);
  await teacher.promoteStudent(student);
  // A gap in the ticks during the promotion would let the speaker in, so the microphone opens again after it.
  await student.clickButton("Microphone");
  await teacher.page.waitForSelector('#stage .muted[title="Microphone off"]');
  await student.clickButton("Microphone");
  const startMs = Date.now();
  await teacher.waitUntilHeard("student", 3);
  assert.ok(Date.now() - startMs < 8000, `the student was heard after ${Date.now() - startMs} ms`);
  assert.ok(
    (await student.readProbe("heard")).some(({ peak }) => peak > AUDIBLE_PEAK),
    "the student heard no tick",
  );
});

test("a student on a loudspeaker sends no teacher speech back", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  // The canceller cannot estimate the delay of the probe's periodic tones, so the teacher says real words.
  const recording = readFileSync("../internal/dev/demo/sample/speech.ogg", "base64");
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", recording });
  const browser = await launchBrowser(t, { isAudible: true, extraArgs: [`--audio-buffer-size=${DEVICE_BUFFER_SIZE}`] });
  const student = await new Fixture(t, fixture.cluster, browser).enterClass("student", "student");
  await student.page.context().grantPermissions(["microphone"]);

  /**
   * Returns the peak that the teacher hears while the canceller converges and, for the time after, how long the
   * teacher hears something as a share of how long the student does.
   */
  async function measureEcho(): Promise<{ earlyPeak: number; share: number }> {
    const openedMs = Date.now();
    await sleep(CONVERGENCE_MS + MEASUREMENT_MS);
    const [echo = [], speech] = await Promise.all([teacher, student].map((person) => person.readProbe("heard")));
    const getPeaks = (observations: typeof echo = [], fromMs = CONVERGENCE_MS, toMs = Infinity) =>
      observations
        .filter(({ timeMs }) => timeMs >= openedMs + fromMs && timeMs < openedMs + toMs)
        .map(({ peak }) => peak);
    const formatLevel = (peaks: number[]) => `${Math.round(20 * Math.log10(Math.max(0, ...peaks)))} dBFS`;
    t.diagnostic(
      `speech ${formatLevel(getPeaks(speech))}; echo ${formatLevel(getPeaks(echo, 0, CONVERGENCE_MS))}, then ${formatLevel(getPeaks(echo))} in ${getPeaks(echo).length} hops`,
    );
    const countAudible = (peaks: number[]) => peaks.filter((peak) => peak > AUDIBLE_PEAK).length;
    assert.ok(countAudible(getPeaks(speech)) > 100, "the student's loudspeaker played less than 1 s of speech");
    return {
      earlyPeak: Math.max(0, ...getPeaks(echo, 0, CONVERGENCE_MS)),
      share: countAudible(getPeaks(echo)) / countAudible(getPeaks(speech)),
    };
  }

  async function checkNoEcho(): Promise<void> {
    const { earlyPeak, share } = await measureEcho();
    assert.ok(earlyPeak < MAX_EARLY_ECHO_PEAK, `the teacher heard an echo with a peak of ${earlyPeak} at first`);
    assert.ok(share < 0.05, `the teacher heard an echo for ${share} of the speech`);
  }

  await teacher.promoteStudent(student);
  await checkNoEcho();

  // The worst case is a new canceller that has heard only silence when the teacher starts to speak.
  await teacher.clickButton("Microphone");
  await student.clickButton("Microphone");
  await student.clickButton("Microphone");
  await sleep(CONVERGENCE_MS);
  await teacher.clickButton("Microphone");
  await checkNoEcho();

  // The same room without cancellation shows that the measurement can detect an echo.
  await student.clickButton("Microphone");
  await student.page.evaluate(() => {
    const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    navigator.mediaDevices.getUserMedia = () => getUserMedia({ audio });
  });
  await student.clickButton("Microphone");
  const { share: controlShare } = await measureEcho();
  assert.ok(
    controlShare > MIN_UNCANCELLED_SHARE,
    `without cancellation the teacher heard an echo for only ${controlShare} of the speech`,
  );
});
