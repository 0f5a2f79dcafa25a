import assert from "node:assert/strict";
import { test } from "node:test";
import { DatagramSender, MAX_QUEUE_LENGTH, MAX_SPARE_FRAME_COUNT } from "../src/worker/sender";

/** Returns a sender that records [frame index, datagram size] for each write. */
function createSender() {
  const writes: [number, number][] = [];
  const sender = new DatagramSender();
  const addFrame = sender.addRtpSender<{ index: number; data: ArrayBuffer }>((frame) => {
    writes.push([frame.index, frame.data.byteLength]);
  });
  let frameCount = 0;
  const addFrames = (count: number) => {
    for (let i = 0; i < count; i++) addFrame({ index: frameCount++, data: new ArrayBuffer(0) });
  };
  return { sender, writes, addFrames };
}

test("an idle sender writes nothing, then a bounded burst in its newest frames", () => {
  const { sender, writes, addFrames } = createSender();
  addFrames(MAX_SPARE_FRAME_COUNT + 10);
  assert.equal(writes.length, 0);
  for (let size = 1; size <= MAX_SPARE_FRAME_COUNT + 1; size++) sender.send(new ArrayBuffer(size));
  assert.equal(writes.length, MAX_SPARE_FRAME_COUNT);
  addFrames(1);
  assert.deepEqual(
    writes,
    Array.from({ length: MAX_SPARE_FRAME_COUNT + 1 }, (_, i) => [10 + i, 1 + i]),
  );
  assert.equal(sender.overflowCount, 0);
});

test("a full queue drops and counts its oldest datagrams", () => {
  const { sender, writes, addFrames } = createSender();
  for (let size = 1; size <= MAX_QUEUE_LENGTH + 3; size++) sender.send(new ArrayBuffer(size));
  addFrames(2 * MAX_QUEUE_LENGTH);
  assert.equal(sender.overflowCount, 3);
  assert.deepEqual(
    writes,
    Array.from({ length: MAX_QUEUE_LENGTH }, (_, i) => [i, 4 + i]),
  );
});

test("RTP senders share one bucket, whose frames stop when it is full and start when it is half empty", () => {
  const supplies: boolean[] = [];
  const writes: number[] = [];
  const sender = new DatagramSender((isSupplying) => supplies.push(isSupplying));
  const transceivers = [0, 1].map((transceiver) => sender.addRtpSender(() => writes.push(transceiver)));
  for (let index = 0; index < MAX_SPARE_FRAME_COUNT; index++) {
    assert.deepEqual(supplies, []);
    for (const addFrame of transceivers) addFrame({ data: new ArrayBuffer(0) });
  }
  for (let index = 0; index < MAX_SPARE_FRAME_COUNT; index++) sender.send(new ArrayBuffer(1));
  assert.deepEqual(supplies, [false]);
  sender.send(new ArrayBuffer(1));
  assert.deepEqual(supplies, [false, true]);
  assert.deepEqual(writes.slice(0, 4), [0, 1, 0, 1]);
});
