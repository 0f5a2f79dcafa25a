import assert from "node:assert/strict";
import { test } from "node:test";
import { describeOutcome } from "../src/page/own-results";

test("an option's text has its own direction, whatever that of its letter", () => {
  const quiz = { quizKind: "single", options: ["7 - 9", "-5"], answerText: "B", correctText: "A", toleranceText: "" };
  const [, text] = describeOutcome(quiz as Parameters<typeof describeOutcome>[0]);
  assert.match(text, /A \(\u20687 - 9\u2069\)/);
});
