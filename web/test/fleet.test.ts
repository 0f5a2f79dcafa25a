import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { binary } from "./support/cluster";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

test("a student moves from a relay that leaves to one that enrolled after the join", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { config, directory, gateway_url: gatewayUrl } = fixture.cluster;
  const runCommand = (...args: string[]) => execFileSync(binary, [...args, "--config", config], { encoding: "utf8" });
  const tokenPath = join(directory, "relay.token");
  writeFileSync(tokenPath, runCommand("join-token", "create"));
  const waitForRelayCount = (expected: number) =>
    waitUntil(`${expected} relays are live`, async () => {
      const health = (await (await fetch(`${gatewayUrl}/v1/health`)).json()) as { live_relay_count?: number };
      return (health.live_relay_count ?? 0) === expected;
    });
  const startRelay = () => {
    // A loopback address of its own keeps the default ports free.
    const address = `127.${randomInt(2, 255)}.${randomInt(255)}.${randomInt(1, 255)}`;
    const flags = ["--join", gatewayUrl, "--token-file", tokenPath, "--region", "north", "--workers", "1"];
    flags.push("--address", address, "--debug-address", `${address}:7102`, "--state-directory", address);
    const relay = spawn(binary, ["relay", ...flags], { cwd: directory, stdio: "ignore" });
    t.after(() => relay.kill("SIGKILL"));
    return relay;
  };

  fixture.cluster.signalNodes("relay", "SIGKILL");
  await waitForRelayCount(0);
  const first = startRelay();
  await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
  await waitForRelayCount(1);
  const student = await fixture.enterClass("student", "student");
  await student.waitUntilHeard("teacher", 3);

  const second = startRelay();
  await waitForRelayCount(2);
  first.kill("SIGTERM");
  assert.deepEqual(await once(first, "exit"), [0, null]);
  assert.match(runCommand("student", "show", fixture.className, "student"), /relay-32769 +active/);
  await student.waitUntilHeard("teacher", 3);
  // It must not write to the cluster's directory during that directory's removal.
  second.kill("SIGKILL");
  await once(second, "exit");
});
