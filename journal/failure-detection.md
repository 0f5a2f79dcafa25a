# Failure detection and rerouting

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
