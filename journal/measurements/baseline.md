# The baseline

The tag `baseline` is commit `41219e16ae4cd554eda0b110fc51acbd2a6eaac1`, against which later versions are measured. `scenarios/bench-clean.yaml` has not changed
since. That commit does not pass `.ci/run`: it has lint errors in the soak command and a flaky stamp test.

## `make bench-clean`

Measured on an idle virtual machine with 32 CPUs of an AMD EPYC (family 25), alternately, with `capacity scenarios/bench-clean.yaml --time-limit 4m30s`. The servers
share two CPUs, and receivers use GRO. Each search had its own seed, and each commit its own load generator and checks.

| Commit | Viewers per server core | Median |
|---|---|---|
| `41219e1`, the baseline | 522, 738, 676 | **676** |
| `5b56de0`, after [wake-ups.md](../decisions/wake-ups.md) | 1,240, 707, 1,090 | 1,090 |

The ratio of the medians is 1.61, but the ranges overlap. The searches that gave 522, 676 and 707 ended at skipped speech (T6) alone, and not at a lack of CPU.
One cause was found afterwards: a speaker's last frame was captured before the release's stamp, but complete only after the release had arrived, so it was
never sent ([handoff.md](../decisions/handoff.md)). The search has not been repeated since that fix.

## `make bench`

It first ran at `089de28`, where one trial of 500 viewers passed, or 250 per server core. Three searches at `91dbf71`, on machines of 8 CPUs:

| Seed | Viewers per server core | What failed above that |
|---|---|---|
| 1 | 522 | T8 at 1,090 viewers. Runs of 1,414 and more were void |
| 2 | 154 | A speaker's video frozen at 321 viewers, T8 at 352, the teacher's video frozen at 501 |
| 3 | none | T3 at 62, 125 and 501 viewers, T8 at 250 |

After the fix of the freeze below, at `7b3c31d`, the same seeds gave 385, none and none. No trial failed on the teacher's video, and every failed one missed T3 or T8. The
fix is not the cause of the lower values: ten simulated seeds of 125 viewers fail the same targets before and after it, seven of them T3.

Bisection assumes that a smaller audience passes whenever a larger one does. That is wrong here: the fewer the viewers, the more one bad link weighs in its link class.
A search that judged each size by pooling several seeds would not have this defect.

## A freeze of the whole class

In about one real class in ten, the teacher's video froze for 1.9 to 3.5 s for most viewers on clean links. None of 200 simulated seeds showed it. Pauses of a relay, a core,
the teacher or the viewers for 20 to 200 ms were a wrong guess: simulated, they froze nothing. The durations gave it away. A relay offered a layer until 1.5 s after
its last frame, and a viewer then waited up to 2 s for the lower layer's keyframe. So a teacher who stops sending the top layer freezes everyone on it.

A layer now ends when the lowest layer is 300 ms ahead of it, and its viewers start the next one from the cached keyframe. With the teacher's uplink at 1.2 Mbit/s for 6 s,
clean viewers' video was frozen 4.56% of the time before and 0.003% after (simulated, 24 seeds). On real processes, 4 of 36 classes froze before
and none of 36 after. Why a real teacher's estimate dips on a clean link has not been found.

## After the work on the hot path

Idle machine with 32 CPUs (family 26). For each seed, the two commits searched at the same time on 16 CPUs each, for about three minutes, and swapped CPUs for the second seed.
Each used its own load generator and checks. Viewers per server core:

| Command | Older commit | Its results | Newer commit | Its results |
|---|---|---|---|---|
| `make bench-clean`, seeds 303 to 305 | `41219e1` | 700, 700, 700; the next trial, 832, failed | `538930a` | 1,668, 1,440, 1,484 |
| `make bench`, seeds 403 to 405 | `089de28` | 250, none, 594 | `88dd770` | none, 635, none |

An earlier series ran the commits alternately on six machines of 8 CPUs, whose speeds differed widely, and void runs ended most searches. `make bench-clean` gave 500, 500 and none
against 1,131, 733 and 335. `make bench` gave 125 and 500 (the third search was cut off) against none, 700 and 415.

The search now takes a failure as an upper bound only if a server CPU was 90% busy, and names the failed rows. Pooling seeds was rejected: it drops the rows of a fault's window, and takes
several runs per size. A pass is still one run, so a row that fails at random can pass by luck. The result therefore says how many smaller audiences failed.

**Wrong guess: that T8 failed for lack of samples.** With about 50 answers per link class, the p99 was the maximum. With two storms in every class there are 200 at 1,800 viewers, and bad links still
miss in most trials, at any utilization. In the simulator, with the old storm and 2,000 viewers, 3 of 18 rows of lossy link classes in six seeds missed, by at most 73 ms. Why real runs miss by more has not been found.

The first version of those storms lowered the hands while the teacher was still reading the queue, which shifts its pages and fails the audit. The hands now stay up longer.

## After the ticks for each viewer

Measured on 32 CPUs of an AMD EPYC (family 25), old and new side by side on 16 CPUs each. Each search had three trials, so it is coarse. Values are viewers per server core, and brackets hold the next that failed.

| Command, seeds | This version | Older commit |
|---|---|---|
| `bench-clean`, 901 to 903 | `c787713`: 1,415 (1,671), 1,500 (1,800), 1,449 (1,750) | `41219e1`: 550 (778), three times |
| `bench`, 911 to 913 | `24f213a`: 700 (914), 494 (700), 494 (700) | `089de28`: 400 (565), 400 (565), 200 (282) |
| `bench`, 801 to 803, five trials on 10 CPUs | `1bc1a0f`: 713 (855, inconclusive), 353 (500), 834 (1,000) | |

Seeds 911 and 913 ended on T5 at bad listeners, and 912 on T7's picture drift after the kill (140 ms). In seeds 802 and 912, a bad speaker's video at clean listeners missed T2 (86 to 89%) with CPU time to spare.
The long tick delays that video by 20 ms on average. A first attempt at `bench-clean`, with four searches at once, starved the baseline's generator, and gave 850 to 1,202 for this version.

## After the cuts to fixed costs

Each seed had 10 CPUs of a machine of family 25, on which the two commits searched one after the other, with four trials each. The three seeds ran side by side.

| Command, seeds | This version | Older commit |
|---|---|---|
| `bench-clean`, 1400 to 1402 | `34e6a3a`: 1,533 (1,839, inconclusive), 1,000 (1,284, inconclusive, on a contended host), 1,618 (time limit) | `41219e1`: 500 three times (707: void twice, failed once) |
| `bench`, 1410 to 1412 | `b28087f`: 1,064 (1,275), 942 (1,131), 913 (1,095) | `089de28`: 250, none, 125 |

In seed 1410, 1,000 viewers failed T2 between fair links (2.06% frozen). In seed 1412, the first trial of the best audience was inconclusive on T5, and its repetition passed.
Much of the gain over 494 comes from the work on the stage's rows, which no longer end the search before the CPUs are full.
