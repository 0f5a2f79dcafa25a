/** The choice among the gateways' replies about a course. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { fetchCourse } from "../src/lib/courses";

const options = { gatewayUrl: "http://isolated", fallbackGatewayUrls: ["http://other"], token: "", course: "physics" };

for (const isOtherUp of [true, false]) {
  test(`a provisional course is ${isOtherUp ? "replaced by another gateway's" : "used if no other follows"}`, async (t) => {
    t.mock.method(globalThis, "fetch", async ({ hostname }: URL) => {
      if (hostname === "other" && !isOtherUp) throw new TypeError("the network has failed");
      const current = { name: hostname, id: 1, title: "", start: "2027-01-09T18:00:00Z" };
      return Response.json({ current, upcoming: [], earlier: [], provisional: hostname === "isolated" });
    });
    assert.equal((await fetchCourse(options)).current?.className, isOtherUp ? "other" : "isolated");
  });
}
