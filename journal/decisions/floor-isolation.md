# Isolating the shards of a floor node

**Problem.** One goroutine ran Raft, the state machines and the preparation of snapshots for all groups. A slow step in one shard delayed strokes on
another by 3 s, and caused elections in all five groups. More CPUs added little capacity.

## The design

| Option | Result |
|---|---|
| One whole replica for each goroutine | Not built. A shard's heartbeats would still wait for its own state machine, and the groups would no longer share a sync |
| A mutex around each state machine | Not built. Raft's goroutine would wait for it at every probe |
| One goroutine for Raft, and one for each state machine (chosen) | They exchange batches of functions (`replica/applier.go`). The simulator runs each batch at once, and the replica's tests delay them at random |

The Raft goroutine itself answers probes with the replica's role. Otherwise clients would take a busy leader for a dead one, and search and repeat.

## Roofline

A profile of a saturated node gives these shares (measured, one run):

| Part | Share | Goroutines |
|---|---|---|
| Applying commands | 26% | One for each shard |
| Decoding entries | 21% | The same |
| Pebble's log, flushes and compactions | 11% | Pebble's |
| Receiving, and checking what a relay may send | 9% | One for each connection |
| Garbage collection | 8% | All |
| Raft | 7% | One |
| Encoding replies | 4% | One for each shard |

One CPU serves 182,000 requests a second, which is 5.5 µs each. So four could serve 730,000, one shard 360,000, and the Raft goroutine 2.6 million (all extrapolated).
Every replica applies every request, so only spreading the shards over more nodes than replicas raises the cluster's limit beyond one node's.
CBOR's reflection is the largest avoidable part, and the leader pays it twice.

## Results

Measured with `make bench-floor` on 32 CPUs, in three alternating runs. Rates are thousands of requests a second.

| | One CPU | Four CPUs | Ratio |
|---|---|---|---|
| One goroutine | 145, 182, 183 | 221, 242, 256 | 1.33 to 1.52 |
| A goroutine for each shard, and a second decoding that checks relays' messages | 184, 180, 182 | 336, 358, 331 | 1.82 to 1.98 |

In the same runs, the storms of 250,000 had a p99 of at most 282 ms and no election, but the other classes' p99 grew by 60 to 78 ms. Four changes followed, which were measured only together:

- The join storm was the slowest. Every worker gathered visits for one second, so 50,000 arrived together. A worker now reports after 48.
- The benchmark's own collections stopped all workers and the proxy. It now collects between the storms.
- The scaling run kept 32,000 requests in flight for one CPU and for four, which gives four CPUs a quarter of the time to cover each sync. It now keeps that many for each CPU.
- The floor client grew a new slice for each batch and decoded each reply in two steps. It now reuses the slice, and decodes once.

The resulting ratios were 3.1 to 3.7, partly because the rate with one CPU was lower
than before, for an unknown reason. Against the earlier 182,000 they would be 2.5 to 3.0. Two of 24 storms still raised the other classes' p99 by 74 and 79 ms, and the rest by at most 30 ms.
That was not traced.

**A wrong guess.** Those delays are one round trip, so the log's fixed window seemed to cause them. With the larger window and [shared rounds](fixed-costs.md), one of three runs still fails.
Measured in alternating runs of `c00c610` and `07d2e93`, whose other figures are in [performance](../../docs/performance.md#a-class-of-250000-in-floor-control):

| | Before | After |
|---|---|---|
| Worst growth of other classes' p99, ms | 100, 27, 43 | 34, 31, 118 |
| A floor node's CPU time, s | 39.4, 37.3, 36.8 | 33.2, 33.4, 31.8 |
| Time for which the virtual CPUs waited for their host, s | 38, 0.3, 0.2 | 20, 1.2, 8.6 |

The three runs on a quiet host passed, and two of the three on a busy one failed. That suggests a cause and proves none. A snapshot during the storm, on a node with two CPUs, is the other suspect.

**The snapshot stopped the whole node.** A build that logged every step above 25 ms ran the storms six times on a quiet host. The worst growths were 63, 41, 48, 31, 16 and 33 ms.
Most groups of late requests fell at the end of a snapshot's encoding, just before a collection ended. In five of the runs, a goroutine that only slept woke 107 to 157 ms late there.
An execution trace showed why. The allocation of the 25 MB part started a collection. The loop that fills the part spends its time in `memmove` and its page faults, where
the runtime cannot preempt it. The collector spun on the other processor until it could scan that stack, so nothing else ran. The part also lacked capacity for the state's header, and was copied a second time.

The loop now yields after each 1,024 members, and the part is allocated once. The two changes were measured only together. On two CPUs of a busy machine, the longest
such wait of one node was then 33 ms in two runs, after 64 ms in one. With [spare followers](fixed-costs.md#a-third-pass-for-storms) too, `make bench-floor` gave:

| Measured | Three runs |
|---|---|
| Worst growth of other classes' p99, ms | 127, 20, 17 |
| A floor node's CPU time, s | 31.6, 29.0, 30.0 |
| Time for which the virtual CPUs waited for their host, s | 6.4, 2.7, 0.5 |

The first run included the failover and the scaling, and so took three times as long. Its miss is untraced. All three misses of 100 ms or more came in runs that waited 6 s or more for their host.
The benchmark therefore now prints the stolen time of each storm.

**Batches that grow with the rate.** A storm's requests from clean links wait up to 40 ms. By itself, in three alternating pairs, that gains nothing beyond the noise:
a floor node used 37.3, 36.8 and 37.1 s of CPU with it, and 39.3, 37.7 and 36.5 s without. It adds about 9 ms to the p99 of hands. The likely cause is that a third of the links are lossy,
and each of their requests sends the batch at once. Its effect on relays was not measured. One of the runs without it took 5.5 s for the attendance report.

**Paced rounds (rejected).** A leader that starts one Raft round each 5 ms used 17.3 s of CPU instead of 20.0 s for a class of 100,000 (one run each). It delayed a
teacher's requests by those 5 ms, which `TestStormDelaysNobodyElse` refuses. `experiments/paced-raft-rounds.patch` has it.

**The quiet state.** The handoffs cost nothing measurable. With `bench-clean.yaml --viewers 120`, floor nodes took 29 to 31% of the servers' time before and 30 to 31% after.

## Catching up

**The window.** A transfer fetched 1 MiB per round trip. A request now asks for as many responses as the last one's link and disk carried in 600 ms, up to 64.
The share of a link with a round trip of 70 ms that one transfer uses (simulated):

| Link | Before | After |
|---|---|---|
| 20 Mbit/s | 81% | 81% |
| 100 Mbit/s | 51% | 82% |
| 1 Gbit/s | 10% | 77% |

The first version stored a whole window of parts in one write, behind which all logs wait. `TestSnapshotsMoveOneClassAtATime` caught that.

**The log's window.** Raft's own window is fixed, and was 1 MiB. That also limited a storm to 15 MB/s at a round trip of 70 ms. It is now 32 MiB, and `append_window.go`
holds back what exceeds the bytes that the follower has acknowledged in the last 300 ms. A backlog uses 94% of 20 Mbit/s, 92% of 100 and 85% of 500 (simulated,
`TestLogBacklogFillsMostOfALongLink`). The follower passes one large append to each write, so other groups wait no longer than before.

**Elections (K50).** Heartbeats waited behind that backlog. It now takes the bulk connection, and so do later appends until it is acknowledged.
That turns 8 needless elections into none (simulated, `TestSlowCatchUpCausesNoElection`). The test could not have passed as it was, because it also counted
the election of the shard whose leader it kills.

## Snapshots that write only what has changed

Every tick changes a running class, so each snapshot of a shard wrote all of its largest class.

| Option | Result |
|---|---|
| One key for each page of members | Not built. It changes the encoding of a part, which transfers and backups share, and does nothing for a board |
| Compare segments at fixed offsets | Not built. One more byte near the start moves all others |
| Split the part by its content, and list the segments in a manifest (chosen) | After one stroke, a snapshot writes 0.44 MB of a 4.4 MB board (simulated) |

A storm changes every member, so the snapshot after it is still whole. So is the first one after a start or a transfer, because the digests are only in memory.

## What the searches found

- One of 300 new schedules left a restarted follower of an idle group one entry behind. It ignored a heartbeat's commit index until it had acknowledged something.
  A log that ends in the leader's term now suffices.
- 20 of 3,000 failed the check that a leader has every event, because that check read a state machine whose entries were still queued. It now waits for them.
- 8 of 1,000 whole classes failed "teacher's frame before its event", as they do in release `0daae61`. The check knew only the seals of teachers, and in each of them a core had sealed the epoch.
