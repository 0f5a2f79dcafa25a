import { readFileSync, writeFileSync } from "node:fs";
import type { Cluster } from "./cluster";
import { waitUntil } from "./process";

/** Makes the cluster's gateway a fallback. A page's front then stands for its own gateway. */
export async function publishGatewayUrl(cluster: Cluster): Promise<void> {
  const config = readFileSync(cluster.config, "utf8");
  writeFileSync(cluster.config, config.replace(/^( +)role: gateway$/m, `$&\n$1public_url: ${cluster.gateway_url}`));
  cluster.signalNodes("gateway", "SIGHUP");
  const readHealth = async () => (await fetch(`${cluster.gateway_url}/v1/health`)).text();
  await waitUntil("the gateway lists its URL", async () => (await readHealth()).includes("gateway_urls"));
}
