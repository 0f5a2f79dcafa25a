/** A page's quality records, from their measurement to the operator's page. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { browserTestOptions, launchBrowser } from "./support/browser";
import { startCluster } from "./support/cluster";
import { Fixture } from "./support/person";
import { TIMEOUT_MS } from "./support/process";

const MARKUP = "<img src=x onerror=alert(1)>";

test("the operator sees a page's outage, and a page that reaches no relay", browserTestOptions, async (t) => {
  const cluster = await startCluster(t, []);
  const browser = await launchBrowser(t);
  const fixture = new Fixture(t, cluster, browser);
  /** Resolves with the sum of `field` over the records of `user`, once that is at least `minimum`. */
  const waitForSum = async (user: string, field: string, minimum: number) => {
    for (const deadlineMs = Date.now() + TIMEOUT_MS; ; await sleep(200)) {
      const reply = await cluster.requestAsAdmin("GET", `/v1/classes/${cluster.class}/people/${user}/quality`);
      const { records }: { records: Record<string, number>[] } = await reply.json();
      const sum = records.reduce((total, record) => total + (record[field] ?? 0), 0);
      if (sum >= minimum) return sum;
      assert.ok(Date.now() < deadlineMs, `${field} of ${user} is ${sum}, expected ${minimum}`);
    }
  };

  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  await student.waitUntilText("#phase", "Live");
  await fixture.pauseNodes(["relay", "core"], async () => {
    const blocked = await fixture.openLobby("student", "blocked", { isUnobserved: true });
    await blocked.submitJoin();
    // This page reports by itself.
    await waitForSum("blocked", "connecting_ms", 5000);
    await blocked.close();
  });
  await student.waitUntilText("#phase", "Live");
  await student.clickButton("Leave");
  await waitForSum("student", "silence_ms", 5000);
  await waitForSum("student", "bytes", 10_000);

  const watcher = await fixture.enterClass("student", "watcher", { missingApis: ["VideoDecoder"], isUnobserved: true });
  await watcher.waitUntilText("#phase", "Live");
  // Every third read of the browser's statistics is the meter's.
  await watcher.page.evaluate(`new Promise((resolve) => {
    const { getStats } = RTCPeerConnection.prototype;
    let readCount = 0;
    RTCPeerConnection.prototype.getStats = function () {
      return getStats.call(this).finally(() => ++readCount >= 8 && resolve());
    };
  })`);
  await watcher.clickButton("Leave");
  await waitForSum("watcher", "bytes", 1000);

  const minutes = [{ minute: Math.floor(Date.now() / 60_000), duration_ms: 1, failure: MARKUP }];
  const forged = await fetch(`${cluster.gateway_url}/v1/classes/${cluster.class}/quality`, {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.issueToken("student", "blocked", "Blocked")}`, "User-Agent": MARKUP },
    body: JSON.stringify({ sent_at: Math.floor(Date.now() / 1000), minutes }),
  });
  assert.equal(forged.status, 200);

  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(cluster.operator_url);
  await page.locator("#quality-carrier td", { hasText: "127.0.0.0/16" }).waitFor();
  await page.locator("#quality-relay td", { hasText: "none" }).waitFor();
  await page.locator("#quality-relay td", { hasText: "WHEP" }).waitFor();
  await page.locator("#quality-browser td", { hasText: /(Chrome|Firefox) \d+ on Linux/ }).waitFor();
  await page.locator("#quality-city path.color-0").waitFor({ state: "attached" });
  await page.locator("#usage td", { hasText: cluster.class }).waitFor();
  await page.locator("#quality-class").selectOption({ index: 1 });
  await page.getByLabel("Student", { exact: true }).fill("blocked");
  await page.getByRole("button", { name: "Show the records" }).click();
  await page.locator("#history-records td", { hasText: MARKUP }).waitFor();
  await page.getByLabel("Student", { exact: true }).fill("student");
  await page.getByRole("button", { name: "Show the records" }).click();
  await page.locator("#history-diagnosis", { hasText: /student: The page .*missed [\d.]+ s of audio/ }).waitFor();
  assert.equal(await page.locator("img").count(), 0);
  assert.deepEqual(errors, []);
});
