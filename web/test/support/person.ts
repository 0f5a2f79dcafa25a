/** People who use the served pages through the mouse, with generated devices. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, BrowserContext, Locator, Page } from "playwright-core";
import type { Role, Stroke } from "../../src/lib";
import type { Probe, ProbeOptions } from "../probe/inject";
import type { VoiceName } from "../probe/speech";
import { launchBrowser } from "./browser";
import { type Cluster, type Scope, startCluster } from "./cluster";
import type { TestFile } from "./files";
import { bundleScript, CLEAN_LINK, type Front, type Link, startFront } from "./front";
import { TIMEOUT_MS, waitUntil } from "./process";
import { findSyllables } from "./syllables";

declare const probe: Probe;

export const DESKTOP = { width: 1366, height: 768 };
export const PHONE = { width: 390, height: 760 };
/** Exceeds the time and the distance within which the page takes a second tap for a repetition. */
const REPEAT_INTERVAL_MS = 550;
const REPEAT_DISTANCE = 30;
const DEFERRED_TAP_MESSAGE = "the page has discarded a tap on a deferred button";
const probeScript = bundleScript("test/probe/inject.ts");

/** Runs in the page. A button is deferred for a moment after it has moved, which can happen between Playwright's check and its tap. */
function reportDeferredTaps(message: string): void {
  window.addEventListener(
    "click",
    ({ target }) => (target as Element).closest?.('button[aria-disabled="true"]') && console.debug(message),
    true,
  );
}

/** Rethrows `error`, unless a navigation has interrupted the read, which the next poll repeats in the new document. */
function ignoreNavigation(error: Error): undefined {
  if (!error.message.includes("Execution context was destroyed")) throw error;
}

export interface PersonOptions extends ProbeOptions {
  name?: string;
  viewport?: { width: number; height: number };
  link?: Link;
  /** A Go duration. */
  tokenLifetime?: string;
  /** Defaults to a new profile. */
  profile?: BrowserContext;
  /** Replaces the token for the fixture's class. */
  token?: string;
}

/** A cluster and a browser. */
export class Fixture {
  /** The pages' uncaught exceptions. */
  readonly errors: Error[] = [];
  className: string;
  readonly cluster: Cluster;
  readonly browser: Browser;
  readonly #scope: Scope;

  constructor(scope: Scope, cluster: Cluster, browser: Browser) {
    this.#scope = scope;
    this.cluster = cluster;
    this.browser = browser;
    this.className = cluster.class;
  }

  static async start(scope: Scope, clusterFlags?: string[]): Promise<Fixture> {
    const browser = await launchBrowser(scope);
    return new Fixture(scope, await startCluster(scope, clusterFlags), browser);
  }

  /** Creates a class, which later people join. */
  async createClass(name: string, settings: object = {}): Promise<void> {
    this.className = name;
    const reply = await this.cluster.requestAsAdmin("POST", "/v1/classes", { name, ...settings });
    if (!reply.ok) throw new Error(`the creation of class ${name} failed: ${await reply.text()}`);
  }

  /** Stops the nodes whose names start with one of `prefixes` while `action` runs. */
  async pauseNodes(prefixes: string[], action: () => Promise<void>): Promise<void> {
    for (const prefix of prefixes) this.cluster.signalNodes(prefix, "SIGSTOP");
    try {
      await action();
    } finally {
      for (const prefix of prefixes) this.cluster.signalNodes(prefix, "SIGCONT");
    }
  }

  /** Waits until the gateway's cached description of the class, from before the quorum's loss, has expired. */
  waitUntilStateUnknown(): Promise<unknown> {
    return waitUntil("the class's state is unknown", async () => {
      const reply = await this.cluster.requestAsAdmin("GET", `/v1/classes/${this.className}`);
      return (await reply.json()).state === "unknown";
    });
  }

  /** Opens the lobby of `user`. */
  async openLobby(role: Role, user: string, options: PersonOptions = {}): Promise<Person> {
    const {
      name = user,
      viewport = role === "student" ? PHONE : DESKTOP,
      link,
      profile,
      tokenLifetime,
      token = this.cluster.issueToken(role, user, name, this.className, tokenLifetime),
      ...probeOptions
    } = options;
    probeOptions.keepsEndpoints = link === CLEAN_LINK;
    const front = await startFront(this.#scope, this.cluster, link);
    const context = profile ?? (await this.browser.newContext({ viewport }));
    context.setDefaultTimeout(TIMEOUT_MS);
    context.on("weberror", (error) => this.errors.push(error.error()));
    await context.addInitScript(`const probeOptions = ${JSON.stringify(probeOptions)};\n${probeScript}`);
    const page = await context.newPage();
    await page.addInitScript(reportDeferredTaps, DEFERRED_TAP_MESSAGE);
    await page.goto(`${front.origin}/#token=${token}`);
    return new Person(page, front, name);
  }

  /** Puts a slide on `page` through the library, and requires that a stroke before Start class is refused. It replaces the teacher. */
  async preparePage(page = 0): Promise<void> {
    const host = await this.openLobby("student", "host", { isUnobserved: true });
    const token = this.cluster.issueToken("teacher", "teacher", "teacher", this.className);
    const refusal = await host.page.evaluate(
      async ({ token, page }) => {
        const library: typeof import("../../src/lib") = await import(`${location.origin}/classroom.js`);
        const session = await library.joinClass({ token, gatewayUrl: location.origin, handleEvent: Object });
        const stroke: Stroke = {
          id: "1",
          color: 0,
          width: 4,
          points: [
            [32768, 6000, 128],
            [32768, 40000, 128],
          ],
        };
        const draw = await session.submitRequest({ kind: "board", operation: { kind: "draw", page, stroke } });
        const canvas = new OffscreenCanvas(160, 90);
        canvas.getContext("2d")?.fillRect(0, 0, 80, 90);
        await session.slides.setSlide(page, await canvas.convertToBlob());
        session.close();
        await new Promise((resolve) => setTimeout(resolve, 200));
        return draw.refusal;
      },
      { token, page },
    );
    assert.equal(refusal, "pageNotShown");
    await host.close();
  }

  async enterClass(role: Role, user: string, options: PersonOptions = {}): Promise<Person> {
    const person = await this.openLobby(role, user, options);
    await person.joinClass();
    return person;
  }
}

export class Person {
  readonly page: Page;
  readonly front: Front;
  readonly name: string;
  #lastClick = { x: 0, y: 0, timeMs: 0 };
  #deferredTapCount = 0;

  constructor(page: Page, front: Front, name: string) {
    this.page = page;
    this.front = front;
    this.name = name;
    page.on("console", (message) => message.text() === DEFERRED_TAP_MESSAGE && this.#deferredTapCount++);
  }

  /** Leaves the lobby. Without a quorum, a teacher must confirm that once the gateway's cached description has expired. */
  async submitJoin(button: string | Locator = "#join"): Promise<void> {
    await this.click(button);
    await this.page.waitForFunction(() => !document.querySelector("#join") || document.querySelector("dialog[open]"));
    if (await this.page.getByRole("button", { name: "Join anyway" }).isVisible()) await this.confirm("Join anyway");
  }

  async joinClass(): Promise<void> {
    await this.submitJoin();
    await this.waitUntilText("#phase", "Live");
  }

  async reloadAndJoin(): Promise<void> {
    await this.page.reload();
    await this.joinClass();
  }

  /** Returns a field of the page's probe. */
  async readProbe<Key extends keyof Probe>(key: Key): Promise<Probe[Key]> {
    return JSON.parse(await this.page.evaluate((key) => JSON.stringify(probe[key] ?? null), key));
  }

  /** Returns the visible text of `selector`, without the characters that isolate names. */
  async readText(selector: string): Promise<string> {
    return (await this.page.locator(selector).allInnerTexts()).join("\n").replace(/[\u2068\u2069]/g, "");
  }

  async waitUntilText(selector: string, expected: string | RegExp): Promise<void> {
    const matches = (text: string) => (typeof expected === "string" ? text === expected : expected.test(text));
    await waitUntil(`${this.name}'s ${selector} shows ${expected}`, () =>
      this.readText(selector).then(matches, ignoreNavigation),
    ).catch(async (error) => {
      throw new Error(`${error.message}; the page shows:\n${await this.readText("body")}`);
    });
  }

  /** Returns the button whose accessible name is `label`, with "{name}" replaced by that of `subject`. */
  findButton(label: string, subject?: Person): Locator {
    const name = label.replace("{name}", `\u2068${subject?.name}\u2069`);
    return this.page.getByRole("button", { name, exact: true });
  }

  clickButton(label: string, subject?: Person): Promise<void> {
    return this.click(this.findButton(label, subject));
  }

  /** Clicks `target` as a separate tap, not as the second of a double tap. It taps once more if the button was deferred. */
  async click(target: string | Locator): Promise<void> {
    if (!(await this.#tap(target))) assert.ok(await this.#tap(target), `the page deferred ${target} twice in a row`);
  }

  /** Returns false if the page ignored the tap, because the button had just moved or changed. */
  async #tap(target: string | Locator): Promise<boolean> {
    const locator = typeof target === "string" ? this.page.locator(target) : target;
    // A list that renders again replaces the element, which then has no box.
    const box = await waitUntil(`${target} has a box`, async () => {
      await locator.click({ trial: true });
      return (await locator.boundingBox()) ?? undefined;
    });
    const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
    const last = this.#lastClick;
    if (Math.hypot(x - last.x, y - last.y) < REPEAT_DISTANCE)
      await sleep(Math.max(last.timeMs + REPEAT_INTERVAL_MS - Date.now(), 0));
    const deferredTapCount = this.#deferredTapCount;
    await locator.click();
    this.#lastClick = { x, y, timeMs: Date.now() };
    return this.#deferredTapCount === deferredTapCount;
  }

  /** Clicks a button of the open dialog. */
  confirm(label: string): Promise<void> {
    return this.click(this.page.locator("dialog[open]").getByRole("button", { name: label, exact: true }));
  }

  async clickAndConfirm(label: string, confirmLabel = label, subject?: Person): Promise<void> {
    await this.clickButton(label, subject);
    await this.confirm(confirmLabel);
  }

  async waitUntilCount(selector: string, expected: number): Promise<void> {
    await waitUntil(
      `${this.name}'s page has ${expected} of ${selector}`,
      async () => (await this.page.locator(selector).count().catch(ignoreNavigation)) === expected,
    );
  }

  /** Opens a quiz about the board whose correct option is A. `edit` runs while the editor is open. */
  async openQuiz(edit?: () => Promise<void>): Promise<void> {
    await this.click("#tab-quiz");
    await this.clickButton("New quiz");
    await this.page.locator("dialog [type=radio]").first().check();
    await edit?.();
    await this.clickButton("Open quiz");
  }

  /** Clicks the button `label`, and returns the path of the file that it saves. */
  async saveFile(label: string): Promise<string> {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.clickButton(label)]);
    return download.path();
  }

  addSlides(...files: TestFile[]): Promise<void> {
    return this.page.setInputFiles("#slide-files", files);
  }

  /** Adds `files`, and turns to their first page. */
  async showSlides(...files: TestFile[]): Promise<void> {
    await this.addSlides(...files);
    await this.clickButton("Show its first page");
  }

  close(): Promise<void> {
    return this.page.close();
  }

  /** Waits until the audio output has played `count` more syllables of `voice`. */
  async waitUntilHeard(voice: VoiceName, count: number): Promise<void> {
    const startMs = Date.now();
    const readRecent = () =>
      this.page.evaluate((startMs) => JSON.stringify(probe.heard.filter(({ timeMs }) => timeMs > startMs)), startMs);
    await waitUntil(
      `${this.name} hears the ${voice}`,
      async () => findSyllables(JSON.parse(await readRecent()), voice).length >= count,
      250,
    );
  }

  async waitUntilStrokeCount(expected: number): Promise<void> {
    await waitUntil(
      `${this.name}'s board has ${expected} strokes`,
      async () => (await this.page.evaluate(() => probe.countStrokes())) === expected,
    );
  }

  /** Waits for the teacher's picture, and records each one from then on. */
  async recordFrames(): Promise<void> {
    await this.page.waitForSelector("#teacher.has-video");
    await this.page.evaluate(() => probe.recordFrames());
  }

  /** Drags the mouse through `points`, which are fractions of the board's size. */
  async drawStroke(...points: [x: number, y: number][]): Promise<void> {
    await this.page.locator("#turn-cover", { hasText: "You can write once" }).waitFor({ state: "hidden" });
    const box = await this.page.locator("#board").boundingBox();
    if (box === null) throw new Error("the board is not visible");
    for (const [index, [x, y]] of points.entries()) {
      await this.page.mouse.move(box.x + x * box.width, box.y + y * box.height);
      if (index === 0) await this.page.mouse.down();
    }
    await this.page.mouse.up();
  }

  /** Takes `student` from the audience to the stage. */
  async promoteStudent(student: Person): Promise<void> {
    await student.click("#hand");
    await this.clickButton("Invite {name}", student);
    await student.click("#accept");
    await student.waitUntilText("#phase", "On stage");
  }
}
