/** An HTTP proxy in front of the gateway. It serves the probe's worklet, counts bytes, and can impair the media path. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse, request as sendRequest } from "node:http";
import type { AddressInfo, Socket } from "node:net";
import { join } from "node:path";
import { json, text } from "node:stream/consumers";
import { buildSync } from "esbuild";
import type { NodeEndpoint } from "../../src/shared/messages";
import type { Cluster, Scope } from "./cluster";
import { type Server, startServer } from "./process";

/** A client's UDP path. ICE-TCP is withheld unless `allowsTcp` is set, and is not impaired. */
export interface Link {
  lossRate: number;
  burstLossRate?: number;
  roundTripTimeMs: number;
  seed?: number;
  allowsTcp?: boolean;
  /** The cap of each direction, in IP bit/s. */
  bitsPerSecond?: number;
  /** Everybody who joins with this object passes one proxy, and so shares its cap. They must all get the same nodes. */
  isShared?: boolean;
}

/** A path without loss, which `setMediaPaused` can interrupt. */
export const CLEAN_LINK: Link = { lossRate: 0, roundTripTimeMs: 2 };

export interface Front {
  origin: string;
  paths: string[];
  /** Returns the number of bytes sent to the browser, headers included. */
  getSentSize(): number;
  /** Leaves every further request unanswered, as a machine that has died. */
  stopAnswering(): void;
  /** Holds or releases the data for the browser's open connections. The gateway's TCP still gets its acknowledgments. */
  setConnectionsStalled(isStalled: boolean): void;
  /** Pauses or resumes the media paths of the joins so far, which need a Link. A later join gets a working one. */
  setMediaPaused(isPaused: boolean): void;
}

export function bundleScript(path: string): string {
  return buildSync({ entryPoints: [path], bundle: true, write: false, target: "es2022" }).outputFiles[0]?.text ?? "";
}

const tapScript = bundleScript("test/probe/tap.ts");

const sharedProxies = new WeakMap<Link, Server<Record<string, string>>>();

/** Replaces the addresses of `endpoints` by those of a proxy that applies `link`, and returns the proxy. */
async function impairEndpoints(
  scope: Scope,
  cluster: Cluster,
  endpoints: NodeEndpoint[],
  link: Link,
): Promise<Server<unknown>> {
  const flags = [
    `-loss=${link.lossRate}`,
    `-burst-loss=${link.burstLossRate ?? 0}`,
    `-delay=${link.roundTripTimeMs / 2}ms`,
    `-cap=${link.bitsPerSecond ?? 0}`,
    `-seed=${link.seed ?? 1}`,
  ];
  let proxy = sharedProxies.get(link);
  if (proxy === undefined) {
    const targets = endpoints.map(({ address }) => address);
    proxy = await startServer<Record<string, string>>(join(cluster.directory, "impair"), [...flags, ...targets]);
    scope.after(proxy.stop);
    if (link.isShared) sharedProxies.set(link, proxy);
  }
  for (const endpoint of endpoints) {
    endpoint.address = proxy.description[endpoint.address] as string;
    if (!link.allowsTcp) endpoint.tcp_address = "";
  }
  return proxy;
}

export async function startFront(scope: Scope, cluster: Cluster, link?: Link): Promise<Front> {
  const impairPath = join(cluster.directory, "impair");
  if (link && !existsSync(impairPath)) execFileSync("go", ["build", "-o", impairPath, "./test/impair"]);
  const paths: string[] = [];
  const sockets: Socket[] = [];
  const proxies: Server<unknown>[] = [];

  async function handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const url = new URL(request.url ?? "", cluster.gateway_url);
    const sendScript = (script: string) =>
      void response.writeHead(200, { "Content-Type": "text/javascript" }).end(script);
    if (url.pathname === "/test/tap.js") return sendScript(tapScript);
    paths.push(url.pathname);
    const missingApis = url.searchParams.get("missing")?.split(",").filter(Boolean) ?? [];
    const headers = missingApis.length > 0 ? {} : request.headers;
    const [reply] = (await once(request.pipe(sendRequest(url, { method: request.method, headers })), "response")) as [
      IncomingMessage,
    ];
    if (missingApis.length > 0)
      return sendScript(missingApis.map((name) => `delete self.${name};`).join("") + (await text(reply)));
    if (link && url.pathname === "/v1/join" && reply.statusCode === 200) {
      const body = (await json(reply)) as { relays: NodeEndpoint[] | null; cores: NodeEndpoint[] };
      proxies.push(await impairEndpoints(scope, cluster, [...(body.relays ?? []), ...body.cores], link));
      return void response.end(JSON.stringify(body));
    }
    if (link && url.pathname === "/v1/ticket-status" && reply.statusCode === 200) {
      // The nodes' own addresses would bypass the proxy.
      return void response.end(JSON.stringify({ ...((await json(reply)) as object), addresses: {} }));
    }
    reply.pipe(response.writeHead(reply.statusCode as number, reply.headers));
    response.once("close", () => reply.destroy());
  }

  let isAnswering = true;
  const server = createServer((request, response) => {
    if (isAnswering) handleRequest(request, response).catch(() => response.destroy());
  });
  server.on("connection", (socket) => sockets.push(socket));
  await once(server.listen(0, "127.0.0.1"), "listening");
  scope.after(() => server.close().closeAllConnections());
  return {
    origin: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    paths,
    stopAnswering() {
      isAnswering = false;
    },
    setConnectionsStalled(isStalled) {
      for (const socket of sockets) socket[isStalled ? "cork" : "uncork"]();
    },
    setMediaPaused(isPaused) {
      for (const proxy of proxies) proxy.sendSignal(isPaused ? "SIGSTOP" : "SIGCONT");
    },
    getSentSize: () => sockets.reduce((sum, socket) => sum + socket.bytesWritten, 0),
  };
}
