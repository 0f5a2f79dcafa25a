# Figures of 278ff43

These were measured before the rewrites of stamping, source selection, repair and playout, and judged by the checker of that commit. They are kept for comparison.

## Storms and floor faults

With real clients, from the first tap to the answer. Measured on virtual machines of 8 AMD EPYC CPUs with
[`classroom-bench share --local-relays`](../../docs/testing.md#several-machines): two relays on each machine with viewers, and two machines (four for the larger storms)
for all other roles. The scenario is `hand-raise-storm.yaml`, in which the large class has about four speakers and uses the data saver.

| Hands in 2 s | Variant | Machines | p99, clean / fair / poor / bad | Run |
|---|---|---|---|---|
| 12,000 | With video, the reference workload (`data_saver_share: 0`) | 14 | **173 / 349 / 431 / 497 ms** | Valid. An earlier one was void |
| 12,000 | As in the file, with `classroom-bench run` | 1 of 32 CPUs | 126 / 348 / 425 / 466 ms | Valid |
| 12,000 | As in the file | 8 | 139 / 359 / 428 / 485 ms | Valid. A later one was void |
| 12,000 | The leader is killed halfway (`hand-raise-storm-leader-kill.yaml`) | 8 | 543 / 648 / 689 / 680 and 593 / 692 / 720 / 735 ms | Both valid. Writes resumed after 702 and 735 ms |
| 48,000 | One promotion in the large class | 30 and 24 | 294 / 425 / 464 / 510 and 476 / 580 / 631 / 672 ms | Both **void**, by stalls of 157 and 243 ms |
| 96,000 | The same | 30 | 1.5 / 1.7 / 2.0 / 1.8 s | **Void** |

Every tap of every run was answered once, and the queues of 12,000 were exact. T8 holds at 12,000, with 3 to 34 ms to spare on bad links. The void runs
suggest that it stops holding at or below 48,000, well before the shard does.

In the valid runs, T9 and T10 held and teacher audio was on time for at least 100 / 99.997 / 99.99 / 99.97%. **Both scenarios still fail**, on limits that involve a lossy
speaker or listener: stage audio is on time for as little as 92% (T5, from a fair to a bad link), and a speaker on a poor link reaches clean viewers on time for 97 to 98% (T1).

### Faults on real processes

`bin/classroom-bench run scenarios/floor-faults.yaml`: five replicas in three regions, 200 viewers, 14 faults in 112 s. Measured on 8 idle CPUs, one
valid run each of seeds 1 and 2. Clock steps run only in the simulator, and a power loss is a SIGKILL.

| | |
|---|---|
| Events lost, doubled, reordered or shown late; stage violations | none among 5,515 acknowledged events and 330 promotions |
| Leader failure to the next acknowledgement, 20 faults | 560 to 758 ms, which misses the goal of 500 ms |
| Without quorum | nothing acknowledged; promotions answered within 384 ms; media between clean links within every limit |
| Missed, so the scenario fails | audio with a lossy link in the two outages: the teacher's 99.63% (limit 99.9%), viewers on time 98.5% (99.5%), speakers' 95.2% (99%), on stage 98.4% (99%) |

Lossy links miss those limits without a fault too (simulated). `bin/classroom-bench sim internal/harness/sim/testdata/floor-random.yaml --seeds 300`
draws random floor faults under whole classes, and every seed keeps the order and the events. `make test` runs four.

## Failover on real processes

### Measured

Run `bin/classroom-bench run scenarios/NAME.yaml --viewers N`. Each row is one run of real processes on a virtual machine with 8 idle CPUs, or 32 for 8,800 viewers.
Every row is a valid run. At 8,800 viewers [most attempts were void](../decisions/load-generator.md), and `cold-reconnect` needed
`--shared-sockets --prioritize-generators --generators 10`.

| Scenario | Viewers | Result | Missed |
|---|---|---|---|
| `relay-loss` | 8,800 | Teacher audio on time for the 8,000 displaced: 100 / 99.995 / 99.97 / 99.92%, and after the second kill 100 / 100 / 99.99 / 99.91%. Video back (p99): 0.29 / 0.76 / 1.2 / 1.9 s. Each of six siblings gained 1,241 to 1,354 viewers, and went from 0.21–0.47 to 0.87–1.15 cores; after the second kill, 182 to 547 viewers each | T13 with lossy speakers: their audio down to 93%, their video frozen for up to 26% of the window, and 89% of the stage's audio on a poor link. The goal of 1 s for video on lossy links, by up to 7 s (p99) after the second kill |
| `cold-reconnect` | 8,800 | Eight of ten relays died. The other two gained 3,422 and 4,384 viewers in 3 s, and refused nobody audio. Hearing again (p99): 2.9 / 3.8 / 4.0 / 4.3 s. Bystanders' teacher audio: 100 / 100 / 100 / 99.6% | The goal of 2 s. T14 for bystanders: audio on bad links and from lossy speakers (96%), teacher video frozen for 18% of the window on fair links, and students' for up to 33% |
| `cold-reconnect` | 440 | Hearing again (p99): 1.3 / 2.2 / 2.5 / 2.7 s. Bystanders lost no teacher audio | T14: video of bystanders froze for up to 2.4 s on fair and bad links. The goal of 2 s on lossy links |
| `node-faults`, clean links only | 200 | All audio on time in every fault window. Speakers heard again within 296 ms | T6: one promoted student was never heard |
| `node-faults` | 300 | Teacher audio for the affected: 100 / 99.98 / 99.82 / 99.84%. Speakers heard again within 467 ms. Promotions without a quorum refused at once | With a lossy listener or speaker: T15, T6, and T5 with and without a quorum (98.6%) |
| `rolling-restart` | 600 | Teacher audio on time: 100 / 99.996 / 99.98 / 99.97% | With a lossy listener or speaker: T1 in some windows after a drain, with teacher audio down to 99.67% |
| `core-replacement` | 300 | Teacher audio for the affected: 100 / 100 / 99.2 / 99.3%. Speakers heard again within 621 ms | With a lossy listener or speaker: T15, with a speaker's audio down to 90% |

## Scale

### Viewers against machines

| Scenario | Viewers | Machines | Nodes | Server cores busy | Generator cores busy | Between machines | Result |
|---|---|---|---|---|---|---|---|
| `bench.yaml`, regions 70 ms apart | 300 | 6 | 13 | 1.2 | 0.7 | 0.3 Gbit/s | Valid; 15 of 374 checks miss |
| `six-regions.yaml` | 900 | 30 | 36 | 3.5 | 2.7 | 1.2 Gbit/s | Valid; 249 of 2,541 miss |
| `peak-evening.yaml` at a tenth | 40,000 | 51 | 108 | 47 | 69 | 2.0 Gbit/s | **Void**; 171 of 2,025 miss |

Cores and traffic are means over the run. Every delay includes 5 to 6 ms for the error between the clocks. In the first two runs, over 1% of the clean links' audio
played at 900 ms instead of 500 for 20 to 40 s, which on six machines failed T4's limit on creep. Those runs predate the
[rule](../../docs/media.md#playout) that only persistent loss raises the delay.

### Six regions

Each region has five machines: one for its clients, one for its gateway, floor node and core, and one for each of three relays. The network delays
traffic between regions by 20 to 70 ms, round trip. All traffic crosses machines, gateways place the viewers, and faults come from outside the processes.

```sh
machines=$(for r in north south east west center coast; do
  echo $r-clients,teachers+viewers,$r $r-control,gateway+floor+core,$r $r-relay-{1..3},relay,$r; done)
classroom-bench share scenarios/six-regions.yaml --external-faults --start TIME --prepared prepared --index N --summary N.json.gz $machines
```

Teacher audio on time, in %, over the whole run and in the 10 s after each fault. The slowest viewer is the one that missed the most.

| | Viewers | Clean | Fair | Poor | Bad | Slowest viewer missed | Bystanders, worst link class |
|---|---|---|---|---|---|---|---|
| Whole run | 900 | 100 | 99.984 | 99.965 | 99.927 | 1,000 ms | |
| A relay's machine is destroyed | 103 | 100 | 100 | 100 | 99.46 * | 600 ms | 99.96 |
| The largest class's core and a floor node pause for 3 s | 5 speakers | 100 | 100 | 98.00 * | 100 | 200 ms | 99.97 |
| A relay's machine is cut off for 5 s | 104 | 100 | 99.93 | 99.02 * | 99.86 * | 580 ms | 99.87 * |
| Two regions' servers are partitioned for 5 s | 177 | 100 | 99.68 * | 100 | 99.98 | 600 ms | 99.96 |
| A region's servers are lost | 171 | 100 | 100 | 99.99 | 99.91 | at most 100 ms | 99.94 |

An asterisk marks a miss. Over the whole run only T5 and T6 miss, where a lossy link takes part. After faults, lossy links also miss T1, T2, T4, T5 and T7; the worst is
a lossy speaker whose core pauses, with 0 to 82% of stage audio on time. Between clean links one row misses: picture drift has a p99 of 161 ms after the region's loss.

### The peak evening

The rehearsal keeps the 40 classes, 24 cores, 12 floor nodes, six regions and four faults, with a tenth of the viewers. Its storms have 1,200 hands.

```sh
machines=$(echo control-{1..18},gateway+floor+core+teachers audience-{1..33},relay+viewers)
classroom-bench share scenarios/peak-evening.yaml --viewers 40000 --relays-per-region 11 --local-relays --generators 4 \
  --prepared prepared --index N --summary N.json.gz $machines
```

Every machine has 8 CPUs. An audience machine holds two relays of different regions and their 1,210 viewers, each with the other relay as its standby,
so **viewers' traffic stays on loopback and the gateways' placement is not used**. Joins, the stage, floor control and the trees cross machines, and proxies add the regions' delays.

All eight runs were void, because the hosts took CPU time from some machines. These figures are from the least disturbed one, in which 0.012% of the generators' timers were late, but one
by 134 ms against a limit of 100.

| Whole run | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| T2 teacher video frozen, % | 0.0005 | 0.19 | 0.55 | 1.7 |
| T4 audience delay p99, ms | 504 | 920 | 923 | 928 |
| T5 the teacher on stage within 300 ms, % | 99.999 | 99.96 | 99.95 | 99.88 |
| T8 answer to a hand p99, ms | 223 | 414 | 558 * | 521 * |
| T16 join p99, ms | 359 | 1,155 | 1,460 | 1,941 |

| Teacher audio on time, % | Viewers | Clean | Fair | Poor | Bad | Viewers below 99% | Slowest viewer missed |
|---|---|---|---|---|---|---|---|
| Whole run | 40,000 | 100 | 99.997 | 99.992 | 99.977 | 9 | 1,000 ms |
| Two relays die: their viewers | 1,214 | 100 | 100 | 99.98 | 99.96 | 3 | 220 ms |
| The same: all others | 38,785 | 100 | 99.999 | 99.99 | 99.98 | 38 | 480 ms |
| A core dies | 39,997 | 100 | 99.997 | 99.995 | 99.98 | 33 | 400 ms |
| A floor leader dies | 40,000 | 100 | 99.996 | 99.995 | 99.97 | 41 | 840 ms |
| Two regions are partitioned for 6 s: one side's viewers | 6,665 | 100 | 99.996 | 99.995 | 99.985 | 3 | 280 ms |

Writes resumed 775 ms after the leader's death, and speakers were heard again within 570 ms of any fault. The other misses:

| Miss | Also at small sizes |
|---|---|
| T6: skipped speech and gaps where a lossy link takes part, about 1,000 frames and 19 gaps in 708 promotions | Yes |
| T5 between two lossy links: 97.8 to 98.8% | Yes |
| After a fault: T1 for lossy speakers, T2 and T5 on lossy links, mostly for displaced viewers | Yes |
| T6: one clean student took 6.1 s to settle in the audience | Not in the two smaller runs |

The most disturbed runs also missed T2, T5 and T6 on clean links.

#### Full size

Extrapolated from the rehearsal, where a viewer cost the relays 1.0 ms of CPU a second, hubs' work included, and 495 MB an hour.

| For 400,000 viewers | |
|---|---|
| Relays | About 420 cores busy, before any reserve |
| Cores, floor nodes and gateways | 13 cores busy in the rehearsal; larger storms and 13,000 joins a second add to it |
| Egress | 440 Gbit/s |
| The test at the rehearsal's density | 348 machines and 2,800 CPUs: `audience-{1..330}` and `--relays-per-region 110`, without `--viewers` |
| Its duration | About 2.5 minutes once the machines are up |

With 2,048 CPUs a machine would hold 1,690 viewers. At 1,480 the share of late timers was already 0.16%, against a limit of 0.1%. A valid run needs hosts that are not shared.

### 1,000 nodes

`scenarios/thousand-nodes.yaml` ran its 1,002 nodes on 246 machines, four or five on each, with the delays of `six-regions.yaml` and 72 viewers on six more.
A relay, the floor leader, a gateway, a hub and a core died in turn. The run was valid, and one row missed: a student who joined through the
dead gateway waited 2 s for the request to time out, which fails T1 for one viewer in 72. Writes resumed after 653 ms, and speakers after 181 ms at most.
[performance.md](../../docs/performance.md) has the cost of each node.

## Performance: Viewers per server core

The largest audience that passes, divided by the two CPUs that all 13 server processes share. Receivers use `UDP_GRO`. Each value is one search
of three minutes with its own seed, beside the search of the older commit on the machine's other 16 CPUs.

| Command | Workload | Viewers per server core | Older commit |
|---|---|---|---|
| `make bench-clean` | Clean links, no fault | **1,484** (1,440, 1,484, 1,668) | 700 (three times), tag `baseline` |
| `make bench` | Reference mix, storms and a relay's death; [what it enforces](../../docs/testing.md#real-processes) | 635 with one seed; no audience passed with two | 594, 250 and none, commit `089de28`, which enforces less and has fewer hands |

**`make bench` ends on a missed target, not on capacity.** Of its 12 trials, with 636 to 1,800 viewers, 10 missed T8 on poor or bad links: the p99 of a hand's answer was
508 to 1,190 ms, also with a third of the CPU time idle. Four missed T1 on a lossy link class around the relay's death, and two missed T7. The CPUs are full near
1,800 viewers, or 900 per core. Egress is 504 MB per viewer-hour.

About half of the two CPUs is a fixed cost. With 120 viewers (`bin/classroom-bench run scenarios/bench-clean.yaml --viewers 120`, on a busy machine),
the three floor nodes take 0.36 cores, the two cores 0.32, and the six relays 0.35. A larger cluster spreads that over more viewers.

## Performance: Lossy links

```sh
bin/classroom-bench sim scenarios/lossy-phones.yaml --seed 5000 --seeds 200   # 400 viewers
bin/classroom-bench sim scenarios/handoff.yaml --seed 5000 --seeds 200        # 528 viewers, over 500 handoffs
```

Simulated. Each cell gives `lossy-phones.yaml`, then `handoff.yaml`. Shares are pooled over the seeds, and times are the median seed's. An asterisk
marks a pooled miss.

| Target | Metric | Clean | Fair | Poor | Bad |
|---|---|---|---|---|---|
| T1 | Teacher audio on time, % | 100, 100 | 99.998, 99.97 | 99.994, 99.92 | 99.98, 99.86 * |
| T1 | Viewers on time, % (together 99.89, 98.93 *) | 100, 100 | 99.99, 99.5 | 99.93, 98.4 | 99.7, 95.7 |
| T2 | Teacher video frozen, % | 0, 0 | 0.15, 0.42 | 0.47, 1.1 | 1.5, 3.1 |
| T2 | Video of a clean speaker frozen, % | 0.03, 0.02 | 0.16, 0.32 | 0.35, 0.73 | 1.1, 1.8 |
| T2 | Video of a bad speaker frozen, % | 2.6, 2.6 | 1.0, 2.0 | 1.4, 2.6 | 2.2, 2.6 |
| T3 | Best layer served, % | 98.3, 98.2 | 99.8, 99.6 | 99.6, 99.3 | 99.1, 98.2 |
| T4 | Audience delay p99, ms | 495, 496 | 908, 911 | 914, 916 | 919, 922 |
| T5 | The teacher on stage within 300 ms, links of 1 Mbit/s or more, % | 100, 100 | 99.98, 99.96 | 99.97, 99.78 | 99.91, 99.65 |
| T5 | A speaker likewise, from the worst other link class, % | 99.89, 99.87 | 99.11, 99.14 | 98.2 *, 98.6 * | 98.9 *, 98.6 * |
| T5 | The teacher below 1 Mbit/s, where the stage plays at 750 ms, % | | 18, 19 | 11, 20 | 12, 18 |
| T6 | Audio gaps in handoffs, all seeds | 0, 0 | 4 *, 515 * | 4 *, 844 * | 12 *, 1,925 * |
| T7 | Picture drift p99, ms | 25, 81 | 8, 49 | 9, 55 | 25, 63 |
| T16 | Join p99, ms | 250, 251 | 1,045, 1,100 | 1,309, 1,423 | 1,731, 1,876 |
| T18 | Bytes per media byte | 1.13, 1.16 | 1.34, 1.44 | 1.57, 1.72 | 2.05, 2.26 |

**17 seeds of `lossy-phones.yaml` pass every check, and none of `handoff.yaml`.** Seeds that miss, of 200:

| Target | `lossy-phones.yaml` | `handoff.yaml` | Where |
|---|---|---|---|
| T1 | 22 | 189 | Mostly lossy listeners on stage, and voices of lossy speakers |
| T2 | 52 | 27 | Only the video of lossy speakers. On an uplink below about 800 kbit/s, the copies of their audio leave too little for it |
| T5 | 32 | 158 | Mostly between two lossy links |
| T6 | 119 | 200 | Skipped speech and gaps on lossy links; in `handoff.yaml` also late settling and first words |
| T7 | 10 | 0 | A lossy speaker's voice trails at clean listeners, by up to 144 ms at p99 |
| T16 | 0 | 3 | Bad links |
| T3, T4, T9, T10, T18 | 0 | 0 | |

`lossy-phones.yaml` has few speakers, so 150 of its seeds also fail T5, and 53 T6, because a link class has no sample. Four have too few handoffs.

Measured on real processes with `bin/classroom-bench run`, on virtual machines with 8 AMD EPYC cores: six runs of `lossy-phones.yaml` play 99.98% of the teacher's audio on
bad links, with the teacher's video frozen 0.15, 0.35 and 1.5%. None passes: three miss T2 for a speaker's video, two T5 and five T6. The one valid run
of `handoff.yaml` in six misses T1, T5 and T6.

With a cap that fits only audio (`bin/classroom-bench sim scenarios/hard-links.yaml --seed 201 --seeds 24`, simulated), the teacher's audio is on time for
100% of frames at 100 kbit/s, and for 99.92% at 160 kbit/s with 15 to 25% loss, where 5 seeds miss T1. After a cap lifts, the best layer is back within 5 s in 23 seeds,
and in 5.9 s in the other.

## Performance: Against other servers

```sh
sudo apt-get install janus                          # 1.1.2
micromamba install -c conda-forge mediamtx          # 1.17.1, on the PATH
make bench-peers                                    # about 8 minutes; ARGS="--servers janus,stream" selects
make bench-peers ARGS=--gro                         # every server's receivers use UDP_GRO
```

Every server gets one CPU, the frames of `scenarios/peers.yaml` (1 Mbit/s of video and one voice), AES-GCM, and receivers with one
socket each. An audience passes if 99.5% of the audio frames and of the video frames arrive within 1 s. This
product's gateway, floor node, core and relay share their CPU. The command needs user and network namespaces.

| Server | Viewers per core | Next audience, which failed | KB per viewer | Joins per second | Viewers per core with `--gro` |
|---|---|---|---|---|---|
| MediaMTX | 564 | 631 | 575 | 155 | 564 |
| Janus | 402 | 450 | 232 | 244 | 402 |
| This product, WHEP | 321 | 359 | 412 | 33 | |
| This product, own stream | 3,244 | 3,395 | 22 | 647 | 4,195 |
| **Ratio to the faster peer** | **5.8** | | | | 7.4 |

That meets T17's ratio of 4 and its goal of 32 KB, and misses its goal of 10 ([roofline](#performance-roofline)). Each kind of receiver had one run, on 16 CPUs.
Joins per second are those of a burst of 50 viewers, or 400 of the stream.

## Performance: Control cost against nodes

`bin/classroom-bench run scenarios/thousand-nodes.yaml --relays-per-region N`, with 12, 45 and 162: six regions, 12 gateways, 12 cores, six floor
nodes and 72 viewers, through the silent death of an edge, a floor leader, a gateway, a hub and a core. Each cell is the median node's control
bytes a second in both directions / control connections / millicores, media included. Measured, one valid run each on 32 idle CPUs. A second
run of 1,002 nodes was within 5%.

| Node | 102 nodes | 300 nodes | 1,002 nodes | 1,002 nodes on 252 virtual machines |
|---|---|---|---|---|
| Idle relay | 222 / 3 / 2.0 | 229 / 3 / 2.2 | 228 / 3 / 2.2 | 229 / 3 / 2.6 |
| Relay with viewers or standbys | 3,800 / 19 / 22 | 3,800 / 19 / 23 | 3,800 / 19 / 23 | 3,300 / 16 / 34 |
| Idle core | 7,900 / 37 / 10 | 7,900 / 37 / 11 | 8,000 / 36 / 11 | 4,800 / 21 / 13 |
| Floor node | 40,000 / 161 / 87 | 43,000 / 191 / 101 | 43,000 / 195 / 102 | 40,000 / 176 / 122 |
| Gateway | 21,000 / 74 / 24 | 34,000 / 122 / 33 | 78,000 / 300 / 57 | 75,000 / 285 / 58 |
| All servers, cores | 2.1 | 3.1 | 5.1 | 6.1 |

Only a gateway's cost grows with the relays, because it knows the load of each. More gateways divide its connections, but not the summaries.
A floor node's connections follow the relays that have viewers. Every core reports to every gateway twice a second.

Every run misses one check: a student who joins through the dead gateway waits for the generator's 2 s timeout, and so lacks 880 ms of audio.

Placement for 1,000,000 viewers in 100 classes on 1,000 relays, joining in 30 s, with relays at 58% utilization (simulated with the gateways' code:
`go test ./internal/placement -run Evening -v -viewers 1000000`):

| | Median | Maximum |
|---|---|---|
| Viewers of a relay | 1,049 | 1,063 |
| Standbys of a relay | 1,235 | 1,357 |
| Classes that a relay receives with video; at all | 6; 7 | 17; 21 |
| Streams that a relay sends to other relays | 13 | 94 |
| Utilization after the loss of the largest region, 299,069 viewers, all with a live standby | | 76% |

The assignment of one viewer takes 8 µs there (measured).

## Performance: Roofline

Shares of a relay worker's time, from `perf record -g` of its CPU during `bin/classroom-bench run` on a busy machine:

| | `peers.yaml --no-gro` | `peers.yaml` | `relay-load.yaml` |
|---|---|---|---|
| Kernel, sending and receiving | 62% | 48% | 49% |
| AES-GCM | 15% | 23% | 13% |
| Protocol logic and its cache misses | 23% | 29% | 38% |
| Viewers per core, measured | 3,244 | 4,195 | 2,000 |
| The same with the kernel and the cipher alone, extrapolated | 4,200 | 5,900 | 3,200 |

Ten times MediaMTX is 5,640 viewers, or 177 µs per viewer-second. Without GRO the kernel alone takes 190 µs. Most of that is the receivers'
network stack, which runs on the sender's CPU on loopback, cuts each send into datagrams and queues them one by one. No function of the logic
takes more than 3% of the worker, apart from the prefetching of viewers' state. 4,195 viewers are 4.6 Gbit/s, so a network card is the next limit.

## Performance: Delay against load

`bin/classroom-bench run scenarios/relay-workers.yaml --viewers N`, with one worker on one CPU, on a machine with 8 CPUs. Past saturation the worker
[sheds video](../../docs/failover.md#overload), while audio and the delay hold. One run each; those of 2,000 and 4,000 viewers were void and are left out.

![Delay and quality against load](performance-load.svg)

| Viewers | CPU busy at the peak, % | Delay p99, clean / bad, ms | Teacher audio on time, clean / bad, % | Best layer, clean, % | Video frozen, clean, % |
|---|---|---|---|---|---|
| 500 | 35 | 498 / 921 | 100 / 99.98 | 99 | 0 |
| 1,000 | 63 | 497 / 928 | 100 / 99.98 | 99 | 0 |
| 1,500 | 85 | 497 / 928 | 100 / 99.99 | 99 | 0 |
| 2,250 | 100 | 495 / 927 | 100 / 99.97 | 85 | 0.9 |
| 2,500 | 99 | 491 / 927 | 100 / 99.96 | 52 | 1.6 |
| 2,750 | 100 | 491 / 925 | 100 / 99.98 | 43 | 6.9 |
| 3,000 | 100 | 489 / 925 | 100 / 99.95 | 22 | 11.9 |
| 3,500 | 100 | 491 / 921 | 100 / 99.98 | 14 | 28.9 |

Below saturation these runs meet the goals of T4 (500 ms) and T16 (a clean join's p99 is 284 to 327 ms, against 500). Clean links take 1.13 bytes per
media byte, which misses T18's goal of 1.10, and bad links take 2.0 to 2.1.

## Performance: Several workers

`bin/classroom-bench run scenarios/relay-workers.yaml`: one relay with the reference mix, and a CPU for each worker. It enforces the teacher's audio and
video, T3, T4, T16 and T18 on every link class. One run each. CPU time includes the handshakes.

| Workers | Viewers | Result | CPU ms per viewer-second | Peak memory, MB |
|---|---|---|---|---|
| 1 | 2,000 | Passed | 0.53 | 151 |
| 2 | 4,000 | Passed | 0.50 | 280 |
| 3 | 8,000 | Failed: video is shed | 0.40 | 441 |
| **4** | **8,000** | **Passed** | 0.52 | 556 |
| 6 | 8,000 | Passed | 0.57 | 575 |
| 8 | 10,000 | Void: 0.24% of the generator's timers were late | 0.58 | 707 |

At 2,000 viewers a worker has no time to spare, and its ticks are longer. No run with eight workers was valid. An earlier run of 8,000 on four workers failed, while the host withheld over half of the
machine's CPU time. Plan for 1,500 viewers a worker, or fewer where a relay must take over another's.

## Performance: Other paths

[scale.md](../../docs/performance.md#large-runs) has viewers against machines, and the rehearsal of the peak evening.
`bin/classroom-bench run scenarios/core-load.yaml --generators 4` puts the stages of 40 classes, with clean links, on two cores that each host all of them. In one run, each took
0.58 of a CPU. 99.86% of a core's timers ran within 4 ms of their deadline, and all within 8 ms. Stage audio had a median delay of 139 ms, within T5's goal of 150, and 99.995% was on
time. An event's answer took 216 ms at p99. The three floor nodes took 0.34 to 0.45 of a CPU each.

A DTLS handshake takes about 0.8 ms of a relay's CPU time, and a join request 0.5 ms of a gateway's (profile of 250 joins a second on a busy machine).
[floor.md](../../docs/floor.md) has the figures of requests, storms and snapshots.

## Quizzes

`scenarios/quiz.yaml` has two quizzes in a class of 30,500 on the data saver. Each gets 30,000 answers in 5 s, plus second taps and late answers.
The floor leader is killed in the middle of the second. [checks.md](../../docs/targets.md) defines the checks.

| p99 from the tap to the acknowledgement, ms | Clients | Clean | Fair | Poor | Bad | Bad, without excuses |
|---|---|---|---|---|---|---|
| Simulated, no fault | 30,700 | 122 | 353 | 413 | 460 | 542 |
| Simulated, from the kill on | 30,700 | 494 | 586 | 632 | 676 | |
| Measured on one machine, no fault | 19,000 | 129 | 334 | 418 | 476 | 520 |
| The same, from the kill on | 19,000 | 492 | 608 | 623 | 688 | |
| Measured on 25 VMs, no fault, the run that passed | 30,700 | 196 | 391 | 449 | 480 | 553 |
| The same, the run that **failed** | 30,700 | 396 | 474 | **520** | **544** | 582 |
| The same, from the kill on, the worse run | 30,700 | 579 | 675 | 707 | 778 | |

The limits are 500 ms, and 3 s through the kill. In the simulator and on one machine, at most 0.7% of a link class's taps were [excused](../../docs/targets.md#excuses). No run lost or doubled an answer,
showed a wrong histogram or leaked a result.

- Simulated: `bin/classroom-bench sim scenarios/quiz.yaml`, the worse of two seeds, about 40 minutes each.
- One machine: `bin/classroom-bench run scenarios/quiz.yaml --viewers 19000`, the worse of two valid runs on 32 idle AMD EPYC CPUs, of which the servers took 6.4.
  At 20,000 the load generator fell behind.
- 25 VMs: `bin/classroom-bench share scenarios/quiz.yaml --local-relays --relays-per-region 22 …`, with 3 VMs of 4 cores for gateways, cores and the floor,
  and 22 of 8 cores for relays and viewers. Two runs of three were valid. Each had a stall of 140 to 370 ms in the second storm, probably from a
  [snapshot](../../docs/floor.md). Snapshots now wait for the end of a storm. The one run since, on 27 VMs of 8 cores, was void (0.17% late timers). It met every
  limit even so: 149, 368, 428 and 468 ms without a fault, and at most 705 ms from the kill on.
