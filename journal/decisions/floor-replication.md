# Raft without I/O, with replayable elections

## Elections

The Raft library draws election timeouts from `crypto/rand`, with no hook, so a seed could not replay a run.

| Option | Verdict |
|---|---|
| Fork the library, or set its private field | Breaks on upgrades |
| Replace `crypto/rand.Reader` in simulations | Global, so no parallel runs; and production would run other code |
| `TickQuiesced` on followers | Deprecated |
| **Tick only leaders; call `ForgetLeader` and `Campaign` from our own timers** | Public API only. Chosen |

`ForgetLeader` is needed because a follower that is never ticked would reject candidates forever under CheckQuorum. A test
compares the trace hashes of two runs with one seed.

Simulated, five replicas, 20 ms round trips, 20 seeds: a stroke that is submitted as the leader dies is answered after 512 ms at the
median and 612 ms at most. That meets the 3 s requirement and misses the 500 ms goal. The 320 ms minimum timeout is the largest part.
A shorter one has not been tried: it should first be tested for false elections on loaded machines.

The second version has a 200 ms timeout and 40 ms heartbeats. Followers campaign in the order of their rank, 60 ms apart, in place
of 200 ms of jitter. They also keep the watches of clients that probe them, and announce their election. The three changes were
measured only together: the same simulation gives 315 ms at the median and 320 ms at most. With round trips of 20 to 70 ms, a hand is
answered after 429 ms at the median and a stroke after 523 ms; with 70 ms everywhere, after 541 and 683 ms. So the goal is still missed
across regions. At 70 ms a stroke needs six round trips after the detection (pre-vote, vote, the event's commit, the stamp's commit, and
two between core and leader), which leaves 80 ms to detect the death. That is less than one TCP retransmission, so it was not tried.
Measured: 13 nodes and 8 busy loops on two cores had no election in 70 s after the first. In the simulator a leader's pause of
150 ms causes none.

A fixed timeout cannot elect a leader when an fsync takes longer than it, so the timeout doubles after each undecided election.
A test elects a leader at 700 ms per fsync.

## Storage

The disk interface is a key-value store with one asynchronous write in progress, and the format sits above it. So the simulated disk
runs the real format and the real start-up checks, which an interface at the level of Raft's log would have bypassed. The single
write is also the group commit. A change of the commit index alone is not written, which saves one fsync per round.

Measured, three replicas on Pebble in one process, four shared cores, three runs each:

| | |
|---|---|
| Stroke to answer, two rounds | 1.15, 1.30, 1.34 ms |
| 12,000 hands, batches of 250 | 32, 33, 34 ms |
| 12,000 hands, one entry each | 65, 75, 77 ms |

The expectation was that batching at relays would decide whether a storm is survivable. It gains only a factor of 2.2, because the
group commit already shares the fsync, and the worst case is 26 times the required 6,000 hands a second. These figures leave out the
network and TLS, where batches should matter more. So relays hold hands for at most 5 ms, and messages stay CBOR with no
purpose-built codec.

## Board snapshots

Encoding 50,000 strokes (8 MB) took 24 ms and allocated 42 MB, mostly in growing the buffer. Reserving the board's size first gives
7 to 9 ms and 14 MB (measured, three runs each, not alternated). Snapshots are still encoded on the node's goroutine. Extrapolated,
a shard with some tens of such boards would pause for longer than the election timeout. Thirty would also exceed the mesh's
largest message, and hold up the group commit with one write of 240 MB. So moving the encoding off the loop would not have been enough.

| Option | Verdict |
|---|---|
| Copy-on-write: encode a class before the first entry that changes it | Every active class changes within 100 ms, so the pause remains |
| **One part per class, tagged with its own log index; replay skips what a part includes** | Classes are independent, so this is exact. Transfers use the same parts. Chosen |

Measured, strokes while three replicas in one process each write 30 such boards, on six cores of a machine with a load average of 40,
alternated:

| | Slowest stroke | p99 |
|---|---|---|
| Board inside the part's CBOR, and copied again for its key's value | 394, 411, 137 ms | 44, 68, 49 ms |
| Board appended once | 129, 119, 107 ms | 37, 30, 34 ms |

The first guess was Pebble's write stalls; its listener reported none. The time was in the node's loop, and fell with the bytes allocated,
which points to garbage collection on a heap of 180 boards.

## What the tests catch

1,500 seeded schedules (kills, restarts of all replicas, pauses, one-way partitions, slow disks, and 5% each of lost, repeated and
delayed messages) passed. Eight bugs were then planted, one at a time, to test the tests:

| Planted bug | Caught by the 12 default schedules | Caught by a targeted test |
|---|---|---|
| Acknowledge before fsync | yes | yes |
| Ignore `After` | yes | yes |
| No deduplication | yes | yes |
| Refuse a promotion that was sent | yes | yes |
| Finalize a stamp on one report | yes | yes |
| Release without the fence | no: the schedules have no releases by cores | yes |
| Vote not written | no | only after one was added |
| Overwritten log suffix not deleted | no | only after one was added |

The last two need a restart within a few milliseconds of one message, which random timing does not find. Scripted peers cover them.

## A leader that cannot receive

It kept its followers' timers fresh until Raft's own check made it step down, so the next acknowledgement took 1,105 ms (measured). Stopping its
heartbeats after 200 ms would still have added that time to the followers' 200 ms. Heartbeats now carry the number of unanswered ones, and followers
backdate their timer by it: 527 ms (measured). It counts heartbeats and not time, because a leader's own pause of 190 ms would otherwise cause an election.

The goal of 500 ms is still missed across regions. Two further steps were estimated and not built. Holding an early pre-vote until the lease ends
gains one one-way delay, and holding proposals at the followers one round trip. Among 600 simulated kills the slowest stroke takes 1.1 s, before and after.

## A partition between a client and the leader

In a rehearsal with six regions, a cut between two of them stalled the strokes of some classes for all of its 6 s: the core was in one, the leader
in the other, and the group had its quorum. Moving the leader would only move the problem to other classes, so a follower now carries such a client's
messages. With 400 ms of silence before the first attempt, clients took the detour during ordinary elections, and the slowest hand rose from
565 to 600 ms at round trips of 70 ms (simulated). With 600 ms it is 563 ms.

## Messages for one stroke

A stroke cost an entry for the request, one for each core's report and one for the confirmation, and each entry two appends for each follower.

| Change, simulated | Before | After | Cost |
|---|---|---|---|
| No append that only announces the commit index | 24 messages an entry with five replicas | 16 | Followers apply up to 40 ms later |
| Unconfirmed reports of strokes wait 300 ms | up to five entries a stroke with three cores | 2 | The answer's p99 in `lesson.yaml` rose from 88 to 103 ms (median of 16 seeds) |

## Full boards

The slowest stroke while three replicas each wrote three boards of 48 MiB took 450 ms. With the encoding on a second goroutine it took 123 ms (measured, one run each
on a loaded machine). Copying the board for that goroutine would have been linear again. Instead the board of finally stamped events is frozen and its events
are queued, which works because no decision reads it. The rest is the one write of the part; splitting it would change the disk format.

Reading the code showed a second fault. A large snapshot travels on its own connection, so the next small update overtook it, and the core asked for
another snapshot at each probe. Updates now wait until the core's probe shows the snapshot.

## Memory in the soak

Resident memory had risen from 160 to 200 MiB in an hour, and a leak was suspected. A heap profile after 65 minutes had 56 MB: 35 MB of Raft entries, which each
snapshot trims, and 14 MB of classes. Ended classes are kept for 15 minutes, so the heap rises for that long, and the collector's target is twice the heap.
In 100 minutes the live heap's peak stayed at 61 MiB. One node's resident memory had medians of 133, 165, 167, 173 and 173 MiB by fifths, and peaks from 168 to
197 MiB. So the reported rise was a peak of the collector's cycle, not a leak. The run had 20 viewers, the full rate of strokes, and the code before the cheaper strokes.

## A leader with a slow disk

With asynchronous writes a leader commits on its followers' disks, but applies only what its own disk has. At 400 ms a write, below the stall timeout of 1 s,
hands took 878 ms at p99 and strokes 1.6 s (`slow-leader-disk.yaml`, simulated).

A lower stall timeout would also silence a group in which every disk is slow. The leader instead compares itself with the majority, in the check that already
balances leadership: is the commit index of 120 ms ago stored here? Three late checks hand the group to a follower that keeps up, and hands then meet T8 in six of six seeds.
Followers are held to the same lag, where it was 250 ms. Otherwise a disk of 150 ms would get its group back every 5 s.
