/** Turns the files that a teacher opens into one image for each page, sized for a phone's link. */

import { loadAssetUrl } from "../../lib/assets";
import type { Gateways } from "../../lib/gateways";
import { MAX_SLIDE_LENGTH } from "../../shared/generated";
import { getString } from "../ui/strings";

const MAX_FILE_MEBIBYTES = 200;
/** A4 at 150 dpi, which keeps a subscript legible. */
const PIXEL_COUNT = 2_200_000;
/** An image is encoded at the first of these qualities that stays within TARGET_SIZE, or else at the last. */
const QUALITIES = [0.7, 0.45, 0.25];
const TARGET_SIZE = 150_000;

/** Returns a white canvas for a page of `width` x `height`, which it enlarges by at most `maxScale`. */
type CanvasFactory = (width: number, height: number, maxScale: number) => HTMLCanvasElement;

/** An opened file. */
export interface SlideSource {
  pageCount: number;
  renderPage(index: number, createCanvas: CanvasFactory): Promise<HTMLCanvasElement>;
  /** Reports, after the pages have been rendered, whether the file is damaged and whether the renderer omitted content. */
  findDefects?(): Promise<{ isDamaged: boolean; hasSkippedContent: boolean }>;
  close(): void;
}

/** A failure whose message is meant for the teacher. */
export class SlideError extends Error {}

const createCanvas: CanvasFactory = (width, height, maxScale) => {
  const scale = Math.min(
    maxScale,
    Math.sqrt(PIXEL_COUNT / (width * height)),
    MAX_SLIDE_LENGTH / Math.max(width, height),
  );
  const canvas = document.createElement("canvas");
  canvas.width = Math.max(Math.round(width * scale), 1);
  canvas.height = Math.max(Math.round(height * scale), 1);
  const context = canvas.getContext("2d") as CanvasRenderingContext2D;
  context.fillStyle = "white";
  context.fillRect(0, 0, canvas.width, canvas.height);
  return canvas;
};

function readDataUrl(file: Blob): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result as string);
    reader.onerror = () => reject(reader.error);
    reader.readAsDataURL(file);
  });
}

/** The element applies the EXIF orientation. */
async function openImage(file: Blob): Promise<SlideSource> {
  const isVector = file.type === "image/svg+xml";
  // The element loads a truncated file without an error, and shows its missing part as blank.
  if (!isVector) (await createImageBitmap(file)).close();
  const image = new Image();
  const close = () => URL.revokeObjectURL(image.src);
  // An SVG image with a foreignObject taints the canvas if it has a blob URL.
  const url = isVector ? await readDataUrl(file) : URL.createObjectURL(file);
  await new Promise((resolve, reject) => {
    image.onload = resolve;
    image.onerror = reject;
    image.src = url;
  }).finally(close);
  return {
    pageCount: 1,
    async renderPage(_, createCanvas) {
      const canvas = createCanvas(image.naturalWidth, image.naturalHeight, isVector ? Infinity : 1);
      const context = canvas.getContext("2d") as CanvasRenderingContext2D;
      context.imageSmoothingQuality = "high";
      context.drawImage(image, 0, 0, canvas.width, canvas.height);
      return canvas;
    },
    close,
  };
}

/** Opens a PDF or an image, whatever its name says. Rejects with a SlideError. */
export async function openSlideSource(file: File, gateways: Gateways): Promise<SlideSource> {
  const { name } = file;
  if (file.size > MAX_FILE_MEBIBYTES * 2 ** 20) {
    const size = Math.ceil(file.size / 2 ** 20);
    throw new SlideError(getString("slides.tooLarge", { name, size, limit: MAX_FILE_MEBIBYTES }));
  }
  // PDF readers accept up to 1,024 bytes before the header.
  if (!(await file.slice(0, 1024).text()).includes("%PDF-")) {
    return openImage(file).catch(() => {
      throw new SlideError(getString("slides.unknownFormat", { name }));
    });
  }
  const { openPdf }: typeof import("./pdf") = await import(await loadAssetUrl("pdf.js"));
  return openPdf(file, gateways).catch((error: Error) => {
    // PDF.js reports the faults of a file as its own types.
    if (error instanceof TypeError) throw error;
    if (error.name === "PasswordException") throw new SlideError(getString("slides.password", { name }));
    const key = error.name === "InvalidPDFException" ? "slides.damaged" : "slides.openFailed";
    throw new SlideError(getString(key, { name }));
  });
}

function encodeCanvas(canvas: HTMLCanvasElement, type: string, quality: number): Promise<Blob> {
  return new Promise((resolve, reject) =>
    canvas.toBlob((blob) => (blob ? resolve(blob) : reject(new Error("toBlob returned null"))), type, quality),
  );
}

function isBlank(canvas: HTMLCanvasElement): boolean {
  const { data } = (canvas.getContext("2d") as CanvasRenderingContext2D).getImageData(
    0,
    0,
    canvas.width,
    canvas.height,
  );
  return new Uint32Array(data.buffer).every((pixel) => pixel === 0xffffffff);
}

/** Returns page `index` of `source` as an image file. PDF.js renders a page whose whole content is damaged as blank. */
export async function renderSlide(source: SlideSource, index: number): Promise<{ image: Blob; isBlank: boolean }> {
  const canvas = await source.renderPage(index, createCanvas);
  let image: Blob | undefined;
  for (const quality of QUALITIES) {
    image = await encodeCanvas(canvas, "image/webp", quality);
    // A browser without a WebP encoder returns a PNG.
    if (image.type !== "image/webp") image = await encodeCanvas(canvas, "image/jpeg", quality);
    if (image.size <= TARGET_SIZE) break;
  }
  return { image: image as Blob, isBlank: isBlank(canvas) };
}

export function renderWhiteSlide(width: number, height: number): Promise<Blob> {
  return encodeCanvas(createCanvas(width, height, 1), "image/jpeg", QUALITIES[0] as number);
}
