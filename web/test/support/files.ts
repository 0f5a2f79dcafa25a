/** Files as teachers bring them. Each page has a colour in its top left corner, by which a test knows it. */

import type { Browser, Page } from "playwright-core";

export interface TestFile {
  name: string;
  mimeType: string;
  buffer: Buffer;
}

export const CORNER_COLORS = ["#c00000", "#00a000", "#0000c0"] as const;

const QUESTION = `
  <p><b>Q.</b> A block of mass <i>m</i> rests on a slope at an angle <i>θ</i>. The coefficient of friction is <i>μ<sub>k</sub></i>.
  Show that its speed after a distance <i>d</i> is given by</p>
  <math display="block"><msub><mi>v</mi><mi>f</mi></msub><mo>=</mo><msqrt><mn>2</mn><mi>g</mi><mi>d</mi><mo>(</mo><mi>sin</mi><mi>θ</mi><mo>−</mo>
  <msub><mi>μ</mi><mi>k</mi></msub><mi>cos</mi><mi>θ</mi><mo>)</mo></msqrt><mo>,</mo><mspace width="2em"/><mi>E</mi><mo>=</mo>
  <mfrac><mrow><mi>m</mi><msubsup><mi>v</mi><mi>f</mi><mn>2</mn></msubsup></mrow><mn>2</mn></mfrac></math>
  <p>and find the energy lost to friction when <i>m</i> = 2.4 kg, <i>θ</i> = 35° and <i>d</i> = 1.8 m. <span style="float: right">[4 marks]</span></p>`;

/** Returns an exam paper whose second page is a 16:9 slide, and whose others are A4. */
export async function printPaper(browser: Browser, pageCount: number): Promise<TestFile> {
  const pages = Array.from({ length: pageCount }, (_, index) => {
    const corner = `<div class="corner" style="background: ${CORNER_COLORS[index % CORNER_COLORS.length]}"></div>`;
    const content = `<h1>Physics, paper 2: question ${index + 1}</h1>${QUESTION.repeat(index === 1 ? 1 : 4)}`;
    return `<section class="${index === 1 ? "wide" : ""}">${corner}${content}</section>`;
  });
  const page = await browser.newPage();
  await page.setContent(`<style>
    @page { size: A4; margin: 0 } @page wide { size: 200mm 112.5mm; margin: 0 } .wide { page: wide }
    body { margin: 0; font: 11pt / 1.5 serif } h1 { font-size: 15pt } p { margin-block: 5mm }
    section { position: relative; padding: 12mm 20mm; break-after: page } section:last-child { break-after: auto }
    .corner { position: absolute; inset: 0; width: 10mm; height: 10mm }</style>${pages.join("")}`);
  const buffer = await page.pdf({ preferCSSPageSize: true, printBackground: true });
  await page.close();
  return { name: "paper.pdf", mimeType: "application/pdf", buffer };
}

/** Returns a photo of 4,000 x 3,000 pixels whose EXIF orientation turns it upright, with `color` in the corner. */
export async function takePhoto(page: Page, name: string, color: string): Promise<TestFile> {
  const url = await page.evaluate((color) => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 4000, height: 3000 });
    const context = canvas.getContext("2d") as CanvasRenderingContext2D;
    context.fillStyle = "#e8e2d4";
    context.fillRect(0, 0, 4000, 3000);
    context.fillStyle = color;
    context.fillRect(0, 2700, 300, 300);
    return canvas.toDataURL("image/jpeg");
  }, color);
  const jpeg = Buffer.from(url.split(",")[1] as string, "base64");
  const rotateClockwise = Buffer.from(
    "ffe100224578696600004d4d002a00000008000101120003000000010006000000000000",
    "hex",
  );
  return {
    name,
    mimeType: "image/jpeg",
    buffer: Buffer.concat([jpeg.subarray(0, 2), rotateClockwise, jpeg.subarray(2)]),
  };
}

/** Returns a PDF of `pageCount` blank pages, whose trailer has `trailerEntries` too. */
export function writePdf(name: string, pageCount: number, trailerEntries = ""): TestFile {
  const pageNumbers = Array.from({ length: pageCount }, (_, index) => index + 3);
  const text = `%PDF-1.4
1 0 obj <</Type /Catalog /Pages 2 0 R>> endobj
2 0 obj <</Type /Pages /Count ${pageCount} /Kids [${pageNumbers.map((number) => `${number} 0 R`).join(" ")}]>> endobj
${pageNumbers.map((number) => `${number} 0 obj <</Type /Page /Parent 2 0 R /MediaBox [0 0 595 842]>> endobj`).join("\n")}
trailer <</Root 1 0 R ${trailerEntries}>>
%%EOF`;
  return { name, mimeType: "application/pdf", buffer: Buffer.from(text) };
}

/** Returns a PDF whose only page has the content stream `commands`. */
export function writeDrawing(name: string, commands: string): TestFile {
  const file = writePdf(name, 1);
  const contents = `/Contents 4 0 R>> endobj\n4 0 obj <</Length ${commands.length}>> stream\n${commands}\nendstream endobj`;
  return { ...file, buffer: Buffer.from(String(file.buffer).replace("842]>> endobj", `842] ${contents}`), "latin1") };
}

/** The entries of the standard security handler, with hashes that the empty password does not match. */
export const ENCRYPTION = `/ID [<${"1".repeat(32)}> <${"1".repeat(32)}>] /Encrypt <</Filter /Standard /V 2 /R 3 /Length 128 /P -4 /O <${"2".repeat(64)}> /U <${"3".repeat(64)}>>>`;
