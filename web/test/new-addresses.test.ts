/** A page, or its gateway, that has missed a change of every node's address. */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

/** Makes the cores and relays bind 127.0.0.2 beside 127.0.0.1. */
function bindNewAddresses({ cluster }: Fixture): void {
  const config = readFileSync(cluster.config, "utf8").replace(/(media_address: "?127\.0\.0)\.1/g, "$1.2");
  assert.match(config, /127\.0\.0\.2/);
  writeFileSync(cluster.config, config);
  for (const role of ["core", "relay", "gateway"]) cluster.signalNodes(role, "SIGHUP");
}

/** Returns a teacher whose join reply will list every node at `host`. */
async function openLobbyWithHost(fixture: Fixture, host: string) {
  const teacher = await fixture.openLobby("teacher", "teacher");
  await teacher.page.route("**/v1/join", async (route) => {
    const json = await (await route.fetch()).json();
    for (const endpoint of [...json.relays, ...json.cores]) {
      endpoint.address = endpoint.address.replace(/^[\d.]+/, host);
      endpoint.tcp_address = endpoint.address;
    }
    await route.fulfill({ json });
  });
  return teacher;
}

test("a page gets the addresses that the nodes have bound at a reload", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  bindNewAddresses(fixture);
  await (await openLobbyWithHost(fixture, "127.0.0.3")).joinClass();
});

test("a page goes on dialing its known addresses after a gateway's wrong ones", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await openLobbyWithHost(fixture, "127.0.0.2");
  await teacher.page.route("**/v1/ticket-status", async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ json: JSON.parse(body.replace(/127\.0\.0\.\d/g, "127.0.0.3")) });
  });
  const restorePath = async () => {
    assert.match(await (await teacher.page.waitForResponse("**/v1/ticket-status")).text(), /127\.0\.0\.3/);
    await sleep(500);
    bindNewAddresses(fixture);
    return performance.now();
  };
  const [restoredAtMs] = await Promise.all([restorePath(), teacher.joinClass()]);
  const delayMs = performance.now() - restoredAtMs;
  t.diagnostic(`joined after ${delayMs.toFixed(0)} ms`);
  assert.ok(delayMs < 6000, `joined ${delayMs} ms after the nodes bound the known addresses, expected under 6000 ms`);
});
