/** A teacher's laptop and tablet, which change one board. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Route } from "playwright-core";
import { browserTestOptions } from "./support/browser";
import { writePdf } from "./support/files";
import { CLEAN_LINK } from "./support/front";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { checkScreen } from "./support/screen";

async function joinAsTablet(tablet: Person): Promise<void> {
  await tablet.clickButton("Use as a drawing tablet");
  await tablet.waitUntilText("#phase", "Live");
}

async function drawStrokes(device: Person, count: number): Promise<void> {
  for (let index = 1; index <= count; index++) await device.drawStroke([index / 10, 0.4], [index / 10, 0.6]);
}

async function addPage(device: Person, strokeCount: number): Promise<void> {
  await device.clickButton("New page");
  await drawStrokes(device, strokeCount);
}

test("a laptop and a tablet", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  await fixture.createClass("physics", {
    title: "Electromagnetic induction and alternating current: past papers, second evening",
  });
  const options = { isUnobserved: true, link: CLEAN_LINK };
  const laptop = await fixture.enterClass("teacher", "teacher", options);
  const tablet = await fixture.openLobby("teacher", "teacher", options);
  await joinAsTablet(tablet);
  await drawStrokes(laptop, 1);
  await tablet.waitUntilStrokeCount(1);

  const readJson = async (path: string) =>
    (await fixture.cluster.requestAsAdmin("GET", `/v1/classes/physics${path}`)).json();
  /** Waits until the shown pages have these numbers of strokes, by page index. A page with a slide has -1. */
  const waitUntilNotes = (expected: Record<number, number>) =>
    waitUntil(`the notes have the stroke counts ${JSON.stringify(expected)}`, async () => {
      const actual: Record<number, number> = {};
      for (const { page } of (await readJson("/notes")).pages) {
        const { slide, strokes } = await readJson(`/notes/${page}`);
        actual[page] = slide ? -1 : (strokes?.length ?? 0);
      }
      return JSON.stringify(actual) === JSON.stringify(expected);
    });
  /** Runs `action` while nothing that `device` sends over its media connection arrives. */
  async function delayDevice(device: Person, action: () => Promise<void>): Promise<void> {
    device.front.setMediaPaused(true);
    await action().finally(() => device.front.setMediaPaused(false));
    await device.waitUntilText("#save-state", "Saved");
  }
  const startUpload = (pageCount: number) => laptop.page.setInputFiles("#slide-files", writePdf("a.pdf", pageCount));

  await t.test("a tablet's new page keeps its writing if an upload takes its index", async () => {
    await delayDevice(tablet, async () => {
      await addPage(tablet, 2);
      await startUpload(2);
      await laptop.waitUntilText("#page", "Page 1 of 3");
    });
    await laptop.waitUntilText("#page", "Page 2 of 4");
    await waitUntilNotes({ 0: 1, 3: 2 });
  });

  for (const [name, late, early, pageCount] of [
    ["tablet", tablet, laptop, 4],
    ["laptop", laptop, tablet, 6],
  ] as const)
    await t.test(`a ${name}'s new page keeps its writing if the other device's takes its index`, async () => {
      for (const device of [late, early]) await device.waitUntilText("#page", new RegExp(`of ${pageCount}$`));
      await delayDevice(late, async () => {
        await addPage(late, 3);
        await addPage(early, 1);
        await early.waitUntilText("#page", `Page ${pageCount / 2 + 1} of ${pageCount + 1}`);
        await early.waitUntilText("#save-state", "Saved");
      });
      await waitUntilNotes({ 0: 1, 3: 2, 4: 1, 5: 3, ...(pageCount === 6 && { 6: 1, 7: 3 }) });
    });

  await t.test("an upload goes on behind a page that the tablet adds", async () => {
    let route: Route | undefined;
    await laptop.page.route(/\/pages\/8\/slide/, (intercepted) => {
      route = intercepted;
    });
    await startUpload(2);
    await waitUntil("the laptop uploads page 8", async () => route !== undefined);
    await addPage(tablet, 2);
    await laptop.waitUntilText("#page", "Page 5 of 9");
    await route?.continue();
    await laptop.waitUntilText("#page", "Page 5 of 11");
    await waitUntilNotes({ 0: 1, 3: 2, 4: 1, 5: 3, 6: 1, 7: 3, 8: 2 });
  });

  await t.test("a reload keeps pending writing if the other device's change is older", async () => {
    await laptop.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await laptop.drawStroke([0.7, 0.4], [0.7, 0.6]);
    await laptop.reloadAndJoin();
    await tablet.waitUntilStrokeCount(3);
  });

  await t.test("the tablet removes a slide after the laptop's reload", async () => {
    await tablet.page.fill("#page-number", "10");
    await tablet.page.press("#page-number", "Enter");
    await tablet.waitUntilCount("#slide img", 1);
    await tablet.clickAndConfirm("Remove the slide");
    await tablet.waitUntilText(".actions", /Remove the slide\s+Saved/);
    await laptop.waitUntilCount("#slide img", 0);
  });

  await t.test("a reload discards a pending Clear page if the other device has written since", async () => {
    await drawStrokes(laptop, 1);
    await tablet.waitUntilStrokeCount(1);
    await tablet.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await tablet.clickButton("Clear page");
    await laptop.drawStroke([0.7, 0.4], [0.7, 0.6]);
    await laptop.waitUntilText("#save-state", "Saved");
    await tablet.page.reload();
    await joinAsTablet(tablet);
    await tablet.waitUntilText('[data-key="recovery"]', /may not have been saved/);
    await sleep(500);
    await tablet.waitUntilStrokeCount(2);
  });

  await t.test("a disconnected tablet keeps its writing on a page whose slide is replaced meanwhile", async () => {
    await delayDevice(tablet, async () => {
      for (const x of [0.3, 0.4, 0.5]) await tablet.drawStroke([x, 0.4], [x, 0.6]);
      await tablet.clickButton("Undo");
      await laptop.clickButton("Previous page");
      await laptop.waitUntilText("#page", "Page 9 of 11");
      await laptop.page.evaluate(
        async (token) => {
          const canvas = new OffscreenCanvas(160, 90);
          canvas.getContext("2d")?.fillRect(0, 0, 80, 90);
          const request = {
            method: "PUT",
            headers: { Authorization: `Bearer ${token}` },
            body: await canvas.convertToBlob(),
          };
          const reply = await fetch("/v1/classes/physics/pages/9/slide", request);
          if (!reply.ok) throw new Error(await reply.text());
        },
        fixture.cluster.issueToken("teacher", "teacher", "teacher", "physics"),
      );
      tablet.front.setMediaPaused(false);
      await tablet.waitUntilText('[data-key="deferred"]', /writing on page 10 is kept/);
      await laptop.clickButton("Next page");
    });
    await laptop.waitUntilStrokeCount(4);
  });

  await t.test("a reloaded tablet's main button leaves the class to the laptop", async () => {
    await tablet.page.reload();
    await tablet.clickAndConfirm("Teach on this device", "Cancel");
    await tablet.joinClass();
    assert.equal(await tablet.findButton("End class").count(), 0);
    assert.equal(await laptop.readText("#phase"), "Live");
  });

  await t.test("a long title leaves room for the state of the writing", async () => {
    await laptop.page.setViewportSize({ width: 1280, height: 768 });
    const hiddenWidth = await laptop.page.locator("#save-state").evaluate((state) => {
      state.textContent = "Pending: waiting for the servers";
      return state.scrollWidth - state.clientWidth;
    });
    assert.equal(hiddenWidth, 0);
    await checkScreen(laptop, "teacher-long-title");
  });

  await t.test("a remote turns pages after a click in a list or a field", async () => {
    await laptop.click("#tab-people");
    await laptop.click("#people input");
    await laptop.page.keyboard.press("PageUp");
    await laptop.waitUntilText("#page", "Page 9 of 11");
    await laptop.click("#tab-questions");
    await laptop.click("#questions .viewport");
    await laptop.page.keyboard.press("PageDown");
    await laptop.waitUntilText("#page", "Page 10 of 11");
  });

  await t.test("another teacher's takeover ends the tablet, whose unsaved Clear page never takes effect", async () => {
    await tablet.waitUntilStrokeCount(4);
    const substitute = await fixture.openLobby("teacher", "substitute", options);
    await substitute.clickAndConfirm("Take over the class", "Take over");
    await tablet.waitUntilText("h1", "The class was taken over");

    await tablet.clickButton("Join again");
    await joinAsTablet(tablet);
    // The tablet goes on receiving the class, and can send nothing.
    await tablet.page.evaluate("Worker.prototype.postMessage = () => {}; undefined");
    await laptop.clickButton("Join again");
    await laptop.clickAndConfirm("Take over the class", "Take over");
    await laptop.waitUntilText("#phase", "Live");
    await substitute.clickButton("Join again");
    await substitute.clickAndConfirm("Take over the class", "Take over");
    await substitute.waitUntilText("#phase", "Live");
    await substitute.waitUntilStrokeCount(4);
    await substitute.drawStroke([0.9, 0.4], [0.9, 0.6]);
    await tablet.waitUntilStrokeCount(5);
    await tablet.clickButton("Clear page");
    await tablet.page.reload();
    await joinAsTablet(tablet);
    await tablet.waitUntilText('[data-key="recovery"]', /may not have been saved/);
    await tablet.drawStroke([0.8, 0.4], [0.8, 0.6]);
    await substitute.waitUntilStrokeCount(6);
  });

  assert.deepEqual(fixture.errors, []);
});
