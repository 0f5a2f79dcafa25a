# The load generator

**Problem.** Every counted viewer must run the real client: sockets, DTLS, SRTP, repair, playout and payload checks.
That costs more than serving the viewer does, and any lag of the generator appears in the results as the product's
delay or as a gap. So the generator has to be cheap, and has to know when it is not keeping up.

All figures are measured, on 16 CPUs of a shared 32-CPU virtual machine (AMD EPYC) whose load average from other
work was 15 to 55. Compare them only within a table.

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

Not tried: fewer visits per viewer (playing a tick's frames in one call), and shared wildcard sockets.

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
