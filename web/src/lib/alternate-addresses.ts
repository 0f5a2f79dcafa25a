/** Keeps the addresses from `POST /v1/ticket-status`, as Go's `api.AddAlternateAddresses` does. */

import type { Endpoint } from "./sdp";

/** Either the client or the gateway can have missed a change, so the dials of a node alternate between both addresses. */
export class AlternateAddresses {
  /** The endpoint of the next dial for each node with two known addresses. */
  readonly #alternates = new Map<number, Endpoint>();

  /** Returns whether any of `addresses` is new. */
  addAddresses(endpoints: Map<number, Endpoint>, addresses: Record<number, string>): boolean {
    let hasNewAddress = false;
    for (const [node, endpoint] of endpoints) {
      const address = addresses[node];
      if (!address || address === endpoint.address || address === this.#alternates.get(node)?.address) continue;
      this.#alternates.set(node, { ...endpoint, address, tcp_address: address });
      hasNewAddress = true;
    }
    return hasNewAddress;
  }

  /** Exchanges the entry of `node` in `endpoints` with its alternate, if it has one. */
  swapAlternate(endpoints: Map<number, Endpoint>, node: number): void {
    const [endpoint, alternate] = [endpoints.get(node), this.#alternates.get(node)];
    if (endpoint === undefined || alternate === undefined) return;
    endpoints.set(node, alternate);
    this.#alternates.set(node, endpoint);
  }

  /** Follows a renewal that has the address of `node`. */
  removeAlternate(node: number): void {
    this.#alternates.delete(node);
  }
}
