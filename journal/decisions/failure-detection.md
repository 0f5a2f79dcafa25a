# Failure detection and rerouting

This describes `278ff43`. [source-selection.md](source-selection.md) replaces its detection and rerouting.

## Problem

A node can die silently, pause, or lose one direction, and a burst of loss on a phone looks the same for 80 ms or more.

## When to ask the standby

Simulated: `experiments/standby.yaml`, 60 viewers, 8 seeds, changing only `relayTimers.lateAge`.

| Heartbeat age | Teacher audio lost, poor / bad | Video missing, p99, clean | Egress per viewer-hour |
|---|---|---|---|
| 100 ms | 0.028 / 0.015% | 18 ms | 334.4 MB |
| 200 ms (chosen) | 0.022 / 0.030% | 148 ms | 325.6 MB |
| 400 ms | 0.018 / 0.058% | 415 ms | 319.7 MB |

No setting lost audio on clean or fair links. 400 ms comes close to the 500 ms that count as a freeze. 100 ms is two ticks, which a
busy relay exceeds, so all of its viewers would double their traffic at the worst moment. On bad links the video's p99 went the other
way (5.9, 4.8 and 1.5 s); mistaken trials take capacity from video there, and this was not pursued.

## Loops

Hubs of two regions can choose each other. Considered: a relay refuses to serve its own candidate parents while it is on a detour.
That failed on paper, because the kernel gives the connection to any worker and only one knows the relay's parents. Heartbeats now carry a hop
count, and the child checks it.

A detour between cores was dropped too. A hub that replaces its lost core by another region's hub covers the same partition.

## A new second core

Considered: a replacement event in the class's log. It needs a quorum, new tickets, and a way to tell clients the address. Chosen: three
cores from the start, of which publishers use two. It costs one more copy of the class's stream, works with the control plane down, and
survives two losses but not three.

## What failed

All were found by seeded schedules in the simulator.

| Symptom | Cause | Repair |
|---|---|---|
| A speaker lost 2.3 s of audio after a partition healed | The old core still had the subscription, and filled the link with unacknowledged copies for 6 s | A parent sends only the teacher's audio to a child that is silent for 1 s |
| A final stamp below one that viewers saw | A second core stamped after 200 ms, while the teacher's core committed its own stamp alone | Only the teacher's core stamps while it lives; the others ask floor control for final stamps |
| A speaker's frames before its grant's final stamp, 3 causes | A later report raised the stamp: from a restarted core, from a core that floor control had not reached, and after a pause of the teacher | A grant's stamp is never raised, and a core that reaches no node sends its publishers away |
| A speaker's frame after its release's final stamp | The stamping core was cut off from the others, which forwarded on and then adopted its stamp | A core reports a release after the frames that it has forwarded |
| 0.8 s of silence when an invitation came just after a relay died | Only the tier being moved to failed over | Both do |
| Video frozen for 1.6 s at every change of core | The new connection started with a low estimate and without the upper layers | It takes over the estimate and resumes the tracks |
| Drains ran into the 8 s limit | A lost close alert left an active subscription behind | A client closes only after its release is acknowledged, and a drain ignores silent children |

The stamping model's rules and the fence on speakers conflict: the first wants final stamps raised, the second does not. The first
resolution, by exceptions to the rules, had holes that seeds did not find; see `stamping.md`.

Waiting for a speaker's frames during a failover trades skipped speech for a gap. Over 6 seeds of `node-faults.yaml` on clean links, seeds
with skipped speech in a handoff fell from 6 to 1 (together with a shorter hold of students' frames), and 3 had a gap of up to 298 ms.

The third core was at first dialed only when needed. With two cores lost at once, a speaker could reach it before the teacher did, and a mute was
ignored for up to 0.7 s. Everyone on stage now keeps all three connected. [core-replacement.md](core-replacement.md) covers the third loss.

## A dead core against a burst of loss

A lossy client on stage waited 120 ms, a round trip and 350 ms before it moved, while playout skipped at 290 ms.

| Option | Verdict |
|---|---|
| Audio from two cores on every link | Rejected by measurement, below |
| Heartbeats from the standby all the time | 14 kbit/s at rest, and at 40% loss still about 120 ms of evidence. Not built |
| The standby starts sending when it loses its peer | A partition between two cores would double every listener's traffic. Not built |
| The standby sends only heartbeats then, for 600 ms (chosen) | No cost at rest, and no change of the wire format |

Simulated, `node-faults.yaml` with 60 viewers, 8 seeds, people on the failed core in the 10 s after. The row after also has the third connection.

| | Teacher audio on time, fair / poor / bad | Lossy speaker at a clean listener | Lossy speaker heard again, worst |
|---|---|---|---|
| Before | 99.34 / 98.59 / 97.89% | 94.8% | 1,814 ms |
| After | 99.76 / 99.56 / 99.22% | 98.9% | 631 ms |

What remains is the stage's loss without any fault. In a class of 16 with five core faults in 64 s, teacher audio over the run was 99.90 / 99.80 / 99.70%
(24 seeds), and 99.88 / 99.82 / 99.71% without the faults (12 seeds).

The same class shows what audio from two cores does for a lossy link. The figures are T5, fair / poor / bad.

| Least capacity for it | With the faults | Without |
|---|---|---|
| Never | 92.5 / 91.0 / 83.0% | 99.95 / 99.96 / 99.91% |
| 2.5 Mbit/s | 94.5 / 92.8 / 87.1% | 99.99 / 99.95 / 99.93% |
| 1.5 Mbit/s | 96.0 / 95.0 / 93.2% | 99.99 / 99.96 / 99.72% |
| 1 Mbit/s | 98.0 / 94.2 / 92.8% | 99.95 / 98.09 / 99.27% |

Chosen: 2 Mbit/s, which was not itself measured.

## When a lossy viewer moves its video

Simulated: a relay with 60 lossy viewers dies, 12 seeds. Below 350 ms the move also needs a fresh heartbeat from the standby at the end of the wait.

| Wait | Teacher video frozen in the 10 s after, fair / poor / bad | Video back, p99 | Viewers who moved by mistake, of 720 |
|---|---|---|---|
| 350 ms | 1.9 / 5.0 / 10.7% | 707 / 1,498 / 2,259 ms | 0 |
| 200 ms | 1.0 / 3.0 / 8.2% | 671 / 1,484 / 1,751 ms | 0 |
| 120 ms (chosen) | 0.6 / 2.0 / 6.9% | 500 / 1,071 / 1,751 ms | 0 |
| 70 ms | 0.5 / 1.5 / 6.2% | 498 / 932 / 1,406 ms | at least 1 |

## Further failures

| Symptom | Cause | Repair |
|---|---|---|
| Listeners on a draining core froze for up to 2 s | A core passed a track to its peers only from a keyframe that it had ingested itself | A peer's frames keep the track running |
| One lossy viewer held a draining relay for all of 8 s | The flag rode only on answers to pings, one a second, of which 36% complete at 40% loss | It rides on every heartbeat. The longest of 18 drains fell from 8.0 to 1.8 s |
| A publisher dialed a draining core ten times a second | It was closed as unusable, and was the only other candidate | Connections to cores are never closed |
| No audio for up to 5.5 s after all cores died and one restarted | 2.5 s until a dial, up to 3 s for a peer's clock, 2 s until a hub tried the third core, and frames discarded before the clock was set | A second dial at 400 ms, a child's clock after 400 ms, all cores dialed, and no frame sent before the core has the clock. Now under 1 s |
| The teacher's audio was 380 ms late for 6 s after a failover | Caused by keeping the dead core's connection: 400 strokes, unanswered for want of a quorum, were repeated on it | They are canceled at the failover |
| A promotion was pending long after the loss of quorum | It had gone to a core that died, so the next core could not know that it was never proposed | Cores report the loss, and the client refuses without sending. The next core's own view would not do: it may be cut off while the first was not |
| A gap of 795 ms on a clean link | The next core discarded a frame as beyond the stage's fixed delay, and playout waited for it | The delay is not fixed during a failover |
| Speakers were 700 ms late during a partition | A core that was cut off from the teacher's held its own copies of their frames, and dropped the third core's as duplicates | A peer's copy counts as the proof |
| A speaker who was released while offline never heard the class again | It listened only to cores, which serve no student without a slot | It falls back to its relay after 2 s |
| Stalled playout lost the frame that it waited for | The next parent started at the expected capture time, a few milliseconds after the real one | It starts 100 ms earlier, less the frames that the client holds |
| A silent relay got seven times its video | Repairs between nodes are not paced | No video after 1 s of silence |

Not repaired: a frame that is lost on the standby's path in the 50 ms before anyone suspects the first core makes a gap of about 80 ms (1 of 32 seeds of
`node-faults.yaml` on clean links). A grant that commits just before the quorum is lost is not heard until the quorum returns (1 of 32).
