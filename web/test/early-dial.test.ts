import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

/** The DTLS content type that begins a final flight. */
const CHANGE_CIPHER_SPEC = 20;

test(
  "the relay is the DTLS client of a student's first connection, which survives the loss of its final flight",
  browserTestOptions,
  async (t) => {
    const fixture = await Fixture.start(t, []);
    const student = await fixture.openLobby("student", "student", { isUnobserved: true });
    const proxy = createSocket("udp4").bind(0, "127.0.0.1");
    await once(proxy, "listening");
    t.after(() => proxy.close());
    let [relayPort, browserPort, finalFlightCount] = [0, 0, 0];
    proxy.on("message", (datagram, { address, port }) => {
      if (address !== "127.0.0.1") return;
      if (port === relayPort) return proxy.send(datagram, browserPort, "127.0.0.1");
      browserPort ||= port;
      if (port !== browserPort || (datagram[0] === CHANGE_CIPHER_SPEC && ++finalFlightCount === 1)) return;
      proxy.send(datagram, relayPort, "127.0.0.1");
    });
    await student.page.route("**/v1/join", async (route) => {
      const json = await (await route.fetch()).json();
      relayPort = Number(json.relays[0].address.split(":")[1]);
      Object.assign(json.relays[0], { address: `127.0.0.1:${proxy.address().port}`, tcp_address: "" });
      await route.fulfill({ json });
    });
    const connections = await student.page.evaluateHandle(() => {
      const { prototype } = RTCPeerConnection;
      const original: (description: RTCSessionDescriptionInit) => Promise<void> = prototype.setRemoteDescription;
      const connections: RTCPeerConnection[] = [];
      // Later dials get no answer, so that none can stand in for the first.
      prototype.setRemoteDescription = async function (description: RTCSessionDescriptionInit) {
        if (connections.push(this) === 1) await original.call(this, description);
      };
      return connections;
    });
    await student.joinClass();
    const role = await waitUntil("the connection has statistics", () =>
      connections.evaluate(
        async ([first]) => [...((await first?.getStats())?.values() ?? [])].find(({ dtlsRole }) => dtlsRole)?.dtlsRole,
      ),
    );
    assert.equal(role, "server");
    assert.ok(finalFlightCount > 1, `the browser sent ${finalFlightCount} final flights, expected a repetition`);
  },
);
