/** A download needs no gateway for what it holds. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { RecordingSource } from "../src/replay/source";
import { ReplayVideo } from "../src/replay/video";
import { waitUntil } from "./support/process";

test("a downloaded screen is read while the request for the camera before it hangs", async (t) => {
  Object.assign(globalThis, { VideoDecoder: class {} });
  const segments = [false, false, true].map((hasScreen, number) => ({ logEpoch: 0, number, hasScreen }));
  const [readNames, fetchedNames]: [string[], string[]] = [[], []];
  const source = {
    timeline: { segments, getIndex: (position: number) => Math.floor(position / 4) },
    download: { isComplete: () => true, readFile: async (name: string) => void readNames.push(name) },
    fetchFile: (name: string, signal: AbortSignal) =>
      new Promise((_, reject) => {
        fetchedNames.push(name);
        signal.addEventListener("abort", reject);
        signal.throwIfAborted();
      }),
  };
  const [host, controller] = [
    { position: 1, rate: 1, getLayerCount: () => 1, showPicture() {}, showPlayability() {} },
    new AbortController(),
  ];
  t.after(() => controller.abort());
  void new ReplayVideo(source as unknown as RecordingSource, host, controller.signal).loadSegments();
  await waitUntil("the camera is requested", () => fetchedNames.length > 0);
  assert.deepEqual(readNames, ["0-0-video0"]);
  host.position = 7.8;
  await waitUntil("the screen is read", () => readNames.includes("0-2-video0"));
});
