/** F9 on a simulated loudspeaker: a sound server of the test's own feeds the browser's output back to its microphone. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";
import { Fixture } from "./support/person";

/** -34 dBFS, about 30 dB below the peaks of the teacher's speech. */
const AUDIBLE_PEAK = 0.02;
/** The canceller learns the room from the first second of speech. */
const CONVERGENCE_MS = 2000;
const MEASUREMENT_MS = 4000;
/**
 * In samples. The simulated loudspeaker runs on the CPUs of both browsers and the cluster. With the default of 10 ms
 * it drops buffers when those are busy, and each drop changes the echo's delay (journal/browser-playout.md).
 */
const DEVICE_BUFFER_SIZE = 2048;

const isMissing = spawnSync("pulseaudio", ["--version"]).error !== undefined && process.env.CI !== "true";
const skip =
  browserTestOptions.skip || (isMissing && "pulseaudio is not on PATH") || (isFirefox && "it is written for Chromium");

test("F9: a student on a loudspeaker sends no teacher speech back", { ...browserTestOptions, skip }, async (t) => {
  const fixture = await Fixture.start(t);
  // The canceller cannot estimate the delay of the probe's periodic tones, so the teacher says real words.
  const recording = readFileSync("../internal/dev/demo/sample/speech.ogg", "base64");
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", recording });
  const browser = await launchBrowser(t, { isAudible: true, extraArgs: [`--audio-buffer-size=${DEVICE_BUFFER_SIZE}`] });
  const student = await new Fixture(t, fixture.cluster, browser).enterClass("student", "student");
  await student.page.context().grantPermissions(["microphone"]);

  /** Returns the time for which the teacher hears something, as a share of that for which the student does. */
  async function measureEchoShare(): Promise<number> {
    const openedMs = Date.now();
    await sleep(CONVERGENCE_MS + MEASUREMENT_MS);
    const [echo, speech] = await Promise.all([teacher, student].map((person) => person.readProbe("heard")));
    const getPeaks = (observations: typeof echo = [], fromMs = CONVERGENCE_MS, toMs = Infinity) =>
      observations
        .filter(({ timeMs }) => timeMs >= openedMs + fromMs && timeMs < openedMs + toMs)
        .map(({ peak }) => peak);
    const formatLevel = (peaks: number[]) => `${Math.round(20 * Math.log10(Math.max(...peaks)))} dBFS`;
    t.diagnostic(
      `speech ${formatLevel(getPeaks(speech))}; echo ${formatLevel(getPeaks(echo, 0, CONVERGENCE_MS))}, then ${formatLevel(getPeaks(echo))}`,
    );
    const countAudible = (peaks: number[]) => peaks.filter((peak) => peak > AUDIBLE_PEAK).length;
    assert.ok(countAudible(getPeaks(speech)) > 100, "the student's loudspeaker played less than 1 s of speech");
    return countAudible(getPeaks(echo)) / countAudible(getPeaks(speech));
  }

  await teacher.promoteStudent(student);
  const echoShare = await measureEchoShare();
  assert.ok(echoShare < 0.05, `the teacher heard an echo for ${echoShare} of the speech`);

  // The same room without cancellation shows that the measurement can detect an echo.
  await student.clickButton("Microphone");
  await student.page.evaluate(() => {
    const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    navigator.mediaDevices.getUserMedia = () => getUserMedia({ audio });
  });
  await student.clickButton("Microphone");
  const controlShare = await measureEchoShare();
  assert.ok(
    controlShare > 0.5,
    `without cancellation the teacher heard an echo for only ${controlShare} of the speech`,
  );
});
