/** The order of a node's two addresses in a page's dials. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { AlternateAddresses } from "../src/lib/alternate-addresses";

test("each dial has both addresses, and prefers the one that the previous dial did not", () => {
  const [listed, alternate] = ["192.0.2.1:7000", "192.0.2.1:7001"];
  const endpoint = { address: listed, tcp_address: listed, fingerprint: "" };
  const addresses = new AlternateAddresses();
  const takeOrder = () => {
    const target = addresses.takeDialTarget(1, endpoint);
    assert.equal(target.tcp_address, target.address);
    return [target.address, target.alternateAddress];
  };
  addresses.addAddresses(new Map([[1, endpoint]]), { 1: alternate });
  assert.deepEqual(takeOrder(), [alternate, listed]);
  assert.deepEqual(takeOrder(), [listed, alternate]);
  assert.deepEqual(takeOrder(), [alternate, listed]);
  addresses.removeAlternate(1);
  assert.deepEqual(takeOrder(), [listed, undefined]);
});
