# Limits in real time leave the ordinary tests

## Problem

CI took 18 to 23 minutes, and refused two of five submissions for tests that failed when the machine stalled
([K143](../bugs/k143-flaky-tests.md)). The answer at `35f0f1e9` was two stall monitors, which excused lost speech and frames near a measured stall.
An independent review found them weaker than the tests before: the browser's monitor also counted the product's own waits for a CPU, and on a machine
that stalled all the time the tests could see no omission at all, and still passed.

## Options

| Option | Result |
|---|---|
| Keep the excuses, and tune them | Each new flake had added a case. Five tests used four different rules |
| Repeat a failed test | It hides a defect that shows in half of the runs |
| Reserve CPUs within CI | The host suspends the CPUs of a virtual machine, whatever runs on the others |
| **Three kinds of test (chosen)** | Deadlines and lossless media are asserted in virtual time. Real processes and browsers assert order, content and progress. `make test-realtime` runs the old limits without excuses, and a stall makes it inconclusive |

The tests in real time are the same test functions, with further assertions under `isRealtime`. Separate copies would have repeated their whole setup.

## What each test asserts now

| Test | `make test` | `make test-realtime` |
|---|---|---|
| Recordings on real processes | Only published frames, in order, and every frame that a live viewer received. Three tests had no such viewer before | Every published frame, and no gap |
| The browser lesson | No repeated syllable, no own voice, progress in every part, no frame before its stroke | No skipped syllable, no delay over 1.5 s, silence 300 ms after a mute |
| Rewind and replay | Progress, pitch and board | No discontinuity, and the return to the live class within 1 s. The manifest's gaps no longer excuse any |
| Echo, ffmpeg, WHEP on one core | Not run | Their limits from before the stall monitors |
| A drain, a gateway's restart without a quorum | Late viewers are allowed, and the 5 s count from when the gateway listens | No problem in `status`, and the 5 s include the start of the process |

Two other weakened tests are restored in both modes. A click is repeated at most once. In the bucket's test, the restarted writer has no bucket, so only the
other recorder can have read the recording.

## Planted defects

The assertions left `make test` only after the simulator had caught these defects, each planted alone.

| Defect | Caught by |
|---|---|
| A core drops every 40th video frame | `TestLessonMeetsItsChecks` |
| A core drops every 100th audio frame | That test, and four `recording-*` regression scenarios |
| The player drops 300 ms of the teacher's audio in every 10 s | `TestLessonMeetsItsChecks` |

No defect was planted in the browser's own audio path. `voice.test.ts` and `catch-up.test.ts` cover it in virtual time. Echo has no replacement in virtual time, so only
`make test-realtime` can see a missing canceller.

## Duration

118 of the 135 system tests ran one at a time, and now run in parallel. Browser files ran five at a time in the order of their names, so the longest started late. Ten now run at once, the largest first.
