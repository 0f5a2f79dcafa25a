# The fixed cost of a class

**Problem.** In a tenth of the evening, cores and floor nodes took 28% of the servers' time, and had gained nothing on the release. `experiments/many-classes.yaml` has the same
density on one machine. There the floor nodes took more than the cores. `perf` charged them 28% for task switches, 16% for the runtime's monitor thread, 16% for
threads that looked for work and 13% for syncs, but only 20% for Raft and the state machines. So the cost follows the number of rounds and of thread wake-ups.

| Change | What it saves | Cost |
|---|---|---|
| A stroke's stamp leaves with the next proposal | A log entry, five syncs and twelve messages for most strokes | While a teacher writes, the answer is up to 150 ms later. Viewers see no difference |
| An append replaces the tick's heartbeat | Eight messages for most appends | A follower whose disk becomes slow is silent for up to two ticks |
| One scheduler processor below half of a CPU | The threads that find no work. Before, that held only on a machine of two CPUs | A storm has one processor for up to 200 ms |
| A send to a node cancels its scheduled visit | A third of those visits, which sent nothing (simulated) | |
| A map from a parent's connection to its class | A search through all classes for each datagram | |

**What failed.** The first rule let each class report stamps once in 150 ms. That delayed a single stroke after a promotion, which `TestStormDelaysNobodyElse` refuses.
Now stamps wait only while strokes overlap in flight, as in Nagle's algorithm.

## Results

Measured with `experiments/measure-cpu.py`, in millicores. The changes were not measured one by one.

| | Floor | Cores | Relays | All |
|---|---|---|---|---|
| `many-classes.yaml`, six seeds side by side: `278ff43` | 872 | 652 | 963 | 2,514 |
| `4cb7b10` | 549 | 665 | 786 | 2,031 |
| `bench-clean.yaml --viewers 120`, three alternating pairs: `278ff43` | 181 | 199 | 198 | 589 |
| `1913037` | 166 | 201 | 162 | 542 |

The second cluster has two CPUs, so its floor nodes had one processor before, and few of its strokes overlap.

**Cores have gained nothing.** A core wakes 500 times a second, and its profile is flat: sends 22%, task switches 14%, the control connections and their threads 20%. Each remaining option
costs the stage or failover some time, and none was built: a wake interval of 4 ms, batches of 40 ms to a hub's second parent, lazy acknowledgements between cores, and fewer probes of floor control.

## A second pass, for the headline

**Problem.** With 900 viewers of `bench.yaml`, floor nodes, cores and gateways took half of the servers' time. A count of one second showed why: the three floor nodes
received 900 messages and made about 160 syncs, for 28 strokes. In a storm, nearly every hand from a lossy link had a Raft round of its own.

`perf` divided the floor nodes' 300 millicores as follows: writing and syncing 68, the runtime's monitor thread 48, Raft's goroutine 48, sending 37, receiving 36,
threads that look for work 35, and the state machines 18. Encoding took 5% and the collector less, so neither was changed.

Each row adds one change to the row above. The figures are millicores, as means of the six phases of `experiments/measure-phases.py`, in three alternating runs on a
busy machine. The relays' code is the same in all rows, so the ratio to their time removes most of the noise.

| Measured | Floor | Floor in the storms | Floor ÷ relays | Cores | Gateways |
|---|---|---|---|---|---|
| `830a142` | 293, 305, 311 | 383, 405, 438 | 0.52, 0.52, 0.52 | 246, 262, 258 | 38, 44, 41 |
| Visits, ticks and a storm's hands share rounds | 266, 293, 250 | 334, 359, 298 | 0.46, 0.45, 0.42 | 265, 300, 259 | 43, 46, 40 |
| A heartbeat's response waits for the next packet to its node | 254, 278, 247 | 315, 347, 312 | 0.42, 0.42, 0.44 | 276, 284, 251 | 42, 44, 38 |
| A timer slack of 2 ms | 206, 208, 196 | 256, 241, 231 | 0.36, 0.35, 0.34 | 258, 258, 261 | 43, 39, 41 |
| Gateways probe idle shards every 250 ms, and connections report progress every 400 ms | 196, 219, 198 | 247, 273, 249 | 0.36, 0.36, 0.34 | 251, 279, 263 | 33, 37, 37 |

- **Shared rounds.** The kind of a proposal says how long the leader may hold it: not at all, until 20 ms after the last round, or until the next heartbeat. So the held ones cause at most
  50 rounds a second in a shard, whatever their number, and a teacher's request still waits for nothing. That is what the earlier attempt at [paced rounds](floor-isolation.md) lacked.
  The p99 of a hand rose from 152 to 165 ms on clean links, and from 438 to 442 ms on bad ones (simulated, 30 seeds).
  T8 has no margin there, so hands from links that lose 20% or more now never wait, which gives 157 and 436 ms. The table precedes that change, and so overstates the gain in storms.
- **Timer slack.** During a sync, the monitor polled every 20 µs, took the only processor away, and woke another thread for it. With the slack, most syncs end before it looks.
- **A wrong guess.** Visits seemed to make 23 log entries a second. Two thirds of those messages were copies, because a client that has been idle sends to every replica. It no longer does so for visits.

| Rejected | Result |
|---|---|
| Stamps wait whenever strokes are under 500 ms apart | 3 of about 45 rounds a second less. More answers came 150 ms later, and freezes on fair links in `rolling-restart.yaml` went from 1.4 to 1.7% (48 seeds, within the noise), which failed a test on its eight seeds |
| Lazy acknowledgements between cores | Cores ÷ relays stayed at 0.45 |
| A slack of 5 ms | Floor ÷ relays 0.33 instead of 0.35, but a slow sync would stop the node for up to 10 ms |
| One processor for a gateway | 5 millicores less, but WHEP media would wait behind image conversions |
| The third replica syncs lazily (not built) | 10% (estimated), and a commit would no longer take the faster of two followers |
| A write-ahead log that is filled with zeros first (not built) | It would help only until Pebble recycles its logs, which is a benchmark's case and not a lesson's |

**Roofline.** Thirty strokes a second need 90 syncs, and failure detection needs 150 packets. At this machine's 400 µs for a sync and 100 µs for a packet, and with
seven packets for each stroke, that is about 75 millicores (estimated). The rest is the cores' probes, the rounds of stamps and of the directory, and the cold caches of each wake-up.

**Cores have gained nothing again, and the aim of half was missed for all three roles.** A core's cost is media. The two make 4,200 sends a second (simulated): 35% to the stage, 28% to hubs, 28% to each other and 9% to backups.
The kernel's part of those and of the 1,000 wake-ups is 110 millicores, which is the roofline at this delay. Sending video and silent frames only with the next spoken one would save about
15% of the sends (estimated), which is 1% of the servers' time. It was not built, because the stage has no delay to spare.

## A third pass, for storms

**Problem.** The storms of `bench.yaml` set the headline, and they double the floor nodes' CPU time. A count of packets at 450 taps a second showed 122 Raft rounds a second, against about 55 without a storm.
Most of the added ones are hands from poor links, which must not wait.

**Spare followers (chosen).** A commit needs the leader and the quickest follower. The other one now gets one joined append in 40 ms, unless it has had none for that long. The leader ranks its followers
by the time of their last acknowledgement, or by the age of an overdue one. If the quick follower dies, the commits of that moment are up to 40 ms later. After a leader's death in a storm,
the spare follower may lack entries and lose the first vote, which adds 60 ms (estimated).

**Fewer probes (chosen).** A relay no longer probes a leader that has just sent it results.

Measured with `classroom-bench floor --runs storms --students 2000 --storm-duration 3s --round-trip 40ms`, which has about the headline's rate of taps. The variants ran side by side on the same three CPUs, so they shared the machine's noise.

| Three floor nodes, three runs | Millicores | Writes a second |
|---|---|---|
| Before | 426, 406, 362 | 2,665, 2,586, 1,808 |
| Spare followers | 388, 372, 341 | 2,227, 2,123, 1,589 |
| Fewer probes too | 380, 376, 349 | 2,069, 2,015, 1,556 |

So the first saves 6 to 9%, and the second 2 to 7% of the writes but no measurable time. With media and 250 viewers, one pair each gave 2% and 4%. The headline was not measured for them.

| Rejected; one to two pairs, side by side, 50 viewers | Cores | Floor |
|---|---|---|
| Huge pages for the heap | −2, +2% | +1, −3% |
| The relays' minimum heap growth | 0, −2% | +1, +4% |
| Both, and huge pages for the program's text | −6, −2% | −1, −5% |
| A core's wake interval of 4 ms | −1, −1% | |
| A timer slack of 2 ms for cores | −2, −1% | |

**A wrong guess.** A core's cost seemed to follow its wake-ups, but twice the interval saved nothing on this busy machine. In its profile, sends in the kernel take 18%, building them 18%,
receiving 24%, and the control connections with their threads 20%. No function of ours exceeds 3%. So cores have gained nothing for the third time, and only fewer packets would help.
