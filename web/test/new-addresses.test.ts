/** A page that has missed a change of every node's address. */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("a page gets the addresses that the nodes have bound at a reload", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const config = readFileSync(cluster.config, "utf8").replace(/(media_address: "?127\.0\.0)\.1/g, "$1.2");
  assert.match(config, /127\.0\.0\.2/);
  writeFileSync(cluster.config, config);
  for (const role of ["core", "relay", "gateway"]) cluster.signalNodes(role, "SIGHUP");
  const teacher = await fixture.openLobby("teacher", "teacher");
  await teacher.page.route("**/v1/join", async (route) => {
    const json = await (await route.fetch()).json();
    for (const endpoint of [...json.relays, ...json.cores]) {
      endpoint.address = endpoint.address.replace(/^[\d.]+/, "127.0.0.3");
      endpoint.tcp_address = endpoint.address;
    }
    await route.fulfill({ json });
  });
  await teacher.joinClass();
});
