# Runs and details that left the manual after 4a4d6b9f

The manual describes the present product, and has a cap on its length. These passages stood in it at commit `4a4d6b9f` or soon after. They are single runs,
comparisons with earlier commits, and tuning details. [Performance](../../docs/performance.md) has the current figures and their commands.

## From docs/performance.md

The largest audience that passes, divided by the two CPUs that 13 servers share. The versions alternated, and each search was cut to six runs.

| `make bench ARGS="--viewers N --time-limit 350s"`, per core | This version, from N = 2,660 | `0daae61`, from N = 1,900 |
|---|---|---|
| Passed on three seeds, through a relay's death | none, none, **1,209** | 864, none, none |
| The smallest audience that failed | 1,209, 999, 1,330 | 950, 713, 713 |

**The target of 1.4 times the release is not shown.** No pair has two results.
The host was noisy. Storms fill the CPUs first. Below that, some seeds fail T2, T6 or T7.
On eight CPUs (`make bench-dense`, one seed), 1,000 a core passed, and 1,397 overloaded the generator.

`bin/classroom-bench run scenarios/relay-load.yaml` has 1,000 viewers of the reference mix. These are means of three alternating pairs, with one seed in each.

| | This version | `0daae61` | Ratio (range of the pairs) | Must, Goal |
|---|---|---|---|---|
| The relay's CPU µs per viewer-second, after the joins | 339 | 411 | **0.83** (0.76 to 0.855) | 0.85, 0.6 |
| The same with core, floor node and gateway | 424 | 520 | 0.82 (0.76 to 0.86) | |
| Egress, MB per viewer-hour | 430 | 430 | 1.00 | 1.01 |

The mean meets the Must, and the worst pair does not. Profiles explain only about 0.9.

With a full cache, `0daae61` took 2.28 s in another series, which would make that ratio 0.47.

The Goal is 10.
One short run of `5d4a0c1` is inconclusive: 3,090 against at least 465 for MediaMTX.

| Server | Viewers per core, three runs | Next audiences, which failed | KB per viewer |
|---|---|---|---|
| MediaMTX | 551, 526, 524 | 604, 551, 542 | 504 |
| Janus | not run, 420, 420 | 460, 460 | 207 |
| This product | 4,034, 4,219, 3,210 | 4,418, 4,416, 3,360 | 27 |

Measured on 32 virtual AMD EPYC CPUs with `make bench-surges` and `classroom-bench run`:

| Run | Result |
|---|---|
| Dials at an idle worker, 100 ms round trip | 1,419 to 1,494 a second |
| `cold-reconnect-time.yaml`, one seed | 99% of clean links hear again within 3.0 s |
| `cold-reconnect.yaml`, `flash-crowd.yaml`, `absent-teacher.yaml` | Three of three seeds pass |
| `relay-loss.yaml` | Two pass; one is inconclusive |
| `overload.yaml` | Two pass; in one, another class gets 95.8% of the audio |
| `carrier-outage.yaml` | One passes; in two, bystanders on bad links get 99.8% |
| `hand-raise-storm.yaml` | One passes; one misses T5 between bad links |

**Two of three runs of the storms meet T22.** In the first, other classes' p99 grew too much once. `make bench-floor` measures this without media.
In the storms, three floor nodes are 70 ms apart, and each has two CPUs. The rates are for nine shards without delay.

| Measured | Each run | Limit |
|---|---|---|
| p99 of the slowest storm | 250, 189, 198 ms | 500 ms |
| Growth of other classes' p99, from 153 ms | **54**, 31, 21 ms | 50 ms |
| Elections | 0, 0, 0 | 0 |
| Writes resume after the leader is killed | 572, 581, 640 ms | 3 s |
| A floor node's peak memory | 575, 615, 604 MB | |
| Attendance report | 6.1, 4.3, 4.1 s | |
| Requests a second with one CPU | 187,000, 180,000, 148,000 | |
| Requests a second with four CPUs | 480,000, 580,000, 535,000 | 2.5 times as many |

Of the 272,000 students whose generators kept time (`merge --omit-late-machines`), none had such a silence, but 34 rows still fail. 28 are T15's longest waits.
By a model, even an ideal failover leaves a few viewers without a speaker for over 1 s. Servers kept 184 cores busy and sent 476 MB per viewer-hour.

| Other scenario, one run each | Result |
|---|---|
| `placement.yaml`, cut to 18,000 viewers, with enrolled relays and power losses | T1, T9, T10, T23 and T26 hold. Twelve rows of T5, T6 and T8 fail |
| The same with 100,000 | Inconclusive on saturated machines. 404 rows fail, T1 and T23 among them |
| `exam-eve.yaml`, cut to 72,000 viewers, 90% on the data saver | Inconclusive. Seven rows of T2 and T8 fail. No size has passed |
| `exam-eve-ten-hours.yaml`, five viewers, simulated | No row fails |

The journal has every run.

**Recovery of the control plane and the teacher.**

Measured on 32 CPUs, three runs each.

| Run | Result |
|---|---|
| `go test ./cmd/classroom -run '^$' -bench FloorOutage -benchtime 1x`: 900 relays without media | Writes resume 2.2 to 2.3 s after a pause of all floor nodes, and 3.8 to 4.2 s after their restart |
| `absent-teacher.yaml`, 16,200 viewers | 0.2 to 1.0 handshakes for each waiting viewer. **Inconclusive** for T1: other classes got 96.9 to 99.96% of their audio, with a late generator |

**Adding and removing relays.**

Measured in three runs on commit `576ce5f1`, on 32 AMD EPYC cores. `bin/classroom-bench run scenarios/elastic.yaml` has 3,300 viewers in three classes, and used 16 or 24 cores.
Seeds 41201 to 41203 all pass, with T1 and T2.

| Relays | Gateways have applied the change after | Every relay is within 20% of the mean after |
|---|---|---|
| From 3 to 6 | 3.0 s | 18 s |
| From 6 to 30, while a floor leader dies | 3.1 s | 28 s |
| From 30 to 3 | 18 to 21 s | 20 to 23 s |

In `go test ./cmd/classroom -run '^$' -bench Fleet -benchtime 1x`, 1,000 idle relays start and enrol in 8.0 to 9.9 s, and leave in 4.5 to 6.2 s. The first
status takes 0.11 to 0.13 s, against a target of 2 s.

Simulated figures are of `sim scenarios/bench.yaml --viewers 150 --seed 4100 --seeds 24`. The journal has the other commands.

| Goal | Result |
|---|---|
| T4: clean delay p99 of 500 ms | 491 to 497, plus up to 20 at dense workers; 536 through a relay's death (simulated) |
| T5: clean median of 130 ms; 90% plainly on time with one clean link; narrow median of 300 ms | 128 ms; 92.5% or more; 268 to **430** ms (simulated) |
| T8: 150 ms in the servers, with ten storms | **Not shown:** 118 ms, but with 1,200 hands in each instead of 12,000 |
| T16: clean join p99 of 500 ms | **512** (simulated) |
| T18: 1.10 on clean links; 2.0 at 40% loss | **1.13**; **2.34** (simulated) |
| T24: 5, 2 and 1 s. T25: 0.45 and 0.5 | **Missed**; see Phones |

The last two hold the face, which is enlarged from a small webcam picture, and the speech. `--video` and `--speech` select your own files.

With 1,250 viewers each (`relay-workers.yaml`, one run), 1, 2, 4 and 8 workers keep 0.45, 0.91, 1.98 and 4.36 cores busy. Four workers serve 8,000 viewers with 3.3 cores.

Three seeds pass on commit `576ce5f1`, with T1 and T2.

| Relays | Gateways have applied the change after | Every relay is within 20% of the mean after |
|---|---|---|
| From 3 to 6 | 3.0 s | 18 s |
| From 6 to 30, while a floor leader dies | 3.1 s | 28 s |
| From 30 to 3 | 18 to 21 s | 20 to 23 s |

8,471, 6,050 and 5,070 from the gateway's cache; 833, 856 and 628 without it

The command of the peak evening, with its six regions and five faults:

```sh
machines=$(echo control-{1..24},gateway+floor+core+teachers store-{1,2},recorder audience-{1..228},relay+viewers)
classroom-bench share scenarios/peak-evening.yaml --relays-per-region 76 --local-relays --generators 4 \
  --prepared prepared --index N --summary N.json.gz $machines
```

`cold-reconnect.yaml`, `flash-crowd.yaml` and `absent-teacher.yaml` pass on three seeds, and `relay-loss.yaml` on two, with one inconclusive. These fail on some seeds:

## From docs/testing.md

For each viewer, a generator
took 1.3 to 1.7 ms of CPU time a second and 0.4 to 0.7 MB in measured failovers of 8,000 viewers, with 0.6 to 32% of its timers late. Its audience plays speakers and video up to 20 ms late.

`make bench-floor` checks T22 on three floor nodes, 70 ms apart. The students and their relays' workers run in the benchmark's process, without media.
It runs the storms, repeats them with the leader killed, and then compares one CPU with four. Any wrong answer, hand count or attendance row fails it.

`--intensity` adds faults. Some seeds vary their links (`link_variation`), enrol, remove and revoke members, and move viewers. It enforces

`--report FILE` writes JSON:

| Field | Content |
|---|---|
| `passed`, `void`, `inconclusive` | The run's verdict |
| `checks` | The enforced rows, each with `target`, `metric`, `scope`, `value`, `limit`, `verdict` and its `worst` sample |
| `reported` | All other rows |
| `unchecked` | What a pass does not show |
| `workload` | Promotions and demotions by link class |
| `egress_bytes_per_viewer_hour` | IP bytes sent toward clients, lost ones included |
| `series` | The teacher's audio in each second |
| `processes` | CPU time, memory, faults and the generators' lag, on real processes |

The search of `make bench` raises the audience until a run fails with a server CPU 90% busy, then narrows the result to 5%. Each audience must pass on the same three seeds.
Speakers' rows on lossy links vary too much to decide one run, so they are judged on those seeds together.
A void or inconclusive run is repeated once. A safety violation ends the search without a result.

On loopback, the receivers' `UDP_GRO` and `--shared-sockets` lower the servers' cost. `--no-gro` turns the former off.

`viewers_without_silence` is the share of students for whom the teacher's voice never stopped for over 1 s, apart from blackouts of their own link.
`plain_viewers_without_silence` counts those too.

## From docs/failover.md

**Control connections.**

Nodes send control messages over TCP with mutual TLS. After 850 ms without progress, a node dials a successor, with backoff and one handshake at a time.
It keeps the old connection until that succeeds, so the end of a pause needs no handshake. A process computes one relay's handshake at a time,
and those of floor nodes, cores and gateways to a floor node skip that queue.

The viewer then lists its candidates to its relays. Each relay asks those for their heartbeat over the control mesh, five times a second for all
its viewers together. A candidate that has been unreachable, or has had a better path, for 800 ms is a *lead*. The viewer dials only the leads that none of its
connected relays rules out. So a dead core causes no dial, and a partition causes one lasting connection to its other side.

Relays find their own leads in the same way, and also dial all their candidates while their path is stale. They stop 10 s after the last viewer has asked.

While the primary is suspect, the best other parent sends audio too, within a quarter of a lossy link. Once a clean viewer has reported the same primary as silent, it sends every voice at the full rate. A new parent inherits the link's measurements.
If no connected parent can take over, further candidates are dialed. Behind a queue of 400 ms, a client with a working primary dials and tries nothing.

Lossy viewers without video acknowledge half as often.

The standby is in another failure domain. On a lossy link, a silent one stays until its successor works |

The worker admits those who stay in the order of
their arrival, as others leave or while it has over 30% of idle time.

Behind a partition, another relay may have a teacher that a viewer's primary lacks. The primary shows this possibility: it reaches no core,
or it has no teacher while a core is missing or replaced, or it misses a core and the quorum.

The viewer then

## From docs/guarantees.md

list the misses of these promises.

Simulated on commit `495c7ff` with `classroom-bench sim scenarios/handoff.yaml --suite --seed 40000`, with no excuses:

| Listener's link | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| Speech that comes after 300 ms, wide links, for the speakers' class nearest its limit, % | 7 | 19 | 22 | 29 |
| Handoffs that lose speech, wide links, % | 0 | 0.1 | 0.1 | 0.4 |
| The same if either link is narrow, % | 0.1 | 0.4 | 1.4 | 3.1 |

In one run on separate machines, a bad listener got 15% of a clean speaker's speech after 300 ms, and 42% of a bad speaker's.

## From docs/operations.md

a core for every 12.5 machines (at least one in each region), and three floor replicas, or five with five machines, unless one of three regions would then hold three.

| Metric | Meaning |
|---|---|
| `classroom_audience_viewer_count`, `classroom_audience_on_time_count` | All and on-time viewers |
| `classroom_transport_busy_microseconds_total`, `classroom_transport_lag_seconds` | The event loops' busy time and timer lag |
| `classroom_transport_udp_sent_bytes_total` | Traffic |
| `classroom_transport_drops_total` | Refused packets by reason |
| `classroom_floor_leaderless_group_count`, `classroom_floor_unavailable_group_count` | Leaderless Raft groups, and replicas that do not serve |
| `classroom_gateway_joins_total`, `classroom_gateway_refused_requests_total` | Requests |

## From docs/data.md

have a live heap of up to 1.9 GiB, and peak at 3.6 GiB resident, on a floor node of 4 GiB

## From docs/transport.md

On contended CPUs, a relay with two per worker admits crowds and their video more slowly.

## From docs/recording.md

Recorders check 100 ended classes a second.

## From docs/targets.md

An event that is missing at the end fails `lost_events` or, if it arrives soon after, `overdue_events`, which is no safety row.
The report marks each *stall*, in which the host took over 50 ms from a CPU. Its misses still count.

A suite pools
their bytes, and reports its highest run above that.

## From docs/floor.md

A lone hand is committed at once. During a class's storm, hands and answers share Raft rounds: they wait up to 80 ms on clean links, 20 ms on lossy ones, and not at all from 20% loss. If they get no answer,
the relay repeats them after 500 ms, and doubles that interval up to 4 s. Followers outside the quickest majority get their entries once in 40 ms.

A replica that is far behind gets its backlog on a second connection, apart from the heartbeats. Its window grows with the link, up to 32 MiB for the log and 64 MiB for a snapshot.

One goroutine runs Raft for all groups of a node. Each group's state machine has another, and its snapshots are encoded on a third. So a busy shard
delays neither heartbeats nor other shards.

A class keeps its members in copy-on-write pages of 256. A snapshot therefore
freezes them without copying, and another goroutine encodes the pages that have changed.

A node's batch of requests is one entry, and all groups share each fsync.

## From docs/clients.md

While a new canceller adapts, speech over another voice is sent 240 ms late, and input with an echo is silenced for at most 1.5 s.

## From docs/media.md

A lossy link sends first the shard that saves the most frames, and a surplus one only if that is
worth the bytes that it may waste (`stream/parity.go`).

sets the delays:

| Listener | Delay |
|---|---|
| Audience | 475 ms, or 900 ms while over 2.2% loss persists. A link that was clean tolerates 6 s of it |
| Stage | What each voice needs, up to 265 ms |
| Stage, narrow lossy link | 470 ms |

A voice waits for a missing frame until that is 975 ms old. It then catches up by trimming silence and playing 1.24 times as fast.
The audience slows down by up to 200 ms for a voice that trails, and stays 200 ms back for a lossy uplink too small for video, but only to 900 ms in all.
A joiner starts when every voice is buffered.

## From docs/fleet.md

A relay with at most
100 viewers for each worker keeps them. One that is over 85% busy gives viewers to those below 65%.

## Tables from docs/performance.md

### Lossy links

These are simulated on commit `495c7ff` with `classroom-bench sim scenarios/handoff.yaml --suite --seed 40000`, with no excuses. Slow, bad links [can lose more](../../docs/known-issues.md#slow-links-and-devices).

| Listener's link | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| Speech that comes after 300 ms, wide links, for the speakers' class nearest its limit, % | 7 | 19 | 22 | 29 |
| Handoffs that lose speech, wide links, % | 0 | 0.1 | 0.1 | 0.4 |
| The same if either link is narrow, % | 0.1 | 0.4 | 1.4 | 3.1 |

### The peak evening

One run of `9e27bbac` with 400,000 viewers. Delays include 7 ms for the clocks' error, and an asterisk marks a miss.

| Measured, by the listener's link | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| Teacher's audio within 1 s, % | 99.987 | 99.981 | 99.976 | 99.963 |
| The same without excuses | 99.987 | 99.981 | 99.975 | 99.960 |
| Students without a silence of 1 s, with or without excuses, % | 99.71 * | 99.70 * | 99.72 * | 99.70 * |
| Audience delay p99, ms | 597 | 931 | 932 | 930 |
| Stage within 300 ms or recovering, worst speaker's class, % | 99.86 * | 99.72 | 99.17 * | 99.34 * |
| The same without excuses or recovery | 89.6 | 81.7 | 66.8 | 61.9 * |
| Answer to a hand p99, ms | 285 | 440 | 499 | 520 * |

### A class of 250,000

| Measured | Range of three runs | Limit |
|---|---|---|
| p99 of the slowest storm | 189 to 250 ms | 500 ms |
| Growth of other classes' p99, from 153 ms | 21 to **54** ms | 50 ms |
| Writes resume after the leader is killed | 572 to 640 ms | 3 s |
| A floor node's peak memory | 575 to 615 MB | |
| Attendance report | 4.1 to 6.1 s | |
| Requests a second with one CPU, for nine shards without delay | 148,000 to 187,000 | |
| The same with four CPUs | 480,000 to 580,000 | 2.5 times as many |

### Phones

Chromium runs the real page behind a link with a round trip of 150 ms, which carries media and HTTP/1.1 without TLS. For the times, its main
thread is slowed four times, and Join is tapped at once. These are measured medians and worst runs of three, on 8 cores of an AMD EPYC.

| | `0daae61` | Now | Ratio | Must |
|---|---|---|---|---|
| Seconds to the first audio: 400 kbit/s, empty cache | 25.4 | 10.9 (11.0) | 0.43 | 0.5 |
| 1.6 Mbit/s, empty cache | 8.4 | 3.5 (3.5) | 0.41 | 0.5 |
| 1.6 Mbit/s, full cache | 2.73 | 1.06 (1.11) | 0.39 | 0.5 |
| MB an hour in both directions: upright phone | 236 | 143 (144) | 0.61 | 0.65 |
| Audio and board | 22.7 | 15.2 (15.3) | 0.67 | 0.7 |
| VMAF per picture, at 30 and now 15 frames a second | 92.0 | 92.6 (92.4) | 1.01 | 1 |

### Other servers

| Server | Viewers per core, three runs | KB per viewer |
|---|---|---|
| MediaMTX | 551, 526, 524 | 504 |
| Janus | not run, 420, 420 | 207 |
| This product | 4,034, 4,219, 3,210 | 27 |

### Recorders and replays

The last three rows use a generated lecture whose teacher writes for a third of the time.

| What | Command | Result |
|---|---|---|
| Each of two recorders, for 40 classes | `classroom-bench run scenarios/recording-load.yaml` | 0.41 cores and 365 MB of memory |
| Its disk, for one minute of them | The same | 536 MiB in 5,260 files, and up to half more on an overloaded network |
| Replays with the lowest layer, per core of gateway and recorders, without TLS | `go test ./cmd/classroom -run - -bench Replays` | 5,070 to 8,471 from the gateway's cache, and 628 to 856 without it |
| A seek in two hours, until sound, slide and strokes | `web/test/long-replay.test.ts` | 17–161 ms on loopback; 535–856 ms at 4 Mbit/s, 100 ms and a quarter of the CPU's speed |
| A download of 90 minutes, with audio at 32 kbit/s and 36 slides | `go test ./internal/harness/lecture -run - -bench Download` | 29.1 MB |

### A growing cluster

`bin/classroom-bench run scenarios/elastic.yaml` has 3,300 viewers in three classes. Three seeds pass on commit `576ce5f1`, with T1 and T2.
As the cluster grows from 3 to 30 relays, gateways use a new one after about 3 s, and every relay is within 20% of the mean load after at most 28 s.

In `go test ./cmd/classroom -run '^$' -bench 'Fleet|FloorOutage' -benchtime 1x`, 1,000 idle relays enrol within 9.9 s and leave within 6.2 s.
With 900 relays, writes resume within 2.3 s of a pause of all floor nodes, and within 4.2 s of their restart.

### Surges

These scenarios of `make bench-surges` do not pass on every seed:

| Scenario | Miss |
|---|---|
| `overload.yaml` | Another class gets 95.8% of the audio, or T10 and T21 fail |
| `carrier-outage.yaml` | Bystanders on bad links get 99.8% |
| `relay-loss.yaml` | T13's bystanders, and T10 on starved CPUs |
| `hand-raise-storm.yaml` | T1 and T5 on bad links, and T8 and T10 on starved CPUs |
| `absent-teacher.yaml` with 16,200 viewers | Inconclusive: other classes get 96.9 to 99.96%, with a late generator |

### Placement and the exam eve

`placement.yaml` keeps T1 and T23 with 18,000 viewers on enrolled relays, but misses T5, T6 and T8. With 100,000 on saturated machines, it also misses T1 and T23. `exam-eve.yaml` has [passed at no size](evening.md).
