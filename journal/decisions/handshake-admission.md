# Handshakes are paid for with idle time

## Problem

[The earlier rule](../bugs/k56-mass-reconnect.md) counted sessions. After one refusal it admitted 64 in each round trip, and every further refusal renewed that mode.
So a crowd slowed an idle worker down. A refusal was silence, which made the student repeat its request 20 times a second and dial further relays.

## Design

A waiting session costs about a kilobyte, so the worker answers its check, holds its ClientHello, and starts the handshake when its idle time pays for it.
The answer tells a Go dialer for how long to send nothing. Only a wait of over 3 s is refused.

A queue is better than a refusal for browsers, which cannot read advice. Measured once with Chromium, against a worker that was forced into each state:

| State of the worker | From its end until the page is live |
|---|---|
| Holds the ClientHello for 2.5 s | 0.2 s |
| Refuses for 2 s; for 5 s | 1.3 s; 1.5 s |

## Measurements

`BenchmarkHandshakeBurst`: 4,000 dials at once, a round trip of 100 ms, and one CPU of a busy, shared machine. The rate includes the three round trips.

| Rule | Connections a second | Timeouts | Server's CPU time for each |
|---|---|---|---|
| `0daae61` | 390 | 25 | 779 µs |
| Handshakes get the idle share | 1,045 to 1,249 | 0 | 633 to 724 µs |
| Handshakes get twice the idle share (chosen) | 1,232 and 1,254 | 0 | 681 and 698 µs |

With the plain idle share, the CPU was only 65% busy in a profiled run. The kernel runs a handshake in the middle of the loop's work, which then counts as busy time.

## What failed

- **The transport guessed which dials were standbys,** from whether another connection was heard. A speaker who returned from the stage still heard its core, so its
  dial of a relay had the low priority, and it was silent for 7 s (simulated). The selection now says when a dial can wait.
- **Idle time alone starved the handshakes.** Each connected viewer started its video, which took the idle time, and the rest waited 3.5 s behind it (simulated).
  Video now starts only while the queue is under 250 ms, and is shed if a worker without idle time has a queue of 1 s.
- **A closed session stayed in the queue,** and crashed the relay when its turn came. The simulator had its own removal, so only a full-size run showed it.

## The cold reconnect at full size (open)

`cold-reconnect.yaml` on 32 CPUs, which 48 relay workers share with the generators. All CPUs were full for 20 to 23% of each run.

| Seed | Late timers | Hearing again, p99, clean / bad | Bystanders' audio, clean / bad | Verdict |
|---|---|---|---|---|
| 1 | 5.1% | 5.3 / 8.9 s | 93.3 / 77.2% | Fails `lost_events`, with 97 on fair links |
| 2 | 5.8% | 3.9 / 8.6 s | 97.1 / 88.2% | Inconclusive |
| 3 | 6.8% | 3.5 / 8.2 s | 98.1 / 87.4% | Inconclusive |

That looked like a regression, so both versions then ran alternately on one machine, with seeds 1 to 3:

| Version | Late timers | Hearing again, p99, clean | Bad |
|---|---|---|---|
| `0daae61` | 7.7, 5.0, 5.5% | 3.9, 3.6, 3.2 s | 8.5, 6.8, 6.6 s |
| This design; seeds 2 and 3 with half as many handshakes computing at once | 6.2, 3.9, 6.3% | 3.1, 3.1, 3.9 s | 7.9, 6.2, 8.0 s |

The ranges overlap. Bystanders' rows were not kept for `0daae61`. The generators take 12 CPUs on average in both, and the servers 5 to 6.
With a CPU for each relay, `cold-reconnect-time.yaml` passes.
`lost_events` also counts what a viewer still lacks at the end, 12 s after the fault. Whether that explains seed 1 was not checked.

## A handshake is hardly cheaper

It still allocates 98 KB. In a profile, P-256 takes 36% of the time, the loop's packets 26%, and allocation and collection about 19%. No allocation site exceeds a tenth, and nearly all are inside
pion/dtls or the standard library. Only a DTLS implementation of our own would remove much of that. It was not built, because a handshake is the wrong place for unreviewed code.

The simulator charged 3 ms for a handshake, beside the worker's CPU. It now charges the measured 0.7 ms, on that CPU.

## The other full-size scenarios

Measured on 32 cores at 2b3d1e0c, on seeds 20911 to 20913, alternating with 0daae61 for `relay-loss.yaml`.

| Scenario | 20911 | 20912 | 20913 |
|---|---|---|---|
| `relay-loss.yaml` at 0daae61 | Passes | Inconclusive | Passes |
| `relay-loss.yaml` | Passes | Fails `lost_events` and a row of T13, with 2.7% late timers | Passes |
| `hand-raise-storm.yaml`, where T8 held | Inconclusive (T5) | Fails T1 for speakers on narrow links | Fails T5 |

Seed 20912 passed on another machine with 0.3% late timers. `lost_events` has now failed twice with a late generator, for [a reason that 0daae61 shares](lost-events.md).
