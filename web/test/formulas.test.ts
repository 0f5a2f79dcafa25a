import assert from "node:assert/strict";
import { test } from "node:test";
import { formatPlainText, hasFormula } from "../src/page/quiz/formulas";

test("a plain text has no TeX markup, and keeps prices", () => {
  assert.equal(formatPlainText("Is $x + 1$ or \\(\\frac{1}{2}\\) $5 or $10?"), "Is x + 1 or … $5 or $10?");
});

test("spaces inside the dollar signs make a formula only around mathematics", () => {
  for (const text of ["$ \\frac{1}{2} $", "Is $ x^2 > 0 $?", "$ 2x + 1 $"]) assert.ok(hasFormula(text), text);
  for (const text of ["5 $ or 6 $", "5 $ = 4 € and 6 $ = 5 €", "5 $ + 6 $"]) assert.ok(!hasFormula(text), text);
});
