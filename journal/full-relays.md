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
