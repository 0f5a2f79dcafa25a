/** Shows a quiz's text with its TeX formulas. A formula stays as its source until the renderer has loaded. */

import { loadAssetUrl } from "../../lib/assets";
import { createElement } from "../ui/dom";

/**
 * A single "$" has no space on its inner side, no punctuation follows the opening one, and no digit the closing one.
 * So two prices are no formula. Spaces inside both signs are allowed around a command, a power, or a variable with an operator.
 */
const FORMULA_PATTERN =
  /(\\\(.+?\\\)|\\\[.+?\\\]|\$\$[^$]+\$\$|\$(?:[^\s$.,;:?!)]|\.\d)(?:[^$\n]*[^\s$])?\$(?!\d)|\$ (?:[^$\n]*(?:\\[A-Za-z]|\^)| *\d*[A-Za-z] ?[=<>_+])[^$\n]* \$(?!\d))/s;

/** Covers the rounding of glyphs' widths in a smaller font, in CSS pixels. */
const FORMULA_MARGIN = 6;

let rendererPromise: Promise<typeof import("./tex")> | undefined;

/** After a failure, the next formula tries again. */
function loadRenderer(): Promise<typeof import("./tex")> {
  rendererPromise = Promise.all([loadAssetUrl("tex.js"), loadAssetUrl("tex.css")]).then(([scriptUrl, href]) => {
    document.head.append(createElement("link", { rel: "stylesheet", href }));
    return import(scriptUrl);
  });
  rendererPromise.catch(() => {
    rendererPromise = undefined;
  });
  return rendererPromise;
}

/** Returns `formula` without its delimiters. */
function getSource(formula: string): string {
  const delimiterLength = /^\$[^$]/.test(formula) ? 1 : 2;
  return formula.slice(delimiterLength, -delimiterLength);
}

async function loadAndRender(element: HTMLElement, formula: string): Promise<void> {
  // A browser without MathML would show a fraction's digits side by side.
  if (!("MathMLElement" in globalThis)) return;
  const { renderFormula } = await (rendererPromise ?? loadRenderer());
  renderFormula(element, getSource(formula), /^(\$\$|\\\[)/.test(formula));
  fitFormula(element);
}

/** Shrinks a formula that is wider than its text's box, whose edge would hide how it differs from another option. */
function fitFormula(element: HTMLElement): void {
  const [box, math] = [element.parentElement, element.querySelector("math")];
  if (box === null || math === null) return;
  let fittedWidth = 0;
  const updateSize = () => {
    if (box.clientWidth === fittedWidth) return;
    fittedWidth = box.clientWidth;
    element.style.fontSize = "";
    const ratio = (fittedWidth - FORMULA_MARGIN) / math.scrollWidth;
    if (math.scrollWidth > fittedWidth) element.style.fontSize = `${Math.floor(100 * ratio)}%`;
  };
  // A change of the size inside the observer's callback would be reported as a loop.
  new ResizeObserver(() => requestAnimationFrame(updateSize)).observe(box);
}

export function hasFormula(text: string): boolean {
  return FORMULA_PATTERN.test(text);
}

/** Returns the children of an element that shows `text`. */
export function createTextWithFormulas(text: string): (string | HTMLElement)[] {
  return text.split(FORMULA_PATTERN).map((part, index) => {
    if (index % 2 === 0) return part;
    const element = createElement("span", { class: "formula", dir: "ltr" }, part);
    loadAndRender(element, part).catch(console.warn);
    return element;
  });
}

/** Returns `text` for an element that can show no formula. One with TeX markup becomes an ellipsis. */
export function formatPlainText(text: string): string {
  const formatFormula = (formula: string) => (/[\\{^_]/.test(getSource(formula)) ? "…" : getSource(formula));
  return text
    .split(FORMULA_PATTERN)
    .map((part, index) => (index % 2 === 0 ? part : formatFormula(part)))
    .join("");
}
