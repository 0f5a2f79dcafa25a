import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test(
  "the relay is the DTLS client of a student's first connection, which carries datagrams",
  browserTestOptions,
  async (t) => {
    const fixture = await Fixture.start(t, []);
    const student = await fixture.openLobby("student", "student", { isUnobserved: true });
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
  },
);
