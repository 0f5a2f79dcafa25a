/** The pointer, the highlighter, shapes, the grid, inserted pages and the tablet, in every rendering of the board. */

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual, promisify } from "node:util";
import { browserTestOptions } from "./support/browser";
import { binary } from "./support/cluster";
import { Fixture, type Person } from "./support/person";
import { waitUntil } from "./support/process";
import { seekTo } from "./support/replay";
import { checkScreen } from "./support/screen";

const [WIDTH, HEIGHT] = [1280, 720];
const PICTURE_SIZE = 3 * WIDTH * HEIGHT;

type ColorTest = (red: number, green: number, blue: number) => boolean;
const isInk: ColorTest = (red, green) => red < 175 && green < 175;

/** By name, a position in fractions of the page, and a color that the feature puts within 3 pixels of it. */
const FEATURES: Record<string, [x: number, y: number, ColorTest]> = {
  grid: [25 / 32, 2.5 / 18, (red, _, blue) => red > 180 && red < 245 && blue > red],
  line: [0.15, 0.5, isInk],
  arrowhead: [0.492, 0.196, isInk],
  ellipse: [0.8384, 0.6179, isInk],
  highlight: [0.35, 0.8, (red, green, blue) => red > 240 && green > 225 && Math.abs(blue - 153) < 15],
  doubleHighlight: [0.35, 0.8, (red, _, blue) => red > 240 && blue < 110],
  pointer: [0.3, 0.3, (red, green) => red > 220 && green < 80],
};
const DRAWING = ["grid", "line", "arrowhead", "ellipse", "highlight"];

function listFeatures(pixels: Buffer): string[] {
  const hasFeature = ([x, y, hasColor]: (typeof FEATURES)[string]) =>
    Array.from({ length: 49 }).some((_, index) => {
      const row = Math.round(y * HEIGHT) + Math.floor(index / 7) - 3;
      const [red = 0, green = 0, blue = 0] = pixels.subarray(
        3 * (row * WIDTH + Math.round(x * WIDTH) + (index % 7) - 3),
      );
      return hasColor(red, green, blue);
    });
  return Object.entries(FEATURES).flatMap(([name, feature]) => (hasFeature(feature) ? name : []));
}

/** Returns the RGB pixels of an image, or of the video at a path. */
function decodePictures(source: Buffer | string, filter = `scale=${WIDTH}:${HEIGHT}`): Buffer {
  const isPath = typeof source === "string";
  const args = ["-v", "error", "-i", isPath ? source : "-", "-vf", filter, "-f", "rawvideo", "-pix_fmt", "rgb24", "-"];
  return execFileSync("ffmpeg", args, { input: isPath ? "" : source, maxBuffer: Infinity });
}

async function waitUntilFeatures({ name, page }: Person, expected: string[], selector = "#board"): Promise<void> {
  let features: string[] = [];
  await waitUntil("the board has the features", async () => {
    features = listFeatures(decodePictures(await page.locator(selector).screenshot()));
    return isDeepStrictEqual(features, expected);
  }).finally(() => assert.deepEqual(features, expected, `${name}'s board has ${features}, expected ${expected}`));
}

test("a mathematics lesson", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const { cluster } = fixture;
  const teacher = await fixture.enterClass("teacher", "teacher", { voice: "teacher" });
  const viewport = { width: 1180, height: 820 };
  const student = await fixture.enterClass("student", "student", { viewport });
  const tablet = await fixture.openLobby("teacher", "teacher", { voice: "student", viewport });

  await t.test("a tablet draws and adds a page beside the laptop, which stays the teacher", async () => {
    await teacher.drawStroke([0.2, 0.4], [0.2, 0.6]);
    await tablet.clickButton("Use as a drawing tablet");
    await tablet.waitUntilText("#phase", "Live");
    await tablet.waitUntilStrokeCount(1);
    await tablet.drawStroke([0.4, 0.4], [0.45, 0.6], [0.5, 0.4]);
    for (const person of [teacher, student]) await person.waitUntilStrokeCount(3);
    // The tablet's stroke crosses the counted row twice.
    await teacher.clickButton("Undo");
    for (const person of [teacher, student]) await person.waitUntilStrokeCount(1);
    await teacher.clickButton("Redo");
    await student.waitUntilStrokeCount(3);
    await tablet.clickButton("New page");
    await tablet.drawStroke([0.6, 0.4], [0.6, 0.6]);
    await student.waitUntilText("#page", "Page 2 of 2");
    await student.waitUntilStrokeCount(1);
    await student.waitUntilHeard("teacher", 3);
    await teacher.waitUntilText("#viewer-count", /^1\b|\b1$/);
    assert.ok(
      (await tablet.readProbe("heard")).every(({ peak }) => peak === 0),
      "the tablet plays sound",
    );
    assert.ok(
      await tablet.page.evaluate(
        'probe.tracks.length > 0 && probe.tracks.every((track) => track.readyState === "ended")',
      ),
    );
    await checkScreen(tablet, "tablet");
  });

  await t.test("an inserted page gets a grid, shapes and a highlight on every screen", async () => {
    await teacher.clickButton("Previous page");
    await teacher.clickButton("New page");
    await student.waitUntilText("#page", "Page 2 of 3");
    await teacher.clickButton("Grid");
    await teacher.clickButton("Line");
    await teacher.page.keyboard.down("Shift");
    await teacher.drawStroke([0.0625, 0.5], [0.1, 0.9], [0.25, 0.56]);
    await teacher.page.keyboard.up("Shift");
    // The ends of these two are near crossings of the grid.
    await teacher.clickButton("Arrow");
    await teacher.drawStroke([0.5, 0.5], [0.503, 0.17]);
    await teacher.clickButton("Ellipse");
    await teacher.drawStroke([0.625, 0.333], [0.875, 0.667]);
    await tablet.clickButton("Highlighter");
    await tablet.drawStroke([0.2, 0.8], [0.5, 0.8], [0.3, 0.8]);
    const watcher = await fixture.enterClass("student", "watcher", { missingApis: ["VideoDecoder"], viewport });
    for (const person of [teacher, tablet, student, watcher]) await waitUntilFeatures(person, DRAWING);
    await watcher.close();
    await checkScreen(teacher, "teacher-mathematics");
  });

  /** The middle of the time in which the pointer is held, and the time of the next page turn. */
  let [heldMs, turnedMs] = [NaN, NaN];

  await t.test("the pointer stays while it is held, and leaves nothing", async () => {
    await teacher.clickButton("Pointer");
    const box = (await teacher.page.locator("#board").boundingBox()) as DOMRect;
    await teacher.page.mouse.move(box.x + 0.3 * box.width, box.y + 0.3 * box.height);
    await teacher.page.mouse.down();
    const pressedMs = Date.now();
    await sleep(3000);
    for (const person of [teacher, student]) await waitUntilFeatures(person, [...DRAWING, "pointer"]);
    heldMs = (pressedMs + Date.now()) / 2;
    await teacher.page.mouse.up();
    await waitUntilFeatures(student, DRAWING);
  });

  await t.test("the notes and their PDF have that page in its position", async () => {
    await tablet.clickButton("Next page");
    turnedMs = Date.now();
    await student.waitUntilText("#page", "Page 3 of 3");
    await waitUntilFeatures(student, []);
    await student.clickButton("Earlier pages");
    await student.waitUntilText("#notes-page", "Page 2 of 3");
    await waitUntilFeatures(student, DRAWING, "#notes-board");
    await teacher.clickAndConfirm("End class");
    await tablet.waitUntilText("h1", /ended/);
    const path = await student.saveFile("Notes (PDF)");
    const renderPage = (number: string) => execFileSync("pdftoppm", ["-png", "-f", number, "-l", number, path]);
    assert.deepEqual(
      ["2", "3"].map((number) => listFeatures(decodePictures(renderPage(number)))),
      [DRAWING, []],
    );
  });

  await t.test("the replay and the MP4 file show the same, with the pointer", async () => {
    const { chapters } = await waitUntil("the recording is complete", async () => {
      const manifest = await (await cluster.requestAsAdmin("GET", `/v1/classes/${fixture.className}/recording`)).json();
      return manifest.is_final && manifest;
    });
    const [start, end] = chapters.slice(-2);
    assert.deepEqual([start.page, end.page], [2, 3]);
    const startSeconds = end.start_seconds - (turnedMs - heldMs) / 1000;
    await student.clickButton("Watch the recording");
    await student.page.waitForSelector("#position");
    await seekTo(student, startSeconds);
    await student.page.waitForFunction(() => document.querySelector(".pointer")?.checkVisibility());
    await student.clickButton("Pause");
    await seekTo(student, startSeconds);
    await student.waitUntilText("#page", "Page 2 of 3");
    await waitUntilFeatures(student, DRAWING);

    const path = join(cluster.directory, "lesson.mp4");
    await promisify(execFile)(binary, ["recording", "-c", cluster.config, "export", fixture.className, path]);
    const pictures = decodePictures(
      path,
      `trim=${startSeconds}:${end.start_seconds + 0.5},fps=4,crop=${WIDTH}:${HEIGHT}:0:90`,
    );
    assert.deepEqual([pictures, pictures.subarray(-PICTURE_SIZE)].map(listFeatures), [[...DRAWING, "pointer"], []]);
  });

  assert.deepEqual(fixture.errors, []);
});
