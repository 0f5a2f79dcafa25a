/** Renders the pages of a PDF with PDF.js. It is a bundle of its own, which only a teacher loads. */

import { getDocument, PDFWorker } from "pdfjs-dist/legacy/build/pdf.mjs";
import { startWorker } from "../../lib/assets";
import { type Gateways, listGatewayUrls, selectGateway } from "../../lib/gateways";
import { getApiUrl } from "../../lib/join";
import type { DamageQuery } from "../../shared/messages";
import type { SlideSource } from "./source";

/** Rejects with an error whose name is "PasswordException" if the file needs a password. */
export async function openPdf(file: Blob, gateways: Gateways): Promise<SlideSource> {
  const gatewayUrl = await selectGateway(
    { gatewayUrl: location.origin, fallbackGatewayUrls: listGatewayUrls(gateways) },
    false,
  );
  const getDataUrl = (name: string) => getApiUrl(gatewayUrl, `/pdf/${name}/`).href;
  const data = await file.arrayBuffer();
  const port = await startWorker("pdf-worker.js");
  const failure = new Promise<never>((_, reject) => {
    port.onerror = () => reject(new TypeError("pdf-worker.js failed to load"));
  });
  let failedUrl: string | undefined;
  port.addEventListener("message", ({ data }) => {
    failedUrl ??= data.failedUrl;
  });
  const task = getDocument({
    data,
    worker: PDFWorker.create({ port }),
    // The browser's JPEG decoder reports no damage.
    isImageDecoderSupported: false,
    cMapUrl: getDataUrl("cmaps"),
    iccUrl: getDataUrl("iccs"),
    standardFontDataUrl: getDataUrl("standard_fonts"),
    wasmUrl: getDataUrl("wasm"),
  });
  const close = () => void task.destroy().finally(() => port.terminate());
  const pdf = await Promise.race([task.promise, failure]).catch((error) => {
    close();
    throw error;
  });
  return {
    pageCount: pdf.numPages,
    async renderPage(index, createCanvas) {
      const page = await pdf.getPage(index + 1);
      const { width, height } = page.getViewport({ scale: 1 });
      const canvas = createCanvas(width, height, Infinity);
      const rendering = page.render({ canvas, viewport: page.getViewport({ scale: canvas.width / width }) });
      // A hidden tab gets no animation frames. The print intent needs none, but shows other annotations and layers than a viewer.
      Object(rendering._internalRenderTask)._useRequestAnimationFrame = false;
      await rendering.promise;
      if (failedUrl !== undefined) throw new DOMException(`cannot fetch ${failedUrl}`, "NetworkError");
      page.cleanup();
      return canvas;
    },
    findDefects: () =>
      new Promise((resolve) => {
        const { port1, port2: replyPort } = new MessageChannel();
        port1.onmessage = (event) => resolve(event.data);
        port.postMessage({ file, replyPort } satisfies DamageQuery, [replyPort]);
      }),
    close,
  };
}
