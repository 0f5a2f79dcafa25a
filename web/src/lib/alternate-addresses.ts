/** Keeps the addresses from `POST /v1/ticket-status`, as Go's `api.AddAlternateAddresses` does. */

import type { Endpoint } from "./sdp";

/** Either the client or the gateway can have missed a change, so each dial of a node tries both addresses. */
export class AlternateAddresses {
  /** A gateway's address for each node whose listed address differs. */
  readonly #alternates = new Map<number, string>();
  /** The nodes whose last dial preferred the alternate. */
  readonly #swappedNodes = new Set<number>();

  /** Returns whether any of `addresses` is new. */
  addAddresses(endpoints: Map<number, Endpoint>, addresses: Record<number, string>): boolean {
    let hasNewAddress = false;
    for (const [node, endpoint] of endpoints) {
      const address = addresses[node];
      if (!address || address === endpoint.address || address === this.#alternates.get(node)) continue;
      this.#alternates.set(node, address);
      hasNewAddress = true;
    }
    return hasNewAddress;
  }

  /** Each call prefers the other address, because another node can answer at either, and then fails the handshake. */
  takeDialTarget(node: number, endpoint: Endpoint): Endpoint {
    const address = this.#alternates.get(node);
    if (address === undefined || this.#swappedNodes.delete(node)) return { ...endpoint, alternateAddress: address };
    this.#swappedNodes.add(node);
    return { ...endpoint, address, tcp_address: address, alternateAddress: endpoint.address };
  }

  /** Follows a renewal that has the address of `node`. */
  removeAlternate(node: number): void {
    this.#alternates.delete(node);
  }
}
