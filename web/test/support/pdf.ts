import { readFileSync } from "node:fs";
import { getDocument, OPS } from "pdfjs-dist/legacy/build/pdf.mjs";

// PDF.js needs this function, which Node 20 lacks.
Object(Promise).withResolvers ??= () => {
  const resolvers = {};
  return Object.assign(resolvers, {
    promise: new Promise((resolve, reject) => Object.assign(resolvers, { resolve, reject })),
  });
};

/** Returns, for each page of a PDF, its orientation and its numbers of images and paths. */
export async function describePdf(path: string): Promise<string[]> {
  const pdf = await getDocument({ data: new Uint8Array(readFileSync(path)), verbosity: 0 }).promise;
  const descriptions: string[] = [];
  for (let number = 1; number <= pdf.numPages; number++) {
    const page = await pdf.getPage(number);
    const { fnArray } = await page.getOperatorList();
    const [imageCount, pathCount] = [OPS.paintImageXObject, OPS.constructPath].map(
      (kind) => fnArray.filter((other) => other === kind).length,
    );
    const { width, height } = page.getViewport({ scale: 1 });
    descriptions.push(`${width > height ? "wide" : "tall"}, ${imageCount} images, ${pathCount} paths`);
  }
  return descriptions;
}
