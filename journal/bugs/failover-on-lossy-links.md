# Failover on lossy links

**Problem.** Most failed rows of [the evening](../measurements/evening.md) were T15's longest waits. [Earlier attempts](k54-search-behind-cores.md) each bought a little with too much.

All figures are simulated. `experiments/failover-options.patch` applies to 66d394b0, and has the options behind numbered switches in an array `timeline.X`, which it does not define.
Counts below 20 vary by about 4 between similar builds.

## Viewers

`experiments/tight-links-in-faults.yaml` has mostly the reference links with the least room. Seeds 1 to 96 give about 9,000 faults at such a viewer.
The last column is from `hands-on-bad-links.yaml`, which has no fault.

| Build | Late for a speaker: affected, bystanders | Video over 3 s | Narrow speech lost, % | Teacher frozen, % | Narrow speech lost on bad links without a fault, % |
|---|---|---|---|---|---|
| Before | 167, 7 | 27 | 0.31 | 2.56 | 0.15 |
| **Kept, with video overdue at 1.2 s** | 18, 8 | 17 | 0.12 | 2.34 | 0.18 |
| Overdue at 0.7 s | 20, 6 | 10 | 0.15 | 2.07 | 0.17 to 0.19 |
| At 0.6 s, with twice the overdraft | 25, 9 | 6 | 0.17 | 1.95 | 0.23 |

The kept build sends 0.3% more bytes. With 0.7 s, `rolling-restart.yaml` lost twice as much narrow speech as before and missed T1 in one window. Speech goes first, so 1.2 s stays.

**Clean viewers report a dead relay for the lossy ones.** A trial names its silent primary. A lossy viewer's trial is mistaken every few seconds, so its standby used to send only the teacher, and
the rest two round trips later. A clean viewer's is almost never mistaken, so after one of those the standby sends everything to all who name that primary. With only the held reports below, an
oracle for this cut the affected from 96 to 13 in 48 seeds. Sending the speakers in every trial gave 16, but froze more video. A standby without a clean viewer of that primary behaves as before.

**Overdue video precedes the speakers' copies.** After a burst or a failover, all speech is in its last round, and its copies took the whole link although video had a reservation.
By itself, at 0.7 s, this cut video over 3 s from 14 to 2 in 48 seeds, and raised lost speech from 0.28 to 0.37%.

**Old speech precedes new speech** on a full link. By itself: 0.172 to 0.151% lost.

Two faults of measurement showed in the traces:

- A new primary answered a ping before it had the subscription. Its default of 500 kbit/s replaced the measured 957, and the next subscription passed that back to it.
- The client's base transit time started at 80 ms and needed half a minute to reach a route's 145. Until then ordinary jitter counted as a queue, and one missed frame stopped video for seconds.
  Stops fell from 11 to 6 or fewer.

| Tried and dropped | Result |
|---|---|
| Each acknowledgement lists the held audio while two parents send | No change in lost speech (0.278 and 0.283%). The guess that double repair fills the link was wrong |
| A trial repeats expiring speech | Lost speech on bad links without a fault: 0.14 to 0.22% |
| An oracle that also makes viewers notice the death sooner | Affected: 13 to 9 |
| No audio in a trial's first 450 ms, unless the death is reported | 0.6% fewer bytes, but a small cluster has nobody to report it |
| A faster end of a trial; fewer copies before the last round | No change |
| Video also counts as overdue by its oldest missing block | Over 3 s, 192 seeds: 32 to 26, within the noise |
| Overdue video first on stage too, in place of the older rule | Handoffs with a gap, on narrow links in a fault: 14 to 29% |

## Speakers

A narrow speaker sends to a second core only when that needs it, and then began with the whole last second. Most of it was acknowledged already, and its copies went first.
Every feed now starts after what the primary core has passed on. In `speakers-lose-their-core.yaml` (160 seeds, 448 lossy speakers), 29 instead of 44 reached the teacher after over 600 ms.
Eight still take over 800 ms; in two traced cases the failover itself came after 0.5 and 0.7 s. Sending to the standby core after 150 ms of silence gave 23 and 6. It was dropped, because
it tripled the late stage speech on an uplink of 300 kbit/s without any fault.

## Standbys in the primary's region

Run 18 had five such viewers among 40,000. The simulator did not reproduce them with six regions (720 viewers on bad links). It did after a region's restart: a standby in the primary's domain
was replaced only after 7 to 22 s. That delay now starts at 1.5 to 4.5 s and grows with each failed dial. A lossy viewer also keeps a silent standby in another domain beside it.

## Hands

| `hands-on-bad-links.yaml`, 12,489 taps | Over 500 ms (limit 125) |
|---|---|
| Before | 76 |
| **The oldest request or answer is repeated in every flush, also on a full or draining link** | 63 to 68 |

A tick of 20 ms for answers gained nothing. Holding video for 350 ms cut a further fifth, but raised the frozen time from 2.2 to 3.3%. In the late taps, the link's own bursts take 295 ms and floor control 99.
So the simulated row has a margin of about 25 ms, which a late generator or a busy floor leader can use up.

At a relay's death, a lossy viewer now repeats its requests at the standby after 110 ms of silence. In `relay-death-in-storm.yaml` (16 seeds, 1,205 taps), 24 are late instead of 57.
A bad link then sends each hand 1.28 times instead of 1.17. `experiments/failover-bound` gives an ideal client 1.2% late taps in the second after the death if it waits 200 ms, and 0.2% at 80 ms.
So K56 is within physical reach, but only with a shorter tick or with every request sent twice.

## Suites and cost

| Simulated run | Result |
|---|---|
| `peak-evening.yaml --viewers 800 --relays-per-region 2`, seed 1, at 47c696ce (32 minutes) | 2 rows fail and 175 are insufficient: a poor speaker's video is frozen 7.1% of the time at poor listeners (5), and 93.1% of narrow, bad handoffs skip nothing (95). No row of T1, T8, T13 or T15 fails |
| `bench.yaml --viewers 200 --seed 44001 --seeds 120`, at d1f2d696. Its suite has 2,400 seeds | 14 rows fail and 23 are insufficient. All 14 are bystanders' windows of single seeds, in T1, T2, T5, T7 and their copies in T13. No pooled row fails |

Five of the seven seeds that those rows name also failed before these changes. They were not traced, and the other seeds were not run on the older code.

With `bench.yaml`, 300 viewers and three seeds, 47c696ce sends 1.000 times the bytes of its parent. The simulated relays' CPU time, measured on a shared machine, was 4.6, 4.8 and 5.0 s against 4.8, 4.8 and 4.7.

`TestStudentsBehindOneLinkKeepTheTeachersAudio` missed its limit in 3 of 192 shifted runs at d1f2d696. Three variants of the video limit only moved those misses to other runs.

## What remains

T15 has no share, so its two rows still fail at the evening's size. The affected viewers' rate for speakers is now about a ninth of what it was, and [the ideal](k54-search-behind-cores.md) is above zero.
Bystanders fail whenever 100 ms of speech is lost at the fault's instant, which T1 allows. **No model shows that the video's 3 s are out of reach.** The traced cases are links of 450 to 850 kbit/s
during seconds of about 50% loss, and narrow links on stage. On those, each further picture was paid for with speech.

A last finding was the checker's: it forgot the references of a speaker's video after 17 s without a frame, and then counted a correct continuation as broken.
