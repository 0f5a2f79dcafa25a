/** The loss of the gateway that served the page. */

import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { startFront } from "./support/front";
import { publishGatewayUrl } from "./support/gateways";
import { Fixture, Person } from "./support/person";
import { waitUntil } from "./support/process";

test("a student in the lobby joins through another gateway when the page's own dies", browserTestOptions, async (t) => {
  const { cluster, browser } = await Fixture.start(t, []);
  await publishGatewayUrl(cluster);
  const front = await startFront(t, cluster);
  const page = await browser.newPage();
  await page.goto(`${front.origin}/#token=${cluster.issueToken("student", "zuhra", "Zuhra")}`, {
    waitUntil: "networkidle",
  });
  front.stopAnswering();
  await new Person(page, front, "Zuhra").joinClass();
});

test("a browser without AudioDecoder has the Opus decoder before it joins", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { front } = await fixture.openLobby("student", "zuhra", { missingApis: ["AudioDecoder"] });
  await waitUntil("the page requests opus.js", () => front.paths.includes("/opus.js"));
});
