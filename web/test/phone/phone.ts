/** A Chromium with a phone's screen, behind an access link that carries HTTP and media. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import { getChromiumOptions } from "../support/browser";
import type { Scope } from "../support/cluster";
import { bundleScript } from "../support/front";
import { PHONE } from "../support/person";
import { waitUntil } from "../support/process";
import type { PhoneProbe } from "./probe";

declare const phoneProbe: PhoneProbe;

const ROUND_TRIP_TIME_MS = 150;
/** The browser's own start keeps the CPUs busy for this long. */
const BROWSER_START_DURATION_MS = 3000;
const probeScript = bundleScript("test/phone/probe.ts");

/** A line that test/phonelink writes. The sizes are IP bytes. */
interface Counters {
  pid: number;
  timeMs: number;
  uplinkSize: number;
  downlinkSize: number;
}

export class Phone {
  readonly #launchProfile: () => Promise<BrowserContext>;
  readonly #countersPath: string;
  #profile: BrowserContext;

  constructor(profile: BrowserContext, launchProfile: () => Promise<BrowserContext>, countersPath: string) {
    this.#profile = profile;
    this.#launchProfile = launchProfile;
    this.#countersPath = countersPath;
  }

  /** Starts a browser with an empty profile on disk. Only one phone can exist at a time. */
  static async start(scope: Scope, bitsPerSecond: number): Promise<Phone> {
    const directory = mkdtempSync(join(tmpdir(), "classroom-phone-"));
    const [linkPath, countersPath] = [join(directory, "phonelink"), join(directory, "counters")];
    execFileSync("go", ["build", "-o", linkPath, "./test/phonelink"]);
    // The probe's tap is no user gesture.
    const options = getChromiumOptions(["--autoplay-policy=no-user-gesture-required"]);
    const flags = `-delay=${ROUND_TRIP_TIME_MS / 2}ms -rate=${bitsPerSecond} -counters='${countersPath}'`;
    const executablePath = join(directory, "chromium");
    const script = `#!/bin/sh\nexec '${linkPath}' ${flags} '${options.executablePath}' "$@"\n`;
    writeFileSync(executablePath, script, { mode: 0o755 });
    const screen = { viewport: PHONE, deviceScaleFactor: 2, isMobile: true, hasTouch: true };
    const launchProfile = async () => {
      const launchOptions = { ...options, ...screen, executablePath };
      const profile = await chromium.launchPersistentContext(join(directory, "profile"), launchOptions);
      await profile.addInitScript(probeScript);
      return profile;
    };
    const phone = new Phone(await launchProfile(), launchProfile, countersPath);
    scope.after(async () => {
      await phone.#profile.close();
      rmSync(directory, { recursive: true, maxRetries: 3 });
    });
    return phone;
  }

  /** Keeps what is on disk, and loses open connections and everything in memory, as between two days' lessons. */
  async restartBrowser(): Promise<void> {
    await this.#profile.close();
    this.#profile = await this.#launchProfile();
  }

  /** Opens `url` in a new tab, and resolves once it has played sound. */
  async openLink(url: string, throttlingRate = 1): Promise<{ page: Page; milestones: Record<string, number> }> {
    const page = await this.#profile.newPage();
    const devTools = await this.#profile.newCDPSession(page);
    await sleep(BROWSER_START_DURATION_MS);
    await devTools.send("Emulation.setCPUThrottlingRate", { rate: throttlingRate });
    await page.goto(url, { waitUntil: "commit" });
    await waitUntil("the page plays sound", () => page.evaluate(() => phoneProbe.milestones.audio), 500);
    return { page, milestones: await page.evaluate(() => phoneProbe.milestones) };
  }

  async readCounters(): Promise<Counters> {
    const readLines = () => readFileSync(this.#countersPath, "utf8").trim().split("\n");
    const lines = readLines();
    process.kill(JSON.parse(lines[0] as string).pid, "SIGUSR1");
    return JSON.parse(await waitUntil("the link reports its counters", () => readLines()[lines.length], 5));
  }

  /** Returns the CPU time of the renderer processes, which includes the page's workers and decoders. */
  async readCpuSeconds(): Promise<number> {
    const devTools = await this.#profile.browser()?.newBrowserCDPSession();
    const { processInfo = [] } = (await devTools?.send("SystemInfo.getProcessInfo")) ?? {};
    return processInfo.reduce((sum, { type, cpuTime }) => sum + (type === "renderer" ? cpuTime : 0), 0);
  }
}
