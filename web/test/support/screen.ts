/** Checks a screen's accessibility and width, and saves its picture if CLASSROOM_SCREENSHOT_DIRECTORY is set. */

import assert from "node:assert/strict";
import { join } from "node:path";
import axeCore from "axe-core";
import { DESKTOP, type Person, PHONE } from "./person";

declare const axe: typeof axeCore;

const directory = process.env.CLASSROOM_SCREENSHOT_DIRECTORY;

export async function checkScreen({ page }: Person, name: string): Promise<void> {
  if (!(await page.evaluate(() => "axe" in globalThis))) await page.evaluate(`${axeCore.source};0`);
  const problems = await page.evaluate(async () => {
    const { violations } = await axe.run({ resultTypes: ["violations"] });
    const isTooWide = [...document.querySelectorAll("html, main, .controls, .controls button")].some(
      (element) => element.scrollWidth > element.clientWidth,
    );
    return [
      ...violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`),
      ...(isTooWide ? ["horizontal overflow"] : []),
    ];
  });
  if (directory !== undefined) {
    const viewport = page.viewportSize() ?? PHONE;
    for (const [suffix, size] of Object.entries({
      phone: PHONE,
      sideways: { width: 760, height: 350 },
      desktop: DESKTOP,
    })) {
      await page.setViewportSize(size);
      await page.screenshot({ path: join(directory, `${name}-${suffix}.png`) });
    }
    await page.setViewportSize(viewport);
  }
  assert.deepEqual(problems, [], `the screen "${name}" has problems`);
}
