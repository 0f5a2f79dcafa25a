# Exam quizzes

## Problem

A quiz had one correct option of six, and was typed during the lecture. An exam course needs numbers, selections, negative marks and ranks, for
30,000 students, without weakening the rules by which an answer is timely ([quizzes](quizzes.md)).

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| An answer | One canonical integer for an option, a selection or a decimal number. Receipts, repetitions and the first-answer rule compare it as before | A text beside the option: each of those rules needs a second field, and "9,80" would differ from "9.8" |
| Grading a number | Exact decimal arithmetic | Floating point, in which 0.4 is outside 0.3 ± 0.1 |
| Memory | One byte for each student and quiz, and eight only in a numeric quiz | Eight for all: 400 MB for 250,000 students and 200 quizzes, by calculation |
| Ranks | A gateway sorts the attendance pages when a student asks, and shares the result for 10 s | Ranks in floor control, which sorts on the goroutine that applies entries, and takes one log entry for each reader. A top ten in the reveal, which lacks the own rank |
| Prepared quizzes | One file in the class's replicated state, written in chunks of 32 KiB and replaced behind a fence | Events, which reach students. The browser's storage, which a second device lacks |
| Unsupported GIFT questions | Named by line, and skipped only on request | Approximating partial credit, which changes marks silently |
| `1,234` | Refused, with both readings | Guessing by the page's language. A student cannot take a wrong reading back |

## A trap

CBOR encodes a slice of one-byte values as a byte string. Widening `Choice` would have made every stored snapshot and report unreadable.
`quizzes.Choices` keeps the byte string while every answer fits.

## Results

`TestThirtyThousandScoresAndRanksMatchAnIndependentCalculation` sends eight revealed quizzes and an open one through a shard, its snapshot and a gateway.
The expected marks are counted while the answers are drawn. The renderer of formulas takes 61 KB with Brotli (measured), and loads at the first formula.

## Open

That download runs while the first quiz with a formula is open, so a slow link shows the TeX source for some seconds. A moderator cannot open a quiz.
