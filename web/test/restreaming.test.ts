/** The viewer code, and a class that refuses WHEP, downloads or a student of its course. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { binary } from "./support/cluster";
import { DESKTOP, Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

/** Returns the code that the board and the teacher's picture show, once it has had three positions inside each. */
async function readMovingCode(person: Person): Promise<string> {
  const codes = new Set<string>();
  const checkPicture = async (selector: string) => {
    const positions = new Set<string>();
    await waitUntil(`the code moves over ${selector}`, async () => {
      const label = await person.page.evaluate((selector) => {
        const element = document.querySelector(`${selector} > .viewer-code`);
        if (!element?.checkVisibility()) return undefined;
        const [box, picture] = [element, element.parentElement as Element].map((e) =>
          e.getBoundingClientRect().toJSON(),
        );
        const isInside =
          box.left >= picture.left &&
          box.right <= picture.right + 1 &&
          box.top >= picture.top &&
          box.bottom <= picture.bottom + 1;
        return isInside ? { code: element.textContent, position: `${box.left} ${box.top}` } : undefined;
      }, selector);
      if (label !== undefined) codes.add(label.code);
      return label !== undefined && positions.add(label.position).size >= 3;
    });
  };
  await Promise.all([".board", "#teacher"].map(checkPicture));
  assert.equal(codes.size, 1);
  return [...codes][0] as string;
}

test("a class that guards against restreaming", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const runCommand = (...args: string[]) =>
    execFileSync(binary, [...args, "--config", cluster.config], { encoding: "utf8" });
  const waitUntilIdentified = (code: string, user: string) =>
    waitUntil(
      `the code ${code} is resolved`,
      async () => (await cluster.requestAsAdmin("GET", `/v1/classes/paid/viewer-codes/${code}`)).ok,
      500,
    ).then(() =>
      assert.match(
        runCommand("student", "identify", "paid", ...code.split(" ")),
        new RegExp(`^USER +NAME\\n"${user}" +"${user}"\\n$`),
      ),
    );
  fixture.className = "paid";
  runCommand("class", "create", "paid", "--course", "physics", "--record", "--viewer-code");
  const camera = { width: 320, frameRate: 10, isNumbered: false, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });
  await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
  const student = await fixture.enterClass("student", "zuhra", { viewport: DESKTOP });
  const watcher = await fixture.enterClass("student", "watcher", { missingApis: ["VideoDecoder"] });

  await t.test("shows each student a moving code, which names that student", async () => {
    const [code, watcherCode] = await Promise.all([readMovingCode(student), readMovingCode(watcher)]);
    assert.match(code, /^\d{5} \d{5}$/);
    await waitUntilIdentified(code, "zuhra");
    await waitUntilIdentified(watcherCode, "watcher");
    await teacher.waitUntilCount(".viewer-code", 0);
    await checkScreen(student, "student-viewer-code");
    const directory = process.env.CLASSROOM_SCREENSHOT_DIRECTORY;
    if (directory) await student.page.screenshot({ path: join(directory, `viewer-code-${code.replace(" ", "")}.png`) });
  });

  await t.test("ends a watch-only page once it refuses WHEP, and says why", async () => {
    runCommand("class", "update", "paid", "--refuse-whep");
    await watcher.waitUntilText(".card", /does not allow a browser that can only watch/);
    await watcher.close();
    await student.waitUntilHeard("teacher", 4);
  });

  await t.test("ends the session of a student who is banned from the course, and refuses the next lesson", async () => {
    runCommand("course", "ban", "physics", "zuhra");
    await student.waitUntilText("h1", "You were banned from this class");
    await student.close();
    await fixture.createClass("later", { course: "physics" });
    const banned = await fixture.openLobby("student", "zuhra");
    await banned.click("#join");
    await banned.waitUntilText("#error", /You were banned/);
    runCommand("course", "unban", "physics", "zuhra");
    // This makes the page's gateway read the bans.
    await cluster.requestAsAdmin("GET", "/v1/courses/physics/bans");
    await banned.submitJoin();
    await banned.waitUntilText("#phase", "Not started");
    await banned.close();
  });
  fixture.className = "paid";

  await cluster.requestAsAdmin("DELETE", "/v1/classes/paid");
  await teacher.close();
  const readManifest = async () => (await cluster.requestAsAdmin("GET", "/v1/classes/paid/recording")).json();
  await waitUntil("the recording is final", async () => (await readManifest()).is_final, 500);
  const replayer = await fixture.openLobby("student", "replayer");
  await replayer.clickButton("Watch the recording");

  await t.test("shows the code over the replay of a student who has never joined", async () => {
    await waitUntilIdentified(await readMovingCode(replayer), "replayer");
  });

  await t.test("removes a download once it refuses them, and offers no other", async () => {
    await replayer.click("#download");
    await replayer.waitUntilText("#download", "Downloaded. Remove");
    runCommand("class", "update", "paid", "--refuse-downloads");
    const hasDownload = async () =>
      (await replayer.page.evaluate(() => caches.keys())).some((name) => name.startsWith("recording/"));
    assert.ok(await hasDownload());
    // The gateway that serves the page can have a cached record.
    await waitUntil("the page's gateway has the setting", async () => {
      const url = `${cluster.gateway_url}/v1/classes/paid/recording/download?id=${(await readManifest()).id}&student=replayer`;
      return (await (await fetch(url)).json()).is_current === false;
    });
    await replayer.page.reload();
    await waitUntil("the download is removed", async () => !(await hasDownload()));
    await readMovingCode(replayer);
    assert.ok(await replayer.page.locator("#download").isHidden());
  });
  assert.deepEqual(fixture.errors, []);
});
