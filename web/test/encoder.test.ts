import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { checkSizes } from "./support/screen";

/** Opens a WHIP session without media, with the token of `teacher`'s link. */
async function connectEncoder(teacher: Person): Promise<void> {
  await teacher.page.evaluate(async () => {
    const peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
    Object.assign(globalThis, { peer });
    for (const kind of ["audio", "video"]) peer.addTransceiver(kind, { direction: "sendonly" });
    await peer.setLocalDescription();
    const headers = { Authorization: `Bearer ${location.hash.split("=")[1]}`, "Content-Type": "application/sdp" };
    const response = await fetch("/v1/whip", { method: "POST", headers, body: peer.localDescription?.sdp ?? "" });
    await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
  });
}

test(
  "a WHIP encoder that sends nothing is reported to its teacher and to a moderator",
  browserTestOptions,
  async (t) => {
    const fixture = await Fixture.start(t);
    const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
    await connectEncoder(teacher);
    const moderator = await fixture.openLobby("moderator", "moderator", { isUnobserved: true });
    await moderator.click("#join");
    await teacher.waitUntilText("#encoder", /^Students miss the encoder's .*video/);
    await moderator.waitUntilText('[data-key="encoder"]', /^Students miss the encoder's .*video/);
    await checkSizes(teacher, "teacher-encoder");
    await checkSizes(moderator, "moderator-encoder");
  },
);

test("a tablet goes on writing when an encoder with another user ID takes over", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics");
  const laptop = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const tablet = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
  await tablet.clickButton("Use as a drawing tablet");
  await tablet.waitUntilText("#phase", "Live");
  await connectEncoder(await fixture.openLobby("teacher", "encoder", { isUnobserved: true }));
  await laptop.waitUntilCount(".room", 0);
  await tablet.drawStroke([0.2, 0.2], [0.6, 0.6]);
  await tablet.waitUntilStrokeCount(1);
});
