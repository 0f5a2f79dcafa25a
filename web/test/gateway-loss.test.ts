/** The loss of the gateway that served the page. */

import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { startFront } from "./support/front";
import { Fixture, Person } from "./support/person";
import { waitUntil } from "./support/process";

test("a student in the lobby joins through another gateway when the page's own dies", browserTestOptions, async (t) => {
  const { cluster, browser } = await Fixture.start(t, []);
  // The front stands for the page's gateway, and the cluster's gateway for the other.
  const config = readFileSync(cluster.config, "utf8");
  writeFileSync(cluster.config, config.replace(/^( +)role: gateway$/m, `$&\n$1public_url: ${cluster.gateway_url}`));
  cluster.signalNodes("gateway", "SIGHUP");
  const readHealth = async () => (await fetch(`${cluster.gateway_url}/v1/health`)).text();
  await waitUntil("the gateway lists its URL", async () => (await readHealth()).includes("gateway_urls"));
  const front = await startFront(t, cluster);
  const page = await browser.newPage();
  await page.goto(`${front.origin}/#token=${cluster.issueToken("student", "zuhra", "Zuhra")}`, {
    waitUntil: "networkidle",
  });
  front.stopAnswering();
  await new Person(page, front, "Zuhra").joinClass();
});
