/** Converts TeX to MathML. It is a bundle of its own, which formulas.ts loads for the first formula. */

import temml from "temml";

/** Limits the sizes that a formula specifies, in em and in points. */
const MAX_SIZE: [number, number] = [10, 100];

/** Replaces the content of `element` with the formula `source`. It keeps that content if `source` is invalid. */
export function renderFormula(element: HTMLElement, source: string, isDisplayed: boolean): void {
  const output = document.createElement("span");
  try {
    temml.render(source, output, { displayMode: isDisplayed, throwOnError: true, maxSize: MAX_SIZE });
    element.replaceChildren(...output.childNodes);
  } catch (error) {
    console.warn(error);
  }
}
