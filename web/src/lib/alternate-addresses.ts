/** Keeps the addresses from `POST /v1/ticket-status`, as Go's `api.AddAlternateAddresses` does. */

import type { Endpoint } from "./sdp";

/** Either the client or the gateway can have missed a change, so each dial of a node tries both addresses. */
export class AlternateAddresses {
  /** A gateway's address for each node whose listed address differs. */
  readonly #alternates = new Map<number, string>();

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

  getAlternate(node: number): string | undefined {
    return this.#alternates.get(node);
  }

  /** Follows a renewal that has the address of `node`. */
  removeAlternate(node: number): void {
    this.#alternates.delete(node);
  }
}
