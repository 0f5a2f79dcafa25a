/** A teacher's reload while floor control has no quorum, which relies on the state that the worker saves. */

import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("a teacher who reloads without quorum keeps the video and the speakers", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });
  const student = await fixture.enterClass("student", "student", { voice: "student" });
  await student.recordFrames();
  await teacher.promoteStudent(student);
  await teacher.waitUntilHeard("student", 6);
  await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
  await teacher.waitUntilText("#save-state", "Saved");

  fixture.cluster.signalNodes("floor", "SIGSTOP");
  try {
    await teacher.page.reload();
    await teacher.submitJoin();
    const rejoinMs = Date.now();
    // Twenty pictures take 2 s, which outlasts the last watermark of the session before.
    const readNewFrames = async () =>
      (await student.readProbe("shown")).filter(({ captureMs }) => captureMs > rejoinMs);
    await waitUntil("the student sees the reloaded teacher", async () => (await readNewFrames()).length >= 20);
    await teacher.waitUntilHeard("student", 6);
  } finally {
    fixture.cluster.signalNodes("floor", "SIGCONT");
  }
});
