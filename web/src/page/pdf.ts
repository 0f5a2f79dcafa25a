/** Renders the pages of a PDF with PDF.js. It is a bundle of its own, which only a teacher who opens a PDF loads. */

import { GlobalWorkerOptions, getDocument } from "pdfjs-dist/legacy/build/pdf.mjs";
import { getAssetUrl } from "../lib/assets";
import type { SlideSource } from "./slide-source";

GlobalWorkerOptions.workerSrc = getAssetUrl("pdf-worker.js").href;

/** Rejects with an error whose name is "PasswordException" if the file needs a password. */
export async function openPdf(file: Blob): Promise<SlideSource> {
  const getDataUrl = (name: string) => new URL(`pdf/${name}/`, import.meta.url).href;
  const task = getDocument({
    data: await file.arrayBuffer(),
    cMapUrl: getDataUrl("cmaps"),
    iccUrl: getDataUrl("iccs"),
    standardFontDataUrl: getDataUrl("standard_fonts"),
    wasmUrl: getDataUrl("wasm"),
  });
  const close = () => void task.destroy();
  const pdf = await task.promise.catch((error) => {
    close();
    throw error;
  });
  return {
    pageCount: pdf.numPages,
    async renderPage(index, createCanvas) {
      const page = await pdf.getPage(index + 1);
      const { width, height } = page.getViewport({ scale: 1 });
      const canvas = createCanvas(width, height, Infinity);
      // The display intent waits for animation frames, which a hidden tab does not get.
      await page.render({ canvas, viewport: page.getViewport({ scale: canvas.width / width }), intent: "print" })
        .promise;
      page.cleanup();
      return canvas;
    },
    close,
  };
}
