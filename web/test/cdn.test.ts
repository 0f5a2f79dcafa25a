import assert from "node:assert/strict";
import { appendFileSync, readFileSync } from "node:fs";
import { test } from "node:test";
import type { BrowserContext, Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { startNginx } from "./support/replay";

const STUDENT_ASSETS = ["/classroom.wasm", "/page.css", "/page.js", "/worker.js", "/worklet.js"];

/** Returns the assets that `person` has requested from the gateway. A service worker's script must come from there. */
function listGatewayAssets({ front }: Person): string[] {
  return [...new Set(front.paths)].filter((path) => /(?<!service-worker)\.(js|css|wasm)$/.test(path)).sort();
}

test("with asset_base_url, the assets come", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const { cluster } = fixture;
  const origin = await startNginx(t, cluster, "nginx-assets.conf");
  appendFileSync(cluster.config, `asset_base_url: ${origin}/assets\n`);
  cluster.signalNodes("gateway", "SIGHUP");
  await waitUntil("the page names the cache", async () =>
    (await (await fetch(cluster.gateway_url)).text()).includes(origin),
  );
  const enterClass = (profile: BrowserContext) =>
    fixture.enterClass("student", "student", { profile, isUnobserved: true });

  /** Joins with an empty profile, and returns the cache's answers and the assets that the gateway has sent. */
  async function joinClass(handleRoute?: (route: Route) => unknown): Promise<string[]> {
    const profile = await fixture.browser.newContext();
    const cacheStates: string[] = [];
    profile.on("response", (response) => {
      const state = response.headers()["x-cache"];
      if (state && !response.request().serviceWorker()) cacheStates.push(state);
    });
    if (handleRoute) await profile.route(`${origin}/**`, handleRoute);
    const student = await enterClass(profile);
    await profile.close();
    return [...cacheStates, ...listGatewayAssets(student)];
  }
  const repeatState = (state: string) => STUDENT_ASSETS.map(() => state);

  await t.test("from nginx", async () => {
    assert.deepEqual([await joinClass(), await joinClass()], [repeatState("MISS"), repeatState("HIT")]);
    assert.equal((await fetch(`${origin}/assets/v1/health`)).status, 404);
  });

  await t.test("from nginx into the service worker, which keeps them", async () => {
    const student = await enterClass(await fixture.browser.newContext());
    const waitUntilStored = () =>
      waitUntil("the assets are stored", () =>
        student.page.evaluate(
          async (paths) =>
            (await Promise.all(paths.map((path) => caches.match(path, { ignoreSearch: true })))).every(Boolean),
          STUDENT_ASSETS,
        ),
      );
    await waitUntilStored();
    // After an upgrade, the service worker has the page and none of its assets.
    await student.page.evaluate(async (paths) => {
      for (const path of paths) await (await caches.open("classroom-assets")).delete(path, { ignoreSearch: true });
    }, STUDENT_ASSETS);
    await student.reloadAndJoin();
    await waitUntilStored();
    await student.reloadAndJoin();
    assert.deepEqual(listGatewayAssets(student), []);
    await student.close();
  });

  await t.test("from the gateway if the cache is down or silent", async () => {
    assert.deepEqual(
      [await joinClass((route) => route.abort()), await joinClass(() => {})],
      [STUDENT_ASSETS, STUDENT_ASSETS],
    );
  });

  await t.test("from the gateway if the cache has other bytes", async () => {
    const sendChangedAsset = (route: Route) => {
      const body = readFileSync(new URL(route.request().url()).pathname.replace("/assets", "dist"));
      body.write(" ", body.length - 1);
      return route.fulfill({ body, headers: { "Access-Control-Allow-Origin": "*", "X-Cache": "changed" } });
    };
    assert.deepEqual(await joinClass(sendChangedAsset), [...repeatState("changed"), ...STUDENT_ASSETS]);
  });

  await t.test(
    "from nginx for a teacher who shows a PDF, whose page runs no script of the cache unverified",
    async () => {
      const teacher = await fixture.openLobby("teacher", "teacher", { isUnobserved: true });
      await teacher.submitJoin();
      if (await teacher.page.locator("dialog[open]").isVisible()) await teacher.confirm("Take over");
      await teacher.waitUntilText("#phase", "Live");
      await teacher.showSlides(writePdf("lesson.pdf", 1));
      await teacher.page.waitForSelector("#slide img");
      assert.deepEqual(listGatewayAssets(teacher), []);
      const url = `${origin}/assets/classroom.js?v=0`;
      assert.ok((await fetch(url)).ok);
      await assert.rejects(teacher.page.evaluate(`import("${url}")`), /Failed to fetch/);
    },
  );

  assert.deepEqual(fixture.errors, []);
});
