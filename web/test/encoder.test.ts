import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { checkSizes } from "./support/screen";

test(
  "a WHIP encoder that sends nothing is reported to its teacher and to a moderator",
  browserTestOptions,
  async (t) => {
    const fixture = await Fixture.start(t);
    const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
    await teacher.page.evaluate(async () => {
      const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      Object.assign(globalThis, { peer });
      for (const kind of ["audio", "video"]) peer.addTransceiver(kind, { direction: "sendonly" });
      await peer.setLocalDescription();
      const headers = { Authorization: `Bearer ${location.hash.split("=")[1]}`, "Content-Type": "application/sdp" };
      const response = await fetch("/v1/whip", { method: "POST", headers, body: peer.localDescription?.sdp ?? "" });
      await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
    });
    const moderator = await fixture.openLobby("moderator", "moderator", { isUnobserved: true });
    await moderator.click("#join");
    await teacher.waitUntilText("#encoder", /^Students miss the encoder's .*video/);
    await moderator.waitUntilText('[data-key="encoder"]', /^Students miss the encoder's .*video/);
    await checkSizes(teacher, "teacher-encoder");
    await checkSizes(moderator, "moderator-encoder");
  },
);
