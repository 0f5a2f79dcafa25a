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

export function listGatewayUrls({ gatewayUrl, fallbackGatewayUrls = [] }: Gateways): (string | URL)[] {
  return [...new Set([gatewayUrl, ...fallbackGatewayUrls])];
}

/** Resolves with the first gateway that answers, and reaches floor control if `needsQuorum` is set, or else with the first. */
export async function selectGateway(gateways: Gateways, needsQuorum = true): Promise<string | URL> {
  const gatewayUrls = listGatewayUrls(gateways);
  if (gatewayUrls.length === 1) return gateways.gatewayUrl;
  const checkHealth = async (gatewayUrl: string | URL, signal: AbortSignal) => {
    const response = await fetch(getApiUrl(gatewayUrl, "/v1/health"), { signal, cache: "no-store" });
    await checkResponse(response);
    const health: { directory_reachable: boolean } = await response.json();
    if (needsQuorum && !health.directory_reachable) throw new Error("the gateway does not reach floor control");
  };
  return (await askAny(gatewayUrls, checkHealth, startTimeout(SELECTION_TIMEOUT_MS)).catch(() => gateways)).gatewayUrl;
}
