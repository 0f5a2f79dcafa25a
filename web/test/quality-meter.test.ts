import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { QualityMeter } from "../src/lib/quality-meter";

/** The cases that the Go client's meter passes too. client/quality_meter_test.go describes the format. */
const cases = JSON.parse(readFileSync("../client/testdata/quality_meter.json", "utf8"));

for (const { name, steps, expected } of cases) {
  test(`quality meter: ${name}`, () => {
    let [nowMs, missedAudioMs, transferredSize] = [60_000, 0, 0];
    const meter = new QualityMeter(nowMs);
    for (const { count = 1, ms, down = false, missed = 0, loss = 0, layer, screen = false, stored } of steps) {
      for (let index = 0; index < count; index++) {
        [nowMs, missedAudioMs, transferredSize] = [nowMs + ms, missedAudioMs + missed, transferredSize + 1];
        if (layer !== undefined) meter.addPicture(nowMs, layer, screen);
        const link = { lossRate: loss, roundTripTimeMs: 50, node: down ? 0 : 7 };
        meter.addSample(nowMs, { isReceiving: !down, missedAudioMs, transferredSize, ...link });
      }
      if (stored) meter.markStored(meter.listUnstoredMinutes());
    }
    const actual = meter.listUnstoredMinutes();
    assert.deepEqual(
      actual,
      expected.map((fields: object, index: number) => ({ ...actual[index], ...fields })),
    );
  });
}

test("a failure's text and the number of kept minutes fit a report", () => {
  const meter = new QualityMeter(0);
  const sample = { isReceiving: false, missedAudioMs: 0, transferredSize: 0, lossRate: 0, roundTripTimeMs: 0, node: 0 };
  for (let nowMs = 0; nowMs < 3_600_000; nowMs += 1000) meter.addSample(nowMs, sample);
  meter.addFailure(3_599_000, `é\n${"a".repeat(200)}`);
  const minutes = meter.listUnstoredMinutes();
  assert.deepEqual([minutes.length, minutes[29]?.minute, minutes[29]?.failure], [30, 59, `??${"a".repeat(98)}`]);
});
