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
