# The class of 250,000 on many machines

## Questions

1. Does T22 hold with real relays, media, and hosts that withhold CPU time? `make bench-floor` has none of those.
2. Where does the time go at full size, after the new flow control, congestion control and overload controller?
3. Do light viewers still agree with full ones at 400,000?

One machine of 32 CPUs carries about 9,000 viewers, so only many machines can answer these. A rehearsal on 16 machines checks the commands first.

## The rehearsal

It worked, and found that the documented limit of 65,536 open files is not needed: 20,000 suffice. It also showed that the new rows of the strokes had no samples,
because they took microseconds for nanoseconds. A group without samples now fails.

## Run 1

Measured once on `e80586da` with seed 86102, on 254 shared virtual machines with 8 AMD EPYC CPUs and an MTU of 1,500. 24 machines held the gateways, floor nodes, cores and teachers together.
The hosts took 0.4 of a machine's CPUs at the median, over 2.1 on a tenth of them, and 4.0 on the worst. The generators of 144 machines were late, and they started 2.2% of the requests late.
**The run failed 153 rows, T22's among them. Nothing collapsed, and no event, hand or answer was lost.**

Times are in ms, on clean / lossy links. The limit is for servers that take no time, with round trips of 35 ms on the link and 46 ms between regions.

| Phase | Limit | Half | 90% | 99% | Last | `35f0f1e9`, half and 99% on clean links |
|---|---|---|---|---|---|---|
| Join, until the first audio | 139 | 320 / 921 | 646 / 1,676 | 1,125 / 2,395 | 3,986 / 4,343 | |
| Teacher's audio to the audience | 78 | 491 / 912 | 612 / 921 | 914 / 929 | Never | |
| Voice to the stage | 78 | 171 / 276 | 241 / 377 | 282 / 714 | 810 / never | |
| Answer to a hand | 128 | 346 / 431 | 513 / 601 | 732 / 843 | 1,487 / 2,343 | 2,080; 3,008 |
| Answer to a quiz | 128 | 503 / 697 | 793 / 1,105 | 1,393 / 1,392 | 2,558 / 3,260 | 6,918; 18,507 |
| Answer to a stroke or stage change | 128 | 337 / 451 | 461 / 609 | 1,407 / 1,534 | 5,395 / 2,483 | 328; 9,831 |

| Role | CPUs running | Computing | In the kernel | Queued for a CPU |
|---|---|---|---|---|
| 456 relays | 228.6 | 134.2 | 94.4 | 153.2 |
| 24 cores | 8.8 | 4.8 | 4.0 | 3.5 |
| 12 floor nodes | 5.4 | 3.2 | 2.3 | 4.5 |
| 6 gateways | 3.7 | 2.7 | 1.0 | 6.0 |
| 2 recorders | 1.2 | 0.8 | 0.5 | 0.5 |
| Generators; proxies | 346; 21 | 244; 8 | 102; 13 | 275; 51 |

Relays took 706 µs for each viewer-second, and 620 on the 61 machines whose hosts took under 0.15 CPUs.

| T22, until the first fault | Result | Cause |
|---|---|---|
| Relay in to relay out, 376,575 requests | 3.7% over 500 ms, with a median near 280 | The host took 40% of the leader's machine, with three or four stalls of 160 ms in each storm. A leader now [hands over](../decisions/floor-slow-leaders.md#a-leader-on-a-busy-host) in that case |
| Elections | None, but two handovers of another shard, against 70 changes of leader before | Its leader was on machine 0 |
| Lost control connections | 1,127 | Nearly all that were logged led to machine 0, between 18 and 32 s |

**Machine 0** lost 3 to 5 CPUs to its host from second 16 on, while its gateway used the rest for the joins' TLS. Its three nodes lost equally many connections, so the machine's network, which
runs in a process, probably stalled (inferred). It also held the teachers and the first core of the two largest classes, which explains their frozen video: stalls of a core alone freeze nothing (simulated). Their teachers failed over, which failed the safety row `needless_epoch_changes` 16 times,
and the strokes' 99% belongs to that period. A deployment should not put a gateway beside a core, and the next run does not.

**The teacher opened the quiz three times,** which was a fault of the generator: it took a pending answer for the final one. `35f0f1e9`'s generator has the same fault. Each further quiz brought 225,000 answers at the instant
at which it appeared, one of them during the death of a hub. Those are two thirds of the quiz's samples above. None of the 675,000 answers failed `quiz_answer_errors`,
and the audit of the hand queue had 199,988 samples without an error.

**Light viewers** agreed with full ones in 31 of 32 comparisons. On clean links they missed the best layer for 7.51% of the time against 8.18, with a margin of 0.64. On the machines that kept time, they also missed
less of the teacher's audio on fair and poor links: 0.006 and 0.010% against 0.025 and 0.026. Neither was traced.

**Media.** Eight slow machines had 80% of the missed audio. On the machines that kept time, the video of speakers on poor and bad links was frozen for 18 and 25% of the time at clean listeners.

## Questions for run 2

1. Does T22 hold once the gateways have machines of their own, and a leader on a busy host hands over?
2. What does the peak evening show on the same machines, with the traces of the slowest viewers?

## Run 2

Measured once with seed 86302, on `93f178c0` with the earlier trigger of the bound on node links. It had 256 such machines, four of them for the gateways and recorders. The hosts took 0.8 CPUs at the median,
2.3 on a tenth of the machines, and 5.6 on the worst. The generators of 163 machines were late. **The run failed 165 rows, and 31 on the 93 machines that kept time. No event, hand or answer was lost.**

| Phase, in ms on clean / lossy links | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Join, until the first audio | 139 | 313 / 908 | 480 / 1,603 | 1,265 / 2,454 | 7,680 / 8,100 |
| Teacher's audio to the audience | 76 | 486 / 911 | 500 / 920 | 912 / 928 | Never |
| Voice to the stage | 76 | 159 / 274 | 221 / 342 | 275 / 627 | Never |
| Answer to a hand | 121 | 217 / 295 | 295 / 426 | 675 / 804 | 3,267 / 5,269 |
| Answer to a quiz | 121 | 221 / 317 | 295 / 444 | 525 / 734 | 2,509 / 4,086 |
| Answer to a stroke or stage change | 121 | 287 / 396 | 417 / 537 | 598 / 1,212 | 2,692 / 2,120 |

| Role | CPUs running | Computing | In the kernel | Queued for a CPU |
|---|---|---|---|---|
| 456 relays | 181.5 | 109.1 | 72.4 | 111.6 |
| 24 cores | 6.8 | 3.3 | 3.5 | 2.6 |
| 12 floor nodes | 5.0 | 2.6 | 2.4 | 3.3 |
| 6 gateways | 3.0 | 2.1 | 0.9 | 3.3 |
| 2 recorders | 1.0 | 0.6 | 0.4 | 0.8 |
| Generators; proxies | 285; 20 | 196; 7 | 89; 13 | 205; 42 |

Relays took 561 µs for each viewer-second, against 706 in run 1 on other hosts. The two runs did not alternate, so this is no measured gain.

| T22, until the first fault | Result |
|---|---|
| Relay in to relay out, 373,972 requests | The median is at most 200 ms and the p99 at most 400. 0.35% took over 500 ms |
| Growth of the strokes' p99 | None in the class itself. The figure for other classes, -589 ms, says nothing, because stalls inflated its baseline |
| Elections | None, and three handovers. One slow node got its groups back after the backoff of 60 s, and handed them over again |
| Lost control connections | **4, against a limit of 0.** They were not traced |

**So T22 is missed by those four connections.** The students' own times miss too: T8's p99 of hands is 675 ms on clean links, and it also fails on the machines that kept time.

**Two safety rows failed.** 2,145 events were overdue, all on machines with late generators. One epoch changed needlessly, which was not traced.

**Media.** The teacher's audio was on time for 99.887% on clean links. 99% of the misses coincide with a stall of the students' own machine, and two machines had 55% of them. On the machines that kept time,
it was 99.999, 99.994, 99.991 and 99.989% from clean to bad links, and video on clean links was frozen for 0.27% against the whole run's 1.9%. Those machines also failed `clock_error`.

[The peak evening](peak-evening.md) ran on the same machines.
