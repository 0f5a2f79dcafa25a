/** A WHEP page whose gateway answers, but has lost the class. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { publishGatewayUrl } from "./support/gateways";
import { Fixture } from "./support/person";

const OFFER_URL = /\/v1\/whep\?/;

test("a WHEP page whose gateway does not reach the class", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  await publishGatewayUrl(fixture.cluster);
  const student = await fixture.enterClass("student", "zuhra", { missingApis: ["VideoDecoder"] });
  const refuseOffers = () =>
    student.page.route(OFFER_URL, (route) =>
      route.fulfill({
        status: 401,
        headers: { "Access-Control-Allow-Origin": "*" },
        json: { code: "invalid_token", message: "expired" },
      }),
    );
  const waitForAnswer = () =>
    student.page.waitForResponse((response) => OFFER_URL.test(response.url()) && response.status() !== 204);

  await t.test("keeps its session if the other gateway refuses the token", async () => {
    await refuseOffers();
    await fixture.pauseNodes(["core"], async () => assert.equal((await waitForAnswer()).status(), 401));
    await student.waitUntilText("#phase", "Live");
    await student.page.unroute(OFFER_URL);
  });

  let sessionUrl = "";
  await t.test("moves to the other gateway", async () => {
    await fixture.pauseNodes(["core"], async () => {
      const response = await waitForAnswer();
      assert.deepEqual([response.status(), new URL(response.url()).origin], [201, fixture.cluster.gateway_url]);
      sessionUrl = new URL(response.headers().location as string, response.url()).href;
    });
    await student.waitUntilText("#phase", "Live");
  });

  await t.test("promises no reconnection once its token has expired", async () => {
    await refuseOffers();
    await fetch(sessionUrl, { method: "DELETE" });
    await student.waitUntilText("body", /This link has expired/);
    assert.equal(await student.page.locator("#phase").count(), 0);
  });
});
