/** A WHEP page whose session cannot carry the class's media, although its gateway answers. */

import assert from "node:assert/strict";
import { createSocket, type RemoteInfo } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import type { Scope } from "./support/cluster";
import { Fixture } from "./support/person";

const OFFER_URL = /\/v1\/whep\?/;
const missingApis = ["VideoDecoder"];

/** Leads the media of the page's next session through a proxy, which forwards nothing while the result's `isCut` is set. */
async function proxyNextSession(scope: Scope, page: Page): Promise<{ isCut: boolean }> {
  const path = { isCut: false };
  const socket = createSocket("udp4");
  await once(socket.bind(0, "127.0.0.1"), "listening");
  scope.after(() => socket.close());
  let gatewayPort = 0;
  let browser: RemoteInfo | undefined;
  socket.on("message", (packet, source) => {
    if (source.port !== gatewayPort) browser = source;
    if (path.isCut || browser === undefined) return;
    if (source.port === gatewayPort) socket.send(packet, browser.port, browser.address);
    else socket.send(packet, gatewayPort, "127.0.0.1");
  });
  await page.route(
    OFFER_URL,
    async (route) => {
      const response = await route.fetch();
      const body = (await response.text())
        .replace(/a=candidate:.* tcp .*\r\n/g, "")
        .replace(/(\d+) typ host/, (_, port) => {
          gatewayPort = Number(port);
          return `${socket.address().port} typ host`;
        });
      await route.fulfill({ response, body });
    },
    { times: 1 },
  );
  return path;
}

test("a WHEP page", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 };
  await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });

  await t.test("replaces a session whose packets have stopped, before anything else has ended it", async () => {
    const student = await fixture.openLobby("student", "moving", { missingApis });
    const path = await proxyNextSession(t, student.page);
    // Neither ICE nor the gateway's event stream reports the dead path.
    await student.page.route(/\/events$/, () => {});
    await student.page.evaluate(`{
      const { get } = Object.getOwnPropertyDescriptor(RTCPeerConnection.prototype, "iceConnectionState");
      Object.defineProperty(RTCPeerConnection.prototype, "iceConnectionState", {
        get() { return get.call(this).replace("failed", "disconnected") },
      });
    } undefined`);
    await student.joinClass();
    await student.waitUntilHeard("teacher", 4);
    const nextOffer = student.page.waitForRequest(OFFER_URL);
    path.isCut = true;
    await nextOffer;
    await student.waitUntilText("#phase", "Live");
    await student.waitUntilHeard("teacher", 4);
    await student.close();
  });

  await t.test("whose browser lacks the teacher's codec says so, and plays the sound", async () => {
    const student = await fixture.openLobby("student", "limited", { missingApis });
    await student.page.evaluate(`{
      const { addTransceiver } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.addTransceiver = function (kind, options) {
        const transceiver = addTransceiver.call(this, kind, options);
        const { codecs } = RTCRtpReceiver.getCapabilities("video");
        if (kind === "video") transceiver.setCodecPreferences(codecs.filter(({ mimeType }) => mimeType === "video/H264"));
        return transceiver;
      };
    } undefined`);
    await student.joinClass();
    await student.waitUntilText('[data-key="video"]', /cannot show the video/);
    await student.waitUntilHeard("teacher", 4);
  });
  assert.deepEqual(fixture.errors, []);
});
