import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("a dial that the browser neither completes nor fails is repeated", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  // Without a candidate, a connection waits as it does behind a firewall that drops its TCP packets.
  const restoreCandidates = await student.page.evaluateHandle(() => {
    const { prototype } = RTCPeerConnection;
    const original: (description: RTCSessionDescriptionInit) => Promise<void> = prototype.setRemoteDescription;
    prototype.setRemoteDescription = function ({ type, sdp = "" }: RTCSessionDescriptionInit) {
      return original.call(this, { type, sdp: sdp.replace(/^a=(candidate|end-of-candidates).*\r?\n/gm, "") });
    };
    return () => {
      prototype.setRemoteDescription = original;
    };
  });
  await student.click("#join");
  await waitUntil("a node is dialed again", async () => {
    const nodes = await student.readProbe("dialedNodes");
    return new Set(nodes).size < nodes.length;
  });
  await restoreCandidates.evaluate((restore) => restore());
  await student.waitUntilText("#phase", "Live");
});
