/** A network that lacks IPv4. */

import { readFileSync, writeFileSync } from "node:fs";
import { networkInterfaces } from "node:os";
import { test } from "node:test";
import type { NodeEndpoint } from "../src/shared/messages";
import { browserTestOptions } from "./support/browser";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

const hasIpv6 = Object.values(networkInterfaces()).some((entries) => entries?.some(({ address }) => address === "::1"));

async function editEndpoints({ page }: Person, editEndpoint: (endpoint: NodeEndpoint) => void): Promise<void> {
  await page.route("**/v1/join", async (route) => {
    const json = await (await route.fetch()).json();
    for (const endpoint of [...json.relays, ...json.cores]) editEndpoint(endpoint);
    await route.fulfill({ json });
  });
  // Its reply has the unedited addresses.
  await page.route("**/v1/ticket-status", (route) => route.abort());
}

async function joinAndListen(student: Person): Promise<void> {
  await student.joinClass();
  await waitUntil("there is sound", async () => (await student.readProbe("heard")).some(({ peak }) => peak > 0.01));
}

test("a student without a path for IPv4 uses the second address", {
  ...browserTestOptions,
  ...(!hasIpv6 && { skip: true }),
}, async (t) => {
  const fixture = await Fixture.start(t, []);
  const { config } = fixture.cluster;
  const pattern = /^( +)media_address: "?127\.0\.0\.1:(\d+)"?$/gm;
  writeFileSync(
    config,
    readFileSync(config, "utf8")
      .replace(/^ +second_media_address.*\n/gm, "")
      .replace(pattern, '$&\n$1second_media_address: "[::1]:$2"'),
  );
  for (const role of ["core", "relay", "gateway"]) fixture.cluster.signalNodes(role, "SIGHUP");
  const student = await fixture.openLobby("student", "student");
  await editEndpoints(student, (endpoint) => {
    endpoint.address = endpoint.tcp_address = endpoint.address.replace("127.0.0.1", "127.0.0.3");
  });
  await joinAndListen(student);
});
