# The evening, real placement and a long lesson

All runs are measured, once each, on shared virtual machines with an MTU of 1,500. Their network carries a few hundred Mbit/s for each machine and costs CPU time
there. Figures for link classes are clean / fair / poor / bad. [Scale-out](../decisions/scale-out.md) has the runs of release 278ff43.

| # | Commit | Scenario | Machines, CPUs | Result |
|---|---|---|---|---|
| 1 | before 3128e39 | `peak-evening.yaml`, 25,000 viewers | 32, 256 | Void: without chrony the clocks drifted 10 ms apart. 24 rows fail, all on lossy links |
| 2 | 3509730 | `waiting-room.yaml`, 30,000 viewers, 32 local relays | 18, 144 | Passes. 99% hear the teacher 755 / 1,180 / 1,236 / 1,275 ms after the start |
| 3 | 3509730 | `lesson.yaml`; `hand-raise-storm.yaml` | 6, 48; 18, 144 | 4 and 6 rows fail, of the speakers' T1 and of T5. T8 holds |
| 4 | 6f12cb4 | `long-lesson.yaml` with video, on local relays | 19, 136 | No report: see below |
| 5 | 1a921ea | `lesson.yaml`, three seeds; the storm with a leader's death | 6, 48; 18, 144 | 3, 3, 3 and 2 rows fail, mostly T5. T8 is 215 / 390 / 435 / 461 ms, and writes resume after 730 ms |
| 6 | 89fe179 | `placement.yaml` | 174, 1,068 | Void by the clocks of a few machines. 101 rows fail, none of safety |
| 7 | 324f368 | `long-lesson.yaml`, 95% on the data saver | 56, 328 | Fails, mostly through one overloaded generator |
| 8 | 0c17a63 | `lesson.yaml`, three seeds; `hand-raise-storm.yaml` | 6, 44; 23, 136 | One lesson passes, and two fail 2 and 1 rows of T5. The storm is inconclusive |
| 9 | 24f213a | `peak-evening.yaml`, 40,000 viewers, three seeds, alternately with 278ff43 | 51, 408 | 9, 11 and 12 rows fail: 27 of video after a fault, 2 of T8, 2 of T6 and 1 of T5 |
| 10 | 4cb7b10 | `placement.yaml`, 12,000 viewers, 48 relays | 42, 300 | 10 rows fail: 6 of T5, 2 of T7 and 2 of the speakers' T1 at seven viewers |
| 11 | c8671a6 | `peak-evening.yaml`, 40,000 viewers, after 278ff43 | 51, 408 | 9 rows fail: 6 of T15, 2 of T6 and 1 of T8. CPU seconds: 3,497 against 4,297, or 0.81 (relays 0.78, floor 0.78, cores 1.04) |
| 12 | c8671a6 | `hand-raise-storm.yaml`; with a leader's death | 25, 200 each | 2 and 5 rows of T5 fail. T8 is 163 / 366 / 411 / 473 and 199 / 385 / 410 / 462 ms. Writes resume after 725 ms |
| 13 | f3133cc | The same two | 25, 200 each | 1 row of T5 fails (3 of 396 frames). With the leader's death 114 rows fail: see below |
| 14 | f3133cc | `hand-raise-storm.yaml`, 48,000 hands, 92 local relays | 51, 408 | Passes |
| 15 | f3133cc | `peak-evening.yaml`, 40,000 viewers | 51, 408 | Inconclusive, with 16 failed rows. 3,423 CPU seconds |
| 16 | f3133cc | `lesson.yaml`; `handoff.yaml` | 7, 56; 14, 112 | 2 rows of T5 fail; 5 of T5 and 1 of the speakers' T1, all at bad listeners. Clean delay is 523 and 541 ms at p99 |
| 17 | f3133cc | `floor-faults.yaml` without its triggers. The wall clocks of all floor nodes and cores stepped by 30 s each way | 13, 104 | Passes |

Runs 10 to 17 were built without the CPU profile. In run 13 the layout put both classes with video on one generator's machine. It received 510 Mbit/s,
and only 224 in the second of the losses, while the two beside it stayed at 180. Give those classes a machine of their own.

## Real placement (6)

100,000 viewers on the data saver, 300 media nodes, six regions, faults from outside. No join failed, and the slowest request took 165 ms.
The relays that later gained most had 378 to 389 viewers before any fault, against a mean of 362.

| Fault | Largest gain of a sibling | Teacher's audio of the affected viewers |
|---|---|---|
| A machine with four relays is destroyed | 42 viewers | Meets T1 in every link class |
| A region's servers are cut off for 8 s | 145 | Clean voices drift by 228 ms at p99 |
| A region's servers are destroyed | 343, on a relay that the partition had emptied | 99.84 / 99.69 / 99.47% on fair / poor / bad links; T1 asks for 99.9 |

The last fault had a second dip 3 to 6 s later, while the relays' machines went from 215 to 450 Mbit/s. Over 1% of clean viewers also measured loss after the partition,
and moved to 900 ms. Neither appears in the simulator or with 1,200 viewers on one machine, so the test network is the suspect. Run 10 supports that:
with at most 346 Mbit/s on 8 CPUs, the teacher met T1 after every fault, and clean viewers stayed below 700 ms at p99 in every second.

Chrony was started before the regions' delays were set, and one machine ended 21 ms off. Set the delays first.

## Fifteen minutes (4 and 7)

Wrong guess: `--local-relays` would keep video off the network for a whole lesson. Renewals give each viewer the gateways' real choice, so after some minutes
traffic crossed machines and overloaded them. Ignoring renewals would have removed what the run is for. Most viewers now use the data saver.

The generators then needed over two minutes to evaluate their records, on one goroutine each, and the run gave up. Each loop now evaluates its own, and the
timeout grows with the scenario.

In run 7 all 45 nodes restarted in turn, two classes started and two ended. Delay crept by at most 11 ms at p90, and clean viewers stayed at 536 ms at p99.

| Failure | Cause |
|---|---|
| 47 events without a request | The checker. They were the 47 slides, which come from uploads |
| 3% of the viewers lost up to 12 s, twice | Both began at a page turn of the largest class that coincided with a relay's drain. One generator's machine received 877 Mbit/s and lagged by 465 ms |
| T18: 1.49 and 3.74 bytes per media byte on clean and bad links | Audio alone has more header per byte, and slides count as overhead |
| T5 between lossy pairs 98.0 to 99.3%; T8 508 and 525 ms on poor and bad links | The product |

Each page turn doubles a data saver's traffic for 5 s, because everyone prefetches the slide after the next at 250 kbit/s. A lower rate for that slide would flatten
the peak and slow down quick turns. It was not tried. Runs 6 and 7 also suggest that viewers behind one shared bottleneck take its loss for their own and add
copies, which prolongs the overload. The link model has no shared bottleneck, so nothing tests that.

## CPU time against the release (9)

One audience machine's summaries were not collected before the machines were released, so both versions are summed over the other 50.

| Three seeds | 278ff43 | 24f213a | Ratio |
|---|---|---|---|
| Servers' ms per viewer-second | 1.545, 1.527, 1.537 | 1.334, 1.353, 1.349 | 0.86, 0.89, 0.88 |
| Relays' CPU seconds | 3,167, 3,104, 3,161 | 2,575, 2,602, 2,617 | 0.83 |
| Cores' and floor nodes' | 1,031, 1,046, 1,020 | 1,041, 1,068, 1,046 | 1.02 |
| Egress, MB per viewer-hour | 495, 494, 495 | 479, 478, 478 | 0.97 |

That misses 0.8. At this size, cores and floor nodes take 28% of the time, and they have gained nothing.

## With recording and a region's loss

**Question.** Which rows does the evening fail at 40,000 viewers, with its 40 classes, 24 cores and 12 shards, now that every class is recorded and a
region is lost as well? 32 CPUs carry about 8,000 viewers, too few samples for the fault windows, and the 40 classes' fixed cost alone fills a third of them.

**Run 18:** c00c6100, seed 31001, 53 machines with 380 CPUs. Failed, because a safety row did. 0.22% of the timers were late, nine tenths of them while the host took CPUs away. 45 rows failed.

| Rows | What |
|---|---|
| 24 | T15's longest waits on lossy links: 8.1 s for video and 1.7 s for a speaker. [K54](../bugs/k54-search-behind-cores.md) has the trials and a bound |
| 6 | T1 and T15 for five viewers on bad links who had no standby outside the lost region |
| 9 | T5: a clean median of 165 ms, of which 6.6 are the clocks' error, and 99.3 to 99.6% between lossy links and after faults |
| 5 | T6: one gap of 45 ms on a clean link, counted in three scopes; narrow bad links at 93.3%; and one observed play rate, which is a safety row |
| 1 | T8 on bad links: 564 ms |

The recordings lacked no frame of the teacher's audio and no event. Each recorder is now audited alone, on its own machine.

## Placement with enrolled relays and power losses

**Question.** Do enrolment, rebalancing and drains keep T1 when every viewer's traffic crosses machines and real delays, and does a real power loss at floor nodes and a
recorder lose anything? On one machine, enrolled relays bypass the proxies between regions, and a killed process keeps its page cache.

The first attempt ended at once: the harness asked for its join token without trusting the gateways' certificates, which loopback addresses do not need.

**Run 19:** 802bb928, seed 31011, `placement.yaml` cut to 18,000 viewers and 4 fixed relays a region, with 4 and then 2 enrolled ones. 68 machines with 284 CPUs.
Failed, by the observed play rate, with 0.104% of the timers late. The relay's machine lost power, and the lost region's processes were frozen.

| | Result |
|---|---|
| 24 relays enrol | They serve after 3.0 s, and load is within 20% after 17 s. Twelve leave in 7.1 s |
| T1, T9, T10, T26 | No failed row, also after each fault |
| The recorder that lost power | After its restart, all 16,977 files equal those of the other |
| Failed | 5 rows of T5, 6 of T6 and 1 of T8 |

T6's rows include three observed play rates in two rows, and 240 ms of skipped speech on a bad link. The generators lagged by up to 198 ms, which could explain
them, but they were not traced. T8 failed on 7 of 597 clean hands, which took up to 1.17 s. The worst was raised 1.2 s after the new relays began to serve. A [move lost its answer](../decisions/hands-during-a-move.md),
judging by a reproduction with the same latency. A relay's machine sent at most 244 Mbit/s, so this is not yet the largest size that the network carries.

**Question.** Does that hold at the scenario's own size, with 100,000 viewers and 138 relays that enrol at once? Their traffic needs about 220 machines of this network.

**Run 27:** 0c0549bb, seed 41021, the whole of `placement.yaml`. 248 machines with 1,112 CPUs: 3 for each pair of a fixed and an enrolled relay, and 7 for 1,190 viewers.
**Inconclusive,** with 404 failed rows and 2.4% late timers. No safety row failed, and the recordings were complete.

| | Result |
|---|---|
| 138 relays enrol | They serve after 3.6 s. **Load was not within 20% in the 70 s before the next step.** 42 leave in 31 s |
| Students without a silence of 1 s | 91.8%. Six viewers' machines had most of the missed audio, from before any relay enrolled |
| A region's servers are cut off | On the machines that kept time, clean bystanders got 99.55% of the teacher's audio, and that region's viewers 98.3% |

The machines were too small, by an error in the plan. During the partition, most relays' machines had 2.5 to 2.9 of their 3 CPUs busy or stolen. A relay above 65% utilization takes no
viewers, which would explain the uneven load. Neither cause was traced, so 18,000 remains the largest size at which placement has kept T1 and T23.

The overloaded viewers' machines received 340 to 560 Mbit/s, against about 220 elsewhere. So viewers behind one saturated link still add redundancy, and with it load (K55).

## Ten hours

`exam-eve-ten-hours.yaml` takes seven minutes in the simulator. Its first version drew the reference's 10 strokes a second on one page. No enforced row failed, but writes never resumed
after the floor leader's restart, and a clean student who joined in the tenth hour had no video for about a minute. 360,000 strokes exceed the board's 48 MiB, and that student
had to load all of them as the current page (K48). The scenario now turns the page every three minutes, at 6 strokes a second. Both effects are then gone:
30 rows pass, and 25 have too few viewers.

## A tenth of the exam eve

**Question.** What limits the harness or the product with 100 recorded classes and 100,000 viewers, before ten times as many machines are borrowed? 32 CPUs do not carry
the 100 classes' teachers and cores beside any audience.

**Runs 21 and 24:** b32e114d, seed 31021, 48 local relays, 53 machines with 388 CPUs, 90% on the data saver. Run 21 has no report, because its machines were released before five
summaries were collected. A summary takes over 1 MB at 4,200 viewers.

Run 24 failed 96 rows, and its clocks were 11 ms apart. 4,200 viewers and their two relays do not fit 8 CPUs: 11% of the timers were late, by up to 2.9 s. Viewers then left for
the relays of other machines, which sent up to 516 Mbit/s. All joins succeeded, and T9 and T26 held. **`lost_events` failed for 293 of 64 million deliveries.** The worst samples are from the
last five seconds, so those events may only have been late at the end, but that was not traced. A recorder received 214 Mbit/s and its machine kept 2.5 CPUs busy. At 2,500 viewers a
machine, 2,048 CPUs would carry about 570,000 (extrapolated).

## After the work on speed

**Question.** Run 20 failed seven times as many rows as run 18. Is that the hosts, or a regression? Both versions run in turn on the same machines.

| # | Commit | Failed rows | Late timers | Most CPUs lost to a host | CPU seconds: relays, floor, cores, generators |
|---|---|---|---|---|---|
| 20 | b32e114d, on other machines | 307; void by the clocks | 5.0% | 4.4 of 8 | 2,786, 270, 597, 5,366 |
| 22 | 8460fba1, which plays as run 18 does | 185, three of them the observed play rate | 1.3% | 3.6 | 2,587, 389, 513, 6,481 |
| 23 | b32e114d | 100, none of safety; inconclusive | 0.5% | 2.8 | 2,282, 231, 514, 4,313 |

All used seed 31002. The old version also failed four times as many rows as before, so the hosts decide. One pair cannot exclude a small regression: T5's stage row failed in 16 scopes
against 9, with a clock allowance of 10.7 ms against 6.8. A conclusive run needs machines that keep their CPUs, or fewer than 1,200 viewers on each.

**Not built: enrolled relays in the evening.** They get their peers' addresses from the directory, and so bypass the proxies that delay and cut the traffic between regions. Machines with
real regions need no proxy, but then the viewers of a lost region fetch their video across the test network, which cannot carry it.

## The full size

**Question.** What breaks at 400,000 viewers that 40,000 do not show: the gateways at 13,000 joins a second, floor control, the trees of hundreds of relays, or the harness?
The generators and relays need about 800 busy CPUs. A machine carries fewer than 2,500 viewers, and they need two local relays, so the run has more relays than the brief.

**Run 25:** 932ccd28, seed 41001, 456 fixed relays, 254 machines with 2,032 CPUs, 1,754 viewers on each of 228. **Failed** 367 rows, `lost_events` among them. 3.1% of the timers were late.

All 400,040 joins succeeded, the slowest in 264 ms. Writes resumed 922 ms after the leader's death, and the recordings were complete. No gateway, floor node or core used over 0.6 CPUs.
But only 97.2% of the students had no silence of 1 s. Eleven machines had 99% of the missed audio. Their hosts took 2 to 4 of their 8 CPUs, so their relays looked full,
and the gateways moved viewers to relays on other machines. That is right for real students. Here it sent 550 to 910 Mbit/s back into the same machine through the test network, which does not carry that.
This cause is inferred from the machines' traffic; no client was traced. `--local-relays` now ignores such moves, which leaves a viewer fewer relays to choose from.

On the 102 machines whose generators kept time, with 178,948 students, none had a silence of 1 s, and 37 rows failed: 25 of T15's longest waits, 8 of the stage, 3 of T7 and 1 of T8.
The stage's misses fell into stalls of the speakers' machines.

Wrong guess: a probe at the start would identify the machines to leave out. The 138 with the least stolen time in the first 20 s still had 0.67% late timers, and one of them 17%.

**Question.** Does half of the exam eve fit the same machines, and what limits it?

**Run 26:** 932ccd28, seed 41011, 500,000 viewers. **No report:** the run was stopped 85 s after its last frame, while the harness was still evaluating. The class record held every clean viewer's
runs of heard frames, so the recording's audit made about a billion lookups, and each machine was sent all quiz answers. Runs are now stored once, and only the first machine keeps the answers.

**Question.** What does the full evening fail once viewers stay on their machines, and with the faster failover? And does the class of 250,000 work with real media, among 99 others?

**Run 28:** 9e27bbac, seed 41002, laid out as run 25. **Inconclusive,** with 51 failed rows, none of safety, and 0.68% late timers. [Performance](../../docs/performance.md#large-runs) has its table.
The teacher's video was frozen for 0.3 / 0.5 / 1.1 / 2.0% of the time, and joins took 652 / 1,632 / 1,949 / 2,403 ms at p99.
No audience machine received over 50 Mbit/s from others. One, whose host took half of its CPUs, missed 240,000 frames of the teacher, and the next worst 1,414. The hosts were also
calmer than in run 25, so the gain cannot be divided between them, the harness and the product.

The 155 machines that kept time fail 34 rows: 20 of T15's video, 8 of its speakers (2.3 s at most), 3 of T5, 2 of T6 and 1 of T8. These are the product's misses, apart from stalls of speakers'
machines. For some viewers on poor and bad links, video did not resume within a fault's window, also among bystanders. Run 25 had that on bad links only. They were not traced.

**Run 29,** the class of 250,000 beside 250,000 others, **never started.** It was chained to run 28 on each machine. A recorder's machine finished early, reached the first machine's previous
run, and was refused. The others waited for it until the budget was nearly spent. Start a run only when every machine has finished the last. That class has therefore met only `make bench-floor`, without media.

**Question.** Does the exam eve pass at 2,000 viewers a machine, with all 100 classes? The remaining budget covers 36 such machines.

**Run 30:** 9e27bbac, seed 41013, 72,000 viewers, 18,000 in the largest class. 56 machines with 408 CPUs. **Inconclusive,** with 1.4% late timers. T1, T4, T16, T26 and the safety rows hold.
Seven rows fail: hands took 515 / 555 / 599 / 684 ms at p99, and speakers' video froze up to 2.8% of the time. The generators and the hosts limit the size; the cause of those rows is untraced.

## Other scenarios up to release a7ea9ab

| Earlier releases, one run each | Result |
|---|---|
| `hand-raise-storm.yaml`, 12,000 hands | Answered within 179, 397, 421 and 461 ms at p99. One row of T5 fails, with 99.2% on five pairs of links |
| The same with the leader killed | 201, 398, 419 and 485 ms. T1 and T5 fail, most likely through one generator's saturated network |
| The same with 48,000 hands, on local relays | Passes, with 152, 384, 419 and 462 ms |
| `waiting-room.yaml`, 30,000 viewers | Passes. 99% hear the teacher within 0.8 s of the start on clean links, and 1.3 s on bad ones |
| `long-lesson.yaml`, 20,000 viewers, 95% without video | Fails T1 at an overloaded generator, T18, and rows of lossy links |

## A regression of the stage

`handoff.yaml` (12 simulated seeds) fails three rows that 0daae61 passes: T5 between wide lossy links at 99.23 and 98.55%, and one handoff that skips 360 ms. On real processes,
`lesson.yaml` with seeds 31901 to 31903 fails two rows of T5 at bad listeners. The simulated T5 rows come from 0f0e0526. [The fix](../decisions/full-lossy-links.md#wide-links-on-stage) delays its rule on wide links.
