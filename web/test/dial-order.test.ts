/** The order of a node's two addresses in the dials of a real page. */

import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("a page prefers a node's other address after a failed dial", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
  await teacher.page.route("**/v1/ticket-status", async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ json: JSON.parse(body.replace(/127\.0\.0\.1/g, "127.0.0.3")) });
  });
  const recorder = await teacher.page.evaluateHandle(() => {
    const { prototype } = RTCPeerConnection;
    const original: (description: RTCSessionDescriptionInit) => Promise<void> = prototype.setRemoteDescription;
    const recorder = { hostOrders: [] as string[], failsDials: true };
    prototype.setRemoteDescription = function (description: RTCSessionDescriptionInit) {
      const candidates = [...(description.sdp ?? "").matchAll(/^a=candidate:\d+ 1 udp (\d+) (\S+)/gm)];
      candidates.sort((a, b) => Number(b[1]) - Number(a[1]));
      recorder.hostOrders.push(candidates.map(([, , host]) => host).join());
      return recorder.failsDials
        ? Promise.reject(new Error("injected dial failure"))
        : original.call(this, description);
    };
    return recorder;
  });
  await teacher.click("#join");
  await waitUntil("each address has had the higher priority in a dial with both", async () => {
    const hostOrders = await recorder.evaluate(({ hostOrders }) => hostOrders);
    return hostOrders.includes("127.0.0.1,127.0.0.3") && hostOrders.includes("127.0.0.3,127.0.0.1");
  });
  await recorder.evaluate((recorder) => {
    recorder.failsDials = false;
  });
  await teacher.waitUntilText("#phase", "Live");
  await teacher.page.unrouteAll({ behavior: "wait" });
});
