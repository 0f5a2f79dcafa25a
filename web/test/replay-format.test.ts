import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeMain, decodeVideo, type Frame } from "../src/replay/format";
import { type Manifest, Timeline } from "../src/replay/timeline";

function createRandom(seed: number): (limit: number) => number {
  let state = seed;
  return (limit) => {
    state = (state * 48271) % 2147483647;
    return state % limit;
  };
}

function encodeUint(value: number): number[] {
  return value < 128 ? [value] : [128 + (value % 128), ...encodeUint(Math.floor(value / 128))];
}

test("pictures are decoded exactly, and every truncation is an error", () => {
  for (let seed = 1; seed <= 20; seed++) {
    const drawInteger = createRandom(seed);
    const [frames, fields]: [Frame[], number[]] = [[], [1, 5]];
    // A class that waited for a week has capture times above 2^32.
    for (let [index, sequence, captureUs] = [0, 0, 0]; index < 5; index++) {
      const [step, elapsedUs, distance] = [drawInteger(300), drawInteger(1e6) * 1e6, drawInteger(2)];
      const [isScreen, payload] = [
        drawInteger(2),
        Uint8Array.from({ length: 1 + drawInteger(200) }, () => drawInteger(128)),
      ];
      [sequence, captureUs] = [sequence + step, captureUs + elapsedUs];
      fields.push(...(index === 0 ? [4 * isScreen + 1, 0, 2, 0, seed] : [4 * isScreen]));
      fields.push(step, elapsedUs, drawInteger(1e5), distance, payload.length, ...payload);
      const flags = { isScreen: isScreen === 1, isKeyframe: distance === 0 };
      frames.push({ slot: 0, layer: 1, grant: 0, incarnation: seed, sequence, captureUs, payload, ...flags });
    }
    const { buffer } = Uint8Array.from(fields.flatMap(encodeUint));
    assert.deepEqual(decodeVideo(buffer), frames);
    for (let size = 0; size < buffer.byteLength; size++)
      assert.throws(() => decodeVideo(buffer.slice(0, size)), RangeError);
    assert.throws(() => decodeMain(buffer));
  }
});

test("positions skip absences, continue through a restore, and survive the filling of a gap", () => {
  const createTimeline = (...ranges: number[][]) =>
    new Timeline({ ranges: ranges.map(([log_epoch, first, count]) => ({ log_epoch, first, count })) } as Manifest);
  const timeline = createTimeline([0, 10, 2], [0, 20, 1], [7, 3, 2]);
  for (let position = 0; position <= 20; position += 0.5)
    assert.equal(timeline.getPosition(timeline.getClassTime(position)), position);
  assert.deepEqual(timeline.getClassTime(13), { logEpoch: 7, timeUs: 13e6 });
  assert.equal(timeline.getPosition({ logEpoch: 0, timeUs: 60e6 }), 8);
  const filled = createTimeline([0, 10, 11], [7, 3, 2]);
  assert.equal(filled.getPosition(timeline.getClassTime(9)), 41);
  assert.ok(!filled.extendsTimeline(timeline) && timeline.extendsTimeline(createTimeline([0, 10, 1])));
});
