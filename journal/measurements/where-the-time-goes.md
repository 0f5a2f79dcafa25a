# Where the time goes

**This is 1% of the full size: 4,000 viewers on one machine, against 400,000 on 300.** No cluster was available. The run is `peak-evening.yaml` with all 40 recorded classes, six regions, three storms and five faults,
on 38 server processes. They share 30 CPUs of a virtual machine (Xeon, 2.8 GHz) with the load generators. It is one run of `2c80caa6`, and is *inconclusive* by the targets' rules: 0.8% of the generators' timers were late.
272 rows failed, and no safety row.

```sh
sed 's/floors: 12/floors: 6/; s/shards: 12/shards: 6/; s/cores: 24/cores: 12/; s/workers_per_relay: 2/workers_per_relay: 1/' \
  scenarios/peak-evening.yaml > /tmp/evening.yaml    # With more nodes, the proxy between regions exceeded 20,000 descriptors.
journal/experiments/profile-evening.py /tmp/profile /tmp/evening.yaml 4000 2 74401
```

## The table

A lesson has a fixed length, so what finishes is a request, a frame or a viewer's recovery. Times are in ms, on clean links / on lossy links. The *tail* is the time from 90% to the last.
*Never* means over 30 s, or not within the fault's window.

| Phase | Limit | Half | 90% | 99% | Last | Tail | Why the last were last |
|---|---|---|---|---|---|---|---|
| Join, until the first audio | 105 | 313 / 872 | 464 / 1,514 | 646 / 2,087 | 1,002 / 2,963 | 538 / 1,449 | The link: the 99% grow with its loss, from 1,594 to 2,254. The HTTP request takes 22 at 99% |
| Teacher's audio to the audience | 78 | 482 / 907 | 523 / 917 | 688 / 927 | Never | Never | Waiting: the playout buffer sets the delay, to allow for repair. Clean links missed frames in the partition and at the region's loss |
| Voice to the stage | 78 | 168 / 269 | 231 / 346 | 271 / 590 | Never | Never | The link, and single lost frames |
| Answer to a hand, with the storms | 125 | 183 / 245 | 246 / 343 | 334 / 498 | 388 / 930 | 142 / 587 | A fault: the slowest on clean and on bad links were in the partition. None of the slowest was in a storm |
| Acknowledgement of a stroke or stage change | 125 | 316 / 435 | 478 / 594 | 616 / 798 | 1,189 / 1,000 | 711 / 406 | Not traced |
| A relay dies: frozen video | 0 | 27 / 130 | 129 / 487 | 247 / 857 | 249 / 1,096 | 120 / 609 | The link. For half of the clean viewers, it was under one frame |
| A core dies: speakers are heard again | 78 | 213 / 494 | 415 / 816 | 490 / 912 | 490 / 912 | 75 / 96 | Waiting for the failure's detection. 57 samples |
| A floor leader dies: writes resume | 170 | 742 | 843 | 889 | 889 | 46 | Waiting for the election. 12 samples |
| A region dies: frozen video | 0 | 28 / 77 | 177 / 1,192 | 612 / 3,098 | Never / 7,251 | Never / 6,059 | Not traced. More work is likely, since the others' relays take its viewers on full CPUs |

The quantiles and the times of the slowest samples are measured. The causes are read from them, and were not confirmed by experiments.

**The limits** are computed for a median clean link, with a round trip of 35 ms, and 45 ms between regions, and with servers that take no time. A join is three round trips. A frame is its own 20 ms, half a round trip at each end
and half of one between regions. A write is a round trip each to the relay, to the leader and to a majority. A new leader adds one between regions. A standby relay can hide a failure entirely.
So a hand takes 1.5 times its limit, a voice 2.2, a stroke 2.5, a join 3 and the audience's audio 6.2.

## What the machines did

This covers the whole run, in which the load is steady from 31 s on. The CPU columns are the scheduler's totals during the faults, and the shares of the running time are from `perf` at 29 Hz.

| Role | CPUs running | Threads waiting for a CPU | Each process: half, 90%, busiest | Computing | Sending and receiving | Cipher | Files | Wake-ups |
|---|---|---|---|---|---|---|---|---|
| 12 cores | 5.2 | 6.7 | 0.45, 0.47, 0.53 | 45% | 21% | 4% | 1% | 29% |
| 12 relays | 4.5 | 6.2 | 0.40, 0.43, 0.48 | 43% | 21% | 6% | 0% | 30% |
| 6 floor nodes | 1.6 | 3.9 | 0.27, 0.31, 0.31 | 66% | 9% | 1% | 14% | 10% |
| 2 recorders | 1.6 | 3.6 | 0.79, 0.79, 0.79 | 67% | 4% | 1% | 9% | 19% |
| 6 gateways | 0.3 | 1.4 | 0.05, 0.05, 0.05 | 47% | 9% | 1% | 3% | 40% |
| Generators and proxy | 12.5 | 25.3 | | | | | | |

A floor node had a thread waiting for its disk in 6.8% of the samples, and a recorder in 7.2%. For the rest of the time, a process waited for a packet or a timer. The load is even: no process is much busier than its role's median.

The servers used 11.9 CPUs on average. Their system calls for packets and files, and the cipher, used 2.8. That is the limit for the same packets and writes, so they are at **4.2 times** it.

## At the limit

| Viewers | Teacher's audio on time, clean links | MB per viewer-hour | Cores' CPUs | Relays' CPUs | CPUs taken by the host | Verdict |
|---|---|---|---|---|---|---|
| 2,000 | 98.85% | 445 | 4.9 | 3.7 | 6.1 | Void |
| 4,000 | 99.98% | 483 | 5.2 | 4.5 | 0.4 | Inconclusive |
| 8,000 | 74.11% | 138 | 4.7 | 5.5 | 1.6 | Void |

No safety row failed in any of them. With 8,000 the machine is full, most video is shed, and audio is lost too, which is [K56](../../docs/known-issues.md#crowds).

## What stands in the way

- **The cost of a class, at this size.** The cores need about 5 CPUs whatever the audience, and the relays only 0.8 more for twice the viewers. A relay serves 8 viewers of each class here, against about 35 at full size,
  so these shares overstate the fixed costs. Wake-ups are 30% of both roles.
- **Waiting, for the latencies.** The audience's delay is its buffer, and a recovery is mostly the timeout that detects the failure. Both are chosen for lossy links, and less computing would not shorten them.
- **The test's own load.** The generators and the proxy use as much CPU time as the servers. So one machine cannot show the limit of 40 classes: that needs separate machines.

Nothing was optimized after this measurement.
