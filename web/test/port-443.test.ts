/** The layout of docs/operations.md for networks that allow only port 443. It runs in a network namespace without a route out. */

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { connect } from "node:net";
import { pipeline } from "node:stream";
import { type TestContext, test } from "node:test";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";
import { startCluster } from "./support/cluster";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

/** Chromium ignores a candidate with port 443 at a private or loopback address. This is a range for documentation. */
const SUBNET = "198.51.100";
const PROXY_PORT = 3128;
const UNSHARE_ARGS = ["--net", "--map-root-user"];

async function joinThroughProxy(t: TestContext): Promise<void> {
  execFileSync("ip", ["-batch", "-"], { input: `link set lo up\naddress add ${SUBNET}.0/24 dev lo\n` });
  let tunnelCount = 0;
  const proxy = createServer((_, response) => response.writeHead(403).end());
  proxy.on("connect", ({ url = "" }, socket) => {
    socket.on("error", () => {});
    if (!url.startsWith(SUBNET) || !url.endsWith(":443")) return void socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    tunnelCount++;
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(socket, connect(443, url.split(":")[0]), socket, () => {});
  });
  await once(proxy.listen(PROXY_PORT, "127.0.0.1"), "listening");
  t.after(() => proxy.close());
  const extraArgs = [`--proxy-server=127.0.0.1:${PROXY_PORT}`, "--webrtc-ip-handling-policy=disable_non_proxied_udp"];
  const fixture = new Fixture(t, await startCluster(t, []), await launchBrowser(t, { extraArgs }));

  let hostNumber = 0;
  const config = readFileSync(fixture.cluster.config, "utf8").replace(
    /^( +)media_address: .*$/gm,
    (line, indent) => `${line}\n${indent}second_media_address: ${SUBNET}.${++hostNumber}:443`,
  );
  writeFileSync(fixture.cluster.config, config);
  for (const role of ["core", "relay", "gateway"]) fixture.cluster.signalNodes(role, "SIGHUP");

  const student = await fixture.enterClass("student", "student");
  await waitUntil("there is sound", async () => (await student.readProbe("heard")).some(({ peak }) => peak > 0.01));
  assert.ok(tunnelCount > 0);
}

const canRun = !isFirefox && spawnSync("unshare", [...UNSHARE_ARGS, "ip", "link"]).status === 0;
const options = { ...browserTestOptions, ...(!canRun && { skip: "it needs Chromium, unshare and ip" }) };

test("a student without UDP listens through a proxy that allows only port 443", options, async (t) => {
  if (process.env.CLASSROOM_IN_NAMESPACE) return joinThroughProxy(t);
  const args = [...UNSHARE_ARGS, process.execPath, "--import", "tsx", import.meta.filename];
  const env = { ...process.env, CLASSROOM_IN_NAMESPACE: "1", NODE_TEST_CONTEXT: undefined };
  const { status, stdout } = spawnSync("unshare", args, { env, encoding: "utf8" });
  assert.equal(status, 0, stdout);
});
