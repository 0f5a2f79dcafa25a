/** A PDF's JPEG image whose scan data is damaged, and still has the right number of blocks. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { writeDrawing } from "./support/files";
import { Fixture } from "./support/person";

/** The gray image has one block, then a fill byte. Its DC code is 0. Of its AC codes, 00 ends the block, and 01 is 15 zeros and a value of one bit. */
function writePhoto(name: string, scanBits: string) {
  const segments = [
    `ffd8 ffdb 0043 00 ${"10".repeat(64)}`,
    "ffc0 000b 08 0008 0008 01 011100",
    `ffc4 0014 00 01${"00".repeat(15)} 00`,
    `ffc4 0015 10 0002${"00".repeat(14)} 00f1`,
    `ffda 0008 01 0100 003f00 ${Number.parseInt(scanBits.padEnd(16, "1"), 2).toString(16)} ff ffd9`,
  ];
  const image = `/W 8 /H 8 /BPC 8 /CS /G /F [/AHx /DCT] ID ${segments.join(" ")}>`;
  return writeDrawing(name, `10 10 100 100 re f 99 0 0 99 200 200 cm BI ${image} EI`);
}

test("the teacher is told of a JPEG block with over 64 coefficients", browserTestOptions, async (t) => {
  const fixture = await Fixture.start(t);
  const teacher = await fixture.enterClass("teacher", "teacher", { isUnobserved: true });
  await teacher.addSlides(
    writePhoto("intact.pdf", `0${"011".repeat(3)}00`),
    writePhoto("overrun.pdf", `0${"011".repeat(4)}`),
  );
  await teacher.waitUntilText(".notice", /overrun.pdf is damaged in part/);
  assert.doesNotMatch(await teacher.readText(".notice"), /intact.pdf is damaged/);
});
