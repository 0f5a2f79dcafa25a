/**
 * Prints the IP bit rate that a phone's page receives while a teacher speaks on camera and writes. It uses the fixtures of the
 * current directory, so it also measures release 278ff43. Run it in web/:
 *
 *   CLASSROOM_BINARY=$PWD/../bin/classroom node --import tsx PATH/phone-bytes.mts
 */

import { setTimeout as sleep } from "node:timers/promises";

const DURATION_MS = 20_000;
const UDP_AND_IP_SIZE = 28;
const { Fixture, PHONE } = await import(`${process.cwd()}/test/support/person.ts`);
const cleanUps: (() => unknown)[] = [];
try {
  const fixture = await Fixture.start({ after: (cleanUp: () => unknown) => cleanUps.unshift(cleanUp) });
  const camera = { width: 1280, frameRate: 30, isNumbered: true, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });
  const profile = await fixture.browser.newContext({ viewport: PHONE, deviceScaleFactor: 2 });
  await profile.addInitScript(`self.connections = [];
    self.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration) { super(configuration); connections.push(this); }
    };`);
  const { page } = await fixture.enterClass("student", "student", { profile });
  const readReceivedSize = () =>
    page.evaluate(`Promise.all(connections.map((connection) => connection.getStats())).then((reports) =>
      reports.flatMap((report) => [...report.values()]).filter(({ type }) => type === "transport")
        .reduce((sum, stats) => sum + stats.bytesReceived + ${UDP_AND_IP_SIZE} * stats.packetsReceived, 0))`);
  await sleep(5000);
  const [startSize, startMs] = [await readReceivedSize(), Date.now()];
  while (Date.now() - startMs < DURATION_MS) {
    await Promise.all([teacher.drawStroke([0.1, 0.1], [0.3, 0.4], [0.5, 0.2]), sleep(2000)]);
  }
  const kbps = (8 * ((await readReceivedSize()) - startSize)) / (Date.now() - startMs);
  console.log(`${Math.round(kbps)} kbit/s, picture height`, await page.evaluate(`document.querySelector("#teacher video").videoHeight`));
} finally {
  for (const cleanUp of cleanUps) await cleanUp();
}
