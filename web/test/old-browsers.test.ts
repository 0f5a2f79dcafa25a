/** The oldest supported browser, which only watches, an old one that runs the client, and the message for older ones. */

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { browserTestOptions, getChromiumOptions } from "./support/browser";
import type { Scope } from "./support/cluster";
import { DESKTOP, Fixture, PHONE } from "./support/person";
import { waitUntil } from "./support/process";

/** Debian's packages install their modules only for this interpreter. */
const PYTHON_PATH = "/usr/bin/python3";

/** Opens `url` in the Qt WebEngine of `binding`. The result runs a command of support/qt_browser.py, and throws after a page's error. */
function openQtPage(scope: Scope, binding: string, url: string): (command: object) => Promise<unknown> {
  const directory = mkdtempSync(join(tmpdir(), "classroom-qt-"));
  // Qt splits the flags at spaces.
  const flags = getChromiumOptions(["--no-sandbox", "--autoplay-policy=no-user-gesture-required"]).args;
  const env = {
    HOME: directory,
    XDG_RUNTIME_DIR: directory,
    QT_QPA_PLATFORM: "offscreen",
    QT_QUICK_BACKEND: "software",
    QTWEBENGINE_CHROMIUM_FLAGS: flags.filter((flag) => !flag.includes(" ")).join(" "),
  };
  const child = spawn(PYTHON_PATH, ["test/support/qt_browser.py", binding, url], {
    env,
    stdio: ["pipe", "pipe", "ignore"],
  });
  scope.after(() => {
    child.kill("SIGKILL");
    rmSync(directory, { recursive: true, maxRetries: 5 });
  });
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return async (command) => {
    child.stdin.write(`${JSON.stringify(command)}\n`);
    const { done, value: line } = await lines.next();
    assert.ok(!done, `the browser of ${binding} has exited`);
    const { value, errors } = JSON.parse(line);
    assert.deepEqual(errors, []);
    return value;
  };
}

/** Returns a script that reports whether the element at `selector` has a legible size and its shape, and starts inside the window. */
function buildVisibilityCheck(selector: string): string {
  return `(({ width, height, top }) => width > 150 && Math.abs(width / height - 16 / 9) < 0.05 && top < innerHeight - 50)(
    document.querySelector("${selector}").getBoundingClientRect())`;
}

function buildInkCheck(selector: string): string {
  return `((canvas) => canvas?.width > 0 &&
    canvas.getContext("2d").getImageData(0, canvas.height / 2, canvas.width, 1).data.some(Boolean))(document.querySelector("${selector}"))`;
}

test("old browsers", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const camera = { width: 320, frameRate: 10, isNumbered: true, paletteIndex: 0 };
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher", camera });
  await teacher.drawStroke([0.2, 0.3], [0.2, 0.7]);
  await teacher.clickButton("New page");
  await teacher.drawStroke([0.4, 0.3], [0.4, 0.7]);

  for (const [binding, version, isWatchOnly] of [
    ["PyQt5", 87, true],
    ["PyQt6", 102, false],
  ] as const) {
    const isMissing = spawnSync(PYTHON_PATH, ["-c", `import ${binding}.QtWebEngineWidgets`]).status !== 0;
    // CI installs only the oldest.
    const skip =
      isMissing &&
      (process.env.CI !== "true" || version > 87) &&
      `install python3-${binding.toLowerCase()}.qtwebengine`;
    await t.test(`Chromium ${version} shows the board, the teacher and earlier pages`, { skip }, async (t) => {
      const token = fixture.cluster.issueToken("student", binding, binding);
      const runCommand = openQtPage(t, binding, `${fixture.cluster.gateway_url}/#token=${token}`);
      const waitUntilTrue = (description: string, script: string) =>
        waitUntil(description, async () => (await runCommand({ script })) === true);
      const clickButton = (selector: string) =>
        waitUntilTrue(
          `${selector} is clicked`,
          `((button) => Boolean(button) && !button.click())(document.querySelector("${selector}:not([aria-disabled]):not([hidden])"))`,
        );
      assert.match((await runCommand({ script: "navigator.userAgent" })) as string, new RegExp(`Chrome/${version}\\.`));
      await clickButton("#join");
      await waitUntilTrue("the class is live", 'document.querySelector("#phase")?.textContent === "Live"');
      assert.equal(await runCommand({ script: 'document.querySelector("#hand") === null' }), isWatchOnly);
      await waitUntilTrue("the video plays", 'document.querySelector("#teacher.has-video video")?.videoWidth > 0');
      for (const [name, { width, height }] of Object.entries({ phone: PHONE, desktop: DESKTOP })) {
        await runCommand({ size: [width, height] });
        await waitUntilTrue(`the window is a ${name}'s`, `innerWidth === ${width}`);
        for (const selector of ["#board", "#teacher video"])
          await waitUntilTrue(`${selector} is visible on a ${name}`, buildVisibilityCheck(selector));
        await waitUntilTrue("the board has the stroke", buildInkCheck("#board"));
        const directory = process.env.CLASSROOM_SCREENSHOT_DIRECTORY;
        if (directory) await runCommand({ screenshot: join(directory, `chromium-${version}-${name}.png`) });
      }
      await clickButton(".notes-button");
      await waitUntilTrue("the earlier page has its stroke", buildInkCheck(".is-browsing #notes-board"));
      await waitUntilTrue("the earlier page is visible", buildVisibilityCheck("#notes-board"));
    });
  }

  await t.test("an older browser names the versions that work, and loads no script", async () => {
    const student = await fixture.openLobby("student", "oldest", { missingApis: ["HTMLDialogElement"] });
    await student.waitUntilText("body", /cannot open the class\s+It is too old.*Chrome 87, Firefox 98, Safari 15\.4/);
    assert.ok(!student.front.paths.includes("/page.js"));
  });
});
