/** The operator's page, against a local cluster. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions, launchBrowser } from "./support/browser";
import { startCluster } from "./support/cluster";
import { Fixture } from "./support/person";
import { TIMEOUT_MS } from "./support/process";

const MARKUP = "<img src=x onerror=alert(1)>";

test("the operator's page shows the cluster, and markup stays text", browserTestOptions, async (t) => {
  const cluster = await startCluster(t, []);
  const browser = await launchBrowser(t);
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));

  await page.goto(`${cluster.gateway_url}/operator/`);
  await page.getByLabel("Admin token").fill("токен…");
  await page.getByRole("button", { name: "Show the cluster" }).click();
  await page.locator("#freshness.bad", { hasText: "token" }).waitFor();
  await page.getByLabel("Admin token").fill(` “${cluster.issueToken("teacher", "t1", "Teacher")}”\u200b`);
  await page.getByRole("button", { name: "Show the cluster" }).click();
  await page.getByText("token has role teacher, expected admin").waitFor();

  await page.goto(cluster.operator_url);
  await page.locator("#totals").getByText("15 of 15").waitFor();
  await page.locator("#tree").getByText("teacher").first().waitFor();
  assert.ok(!page.url().includes("token"));
  await page.getByLabel("User ID").fill(MARKUP);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText(`${MARKUP}: No node has a connection`).waitFor();

  const fixture = new Fixture(t, cluster, browser);
  const student = await fixture.enterClass("student", "student", { isUnobserved: true });
  await page.getByLabel("User ID").fill("student");
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText("student: The client receives the teacher's audio on time").waitFor();
  // The lookup follows the student with no further click.
  await student.clickButton("Leave");
  await page.getByText("student: No node has a connection").waitFor();
  await fixture.enterClass("student", "student", { missingApis: ["VideoDecoder"], isUnobserved: true });
  await page.getByText("student: The page watches over WHEP through gateway").waitFor();

  // Validation keeps markup out of these names, so the reply is altered on its way.
  await page.route("**/v1/status", async (route) => {
    const reply = await (await route.fetch()).text();
    await route.fulfill({ body: reply.replaceAll(/"(demo|north|core-1|floor-1)"/g, JSON.stringify(MARKUP)) });
  });
  await page.getByText(`Tree of ${MARKUP}`).waitFor();
  await page.getByText(`Region ${MARKUP}`).waitFor();
  assert.equal(await page.locator("img").count(), 0);
  // A refresh must not outlive the cluster.
  await page.unrouteAll({ behavior: "wait" });
  assert.deepEqual(errors, []);
});
