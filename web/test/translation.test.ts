import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { appendFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { browserTestOptions, isFirefox, launchTabbedProfile } from "./support/browser";
import { binary } from "./support/cluster";
import { Fixture } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

test("a gateway's page", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t, []);
  const { config, gateway_url: gatewayUrl } = fixture.cluster;

  await t.test("is installable", { skip: isFirefox }, async (t) => {
    const profile = await launchTabbedProfile(t);
    const page = await profile.newPage();
    await page.goto(gatewayUrl);
    await page.waitForSelector("h1");
    const devTools = await profile.newCDPSession(page);
    assert.deepEqual((await devTools.send("Page.getInstallabilityErrors")).installabilityErrors, []);
    await page.goto("about:blank");
    await page.goto(`${gatewayUrl}/#token=any`);
    await page.waitForSelector("h1");
    assert.deepEqual((await devTools.send("Page.getInstallabilityErrors")).installabilityErrors, []);
  });

  // A browser updates an installed page from any manifest with its ID, and can read one before a script replaces it.
  await t.test("has one manifest for each link", { skip: isFirefox }, async (t) => {
    const [profile, ids] = [await launchTabbedProfile(t), new Set<string | undefined>()];
    for (const token of ["first", "second"]) {
      const [page, link] = [await profile.newPage(), `${gatewayUrl}/#token=${token}`];
      assert.doesNotMatch((await (await page.goto(link))?.text()) ?? "", /rel="?manifest/);
      await page.waitForSelector("h1");
      const { manifest } = await (await profile.newCDPSession(page)).send("Page.getAppManifest");
      assert.equal(manifest.startUrl, link);
      ids.add(manifest.id);
    }
    assert.equal(ids.size, 2);
  });

  await t.test("has the operator's translation, from right to left and with English for what it lacks", async (t) => {
    const directory = join(dirname(config), "translations");
    mkdirSync(directory);
    writeFileSync(join(directory, "ur.json"), JSON.stringify({ direction: "rtl", "hand.raise": "ہاتھ اٹھائیں" }));
    appendFileSync(config, "translation_directory: translations\n");
    const isServing = () =>
      fetch(`${gatewayUrl}/v1/health`).then(
        ({ ok }) => ok,
        () => false,
      );
    fixture.cluster.signalNodes("gateway", "SIGKILL");
    await waitUntil("the gateway has exited", async () => !(await isServing()));
    const name = /name: (gateway\S*)/.exec(readFileSync(config, "utf8"))?.[1] as string;
    const gateway = spawn(binary, ["node", "--config", config, name], { stdio: "ignore" });
    t.after(() => gateway.kill("SIGKILL"));
    await waitUntil("the gateway has restarted", isServing);

    const profile = await fixture.browser.newContext({ locale: "ur-PK" });
    const student = await fixture.enterClass("student", "student", { profile });
    await student.waitUntilText("#hand", "ہاتھ اٹھائیں");
    await student.waitUntilCount('html[lang="ur"][dir="rtl"]', 1);
    await checkScreen(student, "student-right-to-left");
    await student.page.goto(`${student.page.url()}&lang=en`);
    await student.page.waitForSelector('html[lang="en"][dir="ltr"] #join');
  });
});
