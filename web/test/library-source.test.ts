/** A fallback gateway with unusable files must not fail a join that the library's own gateway can serve. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";

test("the library returns to its own gateway", browserTestOptions, async (t) => {
  const { cluster, browser } = await Fixture.start(t);
  const site = createServer((_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end());
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close().closeAllConnections());
  const gatewayUrl = cluster.gateway_url;
  const fallbackUrl = gatewayUrl.replace("127.0.0.1", "localhost");

  for (const file of ["classroom.wasm", "worker.js"]) {
    await t.test(`if the fallback's ${file} is unusable`, async (t) => {
      const page = await browser.newPage();
      t.after(() => page.close());
      await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
      // An unanswered probe makes the library select the fallback.
      await page.route(`${gatewayUrl}/v1/health`, (route) => route.abort());
      let failureCount = 0;
      await page.route(`${fallbackUrl}/${file}?*`, (route) => {
        failureCount++;
        return route.fulfill({ body: "another release", headers: { "Access-Control-Allow-Origin": "*" } });
      });
      const token = cluster.issueToken("student", "layla", "Layla");
      const options = JSON.stringify({ gatewayUrl, fallbackGatewayUrls: [fallbackUrl], token });
      const errorText = await page.evaluate(`import("${gatewayUrl}/classroom.js")
        .then(({ joinClass }) => joinClass({ ...${options}, handleEvent() {} })).then(() => "", String)`);
      assert.deepEqual({ errorText, failureCount }, { errorText: "", failureCount: 1 });
    });
  }
});
