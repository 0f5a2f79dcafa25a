import assert from "node:assert/strict";
import { appendFileSync, readFileSync } from "node:fs";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";
import { startNginx } from "./support/replay";

test("with asset_base_url, the module comes", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const { cluster } = fixture;
  const origin = await startNginx(t, cluster, "nginx-assets.conf");
  appendFileSync(cluster.config, `asset_base_url: ${origin}/assets\n`);
  cluster.signalNodes("gateway", "SIGHUP");
  await waitUntil("the page names the cache", async () =>
    (await (await fetch(cluster.gateway_url)).text()).includes(origin),
  );

  /** Joins with an empty profile, and returns who has sent the module. */
  async function joinClass(handleRoute?: (route: Route) => unknown): Promise<string[]> {
    const profile = await fixture.browser.newContext();
    const senders: string[] = [];
    profile.on("response", (response) => {
      if (response.url().includes("classroom.wasm") && !response.request().serviceWorker())
        senders.push(response.headers()["x-cache"] ?? "gateway");
    });
    if (handleRoute) await profile.route(`${origin}/**`, handleRoute);
    await fixture.enterClass("student", "student", { profile, isUnobserved: true });
    await profile.close();
    return senders;
  }

  await t.test("from nginx", async () => {
    assert.deepEqual([await joinClass(), await joinClass()], [["MISS"], ["HIT"]]);
  });

  await t.test("from the gateway if the cache is down or silent", async () => {
    assert.deepEqual(
      [await joinClass((route) => route.abort()), await joinClass(() => {})],
      [["gateway"], ["gateway"]],
    );
  });

  await t.test("from the gateway if the cache has other bytes", async () => {
    const body = readFileSync("dist/classroom.wasm");
    body.write("X", body.indexOf("index out of range"));
    const headers = { "Access-Control-Allow-Origin": "*", "X-Cache": "changed" };
    assert.deepEqual(await joinClass((route) => route.fulfill({ body, headers })), ["changed", "gateway"]);
  });
});
