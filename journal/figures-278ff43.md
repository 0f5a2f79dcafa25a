# Figures of 278ff43

These were measured before the rewrites of stamping, source selection, repair and playout, and judged by the checker of that commit. They are kept for comparison.

## Storms and floor faults

With real clients, from the first tap to the answer. Measured on virtual machines of 8 AMD EPYC CPUs with
[`classroom-bench share --local-relays`](../docs/benchmarks.md#several-machines): two relays on each machine with viewers, and two machines (four for the larger storms)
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
Every row is a valid run. At 8,800 viewers [most attempts were void](load-generator.md), and `cold-reconnect` needed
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
[rule](../docs/architecture.md#playout) that only persistent loss raises the delay.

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
[performance.md](../docs/performance.md) has the cost of each node.
