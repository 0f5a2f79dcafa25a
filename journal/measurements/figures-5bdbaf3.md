# Figures between 278ff43 and 5bdbaf3

These figures stood in the manual at commit `5bdbaf3`. Each was taken at that commit or an earlier one, and was not repeated when the manual was
rewritten. [Performance](../../docs/performance.md) has the current ones.

## Scale

It keeps the 40 classes, 24 cores, 12 floor nodes, six regions and four faults. Its storms have 750 hands.

```sh
machines=$(echo control-{1..11},gateway+floor+core+teachers audience-{1..21},relay+viewers)
classroom-bench share scenarios/peak-evening.yaml --viewers 25000 --relays-per-region 7 --local-relays --generators 4 \
  --prepared prepared --index N --summary N.json.gz $machines
```

Measured once, on 32 shared virtual machines of 8 CPUs with an MTU of 1,500. Viewers use the two relays on their own machine, so **placement is not tested**.
The run is **void**: without chrony the clocks differed by 10 ms, of which only 6.8 ms were added to every delay. An asterisk marks a miss.

| Listener's link | Clean | Fair | Poor | Bad |
|---|---|---|---|---|
| Teacher's audio within 1 s, % | 100 | 99.999 | 99.998 | 99.994 |
| The same for the viewers of killed relays | 100 | 100 | 99.999 | 99.998 |
| The same, whole run, without excuses | 100 | 99.999 | 99.997 | 99.992 |
| Speakers' audio within 1 s, wide links, worst speaker's class, % | 99.989 | 99.959 | 99.903 | 99.678 * |
| Teacher's video frozen, % | 0 | 0.2 | 0.5 | 1.8 |
| Audience delay p99, ms | 533 | 926 | 928 | 931 |
| Stage within 300 ms or recovering, worst speaker's class, % | 99.975 | 99.61 | 99.56 | 99.19 * |
| The same without excuses or recovery | 91.1 | 79.5 | 74.5 | 65.7 |
| Handoffs without skipped speech, wide; narrow, % | 100; 100 | 100; 100 | 99.6; 96.9 | 99.7; 93.5 * |
| Join p99, ms | 452 | 1,147 | 1,455 | 1,937 |
| Answer to a hand p99, ms | 215 | 379 | 415 | 515 * |
| Bytes per media byte | 1.12 | 1.37 | 1.64 | 2.22 |

Between clean links the stage's median delay was 145 ms, and no handoff skipped speech. No row on order or events failed. Servers kept 33 cores busy,
of which relays had 22, and sent 495 MB per viewer-hour.

24 rows of the product fail, and 66 are insufficient. Besides those above, video took up to 10 s to resume on lossy links after a core's death or a partition, where T15 allows 3 s.

## Failover

Figures are for clean / fair / poor / bad links, in the 10 s after each fault. Video after 3 s is the commonest miss: a narrow or bad link cannot
catch up, and waits for a keyframe.

### Measured

Run `bin/classroom-bench run scenarios/NAME.yaml --viewers N`.

| Scenario | Runs | Teacher audio on time for the affected | Also | Missed |
|---|---|---|---|---|
| `region-isolation` | 300 viewers, 3 seeds, 8 CPUs | 100 / 100 / 100 / 99.99% | Speakers heard again within 0.4 s, acknowledgements within 1.6 s | Video back within 1.1 / 3.1 / 4.9 / 6.1 s. Speakers' audio in single windows |
| `relay-loss` | 8,800 viewers, one run on 32 CPUs, commit `278ff43` | 100 / 99.995 / 99.97 / 99.92% | Six siblings gained 1,241 to 1,354 viewers each, and used up to 1.15 cores | Lossy speakers' audio and video |

### Simulated

Run `bin/classroom-bench sim scenarios/NAME.yaml --viewers N --seed 601 --seeds COUNT`. Many rows have too few samples at these sizes.

| Scenario | Viewers, seeds | Teacher audio on time for the affected | Also | Missed |
|---|---|---|---|---|
| `relay-loss` | 90, 14 | 100 / 99.995 / 100 / 99.99% | Video back (p99): 0.4 / 0.5 / 0.5 / 1.5 s | |
| `cold-reconnect` | 90, 14 | | Hearing again (p99): 1.1 / 2.3 / 2.6 / 2.8 s | |
| `node-faults` | 45, 12 | 100 / 99.99 / 99.98 / 99.97% | Speakers heard again within 0.7 s | Video after 3 s; T6 on narrow links |
| `core-replacement` | 45, 12 | 100 / 100 / 99.98 / 100% | Speakers heard again within 0.7 s | Video after 3 s |
| `rolling-restart` | 45, 12 | 100 / 100 / 99.998 / 99.96% | Speakers heard again within 0.4 s | Narrow speakers' audio, and T2's share of frames |

## Floor control

Simulated, with a 2 ms fsync and clients beside the first leader (`go test -v ./internal/floor/replica -schedules 100`):

| Round trips between replicas | | |
|---|---|---|
| 20 ms | Request to event at the core; to answer | 22.4 ms; 44.8 ms |
| 20 ms | 12,000 hands in 2 s through 8 relay workers | p50 26 ms, p99 29 ms; p99 304 ms with the leader killed halfway |
| 20 ms | First boot, from the last start to a leader | 84 ms |
| 20 ms | Slowest stroke while the leader moves back | 116 ms |
| 20 to 70 ms | Leader killed, to the answer to a hand; to a stroke (five replicas, 100 seeds) | median 427 ms, maximum 545 ms; median 526 ms, maximum 680 ms |
| 70 ms | The same | median 543 ms, maximum 563 ms; median 685 ms, maximum 705 ms |

Measured on four to six cores of a heavily loaded AMD EPYC virtual machine with ext4, range of three runs, three replicas in one
process without a network (`go test -run '^$' -bench . ./internal/floor/replica ./internal/class`):

| | |
|---|---|
| Stroke, request to answer | 1.2 to 1.4 ms |
| 12,000 simultaneous hands, all answered | 31 to 46 ms in batches of 250; 85 to 108 ms in batches of one |
| Board of 50,000 strokes of 30 points (8 MB): six operations; encode; decode | 0.3 to 0.4 µs; 7 to 9 ms; 27 to 29 ms |
| Strokes while every replica writes a snapshot of three full boards, beside a busy disk | p99 18 to 109 ms, maximum 241 to 552 ms, no election |

### Storms

| Hands in 2 s, one shard | 12,000 | 120,000 | 240,000 | 360,000 | 480,000 | 720,000 |
|---|---|---|---|---|---|---|
| p99 from batch to answer, two runs | 5 to 6 ms | 12 to 20 ms | 56 to 96 ms | 70 to 76 ms | 153 to 267 ms | over 10 s |

Measured without relays, links or a network, on 20 shared CPUs (`go test -run '^$' -bench StormSize -benchtime 1x ./internal/floor/replica`).

On five virtual machines, every node lost power and its unsynced writes three times while a client committed strokes and bans. All 1,988 acknowledged
requests were present afterwards (measured; [the procedure](../decisions/deployment.md#power-loss)).

A stroke's stamp follows the teacher's request by 49 ms at the median and 100 ms at p99 (simulated:
`scenarios/lesson.yaml`, 30 viewers, six seeds).

## A late joiner

| Joiner of a board with 250 pages of 200 strokes (8 MB), at 400 kbit/s and 25% loss | Simulated time |
|---|---|
| Teacher and speaker heard | 0.6 s after the first packet |
| Shown page there; teacher seen | 2.3 s; 2.5 s |
| A missing page that the teacher returns to | 3.4 s after the change |
| All other pages, once the cap and the loss are lifted | 65 s |

The command is `go test -v ./internal/harness/classtest -run JoinerAtMinute80HasEveryPageOf50000Strokes`. Encoding pauses the worker for 44 µs for a page of 200 strokes, and
12 ms for one of 50,000 (measured: `go test -bench EncodePage ./internal/fanout`).

## Memory of floor nodes

| Forty classes, each with 30,000 students, 128 MiB of slides and a full board | Live heap | Peak RSS |
|---|---|---|
| With the students | 0.6 GiB | 1.2 GiB |
| With the slides too | 0.8 GiB | 1.9 GiB |
| With the boards too, drawn at over 6,000 strokes a second | 1.2 to 1.9 GiB | 3.6 GiB |
| Restart, which takes 10 s | 1.0 GiB | 3.5 GiB |
| Catch-up from an empty disk (50 s), then a backup of 6.7 GiB (29 s) | 1.0 GiB | 2.3 GiB |

Measured on three floor nodes that share one machine, with the `GOMEMLIMIT` of 4 GiB machines and no refusal. While the boards were drawn,
some writes stalled for over a second and leaders changed:
`go test -v ./cmd/classroom -run FullClasses -full-classes 40 -timeout 0`. With `-full-classes 30 -floor-memory-mib 1024` they refuse, and stay below 940 MiB.

An archived class takes about 300 bytes of memory (measured: `go test -v ./internal/floor -run History -ended-classes 400000`). On disk it takes the size of its slides,
5 bytes a point and about 50 bytes a student. A replica that returns with an empty disk fetches all of that, 1 MiB for each round trip, before it serves.

## Attendance

| Measured on an AMD EPYC virtual machine (`go test -run '^$' -bench Attendance ./internal/floor`) | |
|---|---|
| Log bytes for a join; for a checkpoint of any number of viewers | 61; 28 |
| A replica applies 30,000 joins | 33 ms in all |
| Reading a page of 1,000 rows | 0.35 ms |
| Encoding a class of 30,000 for a snapshot, which pauses the replica | 22 ms |

## Sizing

| Role | Measured | Plan for |
|---|---|---|
| Relay, CPU | 0.52 ms for each viewer-second at 8,000 viewers, a third of them on lossy links | 900 viewers for each worker, which is half of its time. The rest is for a failed neighbour's viewers |
| Relay, network | 520 MB for each viewer-hour with that mix, or 1.2 Mbit/s | 2.4 Gbit/s for each 1,000 viewers, with the same reserve. Set `egress_mbps` |
| Core | 0.2 cores and 75 MB for two classes with speakers | Five classes on each core node, which uses one CPU core. A class is on up to three |
| Floor node | 0.2 cores, 180 MB of memory and 40 MB of disk for two classes of 20 strokes a second | Two cores, 4 GB and an SSD. That holds forty classes at their limits. The disk grows with the ended classes |
| Gateway | 81 to 96 µs for each join, without TLS | One core. WHIP and WHEP sessions are extra |

## Slides

| Slides of 100 KB, beside video of 150 kbit/s (simulated) | Clean | 40% loss | 40% loss, 400 kbit/s |
|---|---|---|---|
| A joiner has the shown slide, after the first audio | 0.9 s | 1.6 s | 7.4 s |
| Fetching the next slide; a turn after that waits for nothing | 3.1 s | 2.8 s | 25 s |
| A page after a jump is without its slide for | 0.4 s | 0.5 s | 7.5 s |

The command is `go test -v ./internal/harness/classtest -run SlidesArriveAhead`, which also requires 99.9% of the teacher's audio.
With `-run OncePerCore -slide-viewers 30000` (8 GB of memory), floor control serves 16 chunks for 30,000 students, as it does for one.

On real processes, a prefetch and a jump within 24 s left the teacher's audio unchanged, and raised the frozen video of bad links from 1.6 to 2.2% of the time to 3.9 to 5.3%
(measured, two valid runs each: `journal/experiments/slide-load.sh 300 1 0`). An overloaded relay sheds more video while it sends slides.

Four classes that upload 70 slides a second in all raise the p99 of another class's strokes from 17 to 20 ms to 63 to 65 ms. That was measured in three runs with
the whole cluster and the uploaders on three shared CPUs: `go test ./cmd/classroom -run '^$' -bench Uploads -benchtime 1x`.

## Screen share

| Keyframes of 47 to 58 KB (simulated, five samples each) | Clean | 40% loss | 40% loss, 400 kbit/s |
|---|---|---|---|
| A joiner sees a still screen, after the first audio | 0.2 to 0.3 s | 0.4 to 1.4 s | 2.6 to 3.8 s |
| A wholly new picture is shown after | 0.4 to 0.6 s | 1.0 s | 2.6 to 4.1 s |
| Payload of a still screen | 15 kbit/s | 15 kbit/s | 12 kbit/s |

The command is `go test -v ./internal/harness/classtest -run StillScreen`.

## Browsers

Measured with `make bench-browser` in headless Chromium on a shared AMD EPYC virtual machine, on loopback. A teacher's page
with three layers and a round trip of 20 ms teaches a student's page. The lesson has strokes, a promotion, a demotion and
the kill of the student's relay. Sound is timed from the microphone's node to the output node, so the output device
(about 40 ms here) comes on top. Delays are p50 / p99 in ms, over about 100 syllables each.

| Student's link | Audience sound | Audience picture | Teacher to speaker | Speaker to teacher | Longest gap, ms | Skipped syllables |
|---|---|---|---|---|---|---|
| No loss, round trip 40 ms | 510 / 520 | 526 / 545 | 150 / 160 | 158 / 168 | 0 | 0 |
| 20% loss each way, round trip 80 ms | 896 / 916 | 906 / 926 | 275 / 285 | 197 / 227 | 10 | 0 |
| 40% loss each way, round trip 80 ms | 912 / 963 | 915 / 961 | 272 / 282 | 208 / 209 | 20 | 0 |

The parts `stage0` to `stageBursts` put two speakers on stage for 240 syllables: a clean one with a round trip of 40 ms, and a second with 80 ms.

| Second speaker's loss | Teacher to clean | Clean to teacher | Teacher to second | Second to teacher | Clean to second | Second to clean | Longest gap, ms |
|---|---|---|---|---|---|---|---|
| None | 155 / 166 | 157 / 177 | 172 / 173 | 178 / 198 | 181 / 200 | 185 / 196 | 0 |
| 20% | 150 / 170 | 165 / 176 | 270 / 281 | 185 / 224 | 280 / 280 | 198 / 228 | 0 |
| 40% | 148 / 168 | 159 / 179 | 262 / 273 | 216 / 277 | 279 / 290 | 223 / 273 | 70 |
| 30% in bursts | 163 / 242 | 190 / 261 | 289 / 639 | 290 / 500 | 293 / 654 | 295 / 545 | 340 |

Each row is one run. None skipped or repeated a syllable, and no lesson played a person's own voice or showed a frame before its stroke.
A gap is silence in the output, after up to 50 ms of concealment. The longest freeze of the picture in a lesson was 0.2 s.

| Percent of one core, all of the browser's processes, no GPU | This client | Native WebRTC (the WHEP page) |
|---|---|---|
| Student, 320×180, three alternating runs | 32 to 37 | 21 to 23 |
| Student, 1280×720, three alternating runs | 52 to 62 | 36 to 44 |
| Teacher, three layers; 41 of it generate and preview the test's camera | 181 | |

| Before the first sound | HTTP bytes, with Brotli | Time from the tap |
|---|---|---|
| First visit | 884,000, of which 848,000 are `classroom.wasm` | 0.6 to 1.1 s |
| Later visit | 6,200, with the join request | 0.4 to 0.9 s |
| Without `AudioDecoder` | 58,000 more, once | 0.5 to 0.9 s |

The module downloads while the lobby is shown, and those times start after it has arrived. The hand queue holds only the rows in
view: with 5,000 real hands it scrolls at a frame interval of 17 ms, and 33 to 83 ms at p99.

With the loudspeaker fed straight into the microphone, desktop
Chromium returns speech of -3 dBFS at -40 dBFS or less (measured, 22 openings of the microphone).

## Standard endpoints

| Peer | Interface | Tested |
|---|---|---|
| pion/webrtc 4.2 | WHIP with three VP8 layers and 8% loss; WHEP | `make test` |
| The Go client | ICE-TCP, watching and speaking | `make test` |
| ffmpeg 9.0 | WHIP, H.264 | `go test ./cmd/classroom -run FFmpeg -v`, skipped without ffmpeg 8 or later on `PATH` |
| Chromium 156 | WHIP with three VP8 layers; WHEP with VP8 and H.264, by UDP and TCP | Once, outside the test suite |
| MediaMTX 1.17 | WHEP, H.264 | Once, outside the test suite |
| OBS, GStreamer | | Not tested |

With ffmpeg on loopback, video was stamped 20 ms after the audio of the same instant, in nine of nine samples. ffmpeg
ends with `Failed to dispose resource` although the session was deleted; it does so with MediaMTX too.

TCP holds audio behind every lost segment, so the targets for lossy links do not apply. It has been tried behind caps
of 400 kbit/s and 1 Mbit/s, where no audio frame was skipped, and not with added loss or delay.

## Transport

Measured on one core of a shared AMD EPYC virtual machine (Linux 7.3, Go 1.26), over loopback, with
1,000 viewers that each have a socket and keys. Microseconds of the worker per `Send` of full
datagrams, with encryption and the kernel; median of three runs.

| Datagrams per send | 1 | 4 | 8 | 16 |
|---|---|---|---|---|
| Receivers use `UDP_GRO` | 6.5 | 8.6 | 10.7 | 15.5 |
| Receivers do not | 7.9 | 14.5 | 20.2 | 34.7 |
| Without `UDP_SEGMENT` | 7.1 | 25.0 | 46.1 | 83.4 |

Receiving one small datagram costs a worker 2.0 µs.

```sh
taskset -c 0-3 go test ./internal/transport -run '^$' -bench . -benchtime 30000x -count 3
```

## The simulator and the load generator

Measured on a shared AMD EPYC virtual machine with `go test -run - -bench . ./internal/harness/netem/... ./internal/harness/sim/...`.

| What | Result |
|---|---|
| `Path.Send` | 42 ns with independent loss, 67 ns with bursts |
| `Path.Probe` at a random time | 32 ns, and 171 ns with bursts |
| `impair.Poller`, including the loopback send and receive | 650,000 packets/s on one goroutine |
| Kernel alone, 2,000 clients | 0.6 to 1.9 µs per event, depending on the machine's other load |
| `scenarios/lesson.yaml` with 200 viewers | 4.4 million events in 17 to 22 s, on a busy machine. The kernel and the link model take about a sixth, the product and the checks the rest |
| One class of 18 viewers for 25 s | 1.1 s |

The handshake model is optimistic under loss. At 40% loss and a 100 ms round trip it opens in 0.40 s at the median and 0.85 s at p99 (simulated), against 0.53 s and 1.2 s measured on the transport. Confirm join times on real processes.

A viewer of the reference mix costs 1.5 ms of CPU time a second, and 1.2 ms with `--shared-sockets --prioritize-generators --generators 10` (measured, one
run each of `run scenarios/relay-loss.yaml` on 32 AMD EPYC CPUs).
