/** What a student sees while the relays are full. internal/harness/classtest tests when a relay refuses students. */

import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";
import type { NodeEndpoint } from "../src/shared/messages";
import { browserTestOptions } from "./support/browser";
import type { Scope } from "./support/cluster";
import { CLEAN_LINK } from "./support/front";
import { Fixture } from "./support/person";

/** The first byte of a STUN packet is at most this (RFC 7983). */
const MAX_STUN_BYTE = 3;

/**
 * Returns the address of a proxy for the relay at `address`. While `state.isRefusing` is set, it forwards only STUN.
 * That is all that a browser sees of a refusal: its checks are answered, and no handshake follows.
 */
async function startRefusingProxy(scope: Scope, address: string, state: { isRefusing: boolean }): Promise<string> {
  const listener = createSocket("udp4");
  const upstreams = new Map<number, Socket>();
  const isForwarded = (packet: Buffer) => !state.isRefusing || packet.readUInt8() <= MAX_STUN_BYTE;
  listener.on("message", (packet, browser) => {
    const upstream =
      upstreams.get(browser.port) ??
      createSocket("udp4", (reply) => isForwarded(reply) && listener.send(reply, browser.port, browser.address));
    upstreams.set(browser.port, upstream);
    if (isForwarded(packet)) upstream.send(packet, Number(address.split(":")[1]), "127.0.0.1");
  });
  await once(listener.bind(0, "127.0.0.1"), "listening");
  scope.after(() => {
    for (const socket of [listener, ...upstreams.values()]) socket.close();
  });
  return `127.0.0.1:${listener.address().port}`;
}

test("a student whom every relay refuses is told so, and joins once there is room", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  const student = await fixture.openLobby("student", "student", { isUnobserved: true, link: CLEAN_LINK });
  const state = { isRefusing: true };
  await student.page.route("**/v1/join", async (route) => {
    const response = await route.fetch();
    const reply = (await response.json()) as { relays: NodeEndpoint[] };
    for (const relay of reply.relays) relay.address = await startRefusingProxy(t, relay.address, state);
    await route.fulfill({ json: reply });
  });
  await student.click("#join");
  await student.waitUntilText("#phase", "In line");
  await student.page.getByText("The servers are full. You are in line").waitFor();
  state.isRefusing = false;
  await student.waitUntilText("#phase", "Live");
});
