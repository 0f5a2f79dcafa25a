# The time of every other interface

**Problem.** Only media and floor control's requests had benchmarks. Nobody knew which HTTP call, command or page was slowest on a large class.

**Method.** `classroom-bench floor --round-trip 40ms --script` fills a class and runs `experiments/time-interfaces.py` or `time-teacher-page.mts`. The three floor nodes are 40 ms apart, so a
commit takes 40 to 85 ms. The *small* class has 1,000 students, 500 strokes and 4 slides. The *large* one has 30,000 students with raised hands, about 3,000 questions, 100 slides and 50,000
strokes, which fill 87% of a board. Every point has another pressure, which is the worst case. All times are milliseconds, measured on four CPUs of a busy machine: the worst of one to three calls in one run.

## The gaps that were fixed

| Interface | Small: before | After | Large: before | After | Cause |
|---|---|---|---|---|---|
| One slide of a deck, about 230 KB | 860 | 290 | 820 | 290 | Each 32 KiB took a commit. A write now has up to eight chunks: as many as the last one carried in 200 ms |
| `board.pdf` | 1,100 | 690 | 26,900 | 13,000 | Slides were read and converted one after another, and every coordinate went through `Sprintf` |

The two changes to the PDF were measured only together. It also shrank from 111 to 87 MB.

A second round took the large PDF to **2,821** ms, and 2,465 in a repetition (four CPUs, with 1,000 students). Its parts were timed alone on busy CPUs:

| Change | Before | After |
|---|---|---|
| Each page's strokes are a form that is compressed by itself, on half of the CPUs, with numbers from a table | 4,590 | 1,610 on three CPUs |
| A slide reaches the JPEG encoder in a type that has a fast path. A WebP slide of 1920 by 1080 pixels | 145 | 65 |
| An opaque PNG slide is embedded as it is, which grew the file from 87 to 97 MB | 133 | No decoding |
| The board is read once, and its strokes are encoded while the slides are converted | | Not timed alone |

Coarser widths were not tried: with the worst case's random pressure, steps of 10% would merge only a sixth of the paths.

## The rest

| HTTP call | Small | Large |
|---|---|---|
| The page, health, a token, a join | 3 | 4 |
| List running or ended classes, capacity, create a join token | 52 | 69 |
| Create a class, its information, its usage, members, revoke a join token | 135 | 133 |
| Audit records, questions | 137 | 143 |
| Questions as CSV | 136 | 229 |
| Attendance as JSON; as CSV | 225; 259 | 352; 872 |
| Remove a slide | 260 | 273 |
| End a class, ban, unban | 351 | 358 |
| Remove a student | 341 | 336 and 1,179 in two runs |
| Upload a photo of 12; 48 megapixels | 473; 1,148 | 511; 1,406 |
| Notes: the list; a page; a slide. Repetitions take under 5 | 225; 141; 91 | 469; 100; 88 |
| `notes.pdf` of one page | 657 | 1,118 |
| A student's results, right after the end | 2,598 | 4,096 |

| Command | Small | Large |
|---|---|---|
| `token`, `wait`, `replica status` | 40 | 30 |
| `capacity`, `member list` and `confirm`, `join-token create` and `list`, `class create`, `list`, `ended`, `usage` and `audit` | 167 | 161 |
| `class end`, `student ban` and `unban` | 380 | 371 |
| `class delete`; `student remove` | 553; 728 | 538; 376 |
| `replica backup` | 184 | 816 |
| `class attendance` | 304 | 2,239 |

| Teacher's page in Chromium without a GPU (small: 3,000 strokes) | Small | Large | Longest time without a frame |
|---|---|---|---|
| Open the lobby; join | 409; 464 | 458; 495 | 167 |
| Then show the current page of 500 strokes | 821 | 1,165 | 567 |
| Turn to such a page | 688 | 728 | 417 |
| Lower all hands; show the questions | 431; 117 | 480; 134 | 17 |
| Scroll through the hands | 60 frames/s | 60 frames/s | 17 |

**WHEP.** `classroom-bench peers scenarios/peers.yaml --servers whep` found 146 viewers a core, at 649 KB each and 36 joins a second (one search). At 174 the gateway refused further viewers.

## What remains, worst first

1. The PDF of a full board with WebP slides, which must each be decoded and encoded: about 5 s on four CPUs (extrapolated).
2. A student's results wait 2.2 s if the gateway's cache still has the running class. The large class's report then took another 1.2 s, as did `class attendance`. That matches the wait for the end's stamp, but was not traced.
3. The page draws a new page's strokes in one task.
4. A core still reads a slide at one chunk for each round trip.

**Not timed.** `status` and `student show` waited their full 2 s, because the benchmark's stand-ins for relays answer no query. Replays and enrolment have benchmarks of their own. The other calls about recordings, drains, WHIP, `selftest`, restores and the commands that only edit
local files were not run.
