/** The choice of a gateway for a request that must not go to several, as in Go's `api.SelectGateway`. */

import { askAny, checkResponse, getApiUrl } from "./join";
import { startTimeout } from "./timeout";

export interface Gateways {
  /** The gateway's base URL. */
  gatewayUrl: string | URL;
  /** Other gateways, which are asked in order when that one fails, or has not answered within 300 ms. */
  fallbackGatewayUrls?: readonly (string | URL)[];
}

const SELECTION_TIMEOUT_MS = 10_000;
const PROBE_INTERVAL_MS = 5000;
/** A probe waits behind the upload in a narrow link's queue. */
const PROBE_TIMEOUT_MS = 30_000;

export function fetchHealth(gatewayUrl: string | URL, signal: AbortSignal): Promise<Response> {
  return fetch(getApiUrl(gatewayUrl, "/v1/health"), { signal, cache: "no-store" });
}

export function listGatewayUrls({ gatewayUrl, fallbackGatewayUrls = [] }: Gateways): (string | URL)[] {
  return [...new Set([gatewayUrl, ...fallbackGatewayUrls])];
}

/**
 * Resolves with the first gateway that is healthy, and reaches floor control if `needsQuorum` is set, or else with the first that
 * answers, or else with the first.
 */
export async function selectGateway(gateways: Gateways, needsQuorum = true): Promise<string | URL> {
  const gatewayUrls = listGatewayUrls(gateways);
  if (gatewayUrls.length === 1) return gateways.gatewayUrl;
  const responders = new Set<string | URL>();
  const checkHealth = async (gatewayUrl: string | URL, signal: AbortSignal) => {
    const response = await fetchHealth(gatewayUrl, signal);
    if (response.ok || response.status === 503) responders.add(gatewayUrl);
    await checkResponse(response);
    const health: { directory_reachable: boolean } = await response.json();
    if (needsQuorum && !health.directory_reachable) throw new Error("the gateway does not reach floor control");
  };
  const selected = await askAny(gatewayUrls, checkHealth, startTimeout(SELECTION_TIMEOUT_MS)).catch(() => undefined);
  return selected?.gatewayUrl ?? gatewayUrls.find((url) => responders.has(url)) ?? gateways.gatewayUrl;
}

/**
 * Runs `request`, whose duration depends on the link and so has no timeout. Its signal aborts with `signal`, and with a TimeoutError
 * once the gateway has stopped answering.
 */
export async function runWhileResponsive<T>(
  gatewayUrl: string | URL,
  request: (signal: AbortSignal) => Promise<T>,
  signal?: AbortSignal,
): Promise<T> {
  const controller = new AbortController();
  const forwardAbort = () => controller.abort(signal?.reason);
  if (signal?.aborted) forwardAbort();
  signal?.addEventListener("abort", forwardAbort);
  let isProbing = false;
  const timer = setInterval(async () => {
    if (isProbing) return;
    isProbing = true;
    const probe = startTimeout(PROBE_TIMEOUT_MS).signal;
    // A draining gateway refuses the probe, and completes the request.
    await fetchHealth(gatewayUrl, probe).catch(() => probe.aborted && controller.abort(probe.reason));
    isProbing = false;
  }, PROBE_INTERVAL_MS);
  try {
    return await request(controller.signal);
  } finally {
    clearInterval(timer);
    signal?.removeEventListener("abort", forwardAbort);
  }
}
