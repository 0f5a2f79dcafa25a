/** The encoders under the behaviour that the WebCodecs specification allows. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { buildSync } from "esbuild";
import { getNextDueTime } from "../src/worker/capture-clock";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";

declare function countScreenUpdates(share: number): Promise<number>;
declare function describeOrientations(orientations: object[]): Promise<string[]>;
declare function measureAudioLayers(): Promise<{ kbps: number; peak: number }[]>;
declare function measureCameraBitrates(bitrates: number[]): Promise<number[]>;
declare function publishAfterReclamation(source: string): Promise<void>;

for (const cameraRate of [15, 20, 25, 30, 60]) {
  test(`a layer keeps 15 frames/s from a camera with ${cameraRate} frames/s and jitter`, () => {
    let [dueMs, frameCount] = [-Infinity, 0];
    for (let index = 0; index < 60 * cameraRate; index++) {
      const captureMs = (1000 * index) / cameraRate + 5 * Math.sin(index * index);
      if (captureMs < dueMs) continue;
      dueMs = getNextDueTime(dueMs, captureMs, 1000 / 15);
      frameCount++;
    }
    assert.ok(Math.abs(frameCount - 60 * 15) <= 1, `${frameCount} frames in a minute`);
  });
}

test("the encoders", browserTestOptions, async (t) => {
  const page = await (await launchBrowser(t)).newPage();
  // WebCodecs needs a secure context, which a file is.
  await page.goto(new URL("../package.json", import.meta.url).href);
  const bundle = buildSync({ entryPoints: ["test/probe/codecs.ts"], bundle: true, write: false });
  await page.evaluate(bundle.outputFiles[0]?.text ?? "");

  await t.test("publish the pictures of a rotated phone upright", { skip: isFirefox }, async () => {
    const orientations = [{}, { rotation: 90 }, { rotation: 270 }, { rotation: 180 }, { flip: true }];
    assert.deepEqual(await page.evaluate((list) => describeOrientations(list), orientations), [
      "320x180 top left",
      "180x320 top right",
      "180x320 bottom left",
      "320x180 bottom right",
      "320x180 top right",
    ]);
  });

  await t.test("publish the microphone in a full and a smaller layer, which both decode", async () => {
    const [full, low] = await page.evaluate(() => measureAudioLayers());
    assert.ok(
      full && low && low.kbps < 0.8 * full.kbps && full.peak > 0.1 && low.peak > 0.1,
      JSON.stringify([full, low]),
    );
  });

  await t.test("lower the camera's bitrate when the uplink narrows, and raise it again", async () => {
    const kbps = await page.evaluate(() => measureCameraBitrates([150_000, 70_000, 150_000]));
    const [before = 0, during = 0, after = 0] = kbps;
    t.diagnostic(`${kbps.map(Math.round)} kbit/s`);
    assert.ok(during < 0.7 * before && during < 0.7 * after, `the bitrates are ${kbps} kbit/s`);
  });

  await t.test("skip the updates of a shared screen for which the uplink has no room", async () => {
    assert.notEqual(await page.evaluate(() => countScreenUpdates(1)), 0);
    assert.equal(await page.evaluate(() => countScreenUpdates(1e-6)), 0);
  });

  for (const source of ["microphone", "camera", "screen"]) {
    await t.test(`publish the ${source} again after the browser has reclaimed them`, () =>
      assert.doesNotReject(page.evaluate((name) => publishAfterReclamation(name), source)),
    );
  }
});
