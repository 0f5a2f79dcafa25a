/** What a PDF's slides show, also without animation frames and without the page's gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { browserTestOptions } from "./support/browser";
import { type TestFile, writeDrawing } from "./support/files";
import { startFront } from "./support/front";
import { publishGatewayUrl } from "./support/gateways";
import { createRgbProfile } from "./support/icc-profile";
import { Fixture, Person } from "./support/person";

function writePage(name: string, commands: string, pageEntries: string): TestFile {
  const file = writeDrawing(name, commands);
  return { ...file, buffer: Buffer.from(String(file.buffer).replace("/Contents", `${pageEntries} /Contents`)) };
}

/** PDF.js fetches this font, in which "n" is a square. */
const SYMBOL_FILE = writePage(
  "symbol.pdf",
  "1 0 0 rg BT /F 600 Tf 70 200 Td (n) Tj ET",
  "/Resources <</Font <</F <</Type /Font /Subtype /Type1 /BaseFont /ZapfDingbats>>>>>>",
);

/** A JPEG 2000 image of 64 x 64 pixels in the color #c04020, as YCbCr with 4:2:0 subsampling. */
const SUBSAMPLED_IMAGE = Buffer.from(
  "AAAADGpQICANCocKAAAAFGZ0eXBqcDIgAAAAAGpwMiAAAAAtanAyaAAAABZpaGRyAAAAQAAAAEAAAwcHAAAAAAAPY29scgEAAAAAABIAAAC1anAyY/9P/1EALwAAAAAAQAAAAEAAAAAAAAAAAAAAAEAAAABAAAAAAAAAAAAAAwcBAQcCAgcCAv9SAAwAAAABAAUEBAAB/1wAE0BASEhQSEhQSEhQSEhQSEhQ/2QAJQABQ3JlYXRlZCBieSBPcGVuSlBFRyB2ZXJzaW9uIDIuNS4w/5AACgAAAAAALgAB/5PD5wgIhN5/x9QEBz/H1AQAX4CAgICAgICAgICAgICAgP/Z",
  "base64",
);

/** Adds `content` to `file` as its object 5. */
function appendObject(file: TestFile, content: string): TestFile {
  return { ...file, buffer: Buffer.from(String(file.buffer).replace("trailer", `5 0 obj ${content} endobj\ntrailer`)) };
}

test("a PDF's slides", browserTestOptions, async (t) => {
  const { cluster, browser } = await Fixture.start(t);
  await publishGatewayUrl(cluster);
  const front = await startFront(t, cluster);
  // The fixture's own pages intercept requests, which disables the browser's cache.
  const page = await browser.newPage();
  await page.goto(`${front.origin}/#token=${cluster.issueToken("teacher", "zuhra", "Zuhra")}`);
  const teacher = new Person(page, front, "Zuhra");
  await teacher.joinClass();

  /** Returns which of red, green and blue are bright in the center of the file's slide. */
  async function readCenter(file: TestFile): Promise<boolean[]> {
    const previousUrl = await page.evaluate(() => document.querySelector<HTMLImageElement>("#slide img")?.src);
    await teacher.showSlides(file);
    return page.locator(`#slide img:not([src="${previousUrl}"])`).evaluate(async (image: HTMLImageElement) => {
      await image.decode();
      const context = document.createElement("canvas").getContext("2d") as CanvasRenderingContext2D;
      context.drawImage(image, 0, 0, 20, 20);
      return [...context.getImageData(10, 10, 1, 1).data].slice(0, 3).map((value) => value > 128);
    });
  }

  await t.test("have an annotation that is not for printing", async () => {
    await page.evaluate("void (window.requestAnimationFrame = () => 0)");
    const cover = "/Annots [<</Type /Annot /Subtype /Square /Rect [100 200 500 600] /IC [0 0 1] /C [0 0 1] /F 0>>]";
    const file = writePage("covered.pdf", "1 0 0 rg 200 300 200 200 re f", cover);
    assert.deepEqual(await readCenter(file), [false, false, true]);
  });

  await t.test("have a gray image whose color profile is for RGB", async () => {
    const profile = createRgbProfile().toString("hex");
    const commands = "595 0 0 842 0 0 cm BI /W 2 /H 2 /BPC 8 /CS /C /F /AHx ID 28282828> EI";
    const file = writePage("gray.pdf", commands, "/Resources <</ColorSpace <</C [/ICCBased 5 0 R]>>>>");
    const object = `5 0 obj <</N 1 /Filter /ASCIIHexDecode /Length ${profile.length}>> stream\n${profile}\nendstream endobj`;
    const buffer = Buffer.from(String(file.buffer).replace("trailer", `${object}\ntrailer`));
    assert.deepEqual(await readCenter({ ...file, buffer }), [false, false, false]);
  });

  await t.test("have the text of a Japanese font without a FontDescriptor", async () => {
    const systemInfo = "/CIDSystemInfo <</Registry (Adobe) /Ordering (Japan1) /Supplement 2>>";
    const font = "/Type /Font /BaseFont /HeiseiKakuGo-W5";
    const resources = `/Resources <</Font <</F <<${font} /Subtype /Type0 /Encoding /UniJIS-UCS2-H
      /DescendantFonts [<<${font} /Subtype /CIDFontType0 ${systemInfo}>>]>>>>>>`;
    // U+25A0 is a square, which fonts without Japanese glyphs have too.
    const file = writePage("japanese.pdf", "1 0 0 rg BT /F 600 Tf 70 200 Td <25a0> Tj ET", resources);
    assert.deepEqual(await readCenter(file), [true, false, false]);
  });

  await t.test("have the colors of a JPEG 2000 image with subsampled chroma", async () => {
    const data = SUBSAMPLED_IMAGE.toString("hex");
    const entries = "/Subtype /Image /Width 64 /Height 64 /BitsPerComponent 8 /ColorSpace /DeviceRGB";
    const image = `<<${entries} /Filter [/ASCIIHexDecode /JPXDecode] /Length ${data.length}>> stream\n${data}\nendstream`;
    const file = writePage("photo.pdf", "595 0 0 842 0 0 cm /I Do", "/Resources <</XObject <</I 5 0 R>>>>");
    assert.deepEqual(await readCenter(appendObject(file, image)), [true, false, false]);
  });

  await t.test("are not called damaged for a form field that is lower than half a line", async () => {
    const field =
      "<</Type /Annot /Subtype /Widget /FT /Tx /Ff 4096 /F 4 /T (a) /V (Twelve) /DA (0 g /F 11 Tf) /Rect [40 100 300 107]>>";
    const { buffer, ...file } = appendObject(writePage("form.pdf", "10 10 99 99 re f", "/Annots [5 0 R]"), field);
    const form =
      "/AcroForm <</Fields [5 0 R] /NeedAppearances true /DR <</Font <</F <</Type /Font /Subtype /Type1 /BaseFont /Helvetica>>>>>>>>";
    await readCenter({ ...file, buffer: Buffer.from(String(buffer).replace("/Catalog", `/Catalog ${form}`)) });
    await page.waitForSelector("#slide-progress", { state: "hidden" });
    assert.equal(await teacher.readText('[data-key^="damagedSlides"]'), "");
  });

  await t.test("are joined by an SVG image with its HTML labels", async () => {
    const label = '<div xmlns="http://www.w3.org/1999/xhtml" style="height: 90px; background: lime">Label</div>';
    const svg = `<svg xmlns="http://www.w3.org/2000/svg" width="160" height="90"><foreignObject width="160" height="90">${label}</foreignObject></svg>`;
    const file = { name: "diagram.svg", mimeType: "image/svg+xml", buffer: Buffer.from(svg) };
    assert.deepEqual(await readCenter(file), [false, true, false]);
  });

  await t.test("are not called damaged if PDF.js lacks the decoder for an image", async () => {
    // The marker ffc9 starts a JPEG frame with arithmetic coding.
    const jpeg = `ffd8 ffdb004300${"01".repeat(64)} ffc9000b080008000801011100 ffda0008010100003f00 ffd9`;
    const image = `BI /W 8 /H 8 /BPC 8 /CS /G /F [/AHx /DCT] ID ${jpeg}> EI`;
    await teacher.addSlides(writeDrawing("arithmetic.pdf", `10 10 99 99 re f ${image}`));
    await teacher.waitUntilText('[data-key^="damagedSlides"]', /arithmetic\.pdf/);
    assert.match(await teacher.readText('[data-key^="damagedSlides"]'), /^Parts of arithmetic\.pdf could not be drawn/);
  });

  await t.test("get their fonts from another gateway", async () => {
    front.stopAnswering();
    assert.deepEqual(await readCenter(SYMBOL_FILE), [true, false, false]);
  });

  await t.test("are neither stored nor called damaged if a font cannot be fetched", async () => {
    const other = await startFront(t, cluster);
    await page.context().route(/standard_fonts/, (route) => route.abort());
    const prefetch = page.waitForResponse(/pdf-worker\.js/);
    await page.goto(page.url().replace(front.origin, other.origin));
    await teacher.joinClass();
    await prefetch;
    await teacher.addSlides(SYMBOL_FILE);
    await teacher.waitUntilText('[data-key="slides"]', /symbol\.pdf.*internet connection/);
  });

  for (const [assetName, status] of [
    ["qcms_bg.wasm"],
    ["qcms_bg.wasm", 404],
    ["micro.icc", 503],
    ["Dingbats.pfb", 404],
  ] as const) {
    await t.test(
      `are not stored if the request for ${assetName} fails with ${status ?? "a network error"}`,
      async () => {
        await page.context().unrouteAll();
        await page
          .context()
          .route(new RegExp(assetName), (route) => (status ? route.fulfill({ status }) : route.abort()));
        const name = `${assetName}-${status ?? "aborted"}.pdf`;
        const buffer = Buffer.from(String(SYMBOL_FILE.buffer).replace("1 0 0 rg BT ", "0 1 1 0 k BT"));
        await teacher.addSlides({ ...SYMBOL_FILE, name, buffer });
        await teacher.waitUntilText('[data-key="slides"]', new RegExp(`${name}.*internet connection`));
      },
    );
  }
});
