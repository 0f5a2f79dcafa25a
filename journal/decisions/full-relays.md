# Shed, then redirect, then queue

## Problem

[Shedding video](overload.md) at most doubles a relay's audience. At three times its capacity with video, a relay refused nobody, and no viewer met T1.

## Design

- A worker is full once some viewers have lost all video and it has under 10% of idle time. New subscriptions then wait, and get the flag `IsFull`.
  The wait happens on an open connection, because a browser can be told nothing else, and because that connection holds the position in the line.
- A waiting viewer pings every 2 s, as a standby does. Its requests still pass.
- The relay names no other relay, because it knows no loads. The viewer has a list already, and tries one at a time.
- In every 100 ms, the worker admits 15% of the viewers that its idle time beyond 20% would pay for.

## Slower feedback

Lossy viewers without video are told that the tick is long, which halves their acknowledgements. Simulated, `overload.yaml` with 600 viewers and relays slowed 20 times, one seed:

| | Datagrams received a second | Viewers served | Teacher's audio on bad links |
|---|---|---|---|
| Without | 2,166 | 210 | 99.984% |
| With | 1,943 | 217 | 99.983% |

The gain is far below the 47% of the CPU time that receiving took in the collapse. A relay that is never late draws few pings and trials.

## What failed

- **Speakers returned from the stage into the line.** An overloaded relay got no extra pings, so a lossy speaker's idle connection timed out, and lost its reservation.
  Admitted viewers on bad links had 95.5% of the audio (simulated). Recent speakers now never wait, and overdue idle connections are pinged five times a second. Together that gave 99.996%.
- **Suspending viewers after 200 ms of severe lag.** It is meant for a failover that activates more standbys than fit. On real processes it fired several times a minute, and cut
  4,100 served viewers to as few as 2,000. Admitted viewers had 88% of the audio. The likely cause is the garbage collection of 13,000 connections on one CPU, which the
  simulator lacks. The lag is now summed over time, and the reserve is 20% instead of 10%.

## What remains

With that change, one run at full size gave admitted viewers 99.94 to 99.99% of the audio. But 0.9% of them got under 99%, against a limit of 0.5%. The cause was not traced.

## Slots that become free

A worker's idle time understates its room, because it shortens the ticks as soon as it can. When 31 of 63 viewers left a slowed relay, it had 20% of idle time, and admitted nobody for 2 s (simulated).
Each viewer who leaves now frees one slot, provided that the worker has 10% of idle time.

## Idle time that was not there

The simulator passes `overload.yaml` with or without the faults below. They showed on real processes with 1,800 viewers, whose relays spun for seven times as long as each piece of work.
Each row is one run on a busy machine, and adds to the one before.

| Rule | Other classes' audio on clean links | Admitted viewers' |
|---|---|---|
| All time in the loop's poll is idle. Handshakes run there, so a relay that was 1 s late reported 30% and kept admitting | 57.5% | Not kept |
| A loop that has been behind for 20 ms has no idle time | Meets T1 | 97.1% |
| A lack of idle time cancels a later surplus, a trial's end frees no slot, and a queue of handshakes comes first | Meets T1 | 99.76% |

The first run's handshakes were slowed somewhat more than the others'. In the second, peaks of the idle share raised the served viewers from 246 to 397. In the third they stayed under 270.
Counting every poll after a missed deadline as busy failed: handshakes then used up their own allowance, and a third of the joiners waited for over 10 s.

## A collapse that fed itself

`overload.yaml` collapsed on one of two machines. To reproduce that, a spinning process took a third of each relay's CPU from 25 s on. These are one relay's
control periods in such a run of `3e67f017`, measured at full size with seed 37111. Without the spinning process, the same seed passed with 3% of idle time.

| Second | Lag | Idle | Connections | Served | Waiting |
|---|---|---|---|---|---|
| 26 | 76 ms | 7% | 7,645 | 3,549 | 1,156 |
| 27 | 352 ms | 4% | 8,025 | **4,133** | 1,825 |
| 29 | 1,136 ms | 6% | 8,267 | 2,514 | 4,141 |
| 31 | 985 ms | 5% | 8,318 | 110 | 5,322 |
| 40 | 492 ms | 5% | 8,182 | **16** | 5,218 |
| 50 | 2 ms | 35% | 7,778 | 13 | 4,954 |

Admitted viewers on clean links got 38% of the audio, and the other class 64%. Five rules were wrong:

| Rule | Effect | Now |
|---|---|---|
| Any service, even a trial, reserved a slot | When both relays were late, their viewers tried each other's. A full relay took 600 more in a second | Only service as a primary reserves |
| An idle connection's visit counted toward the 128 between two reads of up to 1,024 datagrams | With a full socket, answers to 8,000 connections made 16 viewers 500 ms late, so suspending viewers never lowered the lag | Only active subscribers count |
| A period without a viewer's visit cleared `IsOverloaded` | Overdue clients then pinged ten times a second | It is set while anyone waits |
| A viewer reported each 4% of change in its playout delay | Lag changes all delays at once. Simulated, 76 viewers sent 222 subscriptions a second, and each caused a send | 20% at an overloaded relay |
| Admission kept 20% of idle time | The connections and handshakes of later arrivals took 17 points of that | 30% |

The five were not measured separately. Not built: calling a worker full as soon as its viewers fall to the lowest layer. That would keep a reserve from the start,
but every join near that load would take all video from every class.

With these rules and the same spinning process, the relay stopped admitting at 3,010 viewers, and never served fewer than 765. The other class got 88% of the audio on clean links.
So the collapse is smaller, but not gone, and events were missing when that run ended. The relay's 8,000 waiting students, its standbys and 200 handshakes a second took most of what was left of its CPU.
Cheaper waiting is the next step: a longer ping interval, and a timeout to match. Suspension now starts with the largest classes, which that run lacked.
