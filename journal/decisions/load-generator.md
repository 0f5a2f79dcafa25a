# The load generator

**Problem.** Every counted viewer must run the real client: sockets, DTLS, SRTP, repair, playout and payload checks.
That costs more than serving the viewer does, and any lag of the generator appears in the results as the product's
delay or as a gap. So the generator has to be cheap, and has to know when it is not keeping up.

All figures are measured. Those up to [Batches](#batches) are from 16 CPUs of a shared 32-CPU virtual machine (AMD EPYC) whose load
average from other work was 15 to 55. Compare them only within a table.

## Where the time goes

About 3 ms of CPU per viewer-second (`lesson.yaml`: 6.6 cores for 2,000 viewers), which is about twice what the
relays spend, and 0.3 to 0.45 MB per viewer. The profile is flat: system calls take 14 to 17%, decryption 4 to 10%,
checksums 3%. The largest other entries are trivial functions that touch a viewer's state first, which suggests cache
misses: each viewer has 130 to 180 timers a second and about as many packets, and is cold at each.

1,500 clean viewers for 20 s, generator CPU seconds, runs alternated:

| Option | Runs | Decision |
|---|---|---|
| Exact timers, `GOGC=400` | 103, 112 (1.1 GB) | |
| Exact timers, `GOGC=100` | 110, 109 (0.44 GB) | Kept. The guess that fewer collections would help was wrong |
| No asynchronous preemption, `GOGC=400` | 105, 104 | Within the noise, though the profile had charged it 4% |
| Timers rounded up to 1 ms, `GOGC=400` | 90, 91 | **Kept**: they coincide with the link model's ticks, and a browser is no finer |
| Timers rounded up to 4 ms, `GOGC=400` | 88, 77 | Rejected: it spends a tenth of the 40 ms gap limit |
| 1 ms, `GOGC=100`, in a second series | 90, 82, 87 | |
| The same with the heap on huge pages (`madvise` on a freed 2 GB allocation) | 77, 81, 75 | Rejected for now: 10%, but it relies on how the Go runtime reuses addresses |

Later, on a quiet machine: loops that wake every 1 ms saved 13% ([wake-ups.md](wake-ups.md)), and `GOGC=300` again saved
nothing (149 to 161 CPU seconds against 147 to 152). A viewer of the reference mix now costs 2.2 ms a second, so 400,000 need
about 900 cores, and twice that to keep their timers (extrapolated).

## A loop for the stage

At first teachers and speakers shared loops with about 130 viewers each. A keyframe reaches all of those at once, and
the stage's 300 ms and 40 ms limits then measured the generator. The plan knows the teachers and the volunteers, so
they now have a loop of their own. In `lesson.yaml` on clean links, the two least disturbed runs before had 94% of stage
audio on time and 3 and 15 gaps; six runs after had 97.8% to over 99% and 0 to 3 gaps. The later runs also had a
higher scheduling priority, so the gain of this change by itself is not established. All eight were void: servers and
generator together keep 12 of the 16 CPUs busy, and 0.1 to 1.7% of the timers were late.

## A stall at 2,048 descriptors

The stage's loop still stalled for 25 to 30 ms once in each run of 1,000 viewers, about when the last had joined. The
collector was the wrong guess: with `GOGC=off` the stall stayed. A stack taken during it showed a speaker opening its
socket to a core, and it did not occur with 100 viewers. The likely cause is that the kernel doubles the descriptor
table, which waits for an RCU grace period in a threaded process. The generator now grows the table before the run. The
loop's worst lag in `bench-clean.yaml` at 1,000 viewers went from 33 ms (two runs) to 10 ms (one run).

## When a run is void

A limit on the worst lag alone voids every run on a shared machine or none, so there are two: 0.1% of the timers at
16 ms, which keeps the lag below an audio frame at the quantile that T1 judges, and 100 ms for any one. Lag can only
make the delays look worse, but it also thins the feedback that servers get, so a void run is never a pass.

An overloaded server can void a run too: at 2,500 viewers on two server CPUs, reconnecting clients made 0.17% of the
timers late. The capacity search therefore blames the generator only if its *closest* upper bound is void.

## Several processes

A process may open 20,000 files and a viewer needs two sockets. Giving each process whole classes would keep the
checker's memory bounded, but cannot hold a class of 30,000. So clients are dealt out by index, and the generators
exchange their class records once, after the run. Until then a viewer cannot know which frames it missed, and keeps
two bytes per frame. A long run on many machines will need that exchange during the run.

## The capacity workload

Joins take the first half of `bench-clean.yaml`. At two handshakes per viewer, a five-second wave would have measured
the handshake rate. The cluster keeps all four roles and two regions even on two CPUs, because the headline number
counts every role. Its fixed cost is large here: with 1,000 viewers, floor nodes, cores and gateways used 0.7 of the
two CPUs, and the relays 1.0.

## Batches

At 2.2 ms a viewer-second, every run of 4,400 viewers and more was void. The goal was 0.6 ms. **It was missed**: see
[the table](#each-change-by-itself).

A pointer chase on this machine takes 10 to 16 ns within 1 MB, 180 ns within 4 MB, and 370 ns within 256 MB (240 ns on huge
pages). The shared L3 cache is thus of no use to a guest, and a viewer is in memory at each visit. Counters gave, for one
viewer-second of the reference mix with about four speakers: 300 distinct milliseconds with a call, 145 packets received and 22 sent.

The client is a state machine that is told the time, and the link model already holds its packets. A packet that has not been read
cannot arrive before the downlink's least delay, and one that is sent is not due at the socket before the uplink's. So a viewer can be
run once per round trip, over all its calls in order and with their exact times (`impair.Batcher`): 28 visits a second instead of 300.
This is the lookahead of conservative parallel simulation. A test compares every call and every packet, with their times,
against an unbatched client on 17 links.

- **The void rule is unchanged.** A batch's deadline is the last moment at which its packets still leave on time, so its lag is lag on the wire.
- A late loop no longer shifts the playout times themselves, only arrivals and feedback. On a loaded machine, T7's drift fell from 61 to 30 ms.
- Teachers, volunteers, and clients with interruptions or competing flows are not batched.
- A packet is decrypted when it is read, and the datagram is held. STUN and DTLS are held as before, because the transport has no past.
- **Wrong guess:** a tenth of the visits would cost a third of the time. It saved far less, because most misses belong to a frame (its queue
  element, its payload, its mark), and not to a visit. Batches are what makes prefetching pay, though: each ends by listing the
  address ranges of the next.

## The collector

| Option | Result |
|---|---|
| `GOGC=100` | A cycle every second, and most late timers: 2.1% against 0.17% side by side on a loaded machine |
| A memory limit of 1 MB per client | **Failed.** With no estimate of its own speed, the runtime started a cycle 3 MB before a goal of 653 MB, and the loops blocked in assists. Each run had one second with thousands of late timers, which voided runs on a third of the CPUs |
| No automatic collection; a goroutine calls `runtime.GC` | **Kept.** There is no goal, so there are no assists, and that goroutine also sweeps |
| Two processes of 15 loops, with 32 processors each | Marking took every idle processor at once: 40,000 late timers at the first cycle, against 2,500 with five processes. A process now has at most 7 loops and two processors for each, and a random heap size keeps the cycles apart |

The heap is mapped on huge pages and touched before the run, which takes up to 14 s for 11 GB that the host has not backed yet.

## Each change by itself

Commit bf132ad against the same with one change taken out, side by side on three CPUs each of the shared machine: 500 viewers of the reference mix
on one loop, for 12 s after the joins, three times. With every change a viewer-second cost 1.5 to 1.95 ms there, of which the two loops' wake-ups and the unbatched
stage are a fixed part.

| Taken out | Generator's CPU time | Late timers, without and with |
|---|---|---|
| Batches, and so their prefetching | +22, +28, +29% | 8 to 24% and 0.4 to 0.8% |
| Prefetching | +11, +10, +13% | Equal |
| Huge pages, the own collector and the bound on processors | +13, +15, +14% | 2.4 to 8.4% and 0.3 to 3.5% |
| The checker's cache of strokes, and of each slot's track | +9, -3, +5% | Equal. They are meant for many loops and for classes that are split, which this run lacks |
| Skipping the routes on calls that only play | +1, +5, +3% | Equal |
| Allocating audio payloads in chunks | -2, -4, +3% | Equal. **Removed** again |
| All of these | +24, +35, +34% | 33 to 38% and 0.5 to 0.7%. The loop was saturated, which understates its cost |
| *Added:* `--shared-sockets` | -3, -11, -6% | Equal |

`--shared-sockets` is off by default, because it also spares the relays an epoll wake-up and a cold socket for each send.

In [large runs](#large-runs) a viewer-second went from 2.5 to 1.5 ms on a quiet host, and costs up to 1.9 ms on a busy one. On the data saver it costs 1.0 to 1.1 ms.
400,000 viewers need 600 to 750 busy cores (extrapolated).

Tried without a gain that two runs side by side could show (under 3%):

- Profile-guided optimization: 11.72 against 11.67 cores in `relay-loss.yaml`.
- Prefetching the next free packet buffer, the relay candidates and the next event, to which `perf` charged 3% together.
  The stall moved to the next access.

## What remains

`perf`, 500 viewers on one loop. No function but the prefetch has over 3.5%.

| Share | Where |
|---|---|
| 25% | Kernel: 22 sends and about 20 receives a second, 5% for the loop's sleep |
| 24% | The client: `stream`, `playout`, `participant`, parsing, erasure decoding |
| 12% | Link model, transport and sockets in user space |
| 11% | Go runtime: copies, allocation, maps, collection |
| 9% | Checker and actor, checksums included |
| 8% | Prefetches waiting for memory |
| 4% | AES-GCM |

The client and the checker alone cost 1.2 ms a viewer-second in a simulation of 30 viewers on the same loaded machine. So 0.6 ms would
need fewer frames or cheaper frames in the client, and not a better driver. Not tried: recycling video blocks, which needs
reference counts through the merger and the player for at most 5%; and deferring a batch until the client's next network deadline, for about 4%.

## Large runs

Stolen CPU time decides whether a large run is valid. Read `steal` in `/proc/stat` before believing one: the same scenario had
0.005% and 0.9% of late timers on virtual machines that lost at most 2.8 and 4.4 of their 8 CPUs.

`relay-loss.yaml` at 8,800 viewers on one machine of 32 CPUs, where generators and servers keep 24 busy. Every run is listed.

| Generator | Stolen CPU seconds | Late timers | Worst lag | Displaced viewers' audio on time, clean links |
|---|---|---|---|---|
| Before | Not recorded | 13% | | 24% |
| Batches alone | 55 | 18% | 3.6 s | 19% |
| With prefetching and the memory limit | 10 | 3.6% | 252 ms | At least 99.7% in each second, over all links |
| With 2, 10, 10 and 5 processes; the second was profiled | 38, 82, 32, 17 | 14, 18, 1.4, 2.3% | 1.0, 0.7, 0.2, 0.3 s | Over all links, down to 33, 95, 99.95 and 99.7% in a second |
| With the own collector; the last two on shared sockets | 334, 152, 251 | 33, 5.9, 7.4% | 1.5, 0.4, 1.0 s | Over all links, down to 15 and 98.8% in a second; 91% |
| The same, and clients that do not ping overloaded relays | 26 | 1.9% | 219 ms | 100% |
| With `--prioritize-generators` | 16 | 0.32% | 114 ms | 100% |
| The same, 15 processes | 27 | 0.28% | 103 ms | 99.999% |
| The same, 10 processes | 0 | **0.002%** | 21 ms | 100% |
| No flags | 1 | **0.065%** | 65 ms | 100% |
| The release before all this, two minutes later | 6 | 13% | 212 ms | 99.925% |

The last three ran on a quiet host, one run each. The generators used 8.2, 10.7 and 17.3 cores on average, which is **1.2, 1.5 and 2.5 ms** a viewer-second.
`cold-reconnect.yaml` at 8,800 was void five times before the priority flag and once with it (0.18%), and then valid (0.052%). Its late timers fall in the two
seconds in which every loop's handshakes compete with the loops. Not tried: fewer handshake slots than loops. Both scenarios were valid at 6,600 at the first attempt.

- **The 15 to 24% was a lack of CPU time, made worse by the product.** Late viewers took their relays for dead and asked their standbys too, which added load
  on both sides until the run ended. On a quiet host the old release does not collapse either.
- **The 47 to 53% of `cold-reconnect.yaml` was a fault of the product.** In a nearly valid run (0.5% late), 38% of the cold viewers were still silent after 11 s, beside relays that used under a core each.
  A client tried one dead relay every 2.5 s, out of only five. Its checks of dead relays also took 5% of the generator, and now slow down after a second.
- That scenario kills every relay to which *any* displaced viewer has a standby: 5 or 7 of the 10 on a quiet machine, and all 10 on a starved one, where more viewers have moved.

## A loop that ran all timers and read a fifth of its sockets

One `Poll` read at most 128 sockets, and a loop has about 600. Each iteration still ran every client that was due. So under lag a packet waited
for several iterations, its client took the relay for dead and activated the standby, and the loop had twice the sockets to read. The limit is now 4,096.

Measured at 8,800 viewers on one machine of 32 CPUs, one run each. The host stole about 1 CPU before the change and 0.2 after it, so the gain by itself is uncertain.

| | Before | After |
|---|---|---|
| `relay-loss.yaml`: displaced clean viewers' audio; late timers | 76%; 18% | 100%, and no failed row; 4% |
| Its traffic before and after the kills | 9.3 and 12.7 Gbit/s | 9.9 and 10.7 |
| `cold-reconnect.yaml`: clean audio 5 s after the kill | 27% | 97% |

With `--shared-sockets`, which leaves a loop one socket, the old code did not collapse either.
