import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Webhook } from "standardwebhooks";
import { startCluster } from "./support/cluster";
import { waitUntil } from "./support/process";

interface ClassEvent {
  id: string;
  type: string;
  data: { name: string; title?: string; external_id?: string };
}

test("npm's standardwebhooks verifies every delivery, and a gateway's death loses no event", async (t) => {
  const secrets = [24, 64].map((size) => `whsec_${randomBytes(size).toString("base64")}`);
  const [attempts, accepted, errors]: [ClassEvent[], ClassEvent[], unknown[]] = [[], [], []];
  let status = 204;
  const receiver = createServer(async (request, response) => {
    const [body, headers] = [await text(request), request.headers as Record<string, string>];
    try {
      const [event] = secrets.map((secret) => new Webhook(secret).verify(body, headers) as ClassEvent);
      assert.ok(event !== undefined && event.id === headers["webhook-id"]);
      attempts.push(event);
      if (status === 204) accepted.push(event);
    } catch (error) {
      errors.push(error);
    }
    response.writeHead(status).end();
  }).listen(0, "127.0.0.1");
  await once(receiver, "listening");
  t.after(() => receiver.close().closeAllConnections());

  const cluster = await startCluster(t);
  const headers = { Authorization: `Bearer ${cluster.issueToken("admin", "admin", "Admin")}` };
  const readJson = async (url: string) => (await fetch(url, { headers })).json();
  const listGateways = async (): Promise<{ name: string; report: { webhook_failure?: string } }[]> =>
    (await readJson(`${cluster.gateway_url}/v1/status`)).nodes.filter(
      (node: { role: string }) => node.role === "gateway",
    );
  let classCount = 0;
  async function cancelClass(): Promise<void> {
    const name = `lesson-${classCount++}`;
    await cluster.requestAsAdmin("POST", "/v1/classes", { name, title: "O‘zbek <tili> & ریاضی", external_id: name });
    await cluster.requestAsAdmin("DELETE", `/v1/classes/${name}`);
  }

  writeFileSync(join(cluster.directory, "secrets/webhook.key"), secrets.join("\r\n"), { mode: 0o600 });
  appendFileSync(cluster.config, `webhook_url: http://127.0.0.1:${(receiver.address() as AddressInfo).port}/events\n`);
  cluster.signalNodes("gateway", "SIGHUP");
  await cancelClass();
  await waitUntil("the first webhook arrives", () => accepted.length === 1);

  status = 503;
  for (let count = 0; count < 5; count++) await cancelClass();
  await waitUntil("the refused webhook is repeated", () => attempts.length >= 3);
  const gateways = await listGateways();
  const senderIndex = gateways.findIndex(({ report }) => report.webhook_failure?.includes("503"));
  cluster.signalNodes(gateways[senderIndex]?.name ?? assert.fail("status names no failed webhook"), "SIGKILL");
  status = 204;
  await waitUntil("the other gateway has sent the rest", () => accepted.length === classCount);

  const addresses = [...readFileSync(cluster.config, "utf8").matchAll(/ http_address: (\S+)/g)];
  const { events } = await readJson(`http://${addresses[1 - senderIndex]?.[1]}/v1/events`);
  assert.deepEqual(errors, []);
  assert.deepEqual(accepted, events);
  assert.equal(new Set(accepted.map(({ data }) => data.external_id)).size, classCount);
  assert.ok(accepted.every(({ type }) => type === "class.ended"));
});
