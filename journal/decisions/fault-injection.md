# One scenario file for the simulator and for real processes

**Problem.** The first version had three node faults, written twice: once on the simulator's kernel and once with
signals. The targets ask for about thirty kinds, with targets chosen when they fire. Two copies would soon choose
different nodes for the same file.

**Decision.** `internal/harness/fault` owns timing, selection and the classification by target, and acts through an interface of
primitive operations. Both drivers only implement those. Everything that concerns a client (link changes, competing flows,
pauses, further sessions, forbidden traffic) is in the plan and the actor, which the drivers already shared, so it needed
no driver code except the kernel's model of an address change.

| Question | Options | Choice |
|---|---|---|
| Partitions between real processes | Network namespaces and a firewall need root. Proxies between all pairs add load to every run | Proxies between all pairs, only if the plan has a fault of paths |
| A slow disk | A device-mapper target or FUSE needs kernel support. A hook in the replica would be test code in production | `strace` delays the sync calls. It also slows the node's other system calls meanwhile |
| A full disk | `RLIMIT_FSIZE` gives another error than `ENOSPC`, and hits the log file too. Filling three tmpfs of 256 MB with files delayed the schedule by seconds on a busy machine | A tmpfs that is remounted at its current usage |
| A clock step | Go reads the clock through the vDSO, so preloading does nothing, and a time namespace has no wall-clock offset | Refused on real processes unless marked `simulated_only` |
| Power loss | The page cache outlives the process | `SIGKILL` with a printed notice. Only the simulator, or separate machines, test it |
| A rejoin | Restarting one actor needs a second join path in each driver | A further client in the plan with the same user, joined like any other |
| Metrics of T12 to T15 | Recording T1, T2 and T5 again for each cohort doubles the code | Views of the windows' existing measures, selected by target and cohort |
| Who is cold | The participant's status would be its own statistics | The actor lists the connections that it dials and closes |

**Wrong guesses.**

- T12 had no samples at first. The teacher read the hand queue before each invitation, and without a quorum that read gets no
  answer at all, so no promotion was ever tried. It now invites the planned student after 750 ms.
- A sibling's CPU "before" read 1.10 or 0.00 cores for idle relays (measured, against 0.11). The baseline for a later fault had
  replaced the earlier one a few milliseconds before use, and CPU time has ticks of 10 ms. A baseline is now at least 1.5 s old.
- A client's pause was first only a link outage. Frames that had arrived but were due during the pause then failed: 98.6% of the
  teacher's audio after a 2 s pause on clean links (simulated). They are now not expected, as when a client leaves.

**Can forged media fail a run?** With the core's check of the publisher and its suspension of students without a slot removed,
`forbidden_media` gave 3 `non_speaker_streams` of 8, against 0 with them (simulated, 12 viewers).

**Does a full disk reach the node?** At first it did not: with all three floor disks full for 4 s, strokes were acknowledged in 211 ms at
p99 (measured), because Pebble preallocates its write-ahead log. The fault now releases that space too.
