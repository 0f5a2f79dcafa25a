/** The page in another site's iframe, and the library on another site. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { createServer, get } from "node:http";
import type { AddressInfo } from "node:net";
import { join, resolve } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { EmbeddedState, EmbeddingEvent, Role } from "../src/lib";
import { browserTestOptions } from "./support/browser";
import type { Scope } from "./support/cluster";
import { expectFailure } from "./support/known-bug";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";

declare const events: EmbeddingEvent[];

const SITE_HTML = `<button>Join</button><iframe width="800" height="700" allow="autoplay"></iframe>
<script>window.events = []; onmessage = ({ data }) => events.push(data);</script>`;

async function startSite(scope: Scope): Promise<string> {
  const server = createServer(({ url }, response) => {
    const isLogo = url?.startsWith("/logo.svg");
    response.setHeader("Content-Type", isLogo ? "image/svg+xml" : "text/html");
    response.end(isLogo ? readFileSync("src/page/icon.svg") : SITE_HTML);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  scope.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

let lastCommandId = 0;

async function postCommand(page: Page, command: string, version = 1): Promise<number> {
  const message = { protocol: "classroom", version, command, id: ++lastCommandId };
  await page.evaluate((message) => frames[0]?.postMessage(message, "*"), message);
  return message.id;
}

/** Resolves with the code of the reply's error, or with "ok". */
async function runCommand(page: Page, command: string, version = 1): Promise<string> {
  const id = await postCommand(page, command, version);
  return waitUntil(`the page answers ${command}`, () =>
    page.evaluate(
      (id) =>
        events.flatMap((event) => (event.type === "reply" && event.id === id ? (event.error?.code ?? "ok") : []))[0],
      id,
    ),
  );
}

function waitUntilState(page: Page, expected: Partial<EmbeddedState>): Promise<unknown> {
  return waitUntil(`the state has ${JSON.stringify(expected)}`, async () => {
    const state = await page.evaluate(() => events.findLast(({ type }) => type === "state")?.state);
    return Object.entries(expected).every(([key, value]) => state?.[key as keyof EmbeddedState] === value);
  });
}

test("another site", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const [site, otherSite] = [await startSite(t), await startSite(t)];
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });

  async function embedPage(origin: string, role: Role = "student", suffix = "", earlierPage?: Page) {
    const page = earlierPage ?? (await fixture.browser.newPage());
    await page.goto(origin);
    const url = `${cluster.gateway_url}/#token=${cluster.issueToken(role, "amina", "Amina")}${suffix}`;
    await page.evaluate(
      `new Promise((onload) => Object.assign(document.querySelector("iframe"), { onload, src: "${url}" })).then(Boolean)`,
    );
    return { page, frame: page.frameLocator("iframe") };
  }

  await t.test("cannot embed the page without allowed_origins", async () => {
    const { page } = await embedPage(site);
    assert.match(page.frames()[1]?.url() ?? "", /^chrome-error:/);
    await page.close();
  });

  await t.test("gets no link from return_url without allowed_origins", async () => {
    const page = await fixture.browser.newPage();
    await page.goto(
      `${cluster.gateway_url}/#token=${cluster.issueToken("student", "amina", "Amina")}&return_url=${site}`,
    );
    await page.locator("#join").click();
    await page.locator("#phase", { hasText: "Live" }).waitFor();
    await page.getByRole("button", { name: "Leave" }).click();
    await page.getByRole("button", { name: "Join again" }).waitFor();
    assert.equal(await page.locator("#return").count(), 0);
    await page.close();
  });

  appendFileSync(
    cluster.config,
    `allowed_origins: [${site}/]\nbranding: {logo_url: "${site}/logo.svg?size=2", color: "#000080"}\n`,
  );
  cluster.signalNodes("gateway", "SIGHUP");
  await waitUntil("the page names the site", async () =>
    (await (await fetch(cluster.gateway_url)).text()).includes(site),
  );

  await t.test("cannot embed the page unless it is listed", async () => {
    const { page } = await embedPage(otherSite);
    assert.match(page.frames()[1]?.url() ?? "", /^chrome-error:/);
    await page.close();
  });

  await t.test("follows and controls a student's page, which has its logo and color", async () => {
    const { page, frame } = await embedPage(
      site,
      "student",
      `&return_url=${encodeURIComponent(`${site}/course?id=7`)}`,
    );
    await waitUntilState(page, { screen: "lobby" });
    await frame.locator(".brand-logo").evaluate((logo: HTMLImageElement) => logo.decode());
    const color = await frame.locator("#join").evaluate((button) => getComputedStyle(button).backgroundColor);
    assert.equal(color, "rgb(158, 158, 206)");
    for (const command of ["raiseHand", "constructor"])
      assert.equal(await runCommand(page, command), "unavailable_command");
    assert.equal(await runCommand(page, "join", 2), "unsupported_version");

    await page.click("button");
    assert.equal(await runCommand(page, "join"), "ok");
    await waitUntilState(page, {
      screen: "class",
      classState: "live",
      phase: "audience",
      isHandRaised: false,
      isMuted: false,
    });
    for (const command of ["raiseHand", "raiseHand", "mute", "getState"])
      assert.equal(await runCommand(page, command), "ok");
    await waitUntilState(page, { isHandRaised: true, isMuted: true });
    const inviteButton = teacher.page.getByRole("button", { name: /^Invite .Amina/ });
    await inviteButton.waitFor();
    for (const command of ["lowerHand", "unmute"]) assert.equal(await runCommand(page, command), "ok");
    await waitUntilState(page, { isHandRaised: false, isMuted: false });
    await inviteButton.waitFor({ state: "hidden" });

    assert.equal(await runCommand(page, "leave"), "ok");
    await waitUntilState(page, { screen: "ended", endReason: "left" });
    await frame.getByRole("link", { name: "Back to the academy" }).click();
    await page.waitForURL(`${site}/course?id=7`);
    await page.close();
  });

  await t.test("changes the hand whatever the page remembers, and leaves without a dialog", async () => {
    const inviteButton = teacher.page.getByRole("button", { name: /^Invite .Amina/ });
    const enterClass = async () => {
      const { page } = await embedPage(site);
      await waitUntilState(page, { screen: "lobby" });
      await page.click("button");
      assert.equal(await runCommand(page, "join"), "ok");
      return page;
    };
    const firstDevice = await enterClass();
    assert.equal(await runCommand(firstDevice, "raiseHand"), "ok");
    await inviteButton.waitFor();
    await firstDevice.close();
    const page = await enterClass();
    const sentCommands = [await runCommand(page, "lowerHand")];
    // The hand of a student who is connected stays raised, unless the command has lowered it.
    await inviteButton.waitFor({ state: "hidden" });
    for (const command of ["raiseHand", "leave"]) sentCommands.push(await runCommand(page, command));
    assert.deepEqual(sentCommands, ["ok", "ok", "ok"]);
    await waitUntilState(page, { screen: "ended", endReason: "left" });
    await inviteButton.waitFor({ state: "hidden" });
    await page.close();
  });

  await t.test("mutes the WHEP page", async () => {
    const page = await fixture.browser.newPage();
    await page.addInitScript("delete self.VideoDecoder");
    await embedPage(site, "student", "", page);
    await waitUntilState(page, { screen: "lobby" });
    await page.click("button");
    assert.equal(await runCommand(page, "join"), "ok");
    await waitUntilState(page, { classState: "live", isMuted: false });
    const players = page.frameLocator("iframe").locator(".room > audio:not([loop])");
    await players.first().waitFor({ state: "attached" });
    for (const isMuted of [true, false]) {
      assert.equal(await runCommand(page, isMuted ? "mute" : "unmute"), "ok");
      await waitUntilState(page, { isMuted });
      const values = await players.evaluateAll((elements: HTMLAudioElement[]) => elements.map(({ muted }) => muted));
      assert.deepEqual(new Set(values), new Set([isMuted]));
    }
    await page.close();
  });

  await t.test("joins in a browser that refuses the iframe all storage", async () => {
    const page = await fixture.browser.newPage();
    await page.addInitScript(`{
      const refuse = function () { throw new DOMException("The operation is insecure.", "SecurityError"); };
      self.BroadcastChannel = refuse;
      for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(self, name, { get: refuse });
      Object.defineProperty(navigator, "serviceWorker", { get: refuse });
    }`);
    await embedPage(site, "student", "", page);
    await waitUntilState(page, { screen: "lobby" });
    await page.click("button");
    assert.equal(await runCommand(page, "join"), "ok");
    await waitUntilState(page, { classState: "live" });
    assert.equal(await runCommand(page, "leave"), "ok");
    await page.close();
  });

  await t.test("keeps its session after a request of the wrong shape", async () => {
    const page = await fixture.browser.newPage();
    await page.goto(otherSite);
    await page.click("button");
    const outcomes = await page.evaluate(`import("${cluster.gateway_url}/classroom.js").then(async ({ joinClass }) => {
      const options = { gatewayUrl: "${cluster.gateway_url}", token: "${cluster.issueToken("student", "sara", "Sara")}" };
      const session = await joinClass({ ...options, handleEvent: () => {} });
      const draw = { kind: "draw", page: 0, stroke: { id: "1", color: 0, width: 1, points: [{ x: 1, y: 1 }] } };
      const outcomes = [];
      for (const request of [{ kind: "board" }, { kind: "board", operation: draw }, { kind: "lowerHand" }])
        outcomes.push(await session.submitRequest(request).then(({ outcome }) => outcome, () => "rejected"));
      return outcomes;
    })`);
    assert.deepEqual(outcomes, ["rejected", "rejected", "accepted"]);
    await page.close();
  });

  await t.test("cannot join for a teacher", async () => {
    const { page } = await embedPage(site, "teacher");
    await waitUntilState(page, { screen: "lobby" });
    assert.equal(await runCommand(page, "join"), "unavailable_command");
    await page.close();
  });

  await t.test("imports the library from the gateway, and receives the teacher's stroke", async () => {
    const page = await fixture.browser.newPage();
    await page.goto(otherSite);
    await page.evaluate(`import("${cluster.gateway_url}/classroom.js").then(({ joinClass }) => {
      const options = { gatewayUrl: "${cluster.gateway_url}", token: "${cluster.issueToken("student", "omar", "Omar")}" };
      document.querySelector("button").onclick = () => joinClass({ ...options, handleEvent: ({ type }) => events.push(type) });
    })`);
    await page.click("button");
    await page.waitForFunction('events.includes("board")');
    await teacher.drawStroke([0.5, 0.2], [0.5, 0.8]);
    await page.waitForFunction('events.includes("draw")');
    await page.close();
  });

  for (const fault of ["refuses connections", "hangs"]) {
    await t.test(`loads the library's files from a fallback if its gateway ${fault} before the tap`, async (t) => {
      let hasFailed = false;
      const proxy = createServer((request, response) => {
        if (hasFailed) return;
        get(cluster.gateway_url + request.url, { headers: request.headers }, (reply) =>
          reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
        );
      });
      await once(proxy.listen(0, "127.0.0.1"), "listening");
      const closeProxy = () => proxy.close().closeAllConnections();
      t.after(closeProxy);
      const gatewayUrl = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
      const token = cluster.issueToken("student", "layla", "Layla");
      const options = JSON.stringify({ gatewayUrl, fallbackGatewayUrls: [cluster.gateway_url], token });
      const page = await fixture.browser.newPage();
      await page.goto(otherSite);
      await page.evaluate(`import("${gatewayUrl}/classroom.js").then(({ joinClass }) => {
        document.querySelector("button").onclick = () => joinClass({ ...${options}, handleEvent: ({ type }) => events.push(type) });
      })`);
      hasFailed = true;
      if (fault !== "hangs") closeProxy();
      await page.click("button");
      await page.waitForFunction('events.includes("board")');
      await page.close();
    });
  }

  await t.test("loads the library's files from a fallback if its gateway fails during the download", async (t) => {
    const page = await fixture.browser.newPage();
    t.after(() => page.close());
    await page.goto(otherSite);
    const gatewayUrl = cluster.gateway_url;
    const fallbackUrl = gatewayUrl.replace("127.0.0.1", "localhost");
    assert.notEqual(fallbackUrl, gatewayUrl);
    await page.evaluate(`import("${gatewayUrl}/classroom.js").then(({ joinClass }) => { window.join = joinClass; })`);
    let hasFailed = false;
    await page.route(`${gatewayUrl}/**`, (route) => {
      hasFailed ||= !route.request().url().endsWith("/v1/health");
      return hasFailed ? route.abort() : route.continue();
    });
    // The fallback answers only after the failure, so that it is never selected first.
    await page.route(`${fallbackUrl}/**`, (route) => (hasFailed ? route.continue() : route.abort()));
    const token = cluster.issueToken("student", "layla", "Layla");
    const options = JSON.stringify({ gatewayUrl, fallbackGatewayUrls: [fallbackUrl], token });
    const errorText = await page.evaluate(`join({ ...${options}, handleEvent() {} }).then(() => "", String)`);
    assert.ok(hasFailed);
    await expectFailure("K342", () => assert.equal(errorText, ""));
  });

  await t.test("checks its code against the library's type declarations", async () => {
    const declarations = await (await fetch(`${cluster.gateway_url}/classroom.d.ts`)).text();
    writeFileSync(join(cluster.directory, "classroom.d.ts"), declarations);
    writeFileSync(
      join(cluster.directory, "site.mts"),
      `import { joinClass } from "classroom";
      const session = await joinClass({ gatewayUrl: "", token: "", handleEvent: (event) => event.type === "picture" && event.frame.close() });
      await session.submitRequest({ kind: "raiseHand" });
      // @ts-expect-error
      await session.submitRequest({ kind: "unknownKind" });`,
    );
    const flags = ["--noEmit", "--strict", "--target", "es2022", "--module", "preserve", "classroom.d.ts", "site.mts"];
    const { stdout, status } = spawnSync(resolve("node_modules/.bin/tsc"), flags, {
      cwd: cluster.directory,
      encoding: "utf8",
    });
    assert.deepEqual([stdout, status], ["", 0]);
  });

  await t.test("is judged by the current list in a browser that has stored the page", async () => {
    const original = readFileSync(cluster.config, "utf8");
    const allowSite = async (origin: string) => {
      writeFileSync(cluster.config, original.replace(`[${site}/]`, `[${origin}/]`));
      cluster.signalNodes("gateway", "SIGHUP");
      await waitUntil("the page names the site", async () =>
        (await fetch(cluster.gateway_url)).headers
          .get("Content-Security-Policy")
          ?.match(/frame-ancestors[^;]*/)?.[0]
          .split(" ")
          .includes(`${origin}/`),
      );
    };
    const { page } = await embedPage(site);
    await waitUntil("the page is stored", () =>
      page.frames()[1]?.evaluate(() => navigator.serviceWorker.controller !== null),
    );
    await allowSite(otherSite);
    await embedPage(site, "student", "", page);
    const url = page.frames()[1]?.url() ?? "";
    await allowSite(site);
    assert.match(url, /^chrome-error:/);
    await page.close();
  });

  await t.test("learns of the class's end", async () => {
    const { page } = await embedPage(site);
    await waitUntilState(page, { screen: "lobby" });
    await page.click("button");
    await runCommand(page, "join");
    await waitUntilState(page, { classState: "live" });
    await teacher.clickAndConfirm("End class");
    await waitUntilState(page, { screen: "ended", endReason: "classEnded" });
  });
});
