/** Checks a screen's accessibility and width, and saves its picture if CLASSROOM_SCREENSHOT_DIRECTORY is set. */

import assert from "node:assert/strict";
import { join } from "node:path";
import axeCore from "axe-core";
import type { Page, ViewportSize } from "playwright-core";
import { DESKTOP, type Person, PHONE } from "./person";

declare const axe: typeof axeCore;

const directory = process.env.CLASSROOM_SCREENSHOT_DIRECTORY;

const SIZES = { phone: PHONE, sideways: { width: 760, height: 350 }, desktop: DESKTOP };

/** Returns the start of each element whose content is wider than it. */
function listOverflows(page: Page): Promise<string[]> {
  return page
    .locator("html, main, .bar, .toggles, .controls, .controls button")
    .evaluateAll((elements) =>
      elements
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map(({ outerHTML }) => outerHTML.slice(0, 60)),
    );
}

/** Checks the width at each of `sizes`, and then restores the viewport. */
export async function checkSizes(
  { page }: Person,
  name: string,
  sizes: Record<string, ViewportSize> = SIZES,
): Promise<void> {
  const viewport = page.viewportSize() ?? PHONE;
  for (const [suffix, size] of Object.entries(sizes)) {
    await page.setViewportSize(size);
    if (directory !== undefined) await page.screenshot({ path: join(directory, `${name}-${suffix}.png`) });
    assert.deepEqual(await listOverflows(page), [], `the screen "${name}" overflows at the size "${suffix}"`);
  }
  await page.setViewportSize(viewport);
}

export async function checkScreen(person: Person, name: string): Promise<void> {
  const { page } = person;
  // The first screen follows the load event.
  await page.waitForSelector("main");
  if (!(await page.evaluate(() => "axe" in globalThis))) await page.evaluate(`${axeCore.source};0`);
  const violations = await page.evaluate(async () =>
    (await axe.run({ resultTypes: ["violations"] })).violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`),
  );
  if (directory !== undefined) await checkSizes(person, name);
  assert.deepEqual([...violations, ...(await listOverflows(page))], [], `the screen "${name}" has problems`);
}
