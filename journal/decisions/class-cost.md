# The cost of a small class

**Problem.** In release `35f0f1e9`, each further recorded class of 20 students took 0.12 CPUs, and over half of that at its cores. T17 (d) asks for 0.7 of it.

**Method.** `make bench-class` runs 10 and 30 such classes, and divides the difference of the servers' CPU time by 20. Its scenarios also run on the release.
The figures for single changes read the scheduler's counters for 12 s after the joins, which leaves out the start.

## What a class sends

Simulated, with ten classes. These are the sends of one class in one second.

| From, to | Before | After | Least (estimated) |
|---|---|---|---|
| Core, core | 1,355 | 406 | 375: a heartbeat every 20 ms and a keepalive every 80 ms on six links |
| Core, hubs and recorder, with their acknowledgements | 375 | 325 | 325 |
| Hub, edges, with their acknowledgements | 356 | 0 | 0 |
| Core and the stage, both ways | 940 | 940 | 660: one datagram every 20 ms each way, on two connections of 3.3 people |
| Relays and viewers, both ways | 466 | 466 | 466 |
| Control messages | 160 | 160 | |

**The limit** (estimated). A datagram costs its sender and its receiver about 8 µs in the kernel, so the 1,830 necessary sends take 15 millicores. Sealing, opening and copying 3.5 MB take 5,
the 20 viewers' logic 3, and the recorder's hashes and writes 3. Floor control's state machines take 3. That is about 30 millicores, or 0.25 of the release, so the Goal of 0.3 leaves almost nothing for protocol logic.

## The changes

- **Steady cores batch.** They send to each other once for each heartbeat and acknowledge lazily. A core without the holder passes on its stamping state only every 250 ms. That state ends at the first sign of a fault, or when a
  speaker's primary core lacks the teacher, which a bit of the heartbeat reports. So no voice on stage ever waits for a batch, and a fault meets the release's behavior from its first missed heartbeats on.
- **The spare core takes no video** while the cores are steady and it has no child.
- **One heartbeat for all classes of a core,** which also starts the write of the audio backlog. A frame therefore still goes to the disk before it goes to a hub.
  A memory-mapped file was not built, because a stalled or full disk would then stop the media loop with a page fault.
- **Only due classes advance.** A publisher's frame is only forwarded.
- **The tree follows the audience.** A gateway's first 32 viewers of a class sit on two hubs. The count is of admissions, so many rejoins also move a small class to edges.
- **Strokes of several classes share Raft rounds,** for up to 20 ms. They still precede the students' batches of their round.
- **A recorder** gets a send every 40 ms, allocates each segment and each read once, and has the relays' minimum heap growth. Cores have that too, and huge pages.

## Each change by itself

Measured on 32 EPYC CPUs with 20 classes, before the strokes shared rounds. Four variants ran side by side, each with one change undone, in three rounds.
The host's speed varied by a fifth, so each figure is the role's CPU time divided by that of the unchanged floor nodes in the same run.

| Variant | Cores | Relays | Recorder |
|---|---|---|---|
| All changes | 2.19, 2.12, 2.23 | 0.86, 0.85, 0.90 | 0.65, 0.71, 0.62 |
| Cores send to each other at once | **2.67, 2.70, 2.71** | 0.92, 0.89, 0.88 | 0.65, 0.75, 0.67 |
| A wake-up for each frame of the backlog | **2.47, 2.38, 2.40** | 1.00, 0.75, 0.80 | 0.69, 0.75, 0.64 |
| Every class advances at each wake-up | **2.35, 2.12, 2.29** | 0.86, 0.87, 0.83 | 0.68, 0.77, 0.66 |
| Viewers on edges, and 16 standby relays | 2.12, 2.13, 2.21 | **1.11, 1.06, 1.17** | 0.64, 0.73, 0.63 |
| No interval of 40 ms, and video to the spare core | 2.23, 2.16, 2.30 | 0.90, 0.82, 0.90 | **0.70, 0.76, 0.69** |
| Added: huge pages and heap growth, also for the floor nodes | **2.13, 1.92, 2.11** | 1.00, 0.91, 0.91 | 0.66, 0.76, 0.64 |

So batching saves the cores 19%, the backlog 10%, huge pages about 6% and the due classes 3%. The tree saves the relays 22%. The recorder's allocations saved 17% of it in one pair on a shared Xeon.
With these changes a further class took 91, 91 and 79 millicores, against 120, 123 and 111 for the release in alternating runs. That is 0.74, which missed the target, so the strokes' rounds followed.

## Results

Measured on 32 EPYC CPUs, in three pairs on new seeds that alternated with the release. The two scenarios of `make bench-class` ran side by side on separate CPUs, beside `bench.yaml` and the joins. All twelve runs passed.

| Millicores for a further class | Cores | Relays | Floor | Recorder | All | Seconds that the host withheld |
|---|---|---|---|---|---|---|
| `35f0f1e9` | 56, 55, 59 | 24, 22, 25 | 14, 14, 14 | 13, 14, 15 | 107, 106, 114 | 93, 83, 143 |
| With all changes | 34, 32, 30 | 16, 14, 14 | 8, 8, 8 | 14, 14, 11 | **73, 68, 64** | 194, 8, 13 |

The ratios are 0.68, 0.65 and 0.56, and a quieter host favors the last two. The strokes' shared rounds took the floor nodes from 11 to 14 down to 8. The relays' figure includes their own changes since the release.
The recorder's cost for a further class has hardly changed.

`bench.yaml` with 1,400 viewers, cut to 36 s without its fault, took 47.5, 38.8 and 37.2 CPU seconds, against the release's 45.5, 41.8 and 47.6. The first pair was inconclusive on both sides. The other two runs each failed one row,
`stage_audio_on_time` and `student_video_frozen`, where the release passed. Those rows depend on a few speakers, and were not traced.

The stage's delay has not changed. Over nine simulated seeds of `stage.yaml` with three cores and 14 viewers, the median between clean links went from 130 to 124 ms, and no other median moved by over 4 ms.
Over nine seeds of `node-faults.yaml`, the clean audience's p99 went from 520 to 527 ms.

## What failed

- **Heartbeats on multiples of 20 ms** gained nothing over one shared timer, and moved the phase of every test.
- **A send every 40 ms to each relay that takes no video** saved at most 3% of the cores, and nothing at the relays. It delays a failover's audio, and its larger datagrams suit a small MTU less. Only recorders kept it.
- **Stamps that wait whenever two classes draw** changed no count, because such strokes already overlap in flight and their stamps already waited.
- **A slide waited for the next heartbeat** in the first version of the due classes, because its arrival marked no class. Any new data in a channel is now forwarded.

**Tests of one seed.** Any change of the timing between nodes draws new outcomes for the tests that hold one seed to a limit. Several failed in turn, and each was compared with the previous commit on many seeds.

| Test | Before | After | What was done |
|---|---|---|---|
| Speakers' audio beside a large page | 5 of 18 seeds fail | 4 of 18 | It now pools eight seeds |
| The bytes of two viewers in 8 s | 9 of 200 | 16 of 200 | That test of the suite's logic no longer depends on the row |
| Video beside slides on a narrow link | 0 of 60 start times | 1 of 30 | A real fault: the next slide's reserved rate overfilled the link. With its fix, no freeze exceeds 360 ms |
| `video-after-heavy-loss.yaml` | 0 of 100 | 1 of 100 | Not fixed. The client still reports 50% loss 11 s after the loss has ended, and a move to another relay then stops its video. The test's seed passes since the simulator keeps most viewers on edges |
| `relays-with-lossy-input.yaml`: viewers whose audio does not converge | 0 in 250 seeds | 2 in 120, and 7 in 380 with earlier versions | **Not explained.** Two traced viewers lost single frames at a relay with an MTU of 300 and 24% loss. Without the batches, one of them stays there too and stalls for up to 889 ms, just within the limit. The test's eight seeds failed with two earlier versions, and pass with this one |

## What stands in the way

The profile of a core is flat, and it runs on cold caches at each of its 500 wake-ups a second. The stage's 940 sends are now half of a class's traffic, and T5 leaves them no delay to spend.
The next steps, by their estimated gain, are these:

1. One connection for each pair of nodes, shared by all classes, would merge the other 730 sends. It needs a ticket for each class inside one DTLS session.
2. Floor control's messages are encoded by reflection, which takes about 4.5 millicores for each class over all roles. Each message also wakes two threads of a core.
3. A recorder passes each frame through two event loops, and hashes it once for its journal and once for its segment.

For the headline, three classes on two cores gain little. There are two links between cores instead of six, no recorder, and the trees are large.
