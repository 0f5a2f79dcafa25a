# Keeping bulk data on disk

## Problem

At commit 278ff43 a replica held all slides, two decoded copies of each board and every attendance report in memory. Five classes at their limits killed
a node of 4 GB. To bound that, it deleted a board 15 minutes after its class and the oldest reports beyond 256 MiB, without notice. Every gateway also
downloaded every ended class each second: 4.2 MB/s with 40,000 of them, and 47 MB/s while 50 students retried a class that had not started.

## Where the bytes go

| Option | Verdict |
|---|---|
| An object store, or files that the leader copies outside Raft | Not built. It needs a second replication protocol, with its own recovery from old and empty disks |
| Parts that are not loaded, with an index entry for each in memory | Not built. A year has a million slides, and a page of a report would decode its whole class |
| **Files in chunks, written by applying the entry that produces them** | Chosen. They are as durable as the log, every replica derives the same bytes, and no manifest is needed, because a key range lists them |

A restored part skips the entries that it includes, so it must never be on a disk without its files. One queue therefore orders changes of files and writes
of parts, and a transfer installs a part only after its files. Sending the files first does not work: an upload can add a chunk behind the cursor.
A random test overlaps uploads, archivals, deletions, lost disks and repeated messages, and compares every replica's chunks.

The two deletions of version 2 keep their meaning in old logs. Replaying them as archivals would have kept more, but only on the replicas that had not yet
taken a snapshot.

## Memory, step by step

All figures are measured, on a shared machine under load.

| Step | Result |
|---|---|
| Slides and reports in files. The deciding board keeps only sizes, and the final board stays encoded in memory | 47 MiB for a full board. Four full classes with a limit of 1 GiB: 480 MiB live, but a peak RSS of 1,230 MiB during a transfer. Forty would have had 2.8 GiB live (extrapolated) |
| The final board is read from the stored part | 5 MiB for a board of 50,000 strokes. One of 378,000 dots still takes 43 MiB |
| An archived class as five numbers, not an empty state | 2,636 to 347 bytes each, with its directory record |
| Parts in segments of 256 KiB | Not measured alone. Pebble loads one value for each table that it merges, which the next change would have made 32 boards |

Keeping only the final board and deciding capacity from an upper bound was rejected on paper: a replay of an old log could then refuse a stroke that had
been acknowledged.

The first cap was `ulimit -d`. All three nodes died at 1 GiB with about 480 MiB live, because that limit counts address space that the runtime has already
returned. The test now sets `GOMEMLIMIT` as a cgroup's limit would, and fails on a peak RSS above the cap.

## Compaction

The first run with forty classes wrote 55 GB on a node that then held 3.7 GB, and six writes stalled for over a second. Each small table of level 0 spans the log and the
files, so each compaction rewrote the whole next level. `experiments/compaction_test.go.txt` replays the pattern on a memory file system:

| Pebble's options | Bytes compacted for each uploaded one | Write stalls |
|---|---|---|
| Defaults, with tables of 4 MiB | 11.8 | 127 |
| Compaction at a depth of 16, and no early stop | 6.8 | 0 |
| **Depth 32** | 5.3 | 0 |
| Tables of 16 MiB | 5.4 | 0 |
| Tables of 16 MiB, depth 16 | 3.3 | 0 |

Larger tables make every idle node preallocate larger logs, so the depth won. On real processes the upload of 5 GiB then took 288 s instead of 372 s, with no stall (one run each).
Value separation would avoid most of the rest, but needs a newer file format of Pebble.

The price of a board on disk is that a snapshot decodes it first. Strokes during a snapshot of three full boards, in alternating runs beside a busy disk:

| | p99 | Maximum |
|---|---|---|
| 278ff43 | 37, 53, 30 ms | 212, 293, 185 ms |
| Now | 109, 22, 18 ms | 552, 292, 241 ms |

The noise exceeds the difference. That benchmark starts from boards that are not stored yet, so it omits the read from disk.

## Refusing

A replica cannot decide from its own memory when it applies an entry, or the replicas would diverge. The leader appends what it observes, and what full followers
report, to each entry. The same trailer dates the audit records. One full memory refuses, because that replica would die. One full disk does not, because a stalled
minority must not stop the service. Attendance is never refused, so students who join existing classes can still exhaust a node that is far too small.

## Polling the directory

A poll carries the digest of the running classes that the gateway has, and the reply omits them if it matches: 13 bytes instead of 2,703 for forty classes, with
any number of ended ones. A version counter would repeat after the restore of a backup. A watch would save the log entry of each poll, but a gateway's reads would no
longer be linearizable. On real processes a gateway received 0.7 KB/s when idle, and 1.9 to 2.5 KB/s while 50 students retried each second.

## Lost visits

A node that dies during an outage takes its unreported visits with it, and may never have been heard of. Marking every outage would mark complete reports, and marking
every dead relay would too. A report therefore has a gap if a recorder's students were seen elsewhere only long after its last report, or if arrivals waited long for
their commit. The second rule also marks some reports that are complete. That is the safer error.
