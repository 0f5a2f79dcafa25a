/** TURN over TLS, for a school whose proxy passes only TLS on port 443 to the academy's domain. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, connect, createServer as createTcpServer } from "node:net";
import { pipeline } from "node:stream";
import { type TestContext, test } from "node:test";
import { ALLOCATION_TIMEOUT_MS, selectTurnUrls, TURN_DELAY_MS } from "../src/lib/turn";
import { browserTestOptions, isFirefox, launchBrowser } from "./support/browser";
import { binary, type Cluster, runInScope, type Scope, startCluster } from "./support/cluster";
import { publishGatewayUrl } from "./support/gateways";
import { createCertificate, DOMAIN, openLobbyAt } from "./support/https";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";

const GATEWAY_NAMES = ["gateway-1", "gateway-2"];
const TLS_HANDSHAKE_TYPE = 22;
/** A standby connection takes minutes to receive this many bytes. */
const MEDIA_SIZE = 10_000;

/** Returns the value of an address field in a node's entry of the cluster file. */
function findAddress(cluster: Cluster, node: string, field: string): string {
  return new RegExp(`name: ${node}\\n[^]*? ${field}: (\\S+)`).exec(readFileSync(cluster.config, "utf8"))?.[1] as string;
}

/** Returns the bytes that each gateway has relayed to clients. */
function readRelayedSizes(cluster: Cluster): Promise<number[]> {
  return Promise.all(
    GATEWAY_NAMES.map(async (name) => {
      const metrics = await (await fetch(`http://${findAddress(cluster, name, "debug_address")}/metrics`)).text();
      return Number(/^classroom_turn_sent_bytes_total\S* (\S+)/m.exec(metrics)?.[1]);
    }),
  );
}

/** Restarts the gateways of `cluster` with names, the certificate and TURN. Returns their processes. */
async function restartGateways(scope: Scope, cluster: Cluster, certificatePath: string, keyPath: string) {
  const config = readFileSync(cluster.config, "utf8").replace(
    /^( +)name: (gateway-\d)$/gm,
    `$&\n$1public_url: https://$2.${DOMAIN}\n$1tls_certificate: ${certificatePath}\n$1tls_key: ${keyPath}`,
  );
  writeFileSync(cluster.config, `turn: true\n${config}`);
  cluster.signalNodes("gateway", "SIGKILL");
  const requestReadiness = (name: string) =>
    fetch(`http://${findAddress(cluster, name, "debug_address")}/ready`).catch(() => undefined);
  return Promise.all(
    GATEWAY_NAMES.map(async (name) => {
      await waitUntil(`${name} has stopped`, async () => (await requestReadiness(name)) === undefined);
      const gateway = spawn(binary, ["node", name, "--config", cluster.config], { stdio: "ignore" });
      const exit = once(gateway, "exit");
      scope.after(() => {
        gateway.kill("SIGKILL");
        return exit;
      });
      await waitUntil(`${name} is ready`, async () => (await requestReadiness(name))?.ok);
      return gateway;
    }),
  );
}

/** Starts a proxy that tunnels only TLS, and only to port 443 of the gateways' names. Returns its address. */
async function startProxy(scope: Scope, cluster: Cluster): Promise<string> {
  const proxy = createServer((_, response) => response.writeHead(403).end());
  proxy.on("connect", ({ url }, socket) => {
    socket.on("error", () => {});
    const name = GATEWAY_NAMES.find((name) => url === `${name}.${DOMAIN}:443`);
    if (name === undefined) return void socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    socket.write("HTTP/1.1 200 OK\r\n\r\n");
    socket.once("data", (first: Buffer) => {
      if (first[0] !== TLS_HANDSHAKE_TYPE) return void socket.destroy();
      const gateway = connect(Number(findAddress(cluster, name, "http_address").split(":")[1]), "127.0.0.1");
      gateway.write(first);
      pipeline(socket, gateway, socket, () => {});
    });
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  scope.after(() => proxy.close());
  return `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
}

async function waitUntilNewSound(person: Person): Promise<void> {
  const oldCount = (await person.readProbe("heard")).length;
  await waitUntil("there is sound", async () =>
    (await person.readProbe("heard")).slice(oldCount).some(({ peak }) => peak > 0.01),
  );
}

const options = { ...browserTestOptions, ...(isFirefox && { skip: "it needs Chromium's flags" }) };

async function attendFromSchool(t: TestContext, scope: Scope): Promise<void> {
  const cluster = await startCluster(scope, []);
  const { certificatePath, keyPath, trustFlag } = createCertificate(cluster.directory);
  const gateways = await restartGateways(scope, cluster, certificatePath, keyPath);
  const extraArgs = [
    trustFlag,
    `--proxy-server=${await startProxy(scope, cluster)}`,
    "--proxy-bypass-list=<-loopback>",
    "--webrtc-ip-handling-policy=disable_non_proxied_udp",
  ];
  const browser = await launchBrowser(scope, { extraArgs });
  const enterClass = async (user: string, probeOptions: object) => {
    const url = `https://gateway-1.${DOMAIN}/#token=${cluster.issueToken("student", user, user)}`;
    const person = await openLobbyAt(browser, url, probeOptions);
    await person.joinClass();
    return person;
  };

  await t.test("plays the class on the watch-only page", async () => {
    const watcher = await enterClass("watcher", { missingApis: ["VideoDecoder"] });
    await watcher.page.waitForSelector("#teacher.has-video");
    await watcher.page.context().close();
  });

  const student = await enterClass("student", { voice: "student" });
  await t.test("lets a student listen", () => waitUntilNewSound(student));

  await t.test("keeps the student listening after the death of the gateway that relays", async () => {
    const previousSizes = await readRelayedSizes(cluster);
    const busyIndex = await waitUntil("a gateway relays the student's media", async () => {
      const sizes = await readRelayedSizes(cluster);
      return [...sizes.entries()].find(([index, size]) => size - (previousSizes[index] ?? 0) > MEDIA_SIZE);
    }).then(([index]) => index);
    gateways[busyIndex]?.kill("SIGKILL");
    // The player holds less than a second of sound.
    await student.page.waitForTimeout(1000);
    await waitUntilNewSound(student);
  });

  await t.test("lets the student speak through the other gateway", async () => {
    await student.click("#hand");
    await student.click("#accept");
    await student.waitUntilText("#phase", "On stage");
  });
}

// The scope cleans up in reverse order, so the restarted gateways have exited before the cluster's directory is removed.
test("a school that passes only TLS to the academy's domain", options, (t) =>
  runInScope((scope) => attendFromSchool(t, scope)),
);

test("a student with a direct path uses no TURN server for relays that have failed", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  writeFileSync(fixture.cluster.config, `turn: true\n${readFileSync(fixture.cluster.config, "utf8")}`);
  await publishGatewayUrl(fixture.cluster);
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  const activeNode = await waitUntil("a relay is active", async () => (await student.readProbe("status"))?.node);
  const serverCounts = await student.page.evaluateHandle(() => {
    const counts: number[] = [];
    const { prototype } = RTCPeerConnection;
    const original: () => Promise<void> = prototype.setLocalDescription;
    prototype.setLocalDescription = function () {
      counts.push(this.getConfiguration().iceServers?.length ?? 0);
      return original.call(this);
    };
    return counts;
  });
  const relays = readFileSync(fixture.cluster.config, "utf8").matchAll(/id: (\d+)\s+name: (relay-\d)/g);
  const otherRelays = [...relays].filter(([, id]) => Number(id) !== activeNode).map(([, , name]) => name as string);
  await fixture.pauseNodes(otherRelays, async () => {
    await waitUntil("the page dials a failed relay", async () => (await serverCounts.jsonValue()).length > 0);
    await student.page.waitForTimeout(3 * TURN_DELAY_MS);
  });
  assert.deepEqual([...new Set(await serverCounts.jsonValue())], [0]);
});

test("a page whose TURN server is slow requests one allocation at a time", browserTestOptions, async (t) => {
  const silentServer = createTcpServer((socket) => socket.on("error", () => {}).resume());
  await once(silentServer.listen(0, "127.0.0.1"), "listening");
  t.after(() => silentServer.close());
  const fixture = await Fixture.start(t, []);
  const student = await fixture.openLobby("student", "student", { isUnobserved: true });
  await student.page.route("**/v1/join", async (route) => {
    const turnUrl = `turn:127.0.0.1:${(silentServer.address() as AddressInfo).port}?transport=tcp`;
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), turn_urls: [turnUrl] } });
  });
  const intervalsMs = await student.page.evaluateHandle(() => {
    const intervalsMs: number[] = [];
    let previous: { connection: RTCPeerConnection; timeMs: number } | undefined;
    const { prototype } = RTCPeerConnection;
    const setLocal: () => Promise<void> = prototype.setLocalDescription;
    const setRemote: (description: RTCSessionDescriptionInit) => Promise<void> = prototype.setRemoteDescription;
    prototype.setLocalDescription = function () {
      if (this.getConfiguration().iceServers?.length) {
        if (previous?.connection.signalingState === "stable") intervalsMs.push(performance.now() - previous.timeMs);
        previous = { connection: this, timeMs: performance.now() };
      }
      return setLocal.call(this);
    };
    // Without a candidate, a dial gets no answer, as behind a firewall.
    prototype.setRemoteDescription = function ({ type, sdp = "" }: RTCSessionDescriptionInit) {
      return setRemote.call(this, { type, sdp: sdp.replace(/^a=(candidate|end-of-candidates).*\r?\n/gm, "") });
    };
    return intervalsMs;
  });
  await student.click("#join");
  await waitUntil("three dials have used TURN", async () => (await intervalsMs.jsonValue()).length >= 2);
  // Without the limit, the dials follow each other after 200 ms.
  for (const intervalMs of await intervalsMs.jsonValue())
    assert.ok(intervalMs > ALLOCATION_TIMEOUT_MS / 2, `${intervalMs} ms`);
});

test("a standby prefers another TURN server than the active connection", () => {
  const urls = ["near", "second", "far"];
  assert.deepEqual(selectTurnUrls(urls, [], 0), ["near", "second"]);
  assert.deepEqual(selectTurnUrls(urls, ["near", undefined], 0), ["second", "near"]);
  assert.deepEqual(selectTurnUrls(urls, ["second"], 0), ["near", "second"]);
  assert.deepEqual(selectTurnUrls(urls, [], 1), ["near", "far"]);
  assert.deepEqual(selectTurnUrls(["only"], ["only"], 1), ["only"]);
});
