import assert from "node:assert/strict";
import { test } from "node:test";
import { formatPlainText } from "../src/page/quiz/formulas";

test("a plain text has no TeX markup, and keeps prices", () => {
  assert.equal(formatPlainText("Is $x + 1$ or \\(\\frac{1}{2}\\) $5 or $10?"), "Is x + 1 or … $5 or $10?");
});
