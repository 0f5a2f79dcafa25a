/** A local cluster of real processes, and pages that join its class. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { SessionEvent } from "../../src/lib";
import { startServer, TIMEOUT_MS, waitUntil } from "./process";

const binary = process.env.CLASSROOM_BINARY ?? "../bin/classroom";

/** The line that `classroom dev --json` prints. */
interface ClusterDescription {
  gateway_url: string;
  class: string;
  config: string;
  student_urls: [string, ...string[]];
}

export interface Cluster extends ClusterDescription {
  issueToken(role: "student" | "teacher", user: string, name: string): string;
}

/** Runs `classroom dev` until the end of the test `t`. */
export async function startCluster(t: TestContext, ...flags: string[]): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), "classroom-web-"));
  const args = ["dev", "--port", "0", "--json", "--directory", directory, ...flags];
  const { description, stop } = await startServer<ClusterDescription>(binary, args);
  t.after(async () => {
    await stop();
    rmSync(directory, { recursive: true });
  });
  return {
    ...description,
    issueToken(role, user, name) {
      const claims = ["--class", description.class, "--role", role, "--user", user, "--name", name];
      return execFileSync(binary, ["token", "--config", description.config, ...claims], { encoding: "utf8" }).trim();
    },
  };
}

/** A session's event with a frame's payload as an array, and the page's time of delivery. */
export type RecordedEvent = SessionEvent & { bytes: number[]; timeMs: number };

/** Records what any worker posts, so that the page needs no test hook. Only short payloads are kept. */
const RECORDER_SCRIPT = `
  globalThis.recordedEvents = [];
  globalThis.Worker = class extends Worker {
    constructor(...args) {
      super(...args);
      this.addEventListener("message", ({ data }) => {
        for (const { payload = [], ...event } of data) {
          recordedEvents.push({ ...event, bytes: payload.length <= 16 ? [...payload] : [], timeMs: performance.now() });
        }
      });
    }
  };`;

declare const recordedEvents: RecordedEvent[];

/** Opens `url` and records the page's session events. Uncaught exceptions are appended to `errors`. */
export async function openPage(browser: Browser, url: string, errors: Error[]): Promise<Page> {
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => errors.push(error));
  await page.addInitScript(RECORDER_SCRIPT);
  await page.goto(url);
  return page;
}

/** Returns the recorded events with one of `types`, in order. */
export async function getEvents<Type extends SessionEvent["type"]>(page: Page, ...types: Type[]) {
  const json = await page.evaluate(
    (types: string[]) => JSON.stringify(recordedEvents.filter((event) => types.includes(event.type))),
    types,
  );
  return JSON.parse(json) as (RecordedEvent & { type: Type })[];
}

export async function waitUntilText(page: Page, selector: string, expected: string): Promise<void> {
  await waitUntil(`${selector} shows "${expected}"`, async () => (await page.textContent(selector)) === expected);
}

export async function waitUntilCount(page: Page, selector: string, minimum: number): Promise<void> {
  await waitUntil(`${selector} reaches ${minimum}`, async () => Number(await page.textContent(selector)) >= minimum);
}

/** Returns the number of painted pixels of the whiteboard. */
export function countBoardPixels(page: Page): Promise<number> {
  return page.evaluate(() => {
    const canvas = document.getElementById("board") as HTMLCanvasElement;
    const image = canvas.getContext("2d")?.getImageData(0, 0, canvas.width, canvas.height) as ImageData;
    return new Uint32Array(image.data.buffer).filter((pixel) => pixel !== 0).length;
  });
}
