#!/usr/bin/env -S --chdir=web node --import tsx
/**
 * Times the teacher's page on a filled class. It prints each step's milliseconds, and the longest time without a drawn frame.
 *
 *   bin/classroom-bench floor --students 30000 --strokes 50000 --script journal/experiments/time-teacher-page.mts
 */

import { execFileSync } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";
import { launchBrowser } from "../../web/test/support/browser";
import { binary, runInScope } from "../../web/test/support/cluster";
import { waitUntil } from "../../web/test/support/process";

const [clusterFile, gatewayUrl, className] = process.argv.slice(2);
const claims = ["--class", className, "--role", "teacher", "--user", "teacher"];
const token = execFileSync(binary, ["token", "--config", clusterFile, ...claims], { encoding: "utf8" }).trim();

await runInScope(async (scope) => {
  const browser = await launchBrowser(scope);
  const page = await browser.newPage({ viewport: { width: 1366, height: 768 } });
  page.setDefaultTimeout(60_000);
  await page.addInitScript(`self.longestFrameMs = 0;
    (function measureFrame(previous) {
      requestAnimationFrame((now) => { longestFrameMs = Math.max(longestFrameMs, now - previous); measureFrame(now); });
    })(performance.now());
    self.countInk = () => {
      const context = new OffscreenCanvas(160, 90).getContext("2d");
      for (const canvas of document.querySelectorAll("canvas#board, #board canvas")) {
        if (canvas.width > 0) context.drawImage(canvas, 0, 0, 160, 90);
      }
      return new Uint32Array(context.getImageData(0, 0, 160, 90).data.buffer).filter((pixel) => pixel && pixel !== 0xffffffff).length;
    };`);
  async function timeStep(name: string, action: () => Promise<unknown>): Promise<void> {
    await page.evaluate("self.longestFrameMs = 0");
    const start = Date.now();
    await action();
    console.log(`${name}\t${Date.now() - start}\t${Math.round(await page.evaluate("longestFrameMs"))}`);
  }
  const waitUntilTrue = (expression: string) => waitUntil(expression, () => page.evaluate<boolean>(expression));
  const clickButton = (name: string) => page.getByRole("button", { name, exact: true }).click();

  await timeStep("open the lobby", () => page.goto(`${gatewayUrl}/#token=${token}`).then(() => page.locator("#join").waitFor()));
  await timeStep("join", async () => {
    await page.locator("#join").click();
    await page.locator("#phase", { hasText: "Live" }).waitFor();
  });
  await timeStep("show the current page", () => waitUntilTrue("countInk() > 5000"));
  await timeStep("show the first hands", () => page.getByText("Name of student").first().waitFor());
  await timeStep("idle for 5 s", () => sleep(5000));
  for (let turnCount = 0; turnCount < 5; turnCount++) {
    const ink = await page.evaluate("countInk()");
    await timeStep("turn to the previous page", async () => {
      await clickButton("Previous page");
      await waitUntilTrue(`countInk() > 5000 && countInk() !== ${ink}`);
    });
  }
  await timeStep("scroll the hands for 120 frames", () =>
    page.evaluate(`(async () => {
      for (let count = 0; count < 120; count++) {
        document.querySelector(".viewport").scrollBy(0, 3000);
        await new Promise(requestAnimationFrame);
      }
    })()`),
  );
  await timeStep("lower all hands", async () => {
    await clickButton("Lower all");
    await clickButton("Lower all hands");
    await waitUntilTrue(`!/[1-9]/.test(document.querySelector("#hand-count").textContent)`);
  });
  await timeStep("show the questions", async () => {
    await page.locator("#tab-questions").click();
    await page.getByText("Question of").first().waitFor();
  });
});
