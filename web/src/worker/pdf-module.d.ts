/** PDF.js has no types for its worker, which starts when it is imported. */
declare module "pdfjs-dist/legacy/build/pdf.worker.mjs";
