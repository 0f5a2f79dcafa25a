/** A PDF's JPEG image whose scan data is damaged in a way that PDF.js accepts. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { writeDrawing } from "./support/files";
import { Fixture } from "./support/person";

/**
 * Each block of the gray image is a restart interval, which ends with a fill byte. The DC code is 0. Of the AC codes, 00 ends
 * the block, and 01 is 15 zeros and a value of one bit.
 */
function writePhoto(name: string, blocks: string[], blockCount = blocks.length, trailer = "") {
  const width = 8 * blockCount;
  const intervals = blocks.map((bits) => `${Number.parseInt(bits.padEnd(16, "1"), 2).toString(16)} ff`);
  const segments = [
    `ffd8 ffdb 0043 00 ${"10".repeat(64)}`,
    `ffc0 000b 08 0008 ${width.toString(16).padStart(4, "0")} 01 011100`,
    `ffc4 0014 00 01${"00".repeat(15)} 00`,
    `ffc4 0015 10 0002${"00".repeat(14)} 00f1`,
    blockCount > 1 ? "ffdd 0004 0001" : "",
    `ffda 0008 01 0100 003f00 ${intervals.join(" ffd0 ")} ${trailer} ffd9`,
  ];
  const image = `/W ${width} /H 8 /BPC 8 /CS /G /F [/AHx /DCT] ID ${segments.join(" ")}>`;
  return writeDrawing(name, `10 10 100 100 re f 99 0 0 99 200 200 cm BI ${image} EI`);
}

const INTACT_BLOCK = `0${"011".repeat(3)}00`;

test("the teacher is told of a JPEG block with over 64 coefficients", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  await teacher.addSlides(writePhoto("intact.pdf", [INTACT_BLOCK]), writePhoto("overrun.pdf", [`0${"011".repeat(4)}`]));
  await teacher.waitUntilText(".notice", /overrun.pdf is damaged in part/);
  assert.doesNotMatch(await teacher.readText(".notice"), /intact.pdf is damaged/);
});

test("the teacher is told of a JPEG image that ends at a restart marker", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  await teacher.addSlides(
    writePhoto("complete.pdf", [INTACT_BLOCK, INTACT_BLOCK]),
    writePhoto("truncated.pdf", [INTACT_BLOCK], 2),
  );
  await teacher.waitUntilText(".notice", /truncated.pdf is damaged in part/);
  assert.doesNotMatch(await teacher.readText(".notice"), /complete.pdf is damaged/);
  // PDF.js ignores a corrected height after a restart interval.
  await teacher.addSlides(writePhoto("resized.pdf", [INTACT_BLOCK], 2, "ffdc 0004 0008"));
  await teacher.waitUntilText(".notice", /resized.pdf is damaged in part/);
});
