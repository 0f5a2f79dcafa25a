/** Asks a gateway whether a session that no node serves can continue, as Go's `api.GetTicketStatus` does. */

import { askAny, checkResponse, getApiUrl } from "./join";
import { startTimeout } from "./timeout";

/** Ends a request before the participant asks for the next. */
const TIMEOUT_MS = 10_000;

export async function fetchTicketStatus(
  gatewayUrls: readonly (string | URL)[],
  ticket: string,
  joinTicket: string,
  session: string,
  nodes: number[],
): Promise<{
  isAccepted: boolean;
  revokedNodes: number[];
  addresses: Record<number, string>;
  relayNotice: Uint8Array;
}> {
  const headers = { "Content-Type": "application/json" };
  const body = JSON.stringify({ ticket, join_ticket: joinTicket, session, nodes });
  const askGateway = async (gatewayUrl: string | URL, signal: AbortSignal) => {
    const response = await fetch(getApiUrl(gatewayUrl, "/v1/ticket-status"), { method: "POST", headers, body, signal });
    await checkResponse(response);
    const reply: {
      accepted?: boolean;
      revoked_nodes?: number[];
      addresses?: Record<number, string>;
      relay_notice?: string;
    } = await response.json();
    return {
      isAccepted: reply.accepted !== false,
      revokedNodes: reply.revoked_nodes ?? [],
      addresses: reply.addresses ?? {},
      relayNotice: Uint8Array.from(atob(reply.relay_notice ?? ""), (character) => character.charCodeAt(0)),
    };
  };
  return (await askAny(gatewayUrls, askGateway, startTimeout(TIMEOUT_MS))).reply;
}
